// Package consensus is one member of the manager's Raft group. It is pure: time and randomness are passed in, and
// disk writes and messages leave through interfaces.
//
// Beyond etcd's Raft it provides a seeded election timer, a log format with checkpoints, the creation of the group,
// membership changes, and the detection of a disk that has lost synced writes. A member ID names one continuous disk
// history, so a member never votes with less than it has acknowledged: it takes a new ID and rejoins as a learner.
package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	maxAppendBytes      = 512 << 10
	maxInflightBytes    = 4 << 20
	maxInflightMessages = 256
	maxUncommittedBytes = 256 << 20
	maxApplyBytes       = 64 << 20
)

// Errors that Member.GetError wraps.
var (
	// ErrDiskInvalid means that the owner must discard the log and start a new Member with an empty one.
	ErrDiskInvalid = errors.New("the manager log is invalid")
	// ErrRemoved means that the operator has removed the member.
	ErrRemoved = errors.New("the member was removed from the manager")
)

// errOtherCluster leaves the log as it is.
var errOtherCluster = errors.New("the manager's state is that of another cluster")

// Disk is the member's write-ahead log.
type Disk interface {
	// Append buffers a record.
	Append(record *wire.Fragment) (start, end id.Position)
	// RequestSync starts a sync of all appended records. The owner reports its end with Member.HandleSynced.
	RequestSync()
	// Release permits the deletion of the records before a position.
	Release(before id.Position)
}

// Network delivers messages to other members. It may lose, delay and duplicate them.
type Network interface {
	// SendConsensus returns false if the queue to address is full.
	SendConsensus(address string, message *wire.ConsensusMessage) bool
}

// Application is the replicated state machine.
type Application interface {
	// Restore replaces the state. An empty snapshot is the initial state of group.
	Restore(group *wire.Group, snapshot []byte) error
	// CaptureState returns a function that serializes the present state, later and on any goroutine.
	CaptureState() func() []byte
	// Apply fails only for a command that this release cannot read, which stops the member.
	Apply(command []byte) error
	// StartLeading is called once every entry of the earlier terms has been applied.
	StartLeading(term uint64)
	StopLeading()
	CountNodes() int
}

// Config configures a Member.
type Config struct {
	Versions VersionStore
	Restart  RestartEvidence
	// ClusterID, if not 0, is that of the existing cluster to which the member belongs. It then creates no other.
	ClusterID uint64
	// CreationVersion is the version of a cluster that this member creates. 0 selects the newest.
	CreationVersion id.ClusterVersion
	// Address is the member's own entry in Peers.
	Address string
	// Zone is only reported. It may be empty.
	Zone string
	// Peers lists the members of a new group. Later it is only a list of addresses to ask.
	Peers []string
	// CheckpointBytes is the least log growth between checkpoints. 0 means 16 MiB.
	CheckpointBytes int

	Application Application
	Disk        Disk
	Network     Network
	Random      *rand.Rand
	Logger      *slog.Logger
}

// Member is one Raft member. After any other call, the owner calls Flush.
type Member struct {
	memberState
	// Each part refers only to memberState and to the parts above it.
	peers    peerTable
	log      raftLog
	doubt    logDoubt
	election election
	sender   sender
	round    leadershipRound

	creation creation
	// proposedChangeTime limits the rate of membership proposals, which Raft drops while one is pending.
	proposedChangeTime time.Duration
	// promotionIndex is the leader's applied index of at most promotionInterval ago.
	promotionIndex       uint64
	promotionIndexExpiry time.Duration
	// nextProbeTime paces the status requests of AddMember.
	nextProbeTime time.Duration
	// isStopping is the announcement of PollOtherVoters, and stopTime the time at which it was last made, or 0.
	isStopping bool
	stopTime   time.Duration
	// quorumTime is the latest poll of a stopping member that found a quorum to keep, or its first poll.
	quorumTime time.Duration
}

