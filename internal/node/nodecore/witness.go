package nodecore

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// witnessState merges the shards' requests for the witness, so that the node has one open. It belongs to QueueWitness.
type witnessState struct {
	node *Node
	// pendingShards is the ShardSet that waits for the next request. The shards add themselves.
	pendingShards atomic.Uint64
	// requestedShards is that of the latest request until the next one may be sent, and otherwise 0.
	requestedShards ShardSet
}

func (e replicaEnvironment) RequestWitness() {
	if n := e.shard.node; n.witness.pendingShards.Or(1<<e.shard.index) == 0 {
		n.driver.ScheduleTask(QueueWitness, 0, n.witness.sendRequest)
	}
}

func (w *witnessState) sendRequest() error {
	n := w.node
	if w.requestedShards != 0 {
		return nil
	}
	if w.requestedShards = ShardSet(w.pendingShards.Swap(0)); w.requestedShards == 0 {
		return nil
	}
	positions := map[replica.Process]id.Position{}
	n.driver.RunOnShards(w.requestedShards, func(s *Shard) { s.Witness.CollectMarks(positions) })
	if len(positions) == 0 {
		// The last voters have answered meanwhile.
		return w.finishRequest(&wire.WitnessResponse{})
	}
	marks := make([]*wire.WitnessMark, 0, len(positions))
	for process, position := range positions {
		marks = append(marks, &wire.WitnessMark{
			NodeId: uint64(process.Node), StoreId: uint64(process.Store), AdmissionNumber: process.AdmissionNumber, Position: uint64(position),
		})
	}
	slices.SortFunc(marks, func(a, b *wire.WitnessMark) int {
		return cmp.Or(cmp.Compare(a.StoreId, b.StoreId), cmp.Compare(a.AdmissionNumber, b.AdmissionNumber))
	})
	n.RunOnAgent(func(a *agent.Agent, now time.Duration) { a.Witness.SendRequest(now, marks) })
	return nil
}

func (h agentHost) HandleWitnessResponse(response *wire.WitnessResponse) {
	h.driver.ScheduleTask(QueueWitness, 0, func() error { return h.witness.finishRequest(response) })
}

func (w *witnessState) finishRequest(response *wire.WitnessResponse) error {
	n := w.node
	var refused []replica.Process
	for _, mark := range response.RefusedMarks {
		peer := partition.Peer{Node: id.Node(mark.NodeId), Store: id.Store(mark.StoreId)}
		refused = append(refused, replica.Process{Peer: peer, AdmissionNumber: mark.AdmissionNumber})
	}
	n.driver.PostToShards(w.requestedShards, func(s *Shard) { s.Witness.HandleResponse(refused) })
	n.driver.ScheduleTask(QueueWitness, time.Duration(response.Delay), func() error {
		w.requestedShards = 0
		return w.sendRequest()
	})
	return nil
}
