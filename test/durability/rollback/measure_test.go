package rollback

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

var isMeasuring = flag.Bool("measure", false, "log the times of failovers and of a rolling restart; needs idle cores")

// The tests in this file only log times. HARNESS_BINARY selects the release to compare.

// measuredKeyCount keys reach all partitions.
const measuredKeyCount = 256

func startMeasuredCluster(t *testing.T) (cluster *harness.Cluster, writeAllKeys func()) {
	if !*isMeasuring {
		t.Skip("needs -measure")
	}
	cluster = harness.Start(t, harness.Options{Shape: devcluster.Shape{PartitionCount: 32}})
	store := cluster.NewClient()
	return cluster, func() {
		ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
		defer cancel()
		results := make(chan error, measuredKeyCount)
		for index := range measuredKeyCount {
			go func() {
				_, err := store.Put(ctx, fmt.Sprint("key-", index), "", []byte("value"))
				results <- err
			}()
		}
		for range measuredKeyCount {
			if err := <-results; err != nil {
				t.Fatal(err)
			}
		}
	}
}

// Each time runs from the fault until every partition has accepted a write.
func TestMeasureFailover(t *testing.T) {
	cluster, writeAllKeys := startMeasuredCluster(t)
	measure := func(name string, inject, undo func(...*harness.Process)) {
		writeAllKeys()
		primary := cluster.FindPrimary(0)
		start := time.Now()
		inject(primary)
		writeAllKeys()
		t.Logf("MEASURED %s %d ms", name, time.Since(start).Milliseconds())
		undo(primary)
		cluster.WaitUntilHealthy()
	}
	// Each fault follows the restart of another voter at once.
	for range 3 {
		measure("kill", cluster.Kill, cluster.StartProcesses)
	}
	for range 2 {
		measure("pause", cluster.Pause, cluster.Resume)
	}
}

func TestMeasureRollingRestartWithRackDown(t *testing.T) {
	cluster, writeAllKeys := startMeasuredCluster(t)
	nodes := cluster.ListNodes()
	cluster.Kill(nodes[0])
	writeAllKeys()
	start := time.Now()
	for _, node := range nodes[1:] {
		activationCount := countActivations(node)
		cluster.Terminate(node)
		cluster.StartProcesses(node)
		cluster.WaitUntil(stepTimeout, "the node is active", func() error {
			if countActivations(node) == activationCount {
				return errors.New("it is starting")
			}
			return nil
		})
		writeAllKeys()
	}
	t.Logf("MEASURED rolling %d ms", time.Since(start).Milliseconds())
}

// measureRestart starts processes, and logs the time until every partition has accepted a write.
func measureRestart(t *testing.T, name string, cluster *harness.Cluster, writeAllKeys func(), processes ...*harness.Process) {
	start := time.Now()
	cluster.StartProcesses(processes...)
	writeAllKeys()
	t.Logf("MEASURED %s %d ms", name, time.Since(start).Milliseconds())
}

// Each node is killed as soon as every partition has accepted a write after the restart of the previous one.
func TestMeasureRollingKillWithRackDown(t *testing.T) {
	cluster, writeAllKeys := startMeasuredCluster(t)
	nodes := cluster.ListNodes()
	cluster.Kill(nodes[0])
	time.Sleep(3 * time.Second)
	for index, node := range nodes[1:] {
		cluster.Kill(node)
		measureRestart(t, fmt.Sprintf("crash_%d_beside_dead_rack", index+1), cluster, writeAllKeys, node)
	}
}

func TestMeasureOverlappingCrashes(t *testing.T) {
	cluster, writeAllKeys := startMeasuredCluster(t)
	writeAllKeys()
	voters := cluster.ListVoters(0)
	cluster.Kill(voters[:2]...)
	measureRestart(t, "overlapping_crashes", cluster, writeAllKeys, voters[0])
}

func TestMeasureRestartBesideDeadPrimary(t *testing.T) {
	for _, event := range []string{"long_crash", "short_reboot"} {
		t.Run(event, func(t *testing.T) {
			cluster, writeAllKeys := startMeasuredCluster(t)
			writeAllKeys()
			voters := cluster.ListVoters(0)
			if event == "long_crash" {
				cluster.Kill(voters[1])
				time.Sleep(12 * time.Second)
			} else {
				cluster.Reboot(voters[1])
			}
			cluster.Kill(voters[0])
			measureRestart(t, event, cluster, writeAllKeys, voters[1])
		})
	}
}

// The missing rack holds a node and a manager member.
func TestMeasureClusterCrashWithRackMissing(t *testing.T) {
	cluster, writeAllKeys := startMeasuredCluster(t)
	writeAllKeys()
	processes := cluster.ListProcesses()
	cluster.Kill(processes...)
	measureRestart(t, "cluster_crash", cluster, writeAllKeys, harness.Exclude(processes, cluster.ListNodes()[0], cluster.ListManagers()[0])...)
}

// The restart of the leader is just before the end of the wait.
func TestMeasureClusterRebootWithRackMissing(t *testing.T) {
	for _, leaderRestartDelay := range []time.Duration{0, 19500 * time.Millisecond} {
		t.Run(fmt.Sprint("leader_restart_delay_", leaderRestartDelay), func(t *testing.T) {
			cluster, writeAllKeys := startMeasuredCluster(t)
			writeAllKeys()
			processes := cluster.ListProcesses()
			cluster.Reboot(processes...)
			start := time.Now()
			measureRestart(t, fmt.Sprint("cluster_reboot_", leaderRestartDelay), cluster, func() {
				if leaderRestartDelay != 0 {
					leader := cluster.FindManagerLeader()
					time.Sleep(leaderRestartDelay - time.Since(start))
					cluster.Restart(leader)
				}
				writeAllKeys()
			}, harness.Exclude(processes, cluster.ListNodes()[0], cluster.ListManagers()[0])...)
		})
	}
}