// New returns a member with the state that recovery has collected from a log that ends at end.
func New(now time.Duration, config Config, recovery *Recovery, end id.Position) (*Member, error) {
	m := &Member{
		memberState: memberState{
			config: config, now: now, startTime: now, id: recovery.memberID, incarnation: config.Random.Uint64(),
			membership: &wire.Membership{},
		},
		proposedChangeTime: now - changeRetryInterval,
	}
	state := &m.memberState
	m.peers = peerTable{memberState: state}
	m.log = raftLog{
		memberState: state, MemoryStorage: raft.NewMemoryStorage(), hardState: &raftpb.HardState{},
		end: end, durable: end, marks: recovery.marks,
	}
	m.doubt = logDoubt{memberState: state, peers: &m.peers, log: &m.log}
	m.election = election{memberState: state, peers: &m.peers, log: &m.log, doubt: &m.doubt, tickAt: now, campaignAt: now}
	m.sender = sender{memberState: state, peers: &m.peers, log: &m.log, election: &m.election}
	m.round = leadershipRound{memberState: state, sender: &m.sender}
	if err := m.doubt.judgeRestart(recovery.history); err != nil {
		return nil, err
	}
	m.log.history = recovery.history.AddIncarnation(m.incarnation, end)
	if m.id == 0 {
		// The top bit is clear because Raft reserves the highest IDs.
		m.id = config.Random.Uint64()>>1 | 1
		m.log.writeCheckpoint(nil)
		m.log.identityEnd = m.log.end
	} else {
		m.check = &diskCheck{}
		if err := m.log.restoreLog(recovery); errors.Is(err, errOtherCluster) {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDiskInvalid, err)
		}
	}
	return m, m.startRaft()
}

func (m *Member) startRaft() (err error) {
	m.raft, err = raft.NewRawNode(&raft.Config{
		ID: m.id, Storage: &m.log, Applied: m.applied, AsyncStorageWrites: true,
		ElectionTick: int(quorumTimeout / tickInterval), HeartbeatTick: 1, CheckQuorum: true, PreVote: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightBytes: maxInflightBytes, MaxInflightMsgs: maxInflightMessages,
		MaxUncommittedEntriesSize: maxUncommittedBytes, MaxCommittedSizePerReady: maxApplyBytes,
		DisableProposalForwarding: true, StepDownOnRemoval: true, Logger: raftLogger{m.config.Logger},
	})
	return err
}

// GetHighWaterMarks returns the highest durable position that this member has seen from each member.
func (m *Member) GetHighWaterMarks() []*wire.HighWaterMark { return m.log.listHighWaterMarks() }

// Propose replicates command. It returns false if the member is not the leader, is transferring its leadership or has
// too many uncommitted entries. A command can also be lost later, but only together with the leadership.
func (m *Member) Propose(command []byte) bool { return m.raft.Propose(command) == nil }

// HandleSynced reports that the log is durable up to a position.
func (m *Member) HandleSynced(now time.Duration, durable id.Position) {
	m.now = now
	if m.log.durable < m.log.identityEnd && durable >= m.log.identityEnd {
		m.election.tickAt = now
	}
	m.log.durable = max(m.log.durable, durable)
	m.completeWrites()
}

// Flush performs the writes, sends and applies that the preceding calls have caused.
func (m *Member) Flush(now time.Duration) {
	m.now = now
	for m.err == nil && m.raft.HasReady() {
		ready := m.raft.Ready()
		if ready.SoftState != nil || ready.HardState != nil {
			m.hasJoinedLeader = m.hasJoinedLeader || m.hasLeader()
			m.election.handleRoleChange()
		}
		for _, message := range ready.Messages {
			m.dispatchRaftMessage(message)
		}
	}
	m.doubt.resolveDoubt()
	m.round.maybeFinishRound()
}

func (m *Member) dispatchRaftMessage(message *raftpb.Message) {
	switch {
	case m.err != nil:
	case message.GetType() == raftpb.MsgStorageAppend:
		m.writeToLog(message)
	case message.GetType() == raftpb.MsgStorageApply:
		for _, entry := range message.Entries {
			m.applyEntry(entry)
		}
		for _, response := range message.Responses {
			m.dispatchRaftMessage(response)
		}
	case message.GetTo() == m.id:
		// Raft refuses only responses from members that it no longer lists.
		_ = m.raft.Step(message)
	default:
		m.sender.sendRaftMessage(message)
	}
}

func (m *Member) applyEntry(entry *raftpb.Entry) {
	m.applied = entry.GetIndex()
	switch {
	case m.err != nil:
	case entry.GetType() == raftpb.EntryConfChange:
		m.applyMembershipChange(entry)
	case len(entry.Data) > 0:
		if err := m.config.Application.Apply(entry.Data); err != nil {
			m.stopWithError(fmt.Errorf("apply the manager's log entry %d: %w", m.applied, err))
		}
	case m.leaderTerm == 0:
		if status := m.raft.BasicStatus(); status.RaftState == raft.StateLeader && status.GetTerm() == entry.GetTerm() {
			m.leaderTerm, m.leaderStartTime = entry.GetTerm(), m.now
			m.config.Logger.Info("became the manager leader", "term", m.leaderTerm)
			m.config.Application.StartLeading(m.leaderTerm)
		}
	}
}
