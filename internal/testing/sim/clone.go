package sim

import (
	"slices"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const cloneHeartbeatInterval = 100 * time.Millisecond

// cloneProcess runs on a copy of a node's directory while that node may be running too. Until its verdict a node only
// sends heartbeats to the manager, and the clone ends with any verdict: as a voter beside a running original it would be
// the documented limit of two machines with one vote.
type cloneProcess struct {
	*machine
	original  *node
	heartbeat *wire.Heartbeat
	// verdict is PENDING while the clone runs.
	verdict wire.Admission
}

// newClone copies the directory of an active node. The clone's machine is outside world.machines, so no fault hits it.
func newClone(original *node) *cloneProcess {
	w := original.world
	heartbeat := &wire.Heartbeat{
		ClusterId: original.clusterID, NodeId: uint64(original.id), StoreId: uint64(original.storeID), Incarnation: w.random.Uint64() | 1,
		Name: original.name, Zone: original.zone, Rack: original.rack, Address: "clone-of-" + original.getAddress(), Generation: uint64(original.generation),
		Moved: true, ActivatedIncarnations: slices.Clone(original.incarnations), MaxClusterVersion: uint32(original.clusterVersion),
		RecoveredPosition: uint64(original.device.log.GetDurable()), DurablePosition: uint64(original.device.log.GetDurable()),
	}
	clone := &cloneProcess{original: original, heartbeat: heartbeat}
	clone.machine = &machine{world: w, index: maxMachineCount - 1, name: "clone-of-" + original.name, program: clone}
	getState[identityFaults](w).clone = clone
	return clone
}

func startClone(i *injector, s *identityFaults) bool {
	w := i.world
	original := chooseValue(w.random, w.nodes...)
	if s.clone != nil || !original.isActive {
		return false
	}
	clone := newClone(original)
	clone.heartbeat.Suspected = w.drawChance(0.5)
	w.runAfter(w.drawTailDelay(2*time.Second), clone.startMachine)
	return true
}

func (c *cloneProcess) startProcess(*process)       { c.sendHeartbeat() }
func (c *cloneProcess) handleStop(bool)             {}
func (c *cloneProcess) flushProcess() time.Duration { return 0 }
func (c *cloneProcess) handleDisconnect(*machine)   {}

func (c *cloneProcess) sendHeartbeat() {
	if c.verdict != wire.Admission_ADMISSION_PENDING {
		return
	}
	c.heartbeat.Sequence++
	message := &wire.ControlMessage{ClusterId: c.heartbeat.ClusterId, NodeId: c.heartbeat.NodeId, Incarnation: c.heartbeat.Incarnation, Heartbeat: c.heartbeat}
	for _, receiver := range c.world.managers {
		sendMessage(c.machine, receiver.machine, deliverUnreliably, message, func(message *wire.ControlMessage) {
			receiver.member.HandleControl(receiver.process.getTime(), message)
		})
	}
	c.process.runAfter(cloneHeartbeatInterval, c.sendHeartbeat)
}

// interceptCloneMessage reports whether a manager member's message is for the clone, which receives it at once.
func (w *world) interceptCloneMessage(message *wire.ControlMessage) bool {
	state := getState[identityFaults](w)
	c := state.clone
	if c == nil || message.Incarnation != c.heartbeat.Incarnation || message.HeartbeatResponse == nil {
		return false
	}
	admission := message.HeartbeatResponse.Admission
	if admission == wire.Admission_ADMISSION_ADMITTED {
		state.ambiguousUntil[c.original] = w.now + ambiguityDuration
	}
	if c.verdict == wire.Admission_ADMISSION_PENDING && admission != c.verdict {
		w.writeTrace("%s ends with %v", c.name, admission)
		w.counters["path: clone ended with "+admission.String()]++
		c.verdict = admission
	}
	return true
}
