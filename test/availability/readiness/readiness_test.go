// Package readiness_test checks on real processes that an orchestrator which follows /readyz and waits for the exit
// after SIGTERM never costs a quorum.
package readiness_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	waitTimeout    = 90 * time.Second
	partitionCount = 16
	stopWaitText   = "keeps running until its exit costs no quorum"
)

func TestMain(m *testing.M) { harness.Main(m) }

// startCluster returns three nodes that each hold every partition.
func startCluster(t *testing.T, options harness.Options) *harness.Cluster {
	t.Helper()
	t.Parallel()
	options.Shape = devcluster.Shape{NodeCount: 3, PartitionCount: partitionCount}
	return harness.Start(t, options)
}

// writeData writes 6 MiB that cannot be compressed, and returns after the acknowledgements.
func writeData(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	store, value, random := cluster.NewClient(), make([]byte, 64<<10), rand.NewChaCha8([32]byte{})
	for index := range 96 {
		_, _ = random.Read(value)
		cluster.WaitUntil(waitTimeout, "a write succeeds", func() error {
			_, err := store.Put(t.Context(), fmt.Sprint("item-", index), "", value)
			return err
		})
	}
}

func waitUntilReady(cluster *harness.Cluster, process *harness.Process) {
	cluster.WaitUntil(waitTimeout, process.Name+" is ready", func() error {
		_, err := process.FetchPage("/readyz")
		return err
	})
}

func restartEmpty(cluster *harness.Cluster, process *harness.Process) {
	cluster.Kill(process)
	cluster.WipeData(process)
	cluster.StartProcesses(process)
}

// requireVoter requires that the present store of node has replaced its previous one in every partition.
func requireVoter(t *testing.T, cluster *harness.Cluster, node *harness.Process) {
	t.Helper()
	missingCount := 0
	for index := range partitionCount {
		for _, replica := range cluster.DescribePartition(index).Replicas {
			if replica.Node == node.Name && replica.State == "lost" {
				missingCount++
			}
		}
	}
	if missingCount > 0 {
		t.Fatalf("%d of %d partitions have no voter on %s, so they lose their quorum with the next node", missingCount, partitionCount, node)
	}
}

func TestEmptiedNodeIsReadyOnlyAfterItsRebuild(t *testing.T) {
	cluster := startCluster(t, harness.Options{NodeFlags: []string{"--copy-rate", "2MiB"}})
	writeData(t, cluster)
	nodes := cluster.ListNodes()
	restartEmpty(cluster, nodes[0])
	waitUntilReady(cluster, nodes[0])
	cluster.Kill(nodes[1])
	requireVoter(t, cluster, nodes[0])
	writeData(t, cluster)
}

// sendTermination sends SIGTERM and returns a function that requires a successful exit.
func sendTermination(t *testing.T, process *harness.Process) (waitForExit func()) {
	t.Helper()
	process.AllowExit()
	testutil.RequireNoError(t, process.Signal(syscall.SIGTERM))
	return func() {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		testutil.RequireNoError(t, process.Wait(ctx))
	}
}

func waitUntilStopIsBlocked(t *testing.T, cluster *harness.Cluster, process *harness.Process) {
	t.Helper()
	cluster.WaitUntil(waitTimeout, process.Name+" postpones its exit", func() error {
		if !process.IsRunning() {
			t.Fatalf("%s has exited although a quorum needs it", process)
		}
		if !bytes.Contains(process.ReadLog(), []byte(stopWaitText)) {
			return fmt.Errorf("its log ends with:\n%s", process.ReadLogTail(3))
		}
		return nil
	})
}

func TestStoppingNodeWaitsForRebuildOfAnother(t *testing.T) {
	cluster := startCluster(t, harness.Options{NodeFlags: []string{"--copy-rate", "2MiB"}})
	writeData(t, cluster)
	nodes := cluster.ListNodes()
	restartEmpty(cluster, nodes[0])
	cluster.WaitForStatus(waitTimeout, "the rebuild has started", func(status *keelsonv1.GetStatusResponse) bool {
		return status.CopiesTotal+uint64(status.CopiesActive) > 0 && status.NodesDown == 0
	})
	sendTermination(t, nodes[1])()
	requireVoter(t, cluster, nodes[0])
}

