// Package memhost runs the real replica logic on a WAL and a store in memory, for test doubles. It is pure logic: its
// caller delivers the messages, and decides when syncs and loads complete.
package memhost

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
	"github.com/dilworth-freight/keelson/internal/testing/memstore"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Disk is what outlives a Host. It keeps every write, unless DiscardUnsyncedRecords is called.
type Disk struct {
	Store *memstore.Store
	// records holds the encoded WAL records from position first on. Each takes one position.
	records [][]byte
	first   id.Position
}

// NewDisk returns an empty Disk.
func NewDisk() *Disk { return &Disk{Store: memstore.New()} }

func (d *Disk) getEnd() id.Position { return d.first + id.Position(len(d.records)) }

// Message is a peer message that a Host has sent.
type Message struct {
	To      id.Node
	Content *wire.PeerMessage
}

// Host is a replica.Host whose outputs collect in its fields.
type Host struct {
	*replica.Host
	Messages  []Message
	Responses []*wire.ReplicaResponse
	Loads     []partition.Load
	// CopyDelay is the result of ReserveCopyBandwidth.
	CopyDelay time.Duration

	needsWitness [replica.WitnessKindCount]bool
	disk         *Disk
	// durable is the position that the replicas know to be durable.
	durable id.Position
}

// Start recovers a Host from disk at the monotonic time now.
func Start(identity partition.Peer, disk *Disk, observer partition.Observer, now time.Duration) (*Host, error) {
	const chunkBytes = 1 << 20
	h := &Host{disk: disk, durable: disk.getEnd()}
	h.Host = replica.NewHost(replica.Config{
		Node: identity.Node, StoreID: identity.Store, Environment: environment{h}, Store: disk.Store, Observer: observer, ChunkBytes: chunkBytes,
		StartStaging: func(_ partition.Primary, _ int, onResult func()) partition.Staging {
			environment{h}.StartLoad(partition.FunctionLoad{OnRead: func() {}, OnFinish: onResult})
			return emptyStaging{}
		},
	})
	for position := disk.first; position < disk.getEnd(); position++ {
		h.Replay(position, environment{h}.readRecord(position))
	}
	h.SetTime(now, 0)
	return h, h.Recover(disk.getEnd())
}

// SyncLog tells the replicas that their records are durable.
func (h *Host) SyncLog() {
	h.durable = h.disk.getEnd()
	h.HandleDurable(h.durable)
}

// DiscardUnsyncedRecords removes the records since the last SyncLog from the Disk. The Host must not be used afterwards.
func (h *Host) DiscardUnsyncedRecords() { h.disk.records = h.disk.records[:h.durable-h.disk.first] }

// FinishLoad runs the load with the given index in Loads.
func (h *Host) FinishLoad(index int) {
	load := h.Loads[index]
	h.Loads = slices.Delete(h.Loads, index, index+1)
	load.Read()
	load.Finish()
}

// RunUntilIdle completes the syncs, the loads, the requests for the witness and the checkpoints that the replicas ask for.
func (h *Host) RunUntilIdle() {
	for {
		h.Flush()
		switch {
		case len(h.Loads) > 0:
			h.FinishLoad(0)
		case h.durable < h.disk.getEnd():
			h.SyncLog()
		case slices.Contains(h.needsWitness[:], true):
			kind := slices.Index(h.needsWitness[:], true)
			h.needsWitness[kind] = false
			h.Witness[kind].CollectMarks(map[replica.Process]id.Position{})
			h.Witness[kind].HandleResponse(nil)
		case h.NeedsCopyFlush():
			finishFlush := h.BeginCopyFlush()
			finishFlush()
		case h.NeedsCheckpoint():
			h.RunCheckpoint(false)
		default:
			return
		}
	}
}

// RunCheckpoint truncates the logs. If isForced is set, it also drops the entries that a lagging member lacks.
func (h *Host) RunCheckpoint(isForced bool) {
	disk := h.disk
	end := disk.getEnd()
	var limit id.Position
	if isForced {
		limit = end
	}
	h.BeginCheckpoint()
	for rewriter := h.FinishCheckpoint(end, limit); rewriter.Continue(); {
		rewriter.ReadEntries()
	}
	needed := min(end, h.GetLogs().FindNeededPosition())
	disk.records = slices.Clone(disk.records[needed-disk.first:])
	disk.first = needed
}

// environment is a Host as a replica.Environment.
type environment struct{ *Host }

type protobufMessage interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(data []byte) error
}

func encodeMessage(source protobufMessage) []byte {
	data, err := source.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}

func decodeMessage[M protobufMessage](target M, data []byte) M {
	if err := target.UnmarshalVT(data); err != nil {
		panic(err)
	}
	return target
}

func (e environment) Send(to id.Node, _ wire.TrafficClass, message *wire.PeerMessage) bool {
	e.Messages = append(e.Messages, Message{to, decodeMessage(&wire.PeerMessage{}, encodeMessage(message))})
	return true
}

func (e environment) AppendRecord(record *wire.LogRecord) (start, end id.Position) {
	start = e.disk.getEnd()
	e.disk.records = append(e.disk.records, encodeMessage(record))
	return start, start + 1
}

func (e environment) ReadRecords(starts []id.Position, visit func(*wire.LogRecord) bool) {
	for len(starts) > 0 && visit(e.readRecord(starts[0])) {
		starts = starts[1:]
	}
}

func (e environment) readRecord(start id.Position) *wire.LogRecord {
	if start < e.disk.first {
		return nil
	}
	return decodeMessage(&wire.LogRecord{}, e.disk.records[start-e.disk.first])
}

func (e environment) SendResponse(response *wire.ReplicaResponse) {
	e.Responses = append(e.Responses, response)
}

func (e environment) StartLoad(load partition.Load)        { e.Loads = append(e.Loads, load) }
func (e environment) SaveSuffix(*wire.Suffix) bool         { return true }
func (e environment) GetClusterVersion() id.ClusterVersion { return id.NewestClusterVersion }
func (e environment) GetClusterClock() *clustertime.Clock  { return nil }
func (e environment) GetDiskState() partition.DiskState    { return partition.DiskReady }
func (e environment) GetSpareBytes() uint64                { return 0 }
func (e environment) GetSyncDuration() time.Duration       { return 0 }
func (e environment) ReserveCopyBandwidth(transfer.CopyDirection, int) time.Duration {
	return e.CopyDelay
}
func (e environment) RecordAppendDelay(id.Node, time.Duration)     {}
func (e environment) RaisePeerHighWaterMark(id.Store, id.Position) {}
func (e environment) HandleDivergence(id.Partition)                {}

func (e environment) RequestWitness(kind replica.WitnessKind) { e.needsWitness[kind] = true }

// RequestClone answers in a load, so that the caller decides when.
func (e environment) RequestClone(request transfer.CloneRequest) {
	e.StartLoad(partition.FunctionLoad{OnRead: func() {}, OnFinish: func() { e.FinishClone(request, e.OfferClone(request)) }})
}

func (e environment) ReportDamage(transfer.DamageReport) {}

// emptyStaging prepares the split of a partition without services, which has no own records.
type emptyStaging struct{}

func (emptyStaging) AppendCopies(copies, _ partition.Batch) partition.Batch { return copies }
func (emptyStaging) GetResult() (isComplete bool, refusal string)           { return true, "" }
func (emptyStaging) Cancel()                                                {}
