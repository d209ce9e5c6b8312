// Package fault_test checks the guarantees on real processes, under a recorded load, while nodes, disks, links and
// clocks fail. docs/internals/fault-tests.md maps each guarantee to its tests.
package fault_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

// refusalTimeout is the deadline of a call that must not succeed.
const refusalTimeout = time.Second

// singlePartition has one partition with a replica on every node.
var singlePartition = devcluster.Shape{NodeCount: 3, PartitionCount: 1}

func TestMain(m *testing.M) { harness.Main(m) }

func startCluster(t *testing.T, options harness.Options) *harness.Cluster {
	t.Helper()
	t.Parallel()
	return harness.Start(t, options)
}

func newContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

// requireRefusal requires that the only partition answers neither a read nor a write.
func requireRefusal(t *testing.T, store *client.Client) {
	t.Helper()
	_, readErr := store.Get(newContext(t, refusalTimeout), "refused", "")
	_, writeErr := store.Put(newContext(t, refusalTimeout), "refused", "", nil)
	for _, err := range []error{readErr, writeErr} {
		if !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrDeadlineExceeded) {
			t.Fatalf("without a quorum, a read returned %v and a write returned %v", readErr, writeErr)
		}
	}
}

// requireNoResult requires that no operation of kinds that ran entirely in [start, end] has a result.
func requireNoResult(t *testing.T, load *harness.Load, start, end time.Duration, kinds ...checker.Kind) {
	t.Helper()
	operations := slices.DeleteFunc(load.ListOperations(start), func(operation checker.Operation) bool { return operation.End > end })
	if summary := verify.Summarize(operations, kinds...); summary.ResultCount > 0 {
		t.Fatalf("expected no result between %v and %v, got %v", start, end, summary)
	}
}

// requireNoFailedOperation requires that every operation that started after start and has ended has a result.
func requireNoFailedOperation(t *testing.T, load *harness.Load, start time.Duration) {
	t.Helper()
	if summary := verify.Summarize(load.ListOperations(start)); summary.ErrorCount > 0 {
		t.Fatalf("expected no error after %v, got %v", start, summary)
	}
}

func readMetric(cluster *harness.Cluster, process *harness.Process, name string) (value float64) {
	cluster.WaitUntil(harness.RecoveryTimeout, "the metric is available", func() (err error) {
		value, err = process.ReadMetric(name)
		return err
	})
	return value
}

// requireSameStores requires that every node except those in quarantined has the store that it has in earlier.
func requireSameStores(t *testing.T, cluster *harness.Cluster, earlier map[string]string, quarantined ...*harness.Process) {
	t.Helper()
	current := cluster.ListStoreIDs()
	for _, node := range harness.Exclude(cluster.ListNodes(), quarantined...) {
		if current[node.Name] != earlier[node.Name] || bytes.Contains(node.ReadLog(), []byte(harness.StoreQuarantineLogText)) {
			t.Fatalf("%s has quarantined its undamaged store %s", node, earlier[node.Name])
		}
	}
}

func waitForNewStore(cluster *harness.Cluster, node *harness.Process, earlier map[string]string) {
	cluster.WaitUntil(harness.RecoveryTimeout, node.Name+" has a new store", func() error {
		if cluster.ListStoreIDs()[node.Name] == earlier[node.Name] {
			return fmt.Errorf("its store is still %s", earlier[node.Name])
		}
		return nil
	})
}

func movePrimary(cluster *harness.Cluster, partition int, node *harness.Process) {
	harness.CallAdmin(cluster, keelsonv1connect.AdminServiceClient.MovePrimary,
		&keelsonv1.MovePrimaryRequest{Partition: uint32(partition), Node: node.Name})
}

// dataset is reproducible incompressible data with one item in each partition key.
type dataset struct {
	name  string
	bytes int64
}

const datasetValueBytes = 64 << 10

func (d dataset) generateItem(index int64) (key string, value []byte) {
	var seed [32]byte
	copy(seed[8:], d.name)
	binary.BigEndian.PutUint64(seed[:], uint64(index))
	value = make([]byte, datasetValueBytes)
	_, _ = rand.NewChaCha8(seed).Read(value)
	return fmt.Sprintf("%s-%d", d.name, index), value
}

func (d dataset) visitItems(t *testing.T, visit func(ctx context.Context, key string, value []byte) error) {
	t.Helper()
	const concurrency, backoff = 16, 50 * time.Millisecond
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(concurrency)
	for index := int64(0); index < d.bytes/datasetValueBytes && ctx.Err() == nil; index++ {
		group.Go(func() error {
			key, value := d.generateItem(index)
			// Bulk transfers saturate the partition, which then sheds calls without applying them.
			for deadline := time.Now().Add(harness.RecoveryTimeout); ; time.Sleep(backoff) {
				if err := visit(ctx, key, value); !errors.Is(err, client.ErrResourceExhausted) || time.Now().After(deadline) {
					return err
				}
			}
		})
	}
	testutil.RequireNoError(t, group.Wait())
}

func (d dataset) writeItems(t *testing.T, store *client.Client) {
	t.Helper()
	d.visitItems(t, func(ctx context.Context, key string, value []byte) error {
		_, err := store.Put(ctx, key, "", value)
		return err
	})
}

func (d dataset) requireItems(t *testing.T, store *client.Client) {
	t.Helper()
	d.visitItems(t, func(ctx context.Context, key string, value []byte) error {
		item, err := store.Get(ctx, key, "")
		if err == nil && !bytes.Equal(item.Value, value) {
			return fmt.Errorf("%s has a wrong value of %d bytes at version %d", key, len(item.Value), item.Version)
		}
		return err
	})
}

// checkEveryVoter makes each voter of the only partition the primary, and checks the load and the data against it.
func checkEveryVoter(t *testing.T, cluster *harness.Cluster, load *harness.Load, data dataset) {
	t.Helper()
	cluster.WaitUntilHealthy()
	store := cluster.NewClient()
	for _, voter := range cluster.ListVoters(0) {
		movePrimary(cluster, 0, voter)
		data.requireItems(t, store)
		load.Check()
	}
}
