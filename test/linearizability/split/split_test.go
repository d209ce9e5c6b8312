// Package split_test splits the partitions of real processes under load. The long runs and the measurements are opt-in:
//
//	go test ./test/linearizability/split -v -timeout 0 -split.long
package split_test

import (
	"crypto/rand"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestMain(m *testing.M) { harness.MainWithRelease(m) }

// runCommand repeats a command that fails, as a split does while a busy machine makes a node seem down.
func runCommand(t testing.TB, cluster *harness.Cluster, arguments ...string) (output string) {
	t.Helper()
	cluster.WaitUntil(harness.RecoveryTimeout, "the command succeeds", func() (err error) {
		output, err = cluster.RunCommand(t.Context(), arguments...)
		return err
	})
	return output
}

func TestTableGrowsUnderLoad(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 2, WorkerCount: 1}})
	harness.CreateTable(cluster, &keelsonv1.CreateTableRequest{Name: "whole", PartitionCount: 2})
	load := cluster.StartLoad(verify.Options{Rate: 300}, cluster.NewLoadClient(nil), cluster.NewGatewayClient(cluster.ListNodes()[0]))
	testutil.RequireValue(t, "the output of partition split", runCommand(t, cluster, "partition", "split", "1"),
		"Split partition 1 of table \"default\" into 4 and 5\n")
	runCommand(t, cluster, "table", "split", "default", "--partitions", "6")
	load.WaitForProgress()
	var indexes []string
	for _, line := range strings.Split(strings.TrimSpace(runCommand(t, cluster, "partition", "list")), "\n")[1:] {
		indexes = append(indexes, strings.Fields(line)[0])
	}
	testutil.RequireValue(t, "the partitions", strings.Join(indexes, " "), "6 7 8 9 4 5")
	if _, err := cluster.RunCommand(t.Context(), "partition", "describe", "0"); err == nil || !strings.Contains(err.Error(), "6, 7, 8, 9") {
		t.Errorf("the description of a split partition returned %v, expected an error that names its leaves", err)
	}
	cluster.Restart(cluster.ListNodes()[1])
	load.WaitForProgress()
	load.Check()

	putWithRelease := func(table string) (string, error) {
		output, err := exec.CommandContext(t.Context(), harness.GetReleasedBinary(t), "--endpoints", strings.Join(cluster.ListEndpoints(), ","),
			"--table", table, "put", "key", "sort-key", "value", "--request-id", "request-1").CombinedOutput()
		return string(output), err
	}
	cluster.WaitUntil(harness.RecoveryTimeout, "release 0.4.0 writes to a table without a split", func() error {
		_, err := putWithRelease("whole")
		return err
	})
	cluster.WaitUntil(harness.RecoveryTimeout, "release 0.4.0 is told to upgrade", func() error {
		if output, err := putWithRelease("default"); err == nil || !strings.Contains(output, "upgrade the client") ||
			!strings.Contains(output, "outcome unknown") {
			return fmt.Errorf("its put printed %q", output)
		}
		return nil
	})
}

// The command stands for the growth that makes a table with the default thresholds split.
func TestClientOfRelease040UsesTableThatHasSplit(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 1}})
	runCommand(t, cluster, "partition", "split", "0")
	var violation error
	cluster.WaitUntil(harness.RecoveryTimeout, "the put succeeds or is refused", func() error {
		output, err := exec.CommandContext(t.Context(), harness.GetReleasedBinary(t), "--endpoints", strings.Join(cluster.ListEndpoints(), ","),
			"put", "key", "sort-key", "value").CombinedOutput()
		if strings.Contains(string(output), "upgrade the client") {
			violation, err = fmt.Errorf("the put printed %q", output), nil
		}
		return err
	})
	knownbug.ExpectFailure(t, violation)
}

const backlogMiB = 40

// startWithBacklog returns a cluster whose only partition has 2 MiB of items, a backlog of backlogMiB, and a threshold of 1 MiB.
func startWithBacklog(t *testing.T, partitionKeyCount int) *harness.Cluster {
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 1}})
	runCommand(t, cluster, "subscription", "create", "search")
	store, value := cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout)), make([]byte, 64<<10)
	const itemCount = 32
	for index := range backlogMiB << 20 / len(value) {
		_, _ = rand.Read(value) // Read never fails.
		_, err := store.Put(t.Context(), fmt.Sprint("key-", index%partitionKeyCount), fmt.Sprint(index%itemCount), value)
		testutil.RequireNoError(t, err)
	}
	// A clean stop flushes the rows into files.
	for _, node := range cluster.ListNodes() {
		cluster.Terminate(node)
	}
	cluster.StartProcesses(cluster.ListNodes()...)
	runCommand(t, cluster, "table", "set", "default", "--split-bytes", "1MiB")
	return cluster
}

func TestBacklogOfSubscriptionBlocksNoSplit(t *testing.T) {
	t.Parallel()
	startWithBacklog(t, 32).WaitForStatus(3*harness.RecoveryTimeout, "the partition has split", func(status *keelsonv1.GetStatusResponse) bool {
		return status.PartitionCount > 1
	})
}

// With one partition key, the status reports the size that the threshold applies to.
func TestBacklogOfSubscriptionCountsForNoSplit(t *testing.T) {
	t.Parallel()
	sizePattern := regexp.MustCompile(`is not split although it holds (\d+) MiB`)
	var match []string
	startWithBacklog(t, 1).WaitForStatus(3*harness.RecoveryTimeout, "the status reports the size", func(status *keelsonv1.GetStatusResponse) bool {
		match = sizePattern.FindStringSubmatch(status.String())
		return match != nil
	})
	if sizeMiB, err := strconv.Atoi(match[1]); err != nil || sizeMiB >= backlogMiB/2 {
		t.Errorf("the partition's size is %s MiB, expected less than half of the backlog of %d MiB", match[1], backlogMiB)
	}
}
