package soak_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

const (
	maxConcurrentFaults = 4
	maxFaultInterval    = 1500 * time.Millisecond
)

// injector runs episodes of overlapping faults. Temporary faults may take any number of processes, and so quorums.
// At most one disk loses synced data at a time, because nothing is promised after a quorum is lost for good.
type injector struct {
	*harness.Cluster
	t *testing.T
	// clientHost holds a client that takes part in network splits.
	clientHost *sandbox.Host
	counts     map[string]int
	// faultTargets have a fault in this episode, and repairs end those faults.
	faultTargets []*harness.Process
	repairs      []func()
	// snapshots holds an old disk of some processes.
	snapshots map[*harness.Process]string
}

type fault struct {
	name   string
	inject func(*injector)
}

var temporaryFaults = []fault{
	{"kill", func(i *injector) { i.stopProcesses(i.Kill, i.chooseFaultTarget(i.ListProcesses())) }},
	{"power loss", func(i *injector) { i.stopProcesses(i.cutPower, i.chooseFaultTarget(i.listServers())) }},
	{"pause", func(i *injector) {
		faultTarget := i.chooseFaultTarget(i.ListProcesses())
		i.Pause(faultTarget)
		i.addRepair(func() { i.Resume(faultTarget) })
	}},
	{"disconnect", func(i *injector) {
		i.Disconnect(i.chooseProcess(i.ListProcesses()))
		i.addRepair(i.HealNetwork)
	}},
	{"split", (*injector).splitNetwork},
	{"one-way links", (*injector).dropRandomLinks},
	{"stalled disk", func(i *injector) { i.toggleDiskFault("stall", (*faultfs.Disk).SetStalled, i.listServers()) }},
	{"full disk", func(i *injector) { i.toggleDiskFault("fill", (*faultfs.Disk).SetFull, i.ListNodes()) }},
	{"slow disk", func(i *injector) { i.toggleDiskFault("slow down", setDiskSlow, i.listServers()) }},
	{"clock step", func(i *injector) {
		faultTarget := i.chooseFaultTarget(i.ListProcesses())
		i.SetClockOffset(faultTarget, time.Duration(i.Random.IntN(7200)-3600)*time.Second)
		i.addRepair(func() { i.SetClockOffset(faultTarget, 0) })
	}},
}

// initialFaults start from a healthy cluster, and temporary faults then interrupt the recovery.
var initialFaults = []fault{
	{"power loss of all", func(i *injector) {
		i.cutPower(i.ListProcesses()...)
		i.StartProcesses(i.ListProcesses()...)
	}},
	{"graceful restart", func(i *injector) {
		faultTarget := i.chooseProcess(i.ListProcesses())
		i.Terminate(faultTarget)
		i.StartProcesses(faultTarget)
	}},
	{"empty disk", func(i *injector) { i.changeDisk(i.WipeData) }},
	{"old disk", func(i *injector) { i.changeDisk(i.swapSnapshot) }},
	{"bit flip", func(i *injector) { i.changeDisk(i.corruptLog) }},
	{"failed sync", (*injector).failSync},
	{"primary move", func(i *injector) {
		partition := i.Random.IntN(8)
		request := &keelsonv1.MovePrimaryRequest{Partition: uint32(partition), Node: i.chooseProcess(i.ListVoters(partition)).Name}
		// Rebalancing may have removed the voter in the meantime.
		_, err := harness.TryAdmin(i.Cluster, keelsonv1connect.AdminServiceClient.MovePrimary, request)
		i.Logf("move a primary {%v}: %v", request, err)
	}},
	{"replica count", func(i *injector) {
		request := &keelsonv1.SetReplicasRequest{Table: resizedTable, ReplicaCount: 3 + i.Random.Uint32N(3)}
		i.Logf("set the replica count {%v}", request)
		harness.CallAdmin(i.Cluster, keelsonv1connect.AdminServiceClient.SetReplicas, request)
	}},
	{"drain", func(i *injector) {
		name := i.chooseProcess(i.ListNodes()).Name
		i.Logf("drain %s", name)
		harness.CallAdmin(i.Cluster, keelsonv1connect.AdminServiceClient.DrainNode, &keelsonv1.DrainNodeRequest{Node: name})
		i.addRepair(func() {
			harness.CallAdmin(i.Cluster, keelsonv1connect.AdminServiceClient.UndrainNode, &keelsonv1.UndrainNodeRequest{Node: name})
		})
	}},
}

func newInjector(t *testing.T, cluster *harness.Cluster) *injector {
	return &injector{
		Cluster: cluster, t: t, clientHost: cluster.NewHost(), counts: map[string]int{}, snapshots: map[*harness.Process]string{},
	}
}

// runEpisode injects some faults and repairs them in reverse order.
func (i *injector) runEpisode(waitForProgress func()) {
	if i.Random.IntN(2) == 0 {
		waitForProgress()
		i.WaitUntilHealthy()
		i.waitForManagerMembers()
		i.injectFault(initialFaults)
	}
	for range 1 + i.Random.IntN(maxConcurrentFaults) {
		i.injectFault(temporaryFaults)
	}
	for _, repair := range slices.Backward(i.repairs) {
		repair()
	}
	i.faultTargets, i.repairs = nil, nil
	i.sleepRandomly()
}

func (i *injector) injectFault(faults []fault) {
	chosen := faults[i.Random.IntN(len(faults))]
	i.counts[chosen.name]++
	chosen.inject(i)
	i.sleepRandomly()
}

