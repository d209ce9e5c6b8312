// Package etcd runs etcd through its embed package, with its default durability: a write is acknowledged after a
// majority has synced it, and reads are linearizable.
package etcd

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/dilworth-freight/keelson/bench/internal/peer"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

// NewCommand returns the commands "etcd serve" and "etcd load".
func NewCommand() *cobra.Command {
	var flags peer.ServerFlags
	serve := &cobra.Command{
		Use: "serve", Short: "Run one etcd member", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runServer(command.Context(), flags) },
	}
	flags.BindFlags(serve.Flags())
	command := &cobra.Command{Use: "etcd", Short: "Run or load etcd"}
	command.AddCommand(serve, loadgen.NewSystemCommand("load", &system{}))
	return command
}

func runServer(ctx context.Context, flags peer.ServerFlags) error {
	if err := flags.Validate(); err != nil {
		return err
	}
	var members []string
	for index, address := range flags.PeerAddresses {
		members = append(members, fmt.Sprintf("member-%d=http://%s", index, address))
	}
	clientURLs := []url.URL{{Scheme: "http", Host: flags.ClientAddresses[flags.Index]}}
	peerURLs := []url.URL{{Scheme: "http", Host: flags.PeerAddresses[flags.Index]}}
	config := embed.NewConfig()
	config.Name, config.Dir = fmt.Sprintf("member-%d", flags.Index), flags.DataDirectory
	config.InitialCluster = strings.Join(members, ",")
	config.ListenClientUrls, config.AdvertiseClientUrls = clientURLs, clientURLs
	config.ListenPeerUrls, config.AdvertisePeerUrls = peerURLs, peerURLs
	config.LogLevel = "error"
	// A run is too short to need compaction of old revisions, so etcd is spared that work.
	config.QuotaBackendBytes = 8 << 30
	server, err := embed.StartEtcd(config)
	if err != nil {
		return err
	}
	defer server.Close()
	select {
	case <-ctx.Done():
		return nil
	case err := <-server.Err():
		return err
	}
}
