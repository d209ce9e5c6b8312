package fault_test

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/checker"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

// The defaults suit a small machine. docs/internals/fault-tests.md has the command for a large run.
var (
	rebuildMiB       = flag.Int64("rebuild.mib", 32, "size of the replica in MiB")
	rebuildCopyMiB   = flag.Int64("rebuild.copy-mib", 12, "copy rate in MiB/s, or 0 for unlimited")
	rebuildMemoryMiB = flag.Int64("rebuild.memory-mib", 256, "memory budget of each node in MiB")
	rebuildRetention = flag.String("rebuild.log-retention", "32MiB", "log retention of each node")
	rebuildWriteRate = flag.Int("rebuild.writes", 400, "writes per second during the rebuild")
	rebuildBaseline  = flag.Duration("rebuild.baseline", time.Second, "length of the latency measurement before the rebuild")
)

const (
	// maxTransferRatio limits the transferred bytes in relation to the data.
	maxTransferRatio = 1.2
	// writeShare is the share of writes in the recorded load.
	writeShare = 0.55
)

func TestRebuildResumesAfterMemberDies(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{3, 5} {
		for _, faultTargetRole := range []string{"source", "primary"} {
			t.Run(fmt.Sprintf("%d replicas/%s", replicaCount, faultTargetRole), func(t *testing.T) { runRebuild(t, replicaCount, faultTargetRole) })
		}
	}
}

func runRebuild(t *testing.T, replicaCount int, faultTargetRole string) {
	cluster := startCluster(t, harness.Options{
		Shape: devcluster.Shape{NodeCount: replicaCount + 1, RackCount: replicaCount + 1, PartitionCount: 1, ReplicaCount: replicaCount},
		NodeFlags: []string{
			"--copy-rate", strconv.FormatInt(*rebuildCopyMiB<<20, 10), "--memory", strconv.FormatInt(*rebuildMemoryMiB<<20, 10),
			"--log-retention", *rebuildRetention,
		},
	})
	store, data := cluster.NewClient(), dataset{"rebuild", *rebuildMiB << 20}
	data.writeItems(t, store)
	load := cluster.StartLoad(verify.Options{Rate: int(float64(*rebuildWriteRate) / writeShare), KeyCount: 32})
	start := load.GetTime()
	time.Sleep(*rebuildBaseline)
	logWrites(cluster, load, "before the copy", start)

	voters := cluster.ListVoters(0)
	learner, dead := harness.Exclude(cluster.ListNodes(), voters...)[0], voters[replicaCount-1]
	voters = voters[:replicaCount-1]
	cluster.Kill(dead)
	cluster.WipeData(dead)
	harness.CallAdmin(cluster, keelsonv1connect.AdminServiceClient.RemoveNode, &keelsonv1.RemoveNodeRequest{Node: dead.Name})
	// The slowest acceptable copy runs at 1 MiB/s.
	timeout := harness.RecoveryTimeout + time.Duration(*rebuildMiB)*time.Second
	waitForCopyProgress(cluster, learner, 1, timeout)
	start = load.GetTime()
	faultTarget := findCopySource(t, voters, func() { waitForCopyProgress(cluster, learner, data.bytes*4/10, timeout) })
	logCopyRate(cluster, learner, 0, load.GetTime()-start)
	logWrites(cluster, load, "during the copy", start)
	if faultTargetRole == "primary" {
		faultTarget = voters[0]
	}
	requireMemoryWithin(t, cluster, *rebuildMemoryMiB<<20)
	cluster.Kill(faultTarget)
	receivedBytes := readMetric(cluster, learner, "keelson_copy_received_bytes_total")
	if receivedBytes >= float64(data.bytes) {
		t.Fatal("the copy ended before the fault")
	}
	if replicaCount == 3 {
		start = load.GetTime()
		requireRefusal(t, store)
		requireNoResult(t, load, start, load.GetTime())
		receivedBytes = readMetric(cluster, learner, "keelson_copy_received_bytes_total")
		cluster.StartProcesses(faultTarget)
	}
	start = load.GetTime()
	load.WaitForProgress()
	cluster.WaitForStatus(timeout, "the copy ends", func(status *keelsonv1.GetStatusResponse) bool { return status.CopiesTotal > 0 })
	logCopyRate(cluster, learner, receivedBytes, load.GetTime()-start)
	logWrites(cluster, load, "after the fault", start)

	ratio := readMetric(cluster, learner, "keelson_copy_received_bytes_total") / float64(data.bytes)
	startCount := readMetric(cluster, learner, "keelson_copies_started_total")
	cluster.Logf("transferred %.3f times the data; peak memory %d MiB", ratio, requireMemoryWithin(t, cluster, *rebuildMemoryMiB<<20)>>20)
	if ratio > maxTransferRatio || startCount != 1 {
		t.Errorf("the copy started %.0f times and transferred %.2f times the data", startCount, ratio)
	}
	movePrimary(cluster, 0, learner)
	load.Check()
	data.requireItems(t, store)
}

// findCopySource returns the one of voters that writes the most bytes while wait runs.
func findCopySource(t *testing.T, voters []*harness.Process, wait func()) *harness.Process {
	writtenBytes := map[*harness.Process]int64{}
	for _, sign := range []int64{-1, 1} {
		for _, voter := range voters {
			// write_bytes counts the writes to the disk, which leaves those to sockets.
			writtenBytes[voter] += sign * (readProcessField(t, voter, "io", "wchar:") - readProcessField(t, voter, "io", "write_bytes:"))
		}
		if sign < 0 {
			wait()
		}
	}
	return slices.MaxFunc(voters, func(a, b *harness.Process) int { return cmp.Compare(writtenBytes[a], writtenBytes[b]) })
}

func logWrites(cluster *harness.Cluster, load *harness.Load, phase string, start time.Duration) {
	summary := verify.Summarize(load.ListOperations(start), checker.KindWrite)
	cluster.Logf("writes %s: %.0f/s, %v", phase, float64(summary.ResultCount)/(load.GetTime()-start).Seconds(), summary)
}

func logCopyRate(cluster *harness.Cluster, learner *harness.Process, earlierBytes float64, elapsed time.Duration) {
	mebibytes := (readMetric(cluster, learner, "keelson_copy_received_bytes_total") - earlierBytes) / (1 << 20)
	cluster.Logf("copied %.0f MiB in %v: %.1f MiB/s", mebibytes, elapsed.Round(time.Millisecond), mebibytes/elapsed.Seconds())
}
