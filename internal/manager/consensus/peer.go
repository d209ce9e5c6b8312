package consensus

import (
	"cmp"
	"fmt"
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
	// isLogStalled, writeDuration and silentAddresses are as in its latest message.
	isLogStalled    bool
	writeDuration   time.Duration
	silentAddresses []string
	// silentTickCount and learnerTickCount count the ticks with a leader since its latest message, and since it last voted.
	silentTickCount, learnerTickCount int
	zone                              string
	certificate                       *wire.ServerCertificate
	// maxClusterVersion is the highest version that the process at address supports.
	maxClusterVersion id.ClusterVersion
	// status answers a request of this incarnation that was sent after changeTime. It therefore comes from the current
	// process at address, and is not a delayed message of an earlier one.
	changeTime  time.Duration
	status      *wire.MemberStatus
	statusUntil time.Duration

	roundTrip roundTripMeter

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

// isHealthySuccessor reports whether the peer has no fault that would make it a worse leader.
func (p *peer) isHealthySuccessor() bool {
	return p.nodesReachable && !p.isLogStalled && len(p.silentAddresses) == 0
}

// peerTable holds the peers, and judges which members are reachable.
type peerTable struct {
	*memberState
	known []*peer
	// silentAddresses is the value of ConsensusMessage.SilentAddresses. Each change replaces it.
	silentAddresses []string
	// quorumRoundTrip is the value of ConsensusMessage.QuorumRoundTrip.
	quorumRoundTrip time.Duration
}

func (t *peerTable) ensurePeer(address string) *peer {
	for _, known := range t.known {
		if known.address == address {
			return known
		}
	}
	if len(t.known) == maxPeerCount {
		t.known = slices.Delete(t.known, 0, 1)
	}
	t.known = append(t.known, &peer{address: address})
	return t.known[len(t.known)-1]
}

// findPeer also finds a leader that joined after this member's last applied membership change.
func (t *peerTable) findPeer(memberID uint64) *peer {
	for _, slot := range t.membership.Slots {
		if slot.MemberId == memberID {
			return t.ensurePeer(slot.Address)
		}
	}
	for _, known := range t.known {
		if known.memberID == memberID {
			return known
		}
	}
	return nil
}

func (t *peerTable) isReachable(slot *wire.ManagerSlot) bool {
	if slot.MemberId == t.id {
		return true
	}
	other := t.ensurePeer(slot.Address)
	return other.memberID == slot.MemberId && t.now < other.contactUntil
}

// HandleMessage handles a message from another member. It retains message.
func (m *Member) HandleMessage(now time.Duration, message *wire.ConsensusMessage) {
	m.now = now
	if m.err != nil || message.Address == m.config.Address {
		return
	}
	from := m.peers.ensurePeer(message.Address)
	if from.memberID != 0 && from.memberID != message.MemberId {
		from.group = nil
		from.discardStatus(now)
	}
	from.memberID = message.MemberId
	from.group = cmp.Or(message.Group, from.group)
	from.nodesReachable = message.NodesReachable
	from.contactUntil = now + reachableTimeout
	from.warnings, from.zone, from.certificate = message.Warnings, message.Zone, message.Certificate
	from.isLogStalled, from.silentAddresses, from.silentTickCount = message.LogStalled, message.SilentAddresses, 0
	from.writeDuration = time.Duration(message.WriteDuration)
	from.roundTrip.recordMessage(now, message)
	from.maxClusterVersion = id.ClusterVersion(message.MaxClusterVersion)
	m.RaiseClusterVersion(id.ClusterVersion(message.ClusterVersion))
	m.log.mergeHighWaterMarks(message.HighWaterMarks, "member "+message.Address)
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
			m.election.handleLeaderContact(message)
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
	case message.GetType() == raftpb.MsgTimeoutNow && !m.election.canLead(), m.doubt.refusesCandidate(message):
	case message.GetType() == raftpb.MsgHeartbeatResp && len(message.Context) > 0:
		m.round.recordConfirmation(message)
	case m.log.contradictsLeader(message):
		m.discardDisk("it contradicts the log of leader %s, after a disk rollback that no reachable holder had seen", from.address)
	default:
		if message.GetType() == raftpb.MsgTimeoutNow && from.writeDuration >= minSlowWriteDuration {
			m.election.successorUntil = m.now + successorDuration
		}
		// Raft refuses only responses from members that it no longer lists.
		_ = m.raft.Step(message)
		m.election.handleRoleChange()
	}
}

