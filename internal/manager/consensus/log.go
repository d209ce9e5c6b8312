package consensus

import (
	"cmp"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/highwater"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// raftLog is the Raft log in memory together with the state of its writes to disk. It may be ahead of the disk: Raft
// acts on a write only when the write's responses are delivered.
type raftLog struct {
	*raft.MemoryStorage
	*memberState
	hardState *raftpb.HardState

	end, durable id.Position
	// identityEnd is the end of a new member's first record. The member sends nothing until it is durable.
	identityEnd id.Position
	// history ends with this process. historyEnd is the end of the first record that holds it, or 0.
	history    highwater.History
	historyEnd id.Position
	writes     []pendingWrite
	// lastWriteDuration is that of the oldest write that the latest sync has completed.
	lastWriteDuration time.Duration
	// marks are stored with each record.
	marks               highwater.Set
	hasReportedRollback bool

	checkpointEnd   id.Position
	checkpointBytes int
	checkpointIndex uint64
	// started is the checkpoint that the owner is encoding, or nil.
	started *Checkpoint
	// needsSnapshot makes a checkpoint due. snapshot is nil, or that of the latest checkpoint.
	needsSnapshot bool
	snapshot      *raftpb.Snapshot
}

type pendingWrite struct {
	end id.Position
	// startTick is tickCount at the time of the write.
	startTick int
	// lastIndex is that of its entries, or 0. commitTime is 0 until they are committed.
	lastIndex             uint64
	startTime, commitTime time.Duration
	responses             []*raftpb.Message
	// releaseBefore is the start of a checkpoint.
	releaseBefore id.Position
}

// Snapshot implements raft.Storage. A checkpoint encodes the state beside the event loop, and Raft asks again at the next
// heartbeat. The snapshot must list the newest learner, which would otherwise ignore it.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) {
	if l.snapshot == nil || !proto.Equal(l.snapshot.Metadata.ConfState, buildConfState(l.membership)) {
		l.needsSnapshot = true
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return l.snapshot, nil
}

// Recovery collects a member's state from the records of its log. The zero value is an empty log.
type Recovery struct {
	assembler assembler
	memberID  uint64
	snapshot  []byte
	hardState []byte
	entries   []*raftpb.Entry
	marks     highwater.Set
	history   highwater.History
}

// VisitRecord takes the records in log order. It does not retain data.
func (r *Recovery) VisitRecord(start id.Position, data []byte) error {
	if err := r.addRecord(data); err != nil {
		return fmt.Errorf("%w: record at position %d: %w", ErrDiskInvalid, start, err)
	}
	return nil
}

// HasGroup reports whether the member has joined a cluster.
func (r *Recovery) HasGroup() bool { return len(r.snapshot) > 0 }

func (r *Recovery) addRecord(data []byte) error {
	var fragment wire.Fragment
	if err := fragment.UnmarshalVT(data); err != nil {
		return err
	}
	if fragment.Index == 0 {
		// A crash may have interrupted an identical record.
		r.assembler = assembler{}
	}
	data, complete := r.assembler.addFragment(&fragment)
	if !complete {
		return nil
	}
	var record wire.ConsensusRecord
	if err := record.UnmarshalVT(data); err != nil {
		return err
	}
	if record.MemberId != 0 {
		*r = Recovery{memberID: record.MemberId, snapshot: record.Snapshot}
	}
	r.hardState = record.HardState
	r.marks.Merge(record.HighWaterMarks...)
	if len(record.Incarnations) > 0 {
		r.history = record.Incarnations
	}
	for _, encoded := range record.Entries {
		entry := &raftpb.Entry{}
		if err := proto.Unmarshal(encoded, entry); err != nil {
			return err
		}
		for len(r.entries) > 0 && r.entries[len(r.entries)-1].GetIndex() >= entry.GetIndex() {
			r.entries = r.entries[:len(r.entries)-1]
		}
		r.entries = append(r.entries, entry)
	}
	return nil
}

func (l *raftLog) restoreLog(recovery *Recovery) error {
	if len(recovery.snapshot) > 0 {
		snapshot := &raftpb.Snapshot{}
		if err := proto.Unmarshal(recovery.snapshot, snapshot); err != nil {
			return err
		}
		if err := l.installSnapshot(snapshot); err != nil {
			return err
		}
	}
	if err := proto.Unmarshal(recovery.hardState, l.hardState); err != nil {
		return err
	}
	if err := l.SetHardState(l.hardState); err != nil {
		return err
	}
	return l.Append(recovery.entries)
}

func (l *raftLog) installSnapshot(snapshot *raftpb.Snapshot) error {
	var content wire.ConsensusSnapshot
	if err := content.UnmarshalVT(snapshot.Data); err != nil {
		return err
	}
	if expected := l.config.ClusterID; expected != 0 && content.Group.GetClusterId() != expected {
		return fmt.Errorf("%w: it belongs to cluster %016x, but --cluster-id is %016x", errOtherCluster, content.Group.GetClusterId(), expected)
	}
	if err := l.config.Application.Restore(content.Group, content.State); err != nil {
		return err
	}
	l.group = content.Group
	l.applied = snapshot.Metadata.GetIndex()
	l.checkpointIndex = l.applied
	l.setMembership(content.Membership)
	return l.ApplySnapshot(&raftpb.Snapshot{Metadata: snapshot.Metadata})
}

func encodeSnapshot(content *wire.ConsensusSnapshot, index, term uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data:     mustGet(content.MarshalVT()),
		Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term, ConfState: buildConfState(content.Membership)},
	}
}

