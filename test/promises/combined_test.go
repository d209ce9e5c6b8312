package promises

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

var scenarioPattern = flag.String("promises.scenario", "", "regular expression that selects the scenarios of TestPromisesHoldUnderCombinedFaults")

const logRetentionBytes = 16 << 20

// combinedRun is one cluster of TestPromisesHoldUnderCombinedFaults.
type combinedRun struct {
	name              string
	nodeCount         int
	scenarios         []scenario
	scenariosPerRound int
	// Only the first damagedNodeCount nodes get damaged files, and every key range keeps an intact replica.
	damagedNodeCount int
	dropsTables      bool
	hasZones         bool
	// undoesCommits marks the recoveryScenarios. Their operator follows no split, so the splits precede them.
	undoesCommits bool
	lifecycle     lifecycleMode
	// splitsAutomatically gives the default table the lowest threshold, and splitLoad.
	splitsAutomatically bool
	sdk                 *sdkProgram
	// exceedsMemory gives each node several times as much data as memory. storageCounters then has the storageMetrics.
	exceedsMemory   bool
	storageCounters map[string]counterByProcess
	// replacedNodes holds the names of the nodes that have lost a store.
	replacedNodes map[string]bool
}

var combinedRuns = []combinedRun{
	{name: "StorageOn3Nodes", nodeCount: 3, scenarios: storageScenarios, scenariosPerRound: 4, exceedsMemory: true},
	{name: "StorageOn5Nodes", nodeCount: 5, scenarios: storageScenarios, scenariosPerRound: 4, exceedsMemory: true},
	{name: "CopiesOn3Nodes", nodeCount: 3, scenarios: copyScenarios, scenariosPerRound: 3, dropsTables: true},
	{name: "CopiesOn5Nodes", nodeCount: 5, scenarios: copyScenarios, scenariosPerRound: 3, dropsTables: true},
	{name: "VolumesOn3Nodes", nodeCount: 3, scenarios: volumeScenarios, scenariosPerRound: 3, dropsTables: true},
	{name: "VolumesOn5Nodes", nodeCount: 5, scenarios: volumeScenarios, scenariosPerRound: 3, dropsTables: true},
	{name: "DamageOn3Nodes", nodeCount: 3, scenarios: damageScenarios, scenariosPerRound: 3, damagedNodeCount: 2},
	{name: "DamageOn5Nodes", nodeCount: 5, scenarios: damageScenarios, scenariosPerRound: 3, damagedNodeCount: 2, dropsTables: true},
	{name: "DamageOnEveryNode", nodeCount: 3, scenarios: blockDamageScenarios, scenariosPerRound: 3, damagedNodeCount: 3},
	{name: "Clocks", nodeCount: 5, scenarios: clockScenarios, scenariosPerRound: 3, dropsTables: true},
	{name: "Zones", nodeCount: 6, scenarios: zoneScenarios, scenariosPerRound: 4, hasZones: true, dropsTables: true},
	{name: "AutomaticSplits", nodeCount: 5, scenarios: lifecycleScenarios, scenariosPerRound: 4, splitsAutomatically: true},
	{name: "RecoveriesOn3Nodes", nodeCount: 3, scenarios: recoveryScenarios, scenariosPerRound: 1, undoesCommits: true},
	{name: "RecoveriesOn5Nodes", nodeCount: 5, scenarios: recoveryScenarios, scenariosPerRound: 1, undoesCommits: true},
	{name: "LifecycleWithDailyFaults", nodeCount: 5, scenarios: lifecycleScenarios, scenariosPerRound: 4, lifecycle: restoresUnderFaults},
	{name: "LifecycleWithOutages", nodeCount: 3, scenarios: outageScenarios, scenariosPerRound: 5, lifecycle: restoresUnderFaults},
	{name: "LifecycleWithStorage", nodeCount: 3, scenarios: storageScenarios, scenariosPerRound: 7, exceedsMemory: true, lifecycle: restoresUnderFaults},
	{name: "LifecycleWithVolumes", nodeCount: 5, scenarios: volumeScenarios, scenariosPerRound: 3, lifecycle: restoresAfterFaults},
	{name: "LifecycleWithDamage", nodeCount: 3, scenarios: damageScenarios, scenariosPerRound: 3, damagedNodeCount: 2, lifecycle: restoresAfterFaults},
	{name: "LifecycleWithRecoveries", nodeCount: 3, scenarios: recoveryScenarios, scenariosPerRound: 1, undoesCommits: true, lifecycle: restoresAfterFaults},
}

// TestPromisesHoldUnderCombinedFaults interrupts the recovery from each fault of a directory, a file or the clocks
// with other faults, and follows the runbooks with the command line.
func TestPromisesHoldUnderCombinedFaults(t *testing.T) {
	if *duration == 0 {
		t.Skip("this test requires -promises.duration")
	}
	t.Parallel()
	pattern := regexp.MustCompile(*scenarioPattern)
	for _, run := range combinedRuns {
		scenarios := run.listScenarios(pattern)
		if len(scenarios) == 0 {
			continue
		}
		t.Run(run.name, func(t *testing.T) {
			t.Parallel()
			run.checkScenarios(t, scenarios)
		})
	}
}

