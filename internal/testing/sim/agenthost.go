package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// agentHost is the node as an agent.Host.
type agentHost struct{ *node }

func (n *node) receiveControl(message *wire.ControlMessage) {
	n.agent.HandleMessage(n.process.getTime(), message)
}

func (h agentHost) SendToNode(to id.Node, message *wire.ControlMessage) {
	if receiver := h.world.nodesByID[to]; receiver != nil {
		sendMessage(h.machine, receiver.machine, deliverUnreliably, message, receiver.receiveControl)
	}
}

func (h agentHost) SendToManager(address string, message *wire.ControlMessage) {
	receiver := h.world.managersByAddress[address]
	sendMessage(h.machine, receiver.machine, deliverUnreliably, message, func(message *wire.ControlMessage) {
		receiver.member.HandleControl(receiver.process.getTime(), message)
	})
}

// SetNodeAddress does nothing, because the simulated network routes by ID.
func (h agentHost) SetNodeAddress(id.Node, string) {}

func (h agentHost) GetHealth() agent.Health {
	device := &h.device
	stallTimeout := diskStallTimeout + min(2*device.syncDuration, diskStallTimeout)
	return agent.Health{
		DurablePosition: device.log.GetDurable(), Full: device.isFull(),
		Stalled: device.syncStart != 0 && h.world.now-device.syncStart > stallTimeout,
	}
}

func (h agentHost) GetPeerMark(store id.Store) id.Position { return h.peerMarks[store] }

func (h agentHost) DeleteRetiredStore(store id.Store) {
	h.world.counters["path: retired store deleted"]++
	h.retiredStores = slices.DeleteFunc(slices.Clone(h.retiredStores), func(retired id.Store) bool { return retired == store })
}

func (h agentHost) Stop(err error) {
	switch {
	case errors.Is(err, agent.ErrStoreRetired):
		h.retireStore("as old", err)
	case h.mayBeRemoved && strings.Contains(err.Error(), "was removed"):
		// A delayed request has removed the machine after it joined again. The operator follows the error's advice.
		h.eraseDisk()
		h.process.exitAndRestart()
	default:
		h.world.reportViolation("%s stopped: %v", h.name, err)
	}
}

// enqueueTask runs the tasks in order, with other events between them.
func (h agentHost) enqueueTask(mean time.Duration, task func()) {
	w := h.world
	h.lastTaskTime = max(h.lastTaskTime, w.now) + w.drawDelay(mean)
	w.addEvent(h.lastTaskTime, h.process, task)
}

func (h agentHost) SaveCluster(clusterID uint64, generation id.Generation) {
	h.enqueueTask(h.world.syncDelay, func() { h.clusterID, h.generation = clusterID, max(h.generation, generation) })
}

func (h agentHost) Activate() {
	h.enqueueTask(time.Microsecond, func() {
		h.world.oracle.checkActivation(h.node)
		h.isActive = true
		h.agent.HandleActivated(h.process.getTime())
		for _, connected := range h.world.workers {
			h.connectWorker(connected)
		}
	})
}

func (h agentHost) HandleCommands(replicaCommands *wire.ReplicaCommands) {
	h.enqueueTask(20*time.Microsecond, func() {
		for _, command := range replicaCommands.ReplicaCommands {
			h.findShard(command.Partition).HandleCommand(command)
		}
		if replicaCommands.InventoryId == 0 {
			return
		}
		var replicaResponses []*wire.ReplicaResponse
		for _, listed := range h.shards {
			replicaResponses = append(replicaResponses, h.setTime(listed).ListReplicas()...)
		}
		h.agent.SendResponses(h.process.getTime(), replicaResponses, replicaCommands.InventoryId)
	})
}

func (h agentHost) SaveClusterVersion(version id.ClusterVersion) {
	h.enqueueTask(h.world.syncDelay, func() { h.clusterVersion = version })
}
