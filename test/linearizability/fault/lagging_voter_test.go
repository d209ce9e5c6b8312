package fault_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

// primaryTimeout is the time of guarantee 5.
const primaryTimeout = 30 * time.Second

// The slow voter would need about a minute to sync the entries that it has missed.
func TestFailoverNeedsSlowLaggingVoter(t *testing.T) {
	cluster := startCluster(t, harness.Options{Shape: singlePartition, DiskFaults: true})
	store, voters := cluster.NewClient(), cluster.ListVoters(0)
	primary, secondary, slow := voters[0], voters[1], voters[2]
	missed := dataset{"missed", 200 << 20}
	cluster.Kill(slow)
	missed.writeItems(t, store)
	slow.Disk.SetSyncDelay(700 * time.Millisecond)
	cluster.Kill(primary)
	cluster.StartProcesses(slow)
	start := time.Now()
	cluster.WaitUntil(primaryTimeout, "a put succeeds", func() error {
		_, err := store.Put(newContext(t, primaryTimeout-time.Since(start)), "probe", "", nil)
		return err
	})
	t.Logf("a put succeeded after %v", time.Since(start))

	slow.Disk.SetSyncDelay(0)
	cluster.StartProcesses(primary)
	cluster.WaitUntilHealthy()
	if count := readMetric(cluster, slow, "keelson_copies_started_total"); count != 0 {
		t.Errorf("%s has started %v copies, expected 0", slow, count)
	}
	cluster.Kill(secondary)
	missed.requireItems(t, store)
}

func TestRepeatedFailoversNeedFullVoter(t *testing.T) {
	const partitionCount, failoverCount, writerCount = 256, 16, 4
	cluster := startCluster(t, harness.Options{Shape: devcluster.Shape{NodeCount: 3, PartitionCount: partitionCount}, DiskFaults: true})
	store, nodes := cluster.NewClient(), cluster.ListNodes()
	dataset{"initial", 9 << 20}.writeItems(t, store)
	waitForReserve(cluster, nodes[2], 8<<20)
	fillDisk(cluster, nodes[2])
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	for writer := range writerCount {
		writers.Go(func() {
			for count := 0; ctx.Err() == nil; count++ {
				// A put is refused while the full voter is needed.
				_, _ = store.Put(ctx, fmt.Sprint(writer, "-", count%128), "", make([]byte, 16<<10))
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	for count := range failoverCount {
		time.Sleep(time.Second)
		cluster.Kill(nodes[count%2])
		start := time.Now()
		cluster.WaitUntil(primaryTimeout, fmt.Sprint("every partition answers after failover ", count), func() error {
			for key := range 4 * partitionCount {
				if _, err := store.Get(newContext(t, refusalTimeout), fmt.Sprint("probe", key), ""); err != nil {
					return err
				}
			}
			return nil
		})
		t.Logf("failover %d took %v", count, time.Since(start))
		cluster.StartProcesses(nodes[count%2])
		time.Sleep(2 * time.Second)
	}
}
