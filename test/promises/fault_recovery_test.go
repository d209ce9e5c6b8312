package promises

import (
	"os"
	"slices"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
)

// recoveryScenarios undo commits on an operator's command. Each that can lose one records the round's rollback.
var recoveryScenarios = []scenario{
	{"forced recovery", func(f *fixture) { f.forceRecovery(false) }},
	{"undone forced recovery", func(f *fixture) { f.forceRecovery(true) }},
	{"cluster recovery", (*fixture).recoverCluster},
	{"holder returns after the wait", func(f *fixture) { f.returnHolderAfterWait(true) }},
	{"holder without evidence returns after the wait", func(f *fixture) { f.returnHolderAfterWait(false) }},
	{"restore of all servers", func(f *fixture) { f.restoreCluster(f.listServers(), func() {}) }},
	{"restore of the nodes without a manager", func(f *fixture) { f.restoreCluster(f.ListNodes(), f.eraseManager) }},
	{"restore of staggered snapshots", (*fixture).restoreStaggeredSnapshots},
	{"restore of the nodes under their manager", func(f *fixture) { f.restoreCluster(f.ListNodes(), f.recoverFromStores) }},
}

// storePendingWork stops the workers, so that timers and messages are stored but have not run.
func (f *fixture) storePendingWork() {
	f.Kill(f.ListWorkers()...)
	time.Sleep(time.Second)
}

// endRollback records the rollback once every key commits again, and lets the load continue on the same keys.
func (f *fixture) endRollback(undone rollback) {
	f.finishRebuild()
	f.requireProgress()
	// A worker may still be delivering an effect of an undone step.
	f.Restart(f.ListWorkers()...)
	undone.End = readMonotonicClock()
	f.load.record.Rollback = &undone
	f.requireProgress()
	f.waitUnderLoad()
	f.interruptRecovery()
}

// forceRecovery recovers partitions from a lagging voter. The abandoned quorum returns. If isUndone is set, the
// operator recovers from it again, and no write that it acknowledged may be missing.
func (f *fixture) forceRecovery(isUndone bool) {
	const stableDuration = 4 * time.Second
	voters := f.chooseProcesses(f.chooseVoters(), 3)
	survivor, abandoned := voters[0], voters[1:]
	f.storePendingWork()
	f.Kill(survivor)
	f.StartProcesses(f.ListWorkers()...)
	f.requireProgress()
	f.waitUnderLoad()
	undone := rollback{KeepsVersions: true}
	if isUndone {
		undone.Start = readMonotonicClock()
	}
	f.faults.CutPowerWithRandomLoss(abandoned...)
	f.StartProcesses(survivor)
	lost, descriptions := f.listPartitionsWithoutQuorum(stableDuration), f.describePartitions()
	for _, partition := range lost {
		f.runCommand(partition.listRecoveryArguments("--dry-run")...)
		f.recordGapCause(partition.table)
		f.runCommand(partition.listRecoveryArguments("--yes")...)
	}
	f.requireProgress()
	f.interruptRecovery()
	f.eraseManagerRandomly()
	f.StartProcesses(abandoned...)
	f.interruptRecovery()
	f.finishRebuild()
	f.requireProgress()
	f.waitUnderLoad()
	for _, partition := range lost {
		// With more voters, a survivor may hold every acknowledged write, and the abandoned replicas need not.
		isVoter := func(replica *keelsonv1.ReplicaInfo) bool {
			return replica.Role != "learner" && replica.Node == survivor.Name
		}
		if isUndone && slices.ContainsFunc(descriptions[partition].Replicas, isVoter) {
			f.recoverFromQuarantine(partition, abandoned, len(abandoned))
		}
	}
	f.endRollback(undone)
}

// recoverCluster loses two voters for good, one after the other. A survivor was therefore in every quorum, and no
// acknowledged write may be missing.
func (f *fixture) recoverCluster() {
	lost := f.chooseProcesses(f.chooseVoters(), 2)
	f.faults.CutPowerWithRandomLoss(lost[0])
	f.requireProgress()
	f.faults.CutPowerWithRandomLoss(lost[1])
	f.waitForNodeStates()
	f.interruptRecovery()
	f.eraseManagerRandomly()
	f.recordGapCause("default", resizedTable)
	f.runCommand("cluster", "recover", "--lost", lost[0].Name+","+lost[1].Name, "--yes")
	f.interruptRecovery()
	f.requireProgress()
	for _, node := range lost {
		f.WipeData(node)
		f.combined.replacedNodes[node.Name] = true
	}
	f.StartProcesses(lost...)
}

