package sim

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/consensus"
	"github.com/dilworth-freight/keelson/internal/manager/managercore"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// managerMachine replaces internal/manager/managerserver: it connects a manager member to the simulated I/O.
type managerMachine struct {
	versions consensus.MemoryVersionStore
	*machine
	address string
	device  logDevice
	// member is nil while the machine is down.
	member *managercore.Member
	// memberID is the ID in the latest message of the current log, or 0.
	memberID uint64
	// storeNumber stands for the path of the current log.
	storeNumber int
	// isDamaged means that a fault has changed the log, so the member may discard it.
	isDamaged bool
}

func newManagerMachine(w *world, index int) *managerMachine {
	m := &managerMachine{address: fmt.Sprintf("manager-%d:1", index)}
	m.machine = w.addMachine(fmt.Sprint("manager-", index), m)
	m.device = logDevice{machine: m.machine, files: memdisk.New(), onSynced: func(id.Position) {
		m.member.HandleSynced(m.process.getTime(), m.device.log.GetDurable())
	}}
	w.managersByAddress[m.address] = m
	return m
}

func (w *world) listManagerAddresses() []string {
	addresses := make([]string, len(w.managers))
	for index, listed := range w.managers {
		addresses[index] = listed.address
	}
	return addresses
}

// findLeader returns a running member that considers itself the leader, or nil.
func (w *world) findLeader() *managerMachine {
	for _, candidate := range w.managers {
		if candidate.isRunning() && candidate.member.IsLeader() {
			return candidate
		}
	}
	return nil
}

// areManagersIntact reports whether every member has an undamaged log and is a voter under its present ID.
func (w *world) areManagersIntact() bool {
	leader := w.findLeader()
	if leader == nil || w.operator.isRemovalInFlight() || len(leader.member.GetConsensus().ListMembers()) != len(w.managers) {
		return false
	}
	for _, slot := range leader.member.GetConsensus().ListMembers() {
		m := w.managersByAddress[slot.Address]
		if m.isDamaged || !slot.Voter || len(w.managers) > 1 && slot.MemberID != m.memberID ||
			!w.isKnownVoter(slot, leader) || m.member == nil || m.member.GetConsensus().CheckReady() != nil {
			return false
		}
	}
	return true
}

// isKnownVoter reports whether every member but the leader has synced its log and lists slot as a voter. Until then the
// loss of the leader also loses the commit of the promotion.
func (w *world) isKnownVoter(slot consensus.MemberInfo, leader *managerMachine) bool {
	return !slices.ContainsFunc(w.managers, func(m *managerMachine) bool {
		return m != leader && (m.member == nil || m.device.syncStart != 0 ||
			!slices.ContainsFunc(m.member.GetConsensus().ListMembers(), func(known consensus.MemberInfo) bool {
				return known.Voter && known.MemberID == slot.MemberID
			}))
	})
}

func (m *managerMachine) startProcess(started *process) {
	w := m.world
	var recovery consensus.Recovery
	m.handleError(m.device.openLog(recovery.VisitRecord), true)
	evidence, err := m.device.judgeLog(fmt.Sprint(m.storeNumber), m.versions.GetClusterVersion)
	m.device.exitOnError(err)
	m.member, err = managercore.New(started.getTime(), managercore.Config{
		Address: m.address, Peers: w.listManagerAddresses(), CheckpointBytes: w.managerCheckpointBytes, CreationVersion: w.creationVersion,
		Options: view.Options{
			BootstrapPartitionCount: w.partitionCount, BootstrapReplicaCount: w.replicaCount,
			ReplaceDelay: w.replaceDelay, BalanceDelay: w.balanceDelay,
			ClockStepDelay: w.getClockStepDelay(), MaxOutage: getState[clockFaults](w).maxOutage, Boot: m.getBoot(),
		},
		Restart: evidence, Versions: &m.versions, Disk: managerDisk{m}, Network: managerNetwork{m}, Random: w.random, Logger: m.newLogger(),
	}, &recovery, m.device.log.GetEnd())
	m.handleError(err, false)
}

func (w *world) makeStoreNumber() int {
	w.storeCount++
	return w.storeCount
}

