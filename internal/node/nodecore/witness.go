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

// attachedRoundsTimeout is the longest time for which reads wait for the commit of a request that they share with writes.
const attachedRoundsTimeout = 200 * time.Millisecond

// witnessState merges the shards' requests for the witness, so that the node has one open for each replica.WitnessKind. While the
// leader delays requests, the rounds are attached to the request of the entries, because a second one would double the delay.
// Except for finishRequest, it belongs to QueueWitness.
type witnessState struct {
	node  *Node
	calls [replica.WitnessKindCount]witnessCall
	// isDelayed is true if the latest response has had a delay.
	isDelayed atomic.Bool
}

type witnessCall struct {
	// pendingShards is the ShardSet that waits for the next request. The shards add themselves.
	pendingShards atomic.Uint64
	// request is the latest one until the next one may be sent, and otherwise nil.
	request atomic.Pointer[witnessRequest]
}

type witnessRequest struct {
	sendTime time.Duration
	// waitingShards has, for each kind, the ShardSet that still awaits the response.
	waitingShards [replica.WitnessKindCount]atomic.Uint64
}

func (e replicaEnvironment) RequestWitness(kind replica.WitnessKind) {
	if n := e.shard.node; n.witness.calls[kind].pendingShards.Or(1<<e.shard.index) == 0 {
		n.driver.ScheduleTask(QueueWitness, 0, n.witness.sendRequests)
	}
}

func (c *witnessCall) isDue() bool { return c.request.Load() == nil && c.pendingShards.Load() != 0 }

func (w *witnessState) sendRequests() error {
	entries, rounds := &w.calls[replica.WitnessEntries], &w.calls[replica.WitnessRounds]
	isDelayed := w.isDelayed.Load()
	if entries.isDue() && rounds.isDue() && isDelayed {
		w.sendRequest(replica.WitnessEntries, replica.WitnessRounds)
	} else if entries.isDue() {
		w.sendRequest(replica.WitnessEntries)
	}
	// The rounds wait for the delay of an answered request, but never for a commit.
	previous := entries.request.Load()
	if rounds.isDue() && (!isDelayed || previous == nil || previous.waitingShards[replica.WitnessEntries].Load() != 0) {
		w.sendRequest(replica.WitnessRounds)
	}
	return nil
}

// sendRequest sends the marks of all kinds in a request of the first.
func (w *witnessState) sendRequest(kinds ...replica.WitnessKind) {
	n := w.node
	request, positions := &witnessRequest{}, map[replica.Process]id.Position{}
	for _, kind := range kinds {
		shards := w.calls[kind].pendingShards.Swap(0)
		request.waitingShards[kind].Store(shards)
		w.calls[kind].request.Store(request)
		n.driver.RunOnShards(ShardSet(shards), func(s *Shard) { s.Witness[kind].CollectMarks(positions) })
	}
	if len(positions) == 0 {
		// The last voters have answered meanwhile.
		w.answerShards(request, kinds, nil, 0)
		return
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
	if len(kinds) > 1 {
		n.driver.ScheduleTask(QueueWitness, attachedRoundsTimeout, func() error {
			// After this refusal the primaries repeat their rounds, in a request of their own.
			w.answerShards(request, kinds[1:], listProcesses(marks), 0)
			return nil
		})
	}
	n.RunOnAgent(func(a *agent.Agent, now time.Duration) {
		request.sendTime = now
		a.Witness.SendRequest(now, marks, func(response *wire.WitnessResponse) {
			n.control.afterUnlock = append(n.control.afterUnlock, func() { w.finishRequest(request, kinds, response) })
		})
	})
}

func listProcesses(marks []*wire.WitnessMark) (processes []replica.Process) {
	for _, mark := range marks {
		peer := partition.Peer{Node: id.Node(mark.NodeId), Store: id.Store(mark.StoreId)}
		processes = append(processes, replica.Process{Peer: peer, AdmissionNumber: mark.AdmissionNumber})
	}
	return processes
}

// finishRequest runs on the goroutine that has read response. A task would miss the present cycle of the event loop.
func (w *witnessState) finishRequest(request *witnessRequest, kinds []replica.WitnessKind, response *wire.WitnessResponse) {
	now, delay := w.node.driver.GetTime(), time.Duration(response.Delay)
	w.isDelayed.Store(delay != 0)
	for _, kind := range w.answerShards(request, kinds, listProcesses(response.RefusedMarks), delay) {
		class := RequestWrite
		if kind == replica.WitnessRounds {
			class = RequestRead
		}
		w.node.copyPacer.recordWitnessResponse(now, class, now-request.sendTime, delay)
	}
}

// answerShards returns those of kinds whose shards were still waiting for request. Their next request follows after delay.
func (w *witnessState) answerShards(
	request *witnessRequest, kinds []replica.WitnessKind, refused []replica.Process, delay time.Duration,
) (answered []replica.WitnessKind) {
	for _, kind := range kinds {
		if shards := ShardSet(request.waitingShards[kind].Swap(0)); shards != 0 {
			answered = append(answered, kind)
			w.node.driver.PostToShards(shards, func(s *Shard) { s.Witness[kind].HandleResponse(refused) })
		}
	}
	w.node.driver.ScheduleTask(QueueWitness, delay, func() error {
		for _, kind := range answered {
			w.calls[kind].request.Store(nil)
		}
		return w.sendRequests()
	})
	return answered
}
