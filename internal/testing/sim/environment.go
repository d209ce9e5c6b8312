package sim

import (
	"errors"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// replicaEnvironment is the node as a replica.Environment.
type replicaEnvironment struct{ *node }

func (e replicaEnvironment) Send(to id.Node, _ wire.TrafficClass, message *wire.PeerMessage) bool {
	w, receiver, sender := e.world, e.world.nodesByID[to], replica.Peer{Node: e.id, Store: e.storeID}
	if !e.isActive {
		w.reportViolation("%s sent a peer message before its activation: %v", e.name, message)
	}
	if w.network.isUnreliable && w.drawChance(w.lossRate/4) {
		w.counters["fault: send queue full"]++
		return false
	}
	w.counters[messageCounterNames[int32(message.Type)]]++
	position := e.announcedPosition
	sendMessage(e.machine, receiver.machine, deliverUnreliably, message, func(message *wire.PeerMessage) {
		if receiver.isActive {
			if id.Store(message.ToStore) == receiver.storeID && (message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND ||
				message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND_ACCEPTED) {
				receiver.witnessedPositions[sender.Store] = max(receiver.witnessedPositions[sender.Store], position)
			}
			receiver.findShard(message.Partition).HandleMessage(sender, message)
		}
	})
	return true
}

func (e replicaEnvironment) SendResponse(response *wire.ReplicaResponse) {
	e.world.counters[replicaResponseCounterNames[int32(response.Type)]]++
	e.world.oracle.observeResponse(e.node, response)
	e.world.injector.observeResponse(e.node, response)
	e.replicaResponses = append(e.replicaResponses, response)
}

func (e replicaEnvironment) AppendRecord(record *wire.LogRecord) (start, end id.Position) {
	if !e.isActive {
		e.world.reportViolation("%s appended a record before its activation: %v", e.name, record)
	}
	start, end = e.device.log.Append(record)
	e.world.oracle.observeRecord(e.node, record, end)
	e.device.requestSync()
	return start, end
}

func (e replicaEnvironment) ReadRecord(start id.Position) *wire.LogRecord {
	data, err := e.device.log.Read(start)
	if errors.Is(err, wal.ErrCorrupt) {
		e.retireStore("for a corrupt record", err)
	}
	mustSucceed(err)
	e.world.counters["path: entry read from the WAL"]++
	record := &wire.LogRecord{}
	mustSucceed(record.UnmarshalVT(data))
	return record
}

func (e replicaEnvironment) GetSyncDuration() time.Duration { return e.device.syncDuration }

func (e replicaEnvironment) GetDiskState() replica.DiskState {
	const maxBacklogBytes = 16 << 10
	switch log := e.device.log; {
	case log.GetEnd()-log.GetDurable() > maxBacklogBytes:
		return replica.DiskBacklogged
	case e.device.isFull():
		return replica.DiskFull
	default:
		return replica.DiskReady
	}
}

func (e replicaEnvironment) ReserveCopyBandwidth(int) time.Duration {
	return chooseValue(e.world.random, 0, 0, e.world.drawDelay(5*time.Millisecond))
}

func (e replicaEnvironment) RaisePeerMark(store id.Store, position id.Position) {
	e.peerMarks[store] = max(e.peerMarks[store], position)
}

func (e replicaEnvironment) HandleDivergence(partitionID id.Partition) {
	e.world.reportViolation("a scrub found that partition %v on %s has diverged", partitionID, e.name)
}

func (e replicaEnvironment) GetClusterVersion() id.ClusterVersion {
	return max(e.clusterVersion, id.ClusterVersion1)
}
