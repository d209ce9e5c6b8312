package injector

import (
	"os"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
)

// Temporary faults of one process. None loses synced data.
var (
	Kill      = Fault{"kill", func(i *Injector) { i.stopProcesses(i.Kill, i.chooseFaultTarget(i.ListProcesses())) }}
	PowerLoss = Fault{"power loss", func(i *Injector) { i.stopProcesses(i.CutPowerWithRandomLoss, i.chooseFaultTarget(i.listServers())) }}
	Pause     = Fault{"pause", func(i *Injector) {
		faultTarget := i.chooseFaultTarget(i.ListProcesses())
		i.Pause(faultTarget)
		i.addRepair(func() { i.Resume(faultTarget) })
	}}
	Disconnect = Fault{"disconnect", func(i *Injector) {
		i.Disconnect(i.ChooseProcess(i.ListProcesses()))
		i.addRepair(i.HealNetwork)
	}}
	// LostResponses drops what a process sends to the test's clients and to one node.
	LostResponses = Fault{"lost responses", func(i *Injector) {
		from := i.ChooseProcess(i.ListProcesses())
		i.Logf("drop the packets from %v", from)
		i.DropPackets(i.ListAddresses(from), append(i.ListAddresses(i.ChooseProcess(i.ListNodes())), harness.TestHost...))
		i.addRepair(i.HealNetwork)
	}}
	StalledDisk = Fault{"stalled disk", func(i *Injector) { i.toggleDiskFault("stall", (*faultfs.Disk).SetStalled, i.listServers()) }}
)

var temporaryFaults = []Fault{
	Kill, PowerLoss, Pause, Disconnect,
	{"split", (*Injector).splitNetwork},
	{"one-way links", (*Injector).dropRandomLinks},
	StalledDisk,
	{"full disk", func(i *Injector) { i.toggleDiskFault("fill", (*faultfs.Disk).SetFull, i.ListNodes()) }},
	{"slow disk", func(i *Injector) { i.toggleDiskFault("slow down", setDiskSlow, i.listServers()) }},
	{"clock step", func(i *Injector) {
		faultTarget := i.chooseFaultTarget(i.ListProcesses())
		i.SetClockOffset(faultTarget, time.Duration(i.Random.IntN(7200)-3600)*time.Second)
		i.addRepair(func() { i.SetClockOffset(faultTarget, 0) })
	}},
}

// initialFaults start from a healthy cluster, and temporary faults then interrupt the recovery.
var initialFaults = []Fault{
	{"power loss of all", func(i *Injector) {
		i.CutPowerWithRandomLoss(i.ListProcesses()...)
		i.StartProcesses(i.ListProcesses()...)
	}},
	{"graceful restart", func(i *Injector) {
		faultTarget := i.ChooseProcess(i.ListProcesses())
		i.Terminate(faultTarget)
		i.StartProcesses(faultTarget)
	}},
	{"empty disk", func(i *Injector) { i.changeDisk(i.WipeData) }},
	{"old disk", func(i *Injector) { i.changeDisk(i.swapSnapshot) }},
	{"bit flip", func(i *Injector) { i.changeDisk(i.corruptLog) }},
	{"failed sync", (*Injector).failSync},
	{"primary move", (*Injector).MoveRandomPrimary},
	{"replica count", (*Injector).SetRandomReplicaCount},
	{"drain", func(i *Injector) {
		name := i.ChooseProcess(i.ListNodes()).Name
		i.Logf("drain %s", name)
		harness.CallAdmin(i.Cluster, keelsonv1connect.AdminServiceClient.DrainNode, &keelsonv1.DrainNodeRequest{Node: name})
		i.addRepair(func() {
			harness.CallAdmin(i.Cluster, keelsonv1connect.AdminServiceClient.UndrainNode, &keelsonv1.UndrainNodeRequest{Node: name})
		})
	}},
}

// MoveRandomPrimary moves the primary of a partition of the default table to one of its voters.
func (i *Injector) MoveRandomPrimary() {
	index := i.Random.IntN(i.GetPartitionCount())
	request := &keelsonv1.MovePrimaryRequest{Partition: uint32(index), Node: i.ChooseProcess(i.ListVoters(index)).Name}
	// Rebalancing may have removed the voter in the meantime.
	_, err := harness.TryAdmin(i.Cluster, keelsonv1connect.AdminServiceClient.MovePrimary, request)
	i.Logf("move a primary {%v}: %v", request, err)
}