// readManifestDurations returns the durations in the Kubernetes manifest that follow key.
func readManifestDurations(t *testing.T, key string) (durations []time.Duration) {
	t.Helper()
	manifest, err := os.ReadFile("../../../deploy/kubernetes/keelson.yaml")
	testutil.RequireNoError(t, err)
	for _, match := range regexp.MustCompile(key+`: (\w+)`).FindAllSubmatch(manifest, -1) {
		text := string(match[1])
		if _, err := strconv.Atoi(text); err == nil {
			text += "s"
		}
		duration, err := time.ParseDuration(text)
		testutil.RequireNoError(t, err)
		durations = append(durations, duration)
	}
	return durations
}

// startManifestCluster configures the servers' exit as the shipped manifest does.
func startManifestCluster(t *testing.T) *harness.Cluster {
	t.Helper()
	waits, gracePeriods := readManifestDurations(t, "KEELSON_QUORUM_WAIT"), readManifestDurations(t, "terminationGracePeriodSeconds")
	if len(waits) != 1 || len(gracePeriods) != 2 || min(gracePeriods[0], gracePeriods[1]) <= waits[0] {
		t.Fatalf("the manifest has the quorum waits %v and the grace periods %v; expected one wait, below both", waits, gracePeriods)
	}
	return startCluster(t, harness.Options{Configure: func(spec *devcluster.Spec) {
		spec.Environment = append(spec.Environment, "KEELSON_QUORUM_WAIT="+waits[0].String())
	}})
}

func TestManifestKeepsNodeRunningWhileAnotherIsDown(t *testing.T) {
	cluster := startManifestCluster(t)
	nodes := cluster.ListNodes()
	cluster.Kill(nodes[0])
	cluster.WaitForStatus(waitTimeout, "the node is down", func(status *keelsonv1.GetStatusResponse) bool { return status.NodesDown == 1 })
	waitForExit := sendTermination(t, nodes[1])
	waitUntilStopIsBlocked(t, cluster, nodes[1])
	writeData(t, cluster)
	cluster.StartProcesses(nodes[0])
	waitForExit()
	writeData(t, cluster)

	// A shutdown of all remaining nodes waits for nothing.
	waitForFirst, waitForSecond := sendTermination(t, nodes[0]), sendTermination(t, nodes[2])
	waitForFirst()
	waitForSecond()
}

func createTable(cluster *harness.Cluster, name string) {
	cluster.WaitUntil(waitTimeout, "the manager commits a table", func() error {
		_, err := harness.TryAdmin(cluster, keelsonv1connect.AdminServiceClient.CreateTable, &keelsonv1.CreateTableRequest{Name: name, PartitionCount: 1})
		return err
	})
}

func TestManifestKeepsMemberRunningWhileAnotherIsDown(t *testing.T) {
	cluster := startManifestCluster(t)
	members := cluster.ListManagers()
	cluster.Kill(members[0])
	createTable(cluster, "before")
	waitForExit := sendTermination(t, members[1])
	waitUntilStopIsBlocked(t, cluster, members[1])
	createTable(cluster, "during")
	cluster.WipeData(members[0])
	cluster.StartProcesses(members[0])
	waitForExit()
	createTable(cluster, "after")
}

func TestManifestLetsAllServersExit(t *testing.T) {
	cluster := startManifestCluster(t)
	members := cluster.ListManagers()
	sendTermination(t, members[0])()
	createTable(cluster, "before")
	waits := []func(){sendTermination(t, members[1])}
	waitUntilStopIsBlocked(t, cluster, members[1])
	for _, process := range append(cluster.ListNodes(), members[2]) {
		waits = append(waits, sendTermination(t, process))
		time.Sleep(200 * time.Millisecond)
	}
	for _, waitForExit := range waits {
		waitForExit()
	}
}

func TestEmptiedMemberIsReadyOnlyAsVoter(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	members := cluster.ListManagers()
	for index, member := range members {
		restartEmpty(cluster, member)
		waitUntilReady(cluster, member)
		next := members[(index+1)%len(members)]
		cluster.Kill(next)
		createTable(cluster, fmt.Sprint("table-", index))
		cluster.StartProcesses(next)
		waitUntilReady(cluster, next)
	}
}

func TestHangUpSignalStopsNoServer(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	for _, process := range cluster.ListProcesses() {
		testutil.RequireNoError(t, process.Signal(syscall.SIGHUP))
	}
	createTable(cluster, "after")
	cluster.CheckProcesses()
}
