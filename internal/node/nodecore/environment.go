package nodecore

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// replicaEnvironment is a Shard as a replica.Environment. Its methods, except for ReadRecord and SaveSuffix, run in that shard.
type replicaEnvironment struct{ shard *Shard }

func (e replicaEnvironment) Send(to id.Node, trafficClass wire.TrafficClass, message *wire.PeerMessage) bool {
	return e.shard.output.Send(to, trafficClass, message)
}

func (e replicaEnvironment) SendResponse(response *wire.ReplicaResponse) {
	e.shard.output.SendResponse(response)
}

func (e replicaEnvironment) AppendRecord(record *wire.LogRecord) (start, end id.Position) {
	s := e.shard
	// FinishSync must see the shard as waiting before the record can be synced.
	s.writtenEnd.Store(math.MaxUint64)
	start, end = s.node.log.Append(record)
	s.writtenEnd.Store(uint64(end))
	s.output.RequestSync()
	return start, end
}

func (e replicaEnvironment) StartLoad(load partition.Load) { e.shard.output.StartLoad(load) }

func (e replicaEnvironment) ReadRecords(starts []id.Position, visit func(*wire.LogRecord) bool) {
	n := e.shard.node
	for reader := n.log.NewReader(); len(starts) > 0 && visit(n.readRecord(reader, starts)); {
		starts = starts[1:]
	}
}

// readRecord returns the record at starts[0], or nil if that has been released.
func (r *resources) readRecord(reader *wal.Reader, starts []id.Position) *wire.LogRecord {
	start, record := starts[0], &wire.LogRecord{}
	data, err := reader.Read(starts)
	if err != nil && start < r.log.GetFirst() {
		return nil
	}
	if err == nil {
		err = record.UnmarshalVT(data)
	}
	if err != nil {
		r.driver.FailProcess(fmt.Errorf("read the WAL record at position %d: %w", start, err))
	}
	return record
}

func (e replicaEnvironment) GetDiskState() partition.DiskState { return e.shard.getDiskState() }

func (e replicaEnvironment) GetSpareBytes() uint64 { return e.shard.node.space.getSpareBytes() }

func (e replicaEnvironment) GetClusterVersion() id.ClusterVersion {
	return e.shard.node.GetClusterVersion()
}

func (e replicaEnvironment) GetSyncDuration() time.Duration { return e.shard.node.GetSyncDuration() }

func (e replicaEnvironment) ReserveCopyBandwidth(direction transfer.CopyDirection, byteCount int) time.Duration {
	n := e.shard.node
	if direction == transfer.CopyReceived {
		n.space.recordCopiedBytes(byteCount)
	}
	return n.copyPacer.reserveBandwidth(n.driver.GetTime(), direction, byteCount)
}

func (e replicaEnvironment) RecordAppendDelay(node id.Node, delay time.Duration) {
	e.shard.node.appendDelays.recordDelay(node, delay)
}

func (e replicaEnvironment) RaisePeerHighWaterMark(store id.Store, position id.Position) {
	marks := &e.shard.node.peerHighWaterMarks
	stored, found := marks.Load(store)
	if !found {
		stored, _ = marks.LoadOrStore(store, &atomic.Uint64{})
	}
	mark := stored.(*atomic.Uint64)
	for old := mark.Load(); old < uint64(position); old = mark.Load() {
		if mark.CompareAndSwap(old, uint64(position)) {
			return
		}
	}
}
