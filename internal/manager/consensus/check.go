package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// nodeRequestDelay gives the other members time to answer before every node is asked.
	nodeRequestDelay = 20 * time.Millisecond
	// nodeWitnessDelay gives the nodes time to answer. Only they can tell if every member's disk was rolled back.
	nodeWitnessDelay = 150 * time.Millisecond
	// unknownNodesDelay gives nodes time to contact a member that knows of none.
	unknownNodesDelay = 2 * time.Second
	skippedTermCount  = 1 << 16
)

// diskCheck is the state of a restarted member until enough witnesses have seen nothing beyond the end of its log.
// Meanwhile the member takes no part in Raft and appends nothing, so a second restart finds the same end.
type diskCheck struct {
	nodes map[id.Node]struct{}
}

// GetMarkRequest returns the request that the owner should send to the nodes, or nil if no answer is needed.
func (m *Member) GetMarkRequest() *wire.MarkRequest {
	if m.check == nil || m.now < m.startTime+nodeRequestDelay {
		return nil
	}
	return &wire.MarkRequest{Id: m.id, Incarnation: m.incarnation}
}

// HandleMarkResponse counts node as a witness.
func (m *Member) HandleMarkResponse(now time.Duration, node id.Node, response *wire.MarkResponse) {
	m.now = now
	if m.check == nil || response.Incarnation != m.incarnation || response.Mark.GetId() != m.id {
		return
	}
	m.compareOwnMark(response.Mark, "a node")
	if m.check.nodes == nil {
		m.check.nodes = map[id.Node]struct{}{}
	}
	m.check.nodes[node] = struct{}{}
	m.maybeFinishCheck()
}

func (m *Member) mergeMarks(received []*wire.Mark, witness string) {
	for _, mark := range received {
		if mark.Id == m.id {
			m.compareOwnMark(mark, witness)
		} else if !slices.Contains(m.membership.RetiredIds, mark.Id) {
			m.marks.Merge(mark)
		}
	}
}

func (m *Member) compareOwnMark(mark *wire.Mark, witness string) {
	if id.Position(mark.Position) > m.log.durable {
		m.discardDisk("it ends at position %d, but %s has seen position %d", m.log.durable, witness, mark.Position)
	}
}

// maybeFinishCheck requires answers from all other members, from a majority of the nodes, or from a majority of all
// machines. The last case keeps the promise that such a majority makes progress.
func (m *Member) maybeFinishCheck() {
	if m.check == nil || m.err != nil {
		return
	}
	memberCount, memberAnswerCount, hasLeader := 1, 1, false
	nodeCount, nodeAnswerCount := m.config.Application.CountNodes(), len(m.check.nodes)
	for _, address := range m.listOtherMembers() {
		memberCount++
		if status := m.ensurePeer(address).status; status != nil {
			memberAnswerCount++
			hasLeader = hasLeader || status.HasLeader
			nodeCount = max(nodeCount, int(status.NodeCount))
		}
	}
	delay := nodeWitnessDelay
	if memberAnswerCount == memberCount && hasLeader {
		delay = 0
	} else if memberAnswerCount < memberCount && nodeCount == 0 {
		delay = unknownNodesDelay
	}
	nodeCount = max(nodeCount, nodeAnswerCount)
	hasMajority := 2*nodeAnswerCount > nodeCount || 2*(nodeAnswerCount+memberAnswerCount) > nodeCount+memberCount
	if (memberAnswerCount == memberCount || hasMajority) && m.now >= m.startTime+delay {
		m.config.Logger.Info("manager log checked", "position", m.log.durable,
			"member_witnesses", memberAnswerCount-1, "node_witnesses", nodeAnswerCount)
		m.check = nil
		if memberAnswerCount < memberCount && !hasLeader {
			m.skipTerms()
		}
		m.scheduleCampaign(0)
	}
}

// skipTerms moves past every term in which this member may have cast a vote that only an unreachable member has seen.
// A second vote in such a term could elect two leaders, whose different entries Raft could not tell apart.
func (m *Member) skipTerms() {
	term := m.raft.BasicStatus().GetTerm() + skippedTermCount + m.config.Random.Uint64N(skippedTermCount)
	// Any message with a higher term raises the term. Raft refuses this one only if the member has no group.
	_ = m.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &m.id, To: &m.id, Term: &term})
	m.handleRoleChange()
}

// contradictsLeader reports whether message shows that this member has lost an entry that it acknowledged, or has
// applied one that the leader lacks. Raft would panic on the first and not notice the second.
func (m *Member) contradictsLeader(message *raftpb.Message) bool {
	if message.GetTerm() < m.raft.BasicStatus().GetTerm() {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		return message.GetCommit() > mustGet(m.log.LastIndex())
	case raftpb.MsgApp:
		appliedTerm := mustGet(m.log.Term(m.applied))
		return message.GetIndex() <= m.applied && message.GetLogTerm() > appliedTerm ||
			slices.ContainsFunc(message.Entries, func(entry *raftpb.Entry) bool {
				return entry.GetIndex() <= m.applied && entry.GetTerm() > appliedTerm
			})
	default:
		return false
	}
}
