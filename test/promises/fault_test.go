package promises

import (
	"os"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
	"github.com/dilworth-freight/keelson/test/harness/injector"
)

const (
	maxNodeCount = 7
	// markInterval exceeds the age of the manager's record of a disk, within which a rollback may be undetectable.
	markInterval = 2500 * time.Millisecond
)

// scenario injects faults into a healthy cluster and ends them.
type scenario struct {
	name string
	run  func(*fixture)
}

// basicScenarios are the default run.
var basicScenarios = []scenario{
	{"kill", (*fixture).killMinority},
	{"pause", (*fixture).pauseMinority},
	{"isolate", (*fixture).isolatePrimary},
	{"add node", (*fixture).addNode},
	{"drain", (*fixture).drainNode},
	{"wipe", (*fixture).wipeDisks},
	{"power loss", (*fixture).cutAllPower},
	{"rollback", (*fixture).rollBackVoter},
}

var allScenarios = append(slices.Clone(basicScenarios), []scenario{
	{"full disks", (*fixture).fillDisks},
	{"long outage", (*fixture).outlastLogRetention},
	{"remove node", (*fixture).removeNode},
	{"graceful restart", (*fixture).restartGracefully},
	{"clock step", (*fixture).stepClock},
	{"replica count", (*fixture).changeReplicaCount},
	{"primary moves", (*fixture).movePrimaries},
	{"manager rollback", (*fixture).rollBackManager},
	{"manager rebuild", (*fixture).rebuildManager},
	{"overlapping faults", (*fixture).overlapFaults},
	{"overlapping faults", (*fixture).overlapFaults},
}...)

// chooseKey returns one of the load's keys in the initial partitions of the default table.
func (f *fixture) chooseKey() string { return f.load.record.Keys[f.Random.IntN(partitionCount)].Key }

func (f *fixture) chooseVoters() []*harness.Process {
	voters, _ := f.listKeyVoters(f.chooseKey())
	return voters
}

// chooseMinority returns a primary, the manager leader and a worker. Everything keeps a quorum without them.
func (f *fixture) chooseMinority() []*harness.Process {
	return []*harness.Process{f.chooseVoters()[0], f.FindManagerLeader(), f.faults.ChooseProcess(f.ListWorkers())}
}

// holdFault requires progress while a fault of a minority lasts, and then lets the load continue under that fault.
func (f *fixture) holdFault() {
	f.requireProgress()
	f.faults.SleepRandomly(1500 * time.Millisecond)
}

func (f *fixture) killMinority() {
	stopped := f.chooseMinority()
	f.Kill(stopped...)
	f.holdFault()
	f.StartProcesses(stopped...)
}

func (f *fixture) pauseMinority() {
	paused := f.chooseMinority()
	f.Pause(paused...)
	f.holdFault()
	f.Resume(paused...)
}

// isolatePrimary leaves a primary connected to only a worker, a Go client and the HTTP clients.
func (f *fixture) isolatePrimary() {
	node := f.chooseVoters()[0]
	minority := []*harness.Process{node, f.faults.ChooseProcess(f.ListWorkers())}
	f.Logf("isolate %v", minority)
	f.SplitHosts(append(f.ListAddresses(minority...), f.faults.ClientHost.Address), f.ListAddresses(harness.Exclude(f.ListProcesses(), minority...)...))
	isolated := isolation{Start: readMonotonicClock(), Clients: []string{minorityClientName, node.Name}}
	f.holdFault()
	isolated.End = readMonotonicClock()
	f.load.record.Isolations = append(f.load.record.Isolations, isolated)
	f.HealNetwork()
}

func (f *fixture) addNode() {
	if len(f.ListNodes()) < maxNodeCount {
		f.AddProcesses(devcluster.RoleNode, 1)
	}
}

// drainNode restarts a primary while the replicas of a draining node move.
func (f *fixture) drainNode() {
	name := f.chooseVoters()[0].Name
	f.Logf("drain %s", name)
	harness.CallAdmin(f.Cluster, keelsonv1connect.AdminServiceClient.DrainNode, &keelsonv1.DrainNodeRequest{Node: name})
	f.faults.SleepRandomly(500 * time.Millisecond)
	f.Restart(f.chooseVoters()[0])
	f.requireProgress()
	harness.CallAdmin(f.Cluster, keelsonv1connect.AdminServiceClient.UndrainNode, &keelsonv1.UndrainNodeRequest{Node: name})
}

func (f *fixture) wipeDisks() {
	wiped := f.chooseMinority()[:2]
	f.Kill(wiped...)
	for _, process := range wiped {
		f.WipeData(process)
	}
	f.StartProcesses(wiped...)
}

// cutAllPower recovers without a primary that was ahead of its secondaries' disks, so that an acknowledgement or an
// effect that did not wait for a quorum loses its entry.
func (f *fixture) cutAllPower() {
	const syncDelay = 100 * time.Millisecond
	primary := f.chooseVoters()[0]
	others := harness.Exclude(f.ListNodes(), primary)
	for _, node := range others {
		node.Disk.SetSyncDelay(syncDelay)
	}
	time.Sleep(5 * syncDelay)
	f.faults.CutPowerWithRandomLoss(f.ListProcesses()...)
	for _, node := range others {
		node.Disk.SetSyncDelay(faultfs.DefaultSyncDelay)
	}
	f.StartProcesses(harness.Exclude(f.ListProcesses(), primary)...)
	f.requireProgress()
	f.StartProcesses(primary)
}