// listScenarios returns those whose names match pattern, each followed by the checks of its recovery.
func (run *combinedRun) listScenarios(pattern *regexp.Regexp) (scenarios []scenario) {
	for _, current := range run.scenarios {
		if pattern.MatchString(current.name) {
			scenarios = append(scenarios, scenario{current.name, func(f *fixture) {
				if run.undoesCommits {
					f.splitKeyPartition(f.load, f.Random, nil)
				}
				f.waitUnderLoad()
				current.run(f)
				if run.exceedsMemory {
					f.requireNoDamage()
				} else if run.lifecycle != noLifecycle {
					f.sampleStorageMetrics()
				}
				f.finishRepairs()
				f.requireEveryClient()
			}})
		}
	}
	return scenarios
}

func (run *combinedRun) checkScenarios(t *testing.T, scenarios []scenario) *fixture {
	runSeed := cmp.Or(*seed, rand.Uint64())
	t.Logf("seed %d", runSeed)
	nodeFlags := []string{"--memory", "96MiB"}
	run.replacedNodes = map[string]bool{}
	if run.exceedsMemory {
		nodeFlags = []string{"--memory", "64MiB", "--scrub-rate", "1MiB"}
		run.storageCounters = map[string]counterByProcess{}
		for _, name := range storageMetrics {
			run.storageCounters[name] = counterByProcess{}
		}
	}
	if run.lifecycle != noLifecycle {
		// The faults then also interrupt the erasures that follow purges, and scrubs compare what has expired.
		nodeFlags = append(nodeFlags, "--erasure-delay", "5s", "--scrub-rate", "1MiB")
	}
	shape := devcluster.Shape{NodeCount: run.nodeCount, PartitionCount: partitionCount}
	if run.hasZones {
		shape.ZoneCount = zoneCount
	}
	f := startFixtureWithSDK(t, harness.Options{
		Shape: shape, NetworkFaults: true, DiskFaults: true,
		Seed: runSeed, NodeFlags: append(nodeFlags, "--log-retention", fmt.Sprint(logRetentionBytes)),
	}, 2, run.sdk)
	f.combined, f.splitsUnderFaults = run, !run.undoesCommits
	f.Random.Shuffle(len(scenarios), func(a, b int) { scenarios[a], scenarios[b] = scenarios[b], scenarios[a] })
	f.runRounds(scenarios, scenarios, *duration)
	t.Logf("the nodes have found %d damaged files", f.countDamagedFiles())
	if run.damagedNodeCount > 0 && f.countDamagedFiles() == 0 && *scenarioPattern == "" {
		t.Error("no node has found a damaged file, so the run has not reached a repair")
	}
	if run.exceedsMemory {
		f.requireStorageWork()
	}
	return f
}

// requireEveryClient requires that no client has kept state that makes it fail on a healthy cluster.
func (f *fixture) requireEveryClient() {
	for _, via := range f.load.transports {
		for _, key := range f.load.record.Keys {
			if key.IsBulk {
				continue
			}
			f.WaitUntil(recoveryLimit, "client "+via.name+" reads key "+key.Key, func() error {
				if response := via.execute(methodGet, request{Table: key.Table, PartitionKey: key.Key}, time.Second); response.Code != codeOK {
					return errors.New(response.Message)
				}
				return nil
			})
		}
	}
}

// waitUnderLoad lets the load run for up to 2 s.
func (f *fixture) waitUnderLoad() { f.faults.SleepRandomly(2 * time.Second) }

func (f *fixture) listServers() []*harness.Process { return append(f.ListManagers(), f.ListNodes()...) }

func listRunning(processes []*harness.Process) []*harness.Process {
	return slices.DeleteFunc(slices.Clone(processes), func(process *harness.Process) bool { return !process.IsRunning() })
}

// chooseProcesses returns count distinct candidates.
func (f *fixture) chooseProcesses(candidates []*harness.Process, count int) []*harness.Process {
	shuffled := slices.Clone(candidates)
	f.Random.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
	return shuffled[:min(count, len(shuffled))]
}

// interruptRecovery injects and ends up to three faults that lose no synced data. It leaves stopped processes stopped,
// and takes far less than the 20 s for which a replica in doubt waits.
func (f *fixture) interruptRecovery() {
	for range f.Random.IntN(4) {
		f.faults.SleepRandomly(time.Second >> (3 * f.Random.IntN(2)))
		targets := f.chooseProcesses(listRunning(f.listServers()), 1+f.Random.IntN(3))
		switch f.Random.IntN(8) {
		case 0:
			f.Restart(f.chooseProcesses(listRunning(f.ListProcesses()), 2)...)
		case 1:
			f.Restart(f.ListManagers()...)
		case 2:
			f.Pause(targets...)
			f.waitUnderLoad()
			f.Resume(targets...)
		case 3:
			f.Disconnect(targets...)
			f.waitUnderLoad()
			f.HealNetwork()
		case 4:
			// The call fails without a manager.
			request := &keelsonv1.SetReplicasRequest{Table: resizedTable, ReplicaCount: uint32(min(3+f.Random.IntN(3), len(f.ListNodes())))}
			_, err := harness.TryAdmin(f.Cluster, adminClient.SetReplicas, request)
			f.Logf("set the replica count {%v}: %v", request, err)
		case 5:
			targets = listRunning(f.listServers())
			fallthrough
		default:
			f.hasCutPower = true
			f.faults.CutPowerWithRandomLoss(targets...)
			f.faults.SleepRandomly(time.Second)
			f.StartProcesses(targets...)
		}
	}
}

// eraseManagerRandomly adds the loss of all manager disks to one scenario in three.
func (f *fixture) eraseManagerRandomly() {
	if f.Random.IntN(3) == 0 {
		f.eraseManager()
	}
}
