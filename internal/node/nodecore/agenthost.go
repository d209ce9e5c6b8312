package nodecore

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// agentHost is a Node as an agent.Host. Its methods run under the agent's lock, so they schedule whatever can block.
type agentHost struct{ *Node }

func (h agentHost) SendToNode(node id.Node, message *wire.ControlMessage) {
	h.driver.SendToNode(node, message)
}

func (h agentHost) SendToManager(address string, message *wire.ControlMessage) {
	h.driver.SendToManager(address, message)
}

func (h agentHost) SetNodeAddress(node id.Node, address string) {
	h.driver.SetNodeAddress(node, address)
}

func (h agentHost) GetLinkState(node id.Node) liveness.LinkState { return h.driver.GetLinkState(node) }

func (h agentHost) StartDial(node id.Node, address string) {
	h.driver.StartDial(node, address, func(hasFailed bool) {
		h.RunOnAgent(func(a *agent.Agent, now time.Duration) { a.HandleDialResult(now, node, hasFailed) })
	})
}

func (h agentHost) GetDiagnostics() agent.Diagnostics {
	problems := h.driver.ListProblems()
	h.addDamageProblems(&problems)
	return agent.Diagnostics{
		Certificate: h.driver.DescribeCertificate(),
		Problems:    problems, Traffic: h.driver.GetTraffic(), Load: h.driver.GetLoad(), Quarantined: h.listQuarantinedFiles(),
		SplitCandidates: h.splitMeter.listCandidates(), FollowerDelays: h.appendDelays.listFollowerDelays(h.driver.GetTime()),
	}
}

func (h agentHost) GetHealth() agent.Health {
	// The version is read before the position.
	needsWitness := h.GetClusterVersion() >= id.ClusterVersion6
	return agent.Health{
		DurablePosition: h.log.GetDurable(), Stalled: h.IsDiskStalled(), Full: h.IsDiskFull(), UsedBytes: h.space.usedBytes.Load(),
		TotalBytes: h.space.totalBytes.Load(), FreeBytes: h.space.freeBytes.Load(),
		HasSuffixes: h.hasSuffixes.Load(), SyncDuration: h.commit.getSustainedSyncDuration(h.driver.GetTime()), NeedsWitness: needsWitness,
	}
}

func (h agentHost) GetPeerHighWaterMark(store id.Store) id.Position {
	if mark, found := h.peerHighWaterMarks.Load(store); found {
		return id.Position(mark.(*atomic.Uint64).Load())
	}
	return 0
}

func (h agentHost) SetRepairRate(bytesPerSecond uint64) { h.copyPacer.repairRate.Store(bytesPerSecond) }

func (h agentHost) Stop(err error) { h.driver.StopNode(err) }

func (h agentHost) DeleteQuarantinedStore(store id.Store) {
	h.driver.ScheduleTask(QueueCleanup, 0, func() error {
		if err := h.directory.DeleteQuarantinedStore(store); err != nil {
			h.logger.Error("deleting a quarantined store failed", "store", fmt.Sprintf("%016x", uint64(store)), "error", err)
		}
		return nil
	})
}

func (h agentHost) SaveCluster(clusterID uint64, generation id.Generation) {
	h.scheduleControlTask(func() error { return h.saveCluster(clusterID, generation) })
}

func (h agentHost) SaveClusterVersion(version id.ClusterVersion) {
	h.scheduleControlTask(func() error { return h.saveClusterVersion(version) })
}

func (h agentHost) Activate(admission *wire.ReplicaAdmission, incarnation uint64) {
	h.scheduleControlTask(func() error { return h.activateShards(admission, incarnation) })
}

func (h agentHost) HandleCommands(replicaCommands *wire.ReplicaCommands) {
	if h.control.taskCount.Load() >= maxControlTaskCount/2 {
		return
	}
	h.scheduleControlTask(func() error {
		h.executeCommands(replicaCommands.ReplicaCommands)
		if replicaCommands.SuffixRequest != nil {
			h.scheduleSuffixRequest(replicaCommands.SuffixRequest)
		}
		if replicaCommands.InventoryId != 0 {
			h.sendInventory(replicaCommands.InventoryId)
		}
		return nil
	})
}
