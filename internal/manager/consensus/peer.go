package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// reachableTimeout is the age up to which a peer's last message or status counts as current.
	reachableTimeout = time.Second
	// A snapshot is sent again if it is not acknowledged within snapshotTimeout plus fragmentTimeout per fragment.
	snapshotTimeout = 500 * time.Millisecond
	fragmentTimeout = 200 * time.Millisecond
	maxPeerCount    = 64
)

// peer is what the member knows about the process at another address.
type peer struct {
	address        string
	memberID       uint64
	group          *wire.Group
	nodesReachable bool
	contactUntil   time.Duration
	warnings       []string
	zone           string
	// maxClusterVersion is the highest version that the process at address supports.
	maxClusterVersion id.ClusterVersion
	// status answers a request of this incarnation that was sent after changeTime. It therefore comes from the current
	// process at address, and is not a delayed message of an earlier one.
	changeTime  time.Duration
	status      *wire.MemberStatus
	statusUntil time.Duration

	assembler assembler
	// queue holds the fragments of large messages that the network has not accepted yet.
	queue            []*wire.Fragment
	snapshotDeadline time.Duration
}

func (p *peer) discardStatus(now time.Duration) {
	p.changeTime = now
	p.status = nil
	p.statusUntil = 0
}

func (m *Member) ensurePeer(address string) *peer {
	for _, known := range m.peers {
		if known.address == address {
			return known
		}
	}
	if len(m.peers) == maxPeerCount {
		m.peers = slices.Delete(m.peers, 0, 1)
	}
	m.peers = append(m.peers, &peer{address: address})
	return m.peers[len(m.peers)-1]
}

// findPeer also finds a leader that joined after this member's last applied membership change.
func (m *Member) findPeer(memberID uint64) *peer {
	for _, slot := range m.membership.Slots {
		if slot.MemberId == memberID {
			return m.ensurePeer(slot.Address)
		}
	}
	for _, known := range m.peers {
		if known.memberID == memberID {
			return known
		}
	}
	return nil
}

func (m *Member) isReachable(slot *wire.ManagerSlot) bool {
	if slot.MemberId == m.id {
		return true
	}
	other := m.ensurePeer(slot.Address)
	return other.memberID == slot.MemberId && m.now < other.contactUntil
}

// HandleMessage handles a message from another member. It retains message.
func (m *Member) HandleMessage(now time.Duration, message *wire.ConsensusMessage) {
	m.now = now
	if m.err != nil || message.Address == m.config.Address {
		return
	}
	from := m.ensurePeer(message.Address)
	if from.memberID != 0 && from.memberID != message.MemberId {
		from.group = nil
		from.discardStatus(now)
	}
	from.memberID = message.MemberId
	from.group = cmp.Or(message.Group, from.group)
	from.nodesReachable = message.NodesReachable
	from.contactUntil = now + reachableTimeout
	from.warnings, from.zone = message.Warnings, message.Zone
	from.maxClusterVersion = id.ClusterVersion(message.MaxClusterVersion)
	m.RaiseClusterVersion(id.ClusterVersion(message.ClusterVersion))
	m.mergeHighWaterMarks(message.HighWaterMarks, "member "+message.Address)
	sameGroup := m.compareGroup(message)
	if request := message.Status.GetRequest(); request != nil && request.Incarnation == m.incarnation && time.Duration(request.Time) >= from.changeTime {
		m.handleStatus(from, message.Status)
	}
	if message.DiscardMemberId == m.id && !m.hasLeader() {
		m.discardDisk("member %s is rebuilding the manager", message.Address)
	}
	if m.err != nil || m.log.durable < m.log.identityEnd {
		return
	}
	if message.StatusRequest != nil {
		m.sendStatus(message)
	}
	if sameGroup && m.check == nil {
		m.handleRaftFragment(from, message.Raft)
		if message.StatusRequest == nil && message.Status == nil {
			// A leader also exchanges status with a member that it has retired.
			m.handleLeaderContact(message)
		}
	}
}

// compareGroup reports whether Raft messages may pass. A member without a group belongs to any group that knows its ID.
func (m *Member) compareGroup(message *wire.ConsensusMessage) bool {
	if m.group == nil || message.Group == nil {
		return true
	}
	if message.Group.ClusterId == m.group.ClusterId && message.Group.Generation > m.group.Generation {
		m.discardDisk("it has generation %x, but member %s has generation %x", m.group.Generation, message.Address, message.Group.Generation)
	}
	return isSameGroup(m.group, message.Group)
}

func isSameGroup(a, b *wire.Group) bool {
	return a.GetClusterId() == b.GetClusterId() && a.GetGeneration() == b.GetGeneration()
}