// GetKeepalive returns a message that postpones elections, or nil if the member is not the leader. An owner sends it to
// addresses while one long call, such as the creation of a large table, delays the member's own heartbeats.
func (m *Member) GetKeepalive() (message *wire.ConsensusMessage, addresses []string) {
	if m.leaderTerm == 0 {
		return nil, nil
	}
	return m.sender.newMessage(), m.listOtherMembers()
}

// GetLeaderAddress returns the address of the leader if that is another member, and otherwise "".
func (m *Member) GetLeaderAddress() string {
	if lead := m.raft.BasicStatus().Lead; lead != raft.None && lead != m.id {
		if leader := m.peers.findPeer(lead); leader != nil {
			return leader.address
		}
	}
	return ""
}

// SendProxiedControl sends proxied to the owner of the member at address. It may be lost.
func (m *Member) SendProxiedControl(address string, proxied *wire.ProxiedControl) {
	message := m.sender.newMessage()
	message.ProxiedControl = proxied
	m.config.Network.SendConsensus(address, message)
}

func (m *Member) sendStatus(request *wire.ConsensusMessage) {
	message := m.sender.newMessage()
	message.Status = &wire.MemberStatus{
		Request: request.StatusRequest, Membership: m.membership, HasLeader: m.hasLeader(), Stopping: m.isStopping,
		NodeCount: uint32(m.config.Application.CountNodes()), LostGroup: m.creation.lostGroup,
	}
	end := m.log.getLogEnd()
	message.Status.LastTerm = end.term
	message.Status.LastIndex = end.index
	m.config.Network.SendConsensus(request.Address, message)
}

func (m *Member) handleStatus(from *peer, status *wire.MemberStatus) {
	if until := time.Duration(status.Request.Time) + reachableTimeout; until > from.statusUntil {
		from.status = status
		from.statusUntil = until
	}
	m.doubt.recordLogEnd(from, status)
	m.checkOwnRetirement(status.Membership)
	m.maybeFinishCheck()
}

// listConfiguredPeers returns the other configured peers, or an error if the status of one is not current.
func (t *peerTable) listConfiguredPeers() ([]*peer, error) {
	var peers []*peer
	for _, address := range t.config.Peers {
		if address == t.config.Address {
			continue
		}
		other := t.ensurePeer(address)
		if t.now >= other.statusUntil && other.changeTime != 0 && t.now < other.changeTime+reachableTimeout {
			return nil, fmt.Errorf("%w: member %s has just replaced its log", ErrInProgress, address)
		}
		if t.now >= other.statusUntil {
			return nil, fmt.Errorf("member %s is unreachable", address)
		}
		peers = append(peers, other)
	}
	return peers, nil
}

// isQuorumLost reports whether so many voters have a new ID that the others are no majority.
func (t *peerTable) isQuorumLost() bool {
	voterCount := 0
	lostCount := 0
	for _, slot := range t.membership.Slots {
		if slot.Voter {
			voterCount++
			if other := t.ensurePeer(slot.Address); t.now < other.statusUntil && other.group == nil && other.memberID != slot.MemberId {
				lostCount++
			}
		}
	}
	return 2*lostCount >= voterCount
}

// awaitsFirstContact reports whether a new leader has had no time to hear from slot. As a follower it has heard only
// from its leader, whose silence may have caused the election.
func (t *peerTable) awaitsFirstContact(slot *wire.ManagerSlot) bool {
	deadline := t.leaderStartTime + reachableTimeout
	if slot.MemberId == t.id || t.now >= deadline {
		return false
	}
	contactUntil := t.ensurePeer(slot.Address).contactUntil
	return contactUntil < t.leaderStartTime || t.isReachable(slot) && contactUntil < deadline
}

// listKnownAddresses returns every other address at which a member may be.
func (t *peerTable) listKnownAddresses() []string {
	addresses := append(t.ListAddresses(), t.config.Peers...)
	for _, known := range t.known {
		if t.now < known.statusUntil {
			addresses = append(addresses, listSlotAddresses(known.status.Membership)...)
		}
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == t.config.Address })
}