// SetRandomReplicaCount gives the resized table 3 to 5 replicas.
func (i *Injector) SetRandomReplicaCount() {
	request := &keelsonv1.SetReplicasRequest{Table: i.resizedTable, ReplicaCount: 3 + i.Random.Uint32N(3)}
	i.Logf("set the replica count {%v}", request)
	harness.CallAdmin(i.Cluster, keelsonv1connect.AdminServiceClient.SetReplicas, request)
}

// CutPowerWithRandomLoss is harness.Cluster.CutPower with any kind of loss.
func (i *Injector) CutPowerWithRandomLoss(processes ...*harness.Process) {
	i.CutPower([]faultfs.Loss{faultfs.LossTruncate, faultfs.LossZero, faultfs.LossRandom}[i.Random.IntN(3)], processes...)
}

func (i *Injector) stopProcesses(stop func(...*harness.Process), processes ...*harness.Process) {
	stop(processes...)
	i.addRepair(func() { i.StartProcesses(processes...) })
}

func (i *Injector) splitNetwork() {
	var sides [2][]*harness.Process
	for _, process := range i.ListProcesses() {
		side := i.Random.IntN(2)
		sides[side] = append(sides[side], process)
	}
	i.Logf("split %v, with a client on the first side", sides)
	i.SplitHosts(append(i.ListAddresses(sides[0]...), i.ClientHost.Address), i.ListAddresses(sides[1]...))
	i.addRepair(i.HealNetwork)
}

func (i *Injector) dropRandomLinks() {
	for range 1 + i.Random.IntN(12) {
		from := i.ChooseProcess(i.ListProcesses())
		to := i.ChooseProcess(i.ListProcesses())
		i.Logf("drop packets from %v to %v", from, to)
		i.DropPackets(i.ListAddresses(from), i.ListAddresses(to))
	}
	i.addRepair(i.HealNetwork)
}

func (i *Injector) toggleDiskFault(verb string, set func(*faultfs.Disk, bool), candidates []*harness.Process) {
	faultTarget := i.chooseFaultTarget(candidates)
	i.Logf("%s the disk of %v", verb, faultTarget)
	set(faultTarget.Disk, true)
	i.addRepair(func() {
		i.Logf("repair the disk of %v", faultTarget)
		set(faultTarget.Disk, false)
	})
}

func setDiskSlow(disk *faultfs.Disk, isSlow bool) {
	syncDelay := faultfs.DefaultSyncDelay
	readDelay := time.Duration(0)
	if isSlow {
		syncDelay = 100 * time.Millisecond
		readDelay = 2 * time.Millisecond
	}
	disk.SetSyncDelay(syncDelay)
	disk.SetReadDelay(readDelay)
}

func (i *Injector) changeDisk(change func(*harness.Process)) {
	faultTarget := i.chooseFaultTarget(i.listServers())
	i.Kill(faultTarget)
	change(faultTarget)
	i.StartProcesses(faultTarget)
}

// swapSnapshot restores the old disk of process if there is one, and otherwise saves its disk for a later episode.
func (i *Injector) swapSnapshot(process *harness.Process) {
	snapshot, exists := i.snapshots[process]
	if !exists {
		i.Counts["old disk"]--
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
func (i *Injector) corruptLog(process *harness.Process) {
	paths := process.ListDataFiles("*.wal")
	if len(paths) == 0 {
		// A new store has no segment before it gets a replica.
		i.Counts["bit flip"]--
		return
	}
	path := paths[i.Random.IntN(len(paths))]
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		i.FlipBit(path, i.Random.Int64N(min(info.Size(), 1<<20))&^0xfc0)
	}
}

// failSync ends with a power loss, so that the pages of the failed sync are lost in this episode and not in a later one.
func (i *Injector) failSync() {
	faultTarget := i.chooseFaultTarget(i.listServers())
	i.Logf("fail a sync of %v", faultTarget)
	faultTarget.AllowExit()
	earlierCount := faultTarget.Disk.CountFailedSyncs()
	faultTarget.Disk.FailNextSync("*")
	i.sleepBetweenFaults()
	faultTarget.Disk.FailNextSync("")
	if faultTarget.Disk.CountFailedSyncs() == earlierCount {
		i.Counts["failed sync"]--
	}
	i.Restart(faultTarget)
	i.sleepBetweenFaults()
	i.CutPowerWithRandomLoss(faultTarget)
	i.StartProcesses(faultTarget)
}