func (m *managerMachine) eraseDisk() {
	m.device.files = memdisk.New()
	m.device.log = nil
	m.storeNumber = m.world.makeStoreNumber()
	m.memberID = 0
	m.isDamaged = false
}

// handleError continues with an empty log in a new process if the log is invalid.
func (m *managerMachine) handleError(err error, isCorrupt bool) {
	if err == nil {
		return
	}
	if errors.Is(err, syscall.EIO) {
		m.device.exitOnError(err)
	}
	w := m.world
	// A rebuild discards the logs that remain.
	isInvalid := (isCorrupt || errors.Is(err, consensus.ErrDiskInvalid)) && (m.isDamaged || w.injector.hasLostManager)
	if isRemoved := w.operator.removalTime != 0 && !isCorrupt; !isInvalid && !isRemoved {
		w.reportViolation("%s stopped although no fault has damaged its log: %v", m.name, err)
	}
	w.writeTrace("%s discards its log: %v", m.name, err)
	w.counters["path: manager log discarded"]++
	m.eraseDisk()
	m.process.exitAndRestart()
}

func (m *managerMachine) handleStop(losesPower bool) {
	m.device.handleStop(losesPower)
	m.member = nil
}

func (m *managerMachine) flushProcess() time.Duration {
	deadline := m.member.Flush(m.process.getTime())
	m.handleError(m.member.GetError(), false)
	m.startCheckpoint()
	return min(deadline, noDeadline)
}

// startCheckpoint encodes a due checkpoint late, so that commands, elections and crashes fall between its two steps.
func (m *managerMachine) startCheckpoint() {
	const encodingDuration = 300 * time.Millisecond
	if checkpoint := m.member.GetConsensus().StartCheckpoint(); checkpoint != nil {
		m.process.runAfter(encodingDuration, func() {
			checkpoint.Encode()
			m.member.GetConsensus().FinishCheckpoint(m.process.getTime(), checkpoint)
		})
	}
}

func (m *managerMachine) handleDisconnect(peer *machine) {
	switch other := peer.program.(type) {
	case *managerMachine:
		m.member.HandleMemberDisconnect(m.process.getTime(), other.address)
	case *node:
		m.member.HandleNodeDisconnect(m.process.getTime(), other.id)
	}
}

// managerDisk is the machine as a consensus.Disk.
type managerDisk struct{ *managerMachine }

func (d managerDisk) Append(record *wire.Fragment) (start, end id.Position) {
	return d.device.log.Append(record)
}

func (d managerDisk) RequestSync() { d.device.requestSync() }

func (d managerDisk) Release(before id.Position) {
	d.device.runAfterIO(d.world.syncDelay, func() { d.device.exitOnError(d.device.log.Release(before)) })
}

// managerNetwork is the machine as a managercore.Network.
type managerNetwork struct{ *managerMachine }

func (n managerNetwork) SendConsensus(address string, message *wire.ConsensusMessage) bool {
	receiver := n.world.managersByAddress[address]
	n.memberID = message.MemberId
	sendMessage(n.machine, receiver.machine, deliverUnreliably, message, func(message *wire.ConsensusMessage) {
		receiver.member.HandleConsensus(receiver.process.getTime(), message)
	})
	return true
}

func (n managerNetwork) SendToNode(to id.Node, _ string, message *wire.ControlMessage) {
	w := n.world
	receiver := n.world.nodesByID[to]
	if w.interceptCloneMessage(message) {
		return
	}
	getState[processBoots](w).observeResponse(receiver, message.HeartbeatResponse)
	for _, command := range message.ReplicaCommands.GetReplicaCommands() {
		w.counters[commandCounterNames[int32(command.Type)]]++
		getState[forkOracle](w).observeCommand(n.managerMachine, command)
		w.oracle.observeCommand(command)
		w.injector.observeCommand(n.managerMachine, receiver, command)
		w.hooks.onCommand.notify(commandEvent{n.managerMachine, receiver, command})
	}
	sendMessage(n.machine, receiver.machine, deliverUnreliably, message, receiver.receiveControl)
}
