package managerserver

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/monotonic"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/manager/admin"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/storage/restart"
)

// Config configures one manager process.
type Config struct {
	// QuorumWait is the time for which a stopping member waits while the manager's quorum depends on it.
	QuorumWait time.Duration
	// DataDirectory holds the member's Raft log.
	Restart restart.Config
	// ClusterID is as in consensus.Config.
	ClusterID     uint64
	DataDirectory string
	// ListenAddress accepts nodes and other members.
	ListenAddress string
	// AdvertiseAddress identifies the member and must appear in Peers. Empty means ListenAddress.
	AdvertiseAddress string
	// Zone is as in consensus.Config.
	Zone string
	// HTTPAddress serves /metrics, /healthz and /readyz. Empty disables them.
	HTTPAddress string
	// Peers lists the advertised addresses of all members, including this one. Empty means a single member.
	Peers []string

	// DefaultPartitionCount and DefaultReplicaCount describe the table "default", which a new cluster creates once
	// InitialNodeCount nodes have registered. A DefaultPartitionCount of 0 creates no table.
	DefaultPartitionCount int
	DefaultReplicaCount   int
	InitialNodeCount      int

	// ReplaceDelay, ClockStepDelay, MaxOutage, BalanceDelay and CopiesPerNode are as in view.Options.
	ReplaceDelay   time.Duration
	ClockStepDelay time.Duration
	MaxOutage      time.Duration
	BalanceDelay   time.Duration
	CopiesPerNode  int

	// Security is nil for plaintext.
	Security *security.Config
	// Logger may be nil.
	Logger *slog.Logger
}

// completeFields validates the configuration and sets its defaults.
func (c *Config) completeFields() error {
	c.AdvertiseAddress = cmp.Or(c.AdvertiseAddress, c.ListenAddress)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if len(c.Peers) == 0 {
		c.Peers = []string{c.AdvertiseAddress}
	}
	switch {
	case c.DataDirectory == "":
		return errors.New("the data directory is not set")
	case !slices.Contains(c.Peers, c.AdvertiseAddress):
		return fmt.Errorf("the member's advertised address %s is not in the manager list %v", c.AdvertiseAddress, c.Peers)
	case len(slices.Compact(slices.Sorted(slices.Values(c.Peers)))) != len(c.Peers):
		return fmt.Errorf("the manager list %v repeats an address", c.Peers)
	case c.MaxOutage < 0:
		return fmt.Errorf("the maximum outage is %v; it must not be negative", c.MaxOutage)
	case c.DefaultPartitionCount != 0:
		return admin.ValidateTableShape(c.DefaultPartitionCount, c.DefaultReplicaCount)
	}
	return nil
}

func (c *Config) getOptions(clock monotonic.Clock) view.Options {
	return view.Options{
		BootstrapPartitionCount: c.DefaultPartitionCount, BootstrapReplicaCount: c.DefaultReplicaCount,
		BootstrapNodeCount: c.InitialNodeCount, ReplaceDelay: c.ReplaceDelay, BalanceDelay: c.BalanceDelay, ClockStepDelay: c.ClockStepDelay,
		CopiesPerNode: c.CopiesPerNode, MaxOutage: c.MaxOutage, Boot: clustertime.Boot(clock.DescribeBoot()),
	}
}
