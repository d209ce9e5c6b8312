// Package restate configures a cluster of Restate servers, and implements the counter of the workflow workload as
// a virtual object on Restate's Go SDK. A step is acknowledged after two of the three log servers have synced it.
//
// The server contacts its vendor at start-up and binds wildcard addresses, so it may run only in a network namespace
// that has nothing but loopback.
package restate

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"time"

	restate "github.com/restatedev/sdk-go"
	"github.com/restatedev/sdk-go/server"
	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/bench/internal/peer"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const objectName = "Counter"

// NewCommand returns the commands "restate worker" and "restate load".
func NewCommand() *cobra.Command {
	var address string
	worker := &cobra.Command{
		Use: "worker", Short: "Serve the counter object", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			object := restate.NewObject(objectName).Handler("increment", restate.NewObjectHandler(incrementCounter))
			return server.NewRestate().WithLogger(slog.DiscardHandler, true).Bind(object).Start(command.Context(), address)
		},
	}
	worker.Flags().StringVar(&address, "listen", "127.0.0.1:9080", "address of the service endpoint")
	command := &cobra.Command{Use: "restate", Short: "Serve the counter object to Restate, or load it"}
	command.AddCommand(worker, loadgen.NewSystemCommand("load", &system{}))
	return command
}

func incrementCounter(ctx restate.ObjectContext, _ restate.Void) (int64, error) {
	count, err := restate.Get[int64](ctx, "count")
	if err != nil {
		return 0, err
	}
	restate.Set(ctx, "count", count+1)
	return count + 1, nil
}

// FormatConfig returns the configuration file of one server. It keeps no journal of completed invocations, which
// Keelson does not keep either, and turns off statistics and compression on loopback.
func FormatConfig(flags peer.ServerFlags, adminAddress string, partitionCount int) string {
	var nodeURLs []string
	for _, address := range flags.PeerAddresses {
		nodeURLs = append(nodeURLs, "http://"+address)
	}
	nodeList, _ := json.Marshal(nodeURLs) // A list of strings has the same form in TOML.
	return fmt.Sprintf(`node-name = "node-%d"
base-dir = %q
listen-mode = "tcp"
bind-address = %q
advertised-address = %q
auto-provision = %v
default-num-partitions = %d
default-replication = 2
default-journal-retention = "0s"
disable-telemetry = true
disable-prometheus = true
rocksdb-perf-level = "disable"
log-filter = "warn"

[metadata-client]
addresses = %s

[ingress]
bind-address = %q

[admin]
bind-address = %q

[networking]
disable-compression = true

[worker]
max-command-batch-size = 128

[worker.storage]
rocksdb-disable-statistics = true

[log-server]
rocksdb-disable-statistics = true
`, flags.Index, flags.DataDirectory, flags.PeerAddresses[flags.Index], nodeURLs[flags.Index], flags.Index == 0,
		partitionCount, nodeList, flags.ClientAddresses[flags.Index], adminAddress)
}

// WaitReady registers the service endpoint at workerAddress, and waits until every ingress can invoke it.
func WaitReady(ctx context.Context, ingressAddresses []string, adminAddress, workerAddress string) error {
	client := &http.Client{Transport: loadgen.NewHTTPTransport(false, nil)}
	defer client.CloseIdleConnections()
	postUntilSuccess := func(url string, body []byte) error {
		return (&peer.ClientFlags{AttemptTimeout: 10 * time.Second}).RetryAttempts(ctx, func(ctx context.Context) error {
			_, err := postJSON(ctx, client, url, body)
			return err
		})
	}
	if err := postUntilSuccess("http://"+adminAddress+"/deployments", fmt.Appendf(nil, `{"uri": "http://%s"}`, workerAddress)); err != nil {
		return err
	}
	for _, address := range ingressAddresses {
		if err := postUntilSuccess("http://"+address+"/"+objectName+"/probe/increment", nil); err != nil {
			return err
		}
	}
	return nil
}

func postJSON(ctx context.Context, client *http.Client, url string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if len(body) > 0 {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	output, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("POST %s: %s: %s", url, response.Status, output)
	}
	return output, err
}

type system struct {
	peer.ClientFlags
}

// target calls the ingress of one server. It sends no idempotency key, which would add work for Restate, and so it
// cannot retry a call.
type target struct {
	loadgen.UnsupportedTarget
	client  *http.Client
	baseURL string
}

func (s *system) OpenTarget(_ context.Context, index int) (loadgen.Target, error) {
	if len(s.Endpoints) == 0 {
		return nil, errors.New("--endpoints is empty")
	}
	return &target{
		client:  &http.Client{Transport: loadgen.NewHTTPTransport(false, nil)},
		baseURL: "http://" + s.Endpoints[index%len(s.Endpoints)] + "/" + objectName + "/",
	}, nil
}

func (t *target) Call(ctx context.Context, request *keelsonv1.CallRequest) (*keelsonv1.CallResponse, error) {
	output, err := postJSON(ctx, t.client, t.baseURL+request.GetId()+"/"+request.GetMethod(), nil)
	return &keelsonv1.CallResponse{Output: output}, err
}

func (t *target) Close() error {
	t.client.CloseIdleConnections()
	return nil
}