// snapshotDisk restarts process and returns a function that restores its present disk after a later stop.
func (f *fixture) snapshotDisk(process *harness.Process) (restore func()) {
	f.Kill(process)
	snapshot := f.SnapshotData(process)
	f.StartProcesses(process)
	f.waitUntilRecovered()
	return func() {
		f.RollBackData(process, snapshot)
		f.requireNoError(os.RemoveAll(snapshot))
	}
}

// rollBackVoter starts a lagging voter and one with an old disk. Their quorum would lose the writes in between.
func (f *fixture) rollBackVoter() {
	voters := f.chooseVoters()
	current, rolledBack, lagging := voters[0], voters[1], voters[2]
	restore := f.snapshotDisk(rolledBack)
	f.Kill(lagging)
	f.requireProgress()
	time.Sleep(markInterval)
	f.Kill(current, rolledBack)
	restore()
	f.StartProcesses(rolledBack, lagging)
	time.Sleep(2 * time.Second)
	f.StartProcesses(current)
}

func (f *fixture) rollBackManager() {
	member := f.faults.ChooseProcess(f.ListManagers())
	restore := f.snapshotDisk(member)
	f.movePrimaries()
	time.Sleep(markInterval)
	f.Kill(f.ListManagers()...)
	restore()
	f.StartProcesses(f.ListManagers()...)
}

// rebuildManager erases all manager disks during a reconfiguration.
func (f *fixture) rebuildManager() {
	f.faults.SetRandomReplicaCount()
	f.faults.SleepRandomly(200 * time.Millisecond)
	f.Kill(f.ListManagers()...)
	for _, member := range f.ListManagers() {
		f.WipeData(member)
	}
	f.StartProcesses(f.ListManagers()...)
	f.WaitUntil(recoveryLimit, "the manager is rebuilt", func() error {
		_, err := f.RunCommand(f.t.Context(), "manager", "rebuild", "--yes")
		return err
	})
}

// fillDisks makes a partition refuse writes with resource_exhausted, also while its primary restarts.
func (f *fixture) fillDisks() {
	full := f.chooseVoters()[:2]
	f.Logf("fill the disks of %v", full)
	for _, node := range full {
		node.Disk.SetFull(true)
	}
	time.Sleep(2 * time.Second)
	f.Restart(full[0])
	time.Sleep(time.Second)
	for _, node := range full {
		node.Disk.SetFull(false)
	}
}

// outlastLogRetention keeps a voter down until it needs a copy, and fails another voter during that copy.
func (f *fixture) outlastLogRetention() {
	const outageDuration = 12 * time.Second
	voters := f.chooseVoters()
	f.Kill(voters[1])
	f.requireProgress()
	time.Sleep(outageDuration)
	f.StartProcesses(voters[1])
	f.faults.SleepRandomly(time.Second)
	f.Kill(voters[0])
	f.holdFault()
	f.StartProcesses(voters[0])
}

// removeNode removes a dead node, which then joins again with an empty disk.
func (f *fixture) removeNode() {
	node := f.chooseVoters()[0]
	f.Kill(node)
	f.holdFault()
	harness.CallAdmin(f.Cluster, keelsonv1connect.AdminServiceClient.RemoveNode, &keelsonv1.RemoveNodeRequest{Node: node.Name})
	f.holdFault()
	f.WipeData(node)
	f.StartProcesses(node)
}

func (f *fixture) restartGracefully() {
	for _, process := range f.chooseMinority() {
		f.Terminate(process)
		f.StartProcesses(process)
	}
}

// stepClock gives one node a wrong wall clock while primaries move to and from it.
func (f *fixture) stepClock() {
	node := f.chooseVoters()[0]
	f.SetClockOffset(node, []time.Duration{-time.Hour, 25 * time.Hour, 5 * time.Second}[f.Random.IntN(3)])
	f.requireProgress()
	f.movePrimaries()
	f.requireProgress()
	f.SetClockOffset(node, 0)
}

func (f *fixture) changeReplicaCount() {
	f.faults.SetRandomReplicaCount()
	f.overlapFaults()
}

func (f *fixture) movePrimaries() {
	for range 2 * partitionCount {
		voters, index := f.listKeyVoters(f.chooseKey())
		request := &keelsonv1.MovePrimaryRequest{Partition: index, Node: f.faults.ChooseProcess(voters).Name}
		// Rebalancing may have removed the voter in the meantime, or a split the partition.
		_, err := harness.TryAdmin(f.Cluster, adminClient.MovePrimary, request)
		f.Logf("move a primary {%v}: %v", request, err)
		f.faults.SleepRandomly(100 * time.Millisecond)
	}
}

// overlapFaults keeps up to three processes faulty at a time, so quorums come and go. No synced data is lost.
func (f *fixture) overlapFaults() {
	const faultCount, maxConcurrentCount = 10, 3
	f.faults.OverlapFaults(faultCount, maxConcurrentCount, 700*time.Millisecond,
		injector.Pause, injector.Disconnect, injector.LostResponses, injector.StalledDisk, injector.PowerLoss, injector.Kill)
}