// writeToLog handles a MsgStorageAppend. A new commit index alone is not written: the next record carries it.
func (m *Member) writeToLog(message *raftpb.Message) {
	mustSync := len(message.Entries) > 0
	if message.Term != nil {
		hardState := &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}
		mustSync = raft.MustSync(hardState, m.log.hardState, len(message.Entries))
		m.log.hardState = hardState
		if m.leaderTerm != 0 {
			m.election.recordCommit(hardState.GetCommit())
		}
	}
	if message.Snapshot != nil {
		if m.group == nil {
			m.creation.joinTime = m.now
			m.creation.joined = true
		}
		if err := m.log.installSnapshot(message.Snapshot); err != nil {
			m.stopWithError(fmt.Errorf("install the leader's snapshot at index %d: %w", message.Snapshot.Metadata.GetIndex(), err))
			return
		}
	}
	mustSucceed(m.log.Append(message.Entries))
	if message.Snapshot != nil {
		m.log.writeCheckpoint(message.Snapshot)
	} else if mustSync {
		m.log.appendRecord(nil, message.Entries)
	}
	if count := len(m.log.writes); count > 0 {
		m.log.writes[count-1].responses = append(m.log.writes[count-1].responses, message.Responses...)
		return
	}
	for _, response := range message.Responses {
		m.dispatchRaftMessage(response)
	}
}

// appendRecord writes a checkpoint if checkpointPrefix is not nil. Protobuf merges concatenated messages.
func (l *raftLog) appendRecord(checkpointPrefix []byte, entries []*raftpb.Entry) {
	record := &wire.ConsensusRecord{HardState: mustGet(proto.Marshal(l.hardState)), HighWaterMarks: l.marks.List()}
	if l.historyEnd == 0 || checkpointPrefix != nil {
		record.Incarnations = l.history
	}
	for _, entry := range entries {
		record.Entries = append(record.Entries, mustGet(proto.Marshal(entry)))
	}
	write := pendingWrite{startTick: l.tickCount, startTime: l.now}
	if len(entries) > 0 {
		write.lastIndex = entries[len(entries)-1].GetIndex()
	}
	for index, fragment := range splitIntoFragments(append(checkpointPrefix, mustGet(record.MarshalVT())...)) {
		var start id.Position
		start, write.end = l.config.Disk.Append(fragment)
		if index == 0 && checkpointPrefix != nil {
			write.releaseBefore = start
		}
	}
	l.end = write.end
	l.writes = append(l.writes, write)
	l.historyEnd = cmp.Or(l.historyEnd, write.end)
	l.config.Disk.RequestSync()
}

func (m *Member) completeWrites() {
	if len(m.log.writes) > 0 && m.log.writes[0].end <= m.log.durable {
		m.log.lastWriteDuration = m.now - m.log.writes[0].startTime
	}
	for len(m.log.writes) > 0 && m.log.writes[0].end <= m.log.durable {
		write := m.log.writes[0]
		m.log.writes[0] = pendingWrite{}
		m.log.writes = m.log.writes[1:]
		if write.lastIndex != 0 && m.leaderTerm != 0 {
			m.election.slowWrites.addWrite(m.now, write)
		}
		if write.releaseBefore != 0 {
			m.config.Disk.Release(write.releaseBefore)
		}
		for _, response := range write.responses {
			m.dispatchRaftMessage(response)
		}
	}
}

// mustSucceed checks an operation on memory that fails only if an invariant is broken.
func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Sprintf("consensus: %v", err))
	}
}

func mustGet[T any](value T, err error) T {
	mustSucceed(err)
	return value
}

func (l *raftLog) getLogEnd() logEnd {
	index := mustGet(l.LastIndex())
	return logEnd{mustGet(l.Term(index)), index}
}

func (l *raftLog) setMembership(membership *wire.Membership) {
	l.membership = membership
	l.marks.Remove(membership.RetiredIds)
	l.checkOwnRetirement(membership)
}