func (m *Member) handleRaftFragment(from *peer, fragment *wire.Fragment) {
	if fragment == nil {
		return
	}
	data, complete := from.assembler.addFragment(fragment)
	if !complete {
		return
	}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(data, message); err != nil {
		m.config.Logger.Warn("malformed Raft message", "member", from.address, "error", err)
		return
	}
	switch {
	case message.GetTo() != m.id || message.GetFrom() != from.memberID:
	case message.GetType() == raftpb.MsgTimeoutNow && !m.canLead(), m.refusesCandidate(message):
	case m.contradictsLeader(message):
		m.discardDisk("it contradicts the log of leader %s, after a disk rollback that no reachable holder had seen", from.address)
	default:
		if message.GetType() == raftpb.MsgTimeoutNow {
			m.election.successorUntil = m.now + successorDuration
		}
		// Raft refuses only responses from members that it no longer lists.
		_ = m.raft.Step(message)
		m.handleRoleChange()
	}
}

func (m *Member) newMessage() *wire.ConsensusMessage {
	message := &wire.ConsensusMessage{
		Address: m.config.Address, MemberId: m.id, Group: m.group, HighWaterMarks: m.GetHighWaterMarks(),
		NodesReachable: m.election.nodesReachable, Warnings: m.warnings, Zone: m.config.Zone,
		ClusterVersion: uint32(m.GetClusterVersion()), MaxClusterVersion: uint32(id.NewestClusterVersion),
	}
	if status := m.raft.BasicStatus(); status.RaftState == raft.StateLeader {
		message.LeaderTerm = status.GetTerm()
	}
	return message
}

// GetKeepalive returns a message that postpones elections, or nil if the member is not the leader. An owner sends it to
// addresses while one long call, such as the creation of a large table, delays the member's own heartbeats.
func (m *Member) GetKeepalive() (message *wire.ConsensusMessage, addresses []string) {
	if m.leaderTerm == 0 {
		return nil, nil
	}
	return m.newMessage(), m.listOtherMembers()
}

// GetLeaderAddress returns the address of the leader if that is another member, and otherwise "".
func (m *Member) GetLeaderAddress() string {
	if lead := m.raft.BasicStatus().Lead; lead != raft.None && lead != m.id {
		if leader := m.findPeer(lead); leader != nil {
			return leader.address
		}
	}
	return ""
}

// SendProxiedControl sends proxied to the owner of the member at address. It may be lost.
func (m *Member) SendProxiedControl(address string, proxied *wire.ProxiedControl) {
	message := m.newMessage()
	message.ProxiedControl = proxied
	m.config.Network.SendConsensus(address, message)
}

func (m *Member) sendRaftMessage(message *raftpb.Message) {
	to := m.findPeer(message.GetTo())
	if to == nil {
		return
	}
	fragments := splitIntoFragments(mustGet(proto.Marshal(message)))
	if message.GetType() == raftpb.MsgSnap {
		to.snapshotDeadline = m.now + snapshotTimeout + time.Duration(len(fragments))*fragmentTimeout
		to.queue = nil
	}
	switch {
	case len(fragments) == 1:
		m.sendFragment(to, fragments[0])
	case len(to.queue) == 0:
		to.queue = fragments
		m.sendQueuedFragments(to)
	}
}

func (m *Member) sendFragment(to *peer, fragment *wire.Fragment) bool {
	message := m.newMessage()
	message.Raft = fragment
	return m.config.Network.SendConsensus(to.address, message)
}

func (m *Member) sendQueuedFragments(to *peer) {
	for len(to.queue) > 0 && m.sendFragment(to, to.queue[0]) {
		to.queue = to.queue[1:]
	}
	if len(to.queue) == 0 {
		to.queue = nil
	}
}

func (m *Member) continueTransfers() {
	for _, slot := range m.membership.Slots {
		to := m.ensurePeer(slot.Address)
		m.sendQueuedFragments(to)
		if to.snapshotDeadline != 0 && m.now >= to.snapshotDeadline {
			to.snapshotDeadline = 0
			// Raft ignores this if the snapshot has been acknowledged.
			m.raft.ReportSnapshot(slot.MemberId, raft.SnapshotFailure)
		}
	}
}

func (m *Member) requestStatus(address string) {
	message := m.newMessage()
	message.StatusRequest = &wire.StatusRequest{Incarnation: m.incarnation, Time: int64(m.now)}
	m.config.Network.SendConsensus(address, message)
}

func (m *Member) sendStatus(request *wire.ConsensusMessage) {
	message := m.newMessage()
	message.Status = &wire.MemberStatus{
		Request: request.StatusRequest, Membership: m.membership, HasLeader: m.hasLeader(), Stopping: m.isStopping,
		NodeCount: uint32(m.config.Application.CountNodes()), LostGroup: m.creation.lostGroup,
	}
	end := m.getLogEnd()
	message.Status.LastTerm = end.term
	message.Status.LastIndex = end.index
	m.config.Network.SendConsensus(request.Address, message)
}

func (m *Member) handleStatus(from *peer, status *wire.MemberStatus) {
	if until := time.Duration(status.Request.Time) + reachableTimeout; until > from.statusUntil {
		from.status = status
		from.statusUntil = until
	}
	m.recordLogEnd(from, status)
	m.checkOwnRetirement(status.Membership)
	m.maybeFinishCheck()
}