// sleepRandomly favours short intervals, which interrupt a failover.
func (i *injector) sleepRandomly() {
	time.Sleep(time.Duration(i.Random.Int64N(int64(maxFaultInterval))) >> (3 * i.Random.IntN(2)))
}

func (i *injector) waitForManagerMembers() {
	i.WaitUntil(harness.RecoveryTimeout, "every manager member votes", func() error {
		response := harness.CallAdmin(i.Cluster, keelsonv1connect.AdminServiceClient.ListManagers, &keelsonv1.ListManagersRequest{})
		members := slices.DeleteFunc(slices.Clone(response.Managers), func(m *keelsonv1.ManagerInfo) bool { return !m.Voter || !m.Reachable })
		if len(members) != len(i.ListManagers()) {
			return fmt.Errorf("members are {%v}", response)
		}
		return nil
	})
}

func (i *injector) addRepair(repair func()) { i.repairs = append(i.repairs, repair) }

func (i *injector) listServers() []*harness.Process {
	return append(i.ListManagers(), i.ListNodes()...)
}

func (i *injector) chooseProcess(candidates []*harness.Process) *harness.Process {
	return candidates[i.Random.IntN(len(candidates))]
}

// chooseFaultTarget returns a candidate that has no fault yet.
func (i *injector) chooseFaultTarget(candidates []*harness.Process) *harness.Process {
	faultTarget := i.chooseProcess(harness.Exclude(candidates, i.faultTargets...))
	i.faultTargets = append(i.faultTargets, faultTarget)
	return faultTarget
}

func (i *injector) cutPower(processes ...*harness.Process) {
	i.CutPower([]faultfs.Loss{faultfs.LossTruncate, faultfs.LossZero, faultfs.LossRandom}[i.Random.IntN(3)], processes...)
}

func (i *injector) stopProcesses(stop func(...*harness.Process), processes ...*harness.Process) {
	stop(processes...)
	i.addRepair(func() { i.StartProcesses(processes...) })
}

func (i *injector) splitNetwork() {
	var sides [2][]*harness.Process
	for _, process := range i.ListProcesses() {
		side := i.Random.IntN(2)
		sides[side] = append(sides[side], process)
	}
	i.Logf("split %v, with a client on the first side", sides)
	i.SplitHosts(append(i.ListAddresses(sides[0]...), i.clientHost.Address), i.ListAddresses(sides[1]...))
	i.addRepair(i.HealNetwork)
}

func (i *injector) dropRandomLinks() {
	for range 1 + i.Random.IntN(12) {
		from, to := i.chooseProcess(i.ListProcesses()), i.chooseProcess(i.ListProcesses())
		i.Logf("drop packets from %v to %v", from, to)
		i.DropPackets(i.ListAddresses(from), i.ListAddresses(to))
	}
	i.addRepair(i.HealNetwork)
}

func (i *injector) toggleDiskFault(verb string, set func(*faultfs.Disk, bool), candidates []*harness.Process) {
	faultTarget := i.chooseFaultTarget(candidates)
	i.Logf("%s the disk of %v", verb, faultTarget)
	set(faultTarget.Disk, true)
	i.addRepair(func() {
		i.Logf("repair the disk of %v", faultTarget)
		set(faultTarget.Disk, false)
	})
}

func setDiskSlow(disk *faultfs.Disk, isSlow bool) {
	syncDelay, readDelay := faultfs.DefaultSyncDelay, time.Duration(0)
	if isSlow {
		syncDelay, readDelay = 100*time.Millisecond, 2*time.Millisecond
	}
	disk.SetSyncDelay(syncDelay)
	disk.SetReadDelay(readDelay)
}

func (i *injector) changeDisk(change func(*harness.Process)) {
	faultTarget := i.chooseFaultTarget(i.listServers())
	i.Kill(faultTarget)
	change(faultTarget)
	i.StartProcesses(faultTarget)
}

// swapSnapshot restores the old disk of process if there is one, and otherwise saves its disk for a later episode.
func (i *injector) swapSnapshot(process *harness.Process) {
	snapshot, exists := i.snapshots[process]
	if !exists {
		i.counts["old disk"]--
		i.snapshots[process] = i.SnapshotData(process)
		return
	}
	i.RollBackData(process, snapshot)
	delete(i.snapshots, process)
	if err := os.RemoveAll(snapshot); err != nil {
		i.t.Fatal(err)
	}
}

// corruptLog flips a bit in the first bytes of a page of a WAL segment. The next start detects it if it matters.
func (i *injector) corruptLog(process *harness.Process) {
	paths := process.ListDataFiles("*.wal")
	if len(paths) == 0 {
		// A new store has no segment before it gets a replica.
		i.counts["bit flip"]--
		return
	}
	path := paths[i.Random.IntN(len(paths))]
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		i.FlipBit(path, i.Random.Int64N(min(info.Size(), 1<<20))&^0xfc0)
	}
}

// failSync ends with a power loss, so that the pages of the failed sync are lost in this episode and not in a later one.
func (i *injector) failSync() {
	faultTarget := i.chooseFaultTarget(i.listServers())
	i.Logf("fail a sync of %v", faultTarget)
	faultTarget.AllowExit()
	earlierCount := faultTarget.Disk.CountFailedSyncs()
	faultTarget.Disk.FailNextSync("*")
	i.sleepRandomly()
	if faultTarget.Disk.FailNextSync(""); faultTarget.Disk.CountFailedSyncs() == earlierCount {
		i.counts["failed sync"]--
	}
	i.Restart(faultTarget)
	i.sleepRandomly()
	i.cutPower(faultTarget)
	i.StartProcesses(faultTarget)
}
