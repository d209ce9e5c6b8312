// Package client is the Go client of Keelson.
//
// A Client routes each operation straight to the primary of its partition, over one multiplexed connection per node,
// and retries it safely across failovers: a write is applied at most once, however often it is resent. Create one
// Client for a process and share it among goroutines.
//
//	c, err := client.New([]string{"127.0.0.1:7410"})
//	if err != nil {
//		return err
//	}
//	defer c.Close()
//	version, err := c.Put(ctx, "shipment-1", "status", []byte("loaded"))
//
// Every failed operation returns an *Error. If IsOutcomeUnknown reports false for it, the operation applied nothing.
// Otherwise it may have been applied, or may still be; repeat it with the same request ID to learn its result.
package client

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Client accesses one table of a cluster. It is goroutine-safe.
type Client struct {
	cluster *cluster
	table   string
}

// New returns a client for the cluster that has nodes at endpoints, which are HOST:PORT addresses of the native
// protocol. One reachable endpoint is enough. New does not connect; the first operation does.
func New(endpoints []string, options ...Option) (*Client, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("at least one endpoint is required")
	}
	for _, endpoint := range endpoints {
		if _, port, err := net.SplitHostPort(endpoint); err != nil || port == "" {
			return nil, fmt.Errorf("endpoint %q does not have the form HOST:PORT", endpoint)
		}
	}
	settings, err := applyOptions(options)
	if err != nil {
		return nil, err
	}
	return (&Client{cluster: newCluster(endpoints, settings)}).SelectTable(settings.table), nil
}

// SelectTable returns a client for the named table, which shares the connections of c. An empty name is "default".
func (c *Client) SelectTable(name string) *Client {
	return &Client{cluster: c.cluster, table: routing.ResolveTableName(name)}
}

// Close fails the operations in progress and closes the connections, also for the clients that Table returned. It
// always returns nil.
func (c *Client) Close() error {
	c.cluster.mutex.Lock()
	c.cluster.cancel()
	c.cluster.mutex.Unlock()
	c.cluster.goroutines.Wait()
	return nil
}

// cluster is the state that the clients of all tables share.
type cluster struct {
	endpoints      []string
	transport      transport.Config
	defaultTimeout time.Duration
	propagator     Propagator
	startTime      time.Time
	sessionID      uint64
	// lifetime ends with Close.
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// clusterID is that of the first node that answered. Nodes of other clusters are refused afterwards.
	clusterID atomic.Uint64
	clock     sessionClock
	// tables is an immutable map from table names, replaced under mutex.
	tables atomic.Pointer[map[string]*tableCache]
	// The padding keeps the counters, which every operation writes, off the cache lines that every operation reads.
	_            [64]byte
	sequence     atomic.Uint64
	successCount atomic.Uint64
	// throttledCount is the number of shed operations that wait to be resent.
	throttledCount atomic.Int64
	_              [64]byte

	// tokenSignals wake one of the operations that wait for each account of the budget.
	tokenSignals [retry.AccountCount]wait.Signal

	// mutex guards the fields below and the state of each peer. An operation that succeeds at its first attempt on a
	// cached route does not take it.
	mutex       sync.Mutex
	router      *retry.Router
	budget      retry.Budget
	streak      retry.ShedStreak
	peers       map[string]*peer
	searches    map[id.Partition]*search
	refresh     refreshState
	replacement replacementState
}

func newCluster(endpoints []string, settings *settings) *cluster {
	var sessionID [8]byte
	_, _ = rand.Read(sessionID[:]) // crypto/rand.Read never fails.
	c := &cluster{
		endpoints:      slices.Clone(endpoints),
		defaultTimeout: settings.defaultTimeout,
		propagator:     settings.propagator,
		startTime:      time.Now(),
		sessionID:      binary.BigEndian.Uint64(sessionID[:]),
		router:         retry.NewRouter(),
		peers:          map[string]*peer{},
		searches:       map[id.Partition]*search{},
	}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.clusterID.Store(settings.clusterID)
	for account := range c.tokenSignals {
		c.tokenSignals[account] = wait.NewSignal()
	}
	c.tables.Store(&map[string]*tableCache{})
	c.transport = transport.Config{
		Hello: func() *wire.Hello {
			return &wire.Hello{Role: wire.Role_ROLE_CLIENT, ClusterId: c.clusterID.Load(), Token: settings.token}
		},
		MakeClientTLS: settings.makeTLSConfig,
		DialContext:   settings.dialContext,
	}
	return c
}

// startGoroutineLocked runs a function that Close waits for. After Close it returns false instead.
func (c *cluster) startGoroutineLocked(run func()) bool {
	if c.lifetime.Err() != nil {
		return false
	}
	c.goroutines.Go(run)
	return true
}