// returnHolderAfterWait rolls a node and the manager back, and keeps the only holder of the lost writes down
// beyond the wait. After the operator's recovery from the holder's quarantined
// replicas, no acknowledged one may be missing. A replica without evidence of their commit must have them in its suffix instead.
func (f *fixture) returnHolderAfterWait(hasEvidence bool) {
	const outageDuration, quarantineDelay = 25 * time.Second, 5 * time.Second
	voters := f.chooseProcesses(f.chooseVoters(), 3)
	holder, rolledBack, lagging := voters[0], voters[1], voters[2]
	f.Kill(lagging)
	f.requireProgress()
	restored, snapshots := append([]*harness.Process{rolledBack}, f.ListManagers()...), map[*harness.Process]string{}
	lossStart := readMonotonicClock()
	f.WaitUntil(recoveryLimit, "the directories are copied", func() (err error) {
		f.Pause(restored...)
		// The signal takes effect after a delay.
		time.Sleep(200 * time.Millisecond)
		for _, server := range restored {
			if snapshots[server], err = os.MkdirTemp(f.Directory, "snapshot-"); err != nil {
				return err
			}
			if err := os.CopyFS(snapshots[server], os.DirFS(server.BackingDirectory)); err != nil {
				return err
			}
		}
		return nil
	})
	// The writes that have waited during the pause commit now. A stalled disk keeps the holder from recording that.
	holder.Disk.SetStalled(!hasEvidence)
	f.Resume(restored...)
	time.Sleep(markInterval)
	undone := rollback{Start: readMonotonicClock()}
	f.CutPower(faultfs.LossTruncate, holder)
	holder.Disk.SetStalled(false)
	f.Kill(harness.Exclude(f.listServers(), holder)...)
	for _, server := range restored {
		f.RollBackBlocks(server, snapshots[server])
	}
	f.combined.replacedNodes[rolledBack.Name] = true
	f.StartProcesses(harness.Exclude(f.listServers(), holder)...)
	time.Sleep(outageDuration)
	f.interruptRecovery()
	f.eraseManagerRandomly()
	f.recordGapCause("default", resizedTable)
	f.StartProcesses(holder)
	f.interruptRecovery()
	f.finishRebuild()
	f.requireProgress()
	time.Sleep(quarantineDelay)
	if operationIDs := f.readSuffixes(holder); len(operationIDs) > 0 {
		undone.Suffixes = &savedSuffixes{LossStart: lossStart, OperationIDs: operationIDs}
	}
	for _, entry := range f.listQuarantine() {
		if entry.Node == holder.Name {
			f.recoverFromQuarantine(partitionName{entry.Table, int(entry.Partition)}, voters[:1], 1)
		}
	}
	f.endRollback(undone)
}

// restoreCluster copies the directories of restored while all servers are stopped, and later puts the copies back.
func (f *fixture) restoreCluster(restored []*harness.Process, followRunbook func()) {
	f.storePendingWork()
	undone := rollback{Start: readMonotonicClock()}
	f.faults.CutPowerWithRandomLoss(f.listServers()...)
	paths := map[*harness.Process]string{}
	for _, server := range restored {
		paths[server] = f.SnapshotData(server)
	}
	f.StartProcesses(f.ListProcesses()...)
	f.requireProgress()
	f.interruptRecovery()
	f.movePrimaries()
	f.requireProgress()
	time.Sleep(markInterval)
	f.Kill(f.listServers()...)
	for _, server := range restored {
		f.RollBackData(server, paths[server])
	}
	followRunbook()
	f.StartProcesses(f.listServers()...)
	f.interruptRecovery()
	f.endRollback(undone)
}

// restoreStaggeredSnapshots restores copies that were taken one node after the other, and rebuilds the manager. Each
// partition returns to another time.
func (f *fixture) restoreStaggeredSnapshots() {
	const snapshotInterval = 3 * time.Second
	undone := rollback{Start: readMonotonicClock()}
	paths := map[*harness.Process]string{}
	for _, node := range f.chooseProcesses(f.ListNodes(), maxNodeCount) {
		f.Kill(node)
		paths[node] = f.SnapshotData(node)
		f.StartProcesses(node)
		time.Sleep(snapshotInterval)
	}
	f.Kill(f.listServers()...)
	for _, node := range f.ListNodes() {
		f.swapDirectory(node, paths[node])
	}
	f.eraseManager()
	// The latest copy holds writes that the others have lost.
	f.recordGapCause("default", resizedTable)
	f.StartProcesses(f.ListNodes()...)
	f.endRollback(undone)
}

// recoverFromStores recovers every partition after the manager has quarantined all stores as rolled back.
func (f *fixture) recoverFromStores() {
	const copyCount = 3
	f.StartProcesses(f.listServers()...)
	f.interruptRecovery()
	for partition := range f.describePartitions() {
		f.recoverFromQuarantine(partition, f.ListNodes(), copyCount)
	}
}
