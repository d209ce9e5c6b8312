// Package shardlock_test runs a busy cluster through every kind of disk read. One test searches the nodes' execution
// traces for I/O under a shard's lock, and the other is the race detector's view of the real server.
package shardlock_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	// The data is more than the caches of a node with the smallest memory budget can hold.
	keyCount, itemsPerKey, valueBytes = 192, 4, 16 << 10
	partitionCount                    = 4
	stepTimeout                       = 2 * time.Minute
	// The event loop leaves the read of such a value to a blocking call.
	largeValueBytes = 128 << 10
)

// traceTool is the executable of "go tool trace".
var traceTool string

func TestMain(m *testing.M) {
	const variable = "SHARDLOCK_TRACE_TOOL"
	// The harness runs this function again in its sandbox and in helper processes.
	if os.Getenv(variable) == "" {
		path, err := exec.Command("go", "tool", "-n", "trace").Output()
		if err := errors.Join(err, os.Setenv(variable, strings.TrimSpace(string(path)))); err != nil {
			fmt.Fprintln(os.Stderr, "find go tool trace:", err)
			os.Exit(1)
		}
	}
	traceTool = os.Getenv(variable)
	harness.Main(m)
}

// scenario is a cluster under a recorded load, with cold data beside it.
type scenario struct {
	*harness.Cluster
	t     *testing.T
	store *client.Client
	load  *harness.Load
	// round counts the rewrites of the cold data.
	round int
}

// startIdleScenario has the cold data, and no load.
func startIdleScenario(t *testing.T, options harness.Options) *scenario {
	options.Shape = devcluster.Shape{ManagerCount: 1, NodeCount: 3, WorkerCount: 1, PartitionCount: partitionCount}
	options.NodeFlags = []string{"--memory", "64MiB", "--log-retention", "64MiB"}
	cluster := harness.Start(t, options)
	s := &scenario{Cluster: cluster, t: t, store: cluster.NewClient()}
	s.writeData(keyCount)
	s.visitKeys(partitionCount, func(ctx context.Context, key string, index int) error {
		_, err := s.store.Put(ctx, "large-"+key, "0", makeValue(index, largeValueBytes))
		return err
	})
	return s
}

func startScenario(t *testing.T, rate, clientCount int) *scenario {
	s := startIdleScenario(t, harness.Options{})
	var clients []verify.Client
	for range clientCount {
		clients = append(clients, s.NewLoadClient(nil))
	}
	s.load = s.StartLoad(verify.Options{Rate: rate}, clients...)
	return s
}

// visitKeys repeats visit for a key until it succeeds, so visit must be idempotent.
func (s *scenario) visitKeys(count int, visit func(ctx context.Context, key string, index int) error) {
	s.t.Helper()
	const concurrency, attemptTimeout, backoff = 4, 10 * time.Second, 50 * time.Millisecond
	var group errgroup.Group
	group.SetLimit(concurrency)
	deadline := time.Now().Add(stepTimeout)
	for index := range count {
		group.Go(func() error {
			for ; ; time.Sleep(backoff) {
				ctx, cancel := context.WithTimeout(s.t.Context(), attemptTimeout)
				err := visit(ctx, fmt.Sprint("cold-", index), index)
				cancel()
				if err == nil || errors.Is(err, errWrongAnswer) || time.Now().After(deadline) {
					return err
				}
			}
		})
	}
	testutil.RequireNoError(s.t, group.Wait())
}

var errWrongAnswer = errors.New("wrong answer")

func makeValue(index, size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
	return value
}

// writeData writes the first count keys, each with a request ID and a condition.
func (s *scenario) writeData(count int) {
	s.t.Helper()
	s.round++
	s.visitKeys(count, func(ctx context.Context, key string, index int) error {
		write := client.Write{PartitionKey: key, RequestID: fmt.Sprint("round-", s.round), Conditions: []client.Condition{{SortKey: "absent"}}}
		for item := range itemsPerKey {
			write.Mutations = append(write.Mutations, client.Put(fmt.Sprint(item), makeValue(index, valueBytes)))
		}
		_, err := s.store.Write(ctx, write)
		return err
	})
}

func (s *scenario) readData() {
	s.t.Helper()
	s.visitKeys(keyCount, func(ctx context.Context, key string, index int) error {
		item, getErr := s.store.Get(ctx, key, "0")
		page, scanErr := s.store.Scan(ctx, key, client.ScanOptions{})
		if err := errors.Join(getErr, scanErr); err != nil {
			return err
		}
		if len(page.Items) != itemsPerKey || !bytes.Equal(item.Value, makeValue(index, valueBytes)) || !bytes.Equal(page.Items[1].Value, item.Value) {
			return fmt.Errorf("%w for key %s", errWrongAnswer, key)
		}
		return nil
	})
	s.visitKeys(partitionCount, func(ctx context.Context, key string, index int) error {
		item, err := s.store.Get(ctx, "large-"+key, "0")
		if err == nil && !bytes.Equal(item.Value, makeValue(index, largeValueBytes)) {
			return fmt.Errorf("%w for key large-%s", errWrongAnswer, key)
		}
		return err
	})
	s.visitKeys(1, func(ctx context.Context, _ string, _ int) error {
		_, err := s.store.ListWorkflows(ctx, &keelsonv1.ListRequest{})
		return err
	})
	for index := range partitionCount {
		s.DescribePartition(index)
	}
}

// restartNode causes failovers, and then a catch-up from the WAL or, if isWiped is true, a copy of every partition.
func (s *scenario) restartNode(node *harness.Process, isWiped bool) {
	s.t.Helper()
	copyCount := s.GetStatus().CopiesTotal
	s.Kill(node)
	s.writeData(keyCount / 4)
	if isWiped {
		s.WipeData(node)
	}
	s.StartProcesses(node)
	s.readData()
	s.WaitForStatus(stepTimeout, "every replica has its data", func(status *keelsonv1.GetStatusResponse) bool {
		return (!isWiped || status.CopiesTotal >= copyCount+partitionCount) && status.PartitionsUnderReplicated == 0
	})
	s.WaitUntilHealthy()
	// The new primary must have caught up, and has nothing in its caches.
	s.WaitUntil(stepTimeout, "the primary has moved", func() error {
		_, err := harness.TryAdmin(s.Cluster, keelsonv1connect.AdminServiceClient.MovePrimary, &keelsonv1.MovePrimaryRequest{Node: node.Name})
		return err
	})
	s.load.WaitForProgress()
}

func (s *scenario) runFaults() {
	s.t.Helper()
	s.restartNode(s.ListNodes()[0], false)
	s.restartNode(s.ListNodes()[0], true)
}
