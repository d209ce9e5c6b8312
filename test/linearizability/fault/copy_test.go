package fault_test

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	"github.com/dilworth-freight/keelson/test/harness"
)

// readProcessField returns the number after label in a file of /proc/PID.
func readProcessField(t *testing.T, process *harness.Process, file, label string) int64 {
	t.Helper()
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", process.GetPID(), file))
	harness.RequireFeature(t, "/proc/PID/"+file, err)
	_, rest, _ := strings.Cut(string(content), label)
	value, err := strconv.ParseInt(strings.Fields(rest)[0], 10, 64)
	testutil.RequireNoError(t, err)
	return value
}

// requireMemoryWithin requires that the peak resident set of each running node is at most budget, and returns the highest.
func requireMemoryWithin(t *testing.T, cluster *harness.Cluster, budget int64) int64 {
	t.Helper()
	var highest int64
	for _, node := range cluster.ListNodes() {
		if node.IsRunning() {
			peak := readProcessField(t, node, "status", "VmHWM:") << 10
			if highest = max(highest, peak); peak > budget {
				t.Errorf("%s used %d MiB of memory; its budget is %d MiB", node, peak>>20, budget>>20)
			}
		}
	}
	return highest
}

func TestThrottledCopyOutlastsLogTruncations(t *testing.T) {
	const (
		memoryBytes, retentionBytes = 256 << 20, 4 << 20
		minTruncationCount          = 3
		// maxWALBytes allows for the segments that a running checkpoint holds.
		maxWALBytes = 4 * retentionBytes
	)
	cluster := startCluster(t, harness.Options{Shape: singlePartition, NodeFlags: []string{
		"--copy-rate", "4MiB", "--log-retention", strconv.Itoa(retentionBytes), "--memory", strconv.Itoa(memoryBytes),
	}})
	data := dataset{"throttled", 24 << 20}
	data.writeItems(t, cluster.NewClient())
	load := cluster.StartLoad(verify.Options{ValueBytes: 8000})
	storeIDs, voters := cluster.ListStoreIDs(), cluster.ListVoters(0)
	primary, learner := voters[0], voters[1]
	cluster.Kill(learner)
	cluster.WipeData(learner)
	cluster.StartProcesses(learner)
	waitForNewStore(cluster, learner, storeIDs)

	firstCheckpoint := readMetric(cluster, primary, "keelson_checkpoints_total")
	cluster.WaitUntil(2*harness.RecoveryTimeout, "the copy ends", func() error {
		for _, node := range voters {
			if walBytes := readMetric(cluster, node, "keelson_wal_bytes"); walBytes > maxWALBytes {
				t.Fatalf("the WAL of %s has %.0f bytes; its retention is %d bytes", node, walBytes, retentionBytes)
			}
		}
		if status := cluster.GetStatus(); status.CopiesTotal == 0 {
			return fmt.Errorf("status is {%v}", status)
		}
		return nil
	})
	if count := readMetric(cluster, primary, "keelson_checkpoints_total") - firstCheckpoint; count < minTruncationCount {
		t.Fatalf("the primary truncated its log %.0f times during the copy, expected at least %d", count, minTruncationCount)
	}
	if count := readMetric(cluster, learner, "keelson_copies_started_total"); count != 1 {
		t.Fatalf("the copy started %.0f times", count)
	}
	requireMemoryWithin(t, cluster, memoryBytes)
	checkEveryVoter(t, cluster, load, data)
}

func TestUncommittedTailOfOldPrimaryNeverAppears(t *testing.T) {
	const tailLength, tailValueBytes = 200, 4 << 10
	cluster := startCluster(t, harness.Options{
		Shape: singlePartition, NetworkFaults: true, NodeFlags: []string{"--log-retention", "4MiB"},
	})
	load := cluster.StartLoad(verify.Options{})
	old, host := cluster.FindPrimary(0), cluster.NewHost()
	others := cluster.ListAddresses(harness.Exclude(cluster.ListProcesses(), old)...)
	// This client never reaches another replica, so only the old primary can hold its writes.
	cluster.SplitHosts(harness.Addresses{host.Address}, others)
	tailClient, err := client.New([]string{old.Address}, client.WithDialer(host.Dial))
	testutil.RequireNoError(t, err)
	_, err = tailClient.Put(t.Context(), "committed", "", nil)
	testutil.RequireNoError(t, err)

	cluster.Isolate(old)
	ctx, tailValue := newContext(t, refusalTimeout), []byte(strings.Repeat("tail", tailValueBytes/4))
	var writers sync.WaitGroup
	for index := range tailLength {
		writers.Go(func() {
			if _, err := tailClient.Put(ctx, "tail", strconv.Itoa(index), tailValue); err == nil {
				t.Errorf("the isolated primary acknowledged write %d", index)
			}
		})
	}
	writers.Wait()
	testutil.RequireNoError(t, tailClient.Close())
	cluster.Kill(old)
	requireStoredText(t, old, tailValue[:64])

	store, data := cluster.NewClient(), dataset{"later", 24 << 20}
	data.writeItems(t, store)
	cluster.HealNetwork()
	cluster.StartProcesses(old)
	cluster.WaitUntilHealthy()
	movePrimary(cluster, 0, old)
	if count := readMetric(cluster, old, "keelson_copies_started_total"); count != 1 {
		t.Fatalf("the old primary started %.0f copies, expected 1", count)
	}
	if page, err := store.Scan(t.Context(), "tail", client.ScanOptions{}); err != nil || len(page.Items) > 0 {
		t.Fatalf("a scan of the tail returned %d items and error %v", len(page.Items), err)
	}
	checkEveryVoter(t, cluster, load, data)
}

func requireStoredText(t *testing.T, node *harness.Process, text []byte) {
	t.Helper()
	for _, path := range node.ListDataFiles("*") {
		if content, err := os.ReadFile(path); err == nil && testutil.FindStoredBytes(path, content, text) >= 0 {
			return
		}
	}
	t.Fatalf("no file of %s holds %q", node, text)
}

// waitForCopyProgress waits until learner has received at least byteCount bytes.
func waitForCopyProgress(cluster *harness.Cluster, learner *harness.Process, byteCount int64, timeout time.Duration) {
	cluster.WaitUntil(timeout, "the copy progresses", func() error {
		if received := readMetric(cluster, learner, "keelson_copy_received_bytes_total"); received < float64(byteCount) {
			return fmt.Errorf("%s has received %.0f of %d bytes", learner, received, byteCount)
		}
		return nil
	})
}
