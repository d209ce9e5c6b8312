package consensus

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	defaultCheckpointBytes = 16 << 20
	// checkpointSlackDivisor reserves capacity for the entries that follow an encoded snapshot.
	checkpointSlackDivisor = 8
)

// Checkpoint is a captured state on its way to the log. Encoding a million partitions takes longer than a failover may,
// so the owner calls Encode on any goroutine, and then Member.FinishCheckpoint.
type Checkpoint struct {
	memberID    uint64
	index, term uint64
	content     *wire.ConsensusSnapshot
	encodeState func() []byte
	snapshot    *raftpb.Snapshot
	// prefix is a ConsensusRecord with only the member ID and the snapshot.
	prefix []byte
}

// StartCheckpoint returns nil unless a checkpoint is due and none is in progress. The owner calls it after Flush, which
// bounds the log to a multiple of the state's size.
func (m *Member) StartCheckpoint() *Checkpoint {
	threshold := max(cmp.Or(m.config.CheckpointBytes, defaultCheckpointBytes), 2*m.log.checkpointBytes)
	isDue := m.applied != m.log.checkpointIndex && m.log.end-m.log.checkpointEnd >= id.Position(threshold)
	if m.err != nil || m.check != nil || m.log.started != nil || !isDue && !m.log.needsSnapshot {
		return nil
	}
	m.log.started = &Checkpoint{
		memberID: m.id, index: m.applied, term: mustGet(m.log.Term(m.applied)), encodeState: m.config.Application.CaptureState(),
		content: &wire.ConsensusSnapshot{Group: proto.CloneOf(m.group), Membership: proto.CloneOf(m.membership)},
	}
	return m.log.started
}

// Encode uses nothing that the Member changes.
func (c *Checkpoint) Encode() {
	c.content.State = c.encodeState()
	c.snapshot = encodeSnapshot(c.content, c.index, c.term)
	prefix := encodeCheckpointPrefix(c.memberID, c.snapshot)
	c.prefix = slices.Grow(prefix, len(prefix)/checkpointSlackDivisor)
	c.content = nil
	c.encodeState = nil
}

// FinishCheckpoint writes an encoded checkpoint, unless the leader's snapshot has superseded it. Memory keeps the
// entries since the previous checkpoint, so that a briefly absent member needs no snapshot.
func (m *Member) FinishCheckpoint(now time.Duration, checkpoint *Checkpoint) {
	m.now = now
	if m.err != nil || checkpoint != m.log.started {
		return
	}
	m.log.appendCheckpoint(checkpoint.prefix, checkpoint.index)
	if m.log.checkpointIndex >= mustGet(m.log.FirstIndex()) {
		mustSucceed(m.log.Compact(m.log.checkpointIndex))
	}
	m.log.checkpointIndex = checkpoint.index
	if m.log.needsSnapshot {
		m.log.snapshot, m.log.needsSnapshot = checkpoint.snapshot, false
	}
}

// encodeCheckpointPrefix accepts a nil snapshot, for a member without a group.
func encodeCheckpointPrefix(memberID uint64, snapshot *raftpb.Snapshot) []byte {
	record := &wire.ConsensusRecord{MemberId: memberID}
	if snapshot != nil {
		record.Snapshot = mustGet(proto.Marshal(snapshot))
	}
	return mustGet(record.MarshalVT())
}

// writeCheckpoint writes a snapshot of the applied state at once.
func (l *raftLog) writeCheckpoint(snapshot *raftpb.Snapshot) {
	l.appendCheckpoint(encodeCheckpointPrefix(l.id, snapshot), l.applied)
	l.snapshot = snapshot
}

// appendCheckpoint writes one record that replaces all earlier ones: prefix, and the entries after index.
func (l *raftLog) appendCheckpoint(prefix []byte, index uint64) {
	var entries []*raftpb.Entry
	if last := mustGet(l.LastIndex()); last > index {
		entries = mustGet(l.Entries(index+1, last+1, math.MaxUint64))
	}
	l.appendRecord(prefix, entries)
	l.checkpointEnd = l.end
	l.checkpointBytes = len(prefix)
	l.started = nil
	l.snapshot = nil
}
