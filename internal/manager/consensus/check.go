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
	// nodeAnswerDelay gives the nodes time to answer. Only they can tell if every member's disk was rolled back.
	nodeAnswerDelay = 150 * time.Millisecond
	// unknownNodesDelay gives nodes time to contact a member that knows of none.
	unknownNodesDelay = 2 * time.Second
	// holderTimeout is how long a member waits for the others if a node has lost its marks. Together with the wait of a
	// replica in doubt, it stays within the 30 s in which a majority must have primaries.
	holderTimeout = 6 * time.Second
	// maxMeasureInterval exceeds the interval between the ticks of a process that is not paused.
	maxMeasureInterval = time.Second
	skippedTermCount   = 1 << 16
)

// diskCheck is the state of a restarted member until enough holders of its high-water mark have seen nothing beyond
// the end of its log. Meanwhile the member takes no part in Raft and appends nothing, so a second restart finds
// the same end.
type diskCheck struct {
	// nodes holds the nodes that have answered, and whether they have heard from a leader.
	nodes                     map[id.Node]bool
	waitDuration, measureTime time.Duration
}

// GetHighWaterMarkRequest returns the request that the owner should send to the nodes, or nil if no answer is needed.
func (m *Member) GetHighWaterMarkRequest() *wire.HighWaterMarkRequest {
	if m.check == nil || m.now < m.startTime+nodeRequestDelay {
		return nil
	}
	return &wire.HighWaterMarkRequest{Id: m.id, Incarnation: m.incarnation}
}

// HandleHighWaterMarkResponse compares the log with the mark that node holds.
func (m *Member) HandleHighWaterMarkResponse(now time.Duration, node id.Node, response *wire.HighWaterMarkResponse) {
	m.now = now
	if m.check == nil || response.Incarnation != m.incarnation || response.HighWaterMark.GetId() != m.id {
		return
	}
	m.log.compareOwnHighWaterMark(response.HighWaterMark, "a node")
	if m.check.nodes == nil {
		m.check.nodes = map[id.Node]bool{}
	}
	m.check.nodes[node] = m.check.nodes[node] || !response.Uninformed
	m.maybeFinishCheck()
}

func (l *raftLog) mergeHighWaterMarks(received []*wire.HighWaterMark, holder string) {
	for _, mark := range received {
		if mark.Id == l.id {
			l.compareOwnHighWaterMark(mark, holder)
		} else if !slices.Contains(l.membership.RetiredIds, mark.Id) {
			l.marks.Merge(mark)
		}
	}
}

func (l *raftLog) listHighWaterMarks() []*wire.HighWaterMark {
	l.marks.Merge(l.getOwnHighWaterMark())
	return l.marks.List()
}

// getOwnHighWaterMark names this process only once the log has durably recorded it. Before that, it has acknowledged nothing.
func (l *raftLog) getOwnHighWaterMark() *wire.HighWaterMark {
	history := l.history
	if l.historyEnd != 0 && l.durable >= l.historyEnd {
		return &wire.HighWaterMark{Id: l.id, Position: uint64(l.durable), Incarnation: l.incarnation}
	}
	mark := &wire.HighWaterMark{Id: l.id, Position: history[len(history)-1].Position}
	if len(history) > 1 {
		mark.Incarnation = history[len(history)-2].Incarnation
	}
	return mark
}

// compareOwnHighWaterMark discards a log that lacks what holder has seen, unless the member has meanwhile joined a leader. Raft
// has then replaced the lost suffix, and the holder may have to discard its own log, so a second loss could end the quorum.
func (l *raftLog) compareOwnHighWaterMark(mark *wire.HighWaterMark, holder string) {
	switch {
	case l.history.ContainsMark(mark, l.durable):
	case !l.hasJoinedLeader || mark.Incarnation == l.incarnation:
		l.discardDisk("it ends at position %d, but %s has seen position %d of incarnation %016x", l.durable, holder, mark.Position, mark.Incarnation)
	case !l.hasReportedRollback:
		l.hasReportedRollback = true
		l.config.Logger.Warn("the manager log was rolled back, and the holder of its high-water mark answered too late", "holder", holder)
	}
}

// maybeFinishCheck requires answers from all other members, or from a majority of the nodes of which none has lost its
// marks in a restart: it may have been the only node that saw an entry. Any other majority of all machines must make
// progress too, but only after holderTimeout unless the restart was exact.
func (m *Member) maybeFinishCheck() {
	if m.check == nil || m.err != nil {
		return
	}
	memberCount := 1
	memberAnswerCount := 1
	hasLeader := false
	nodeCount := m.config.Application.CountNodes()
	nodeAnswerCount := len(m.check.nodes)
	for _, address := range m.listOtherMembers() {
		memberCount++
		if status := m.peers.ensurePeer(address).status; status != nil {
			memberAnswerCount++
			hasLeader = hasLeader || status.HasLeader
			nodeCount = max(nodeCount, int(status.NodeCount))
		}
	}
	delay := nodeAnswerDelay
	if memberAnswerCount == memberCount && hasLeader {
		delay = 0
	} else if memberAnswerCount < memberCount && nodeCount == 0 {
		delay = unknownNodesDelay
	}
	nodeCount = max(nodeCount, nodeAnswerCount)
	hasMajority := 2*nodeAnswerCount > nodeCount || 2*(nodeAnswerCount+memberAnswerCount) > nodeCount+memberCount
	m.check.measureWait(m.now, hasMajority)
	isExact := m.doubt.level == wire.DoubtLevel_DOUBT_LEVEL_NONE
	hasHolders := memberAnswerCount == memberCount || 2*nodeAnswerCount > nodeCount && m.check.countInformedNodes() == nodeAnswerCount ||
		hasMajority && (isExact || m.check.waitDuration >= holderTimeout)
	if hasHolders && m.now >= m.startTime+delay {
		m.config.Logger.Info("manager log checked", "position", m.log.durable, "doubt", m.doubt.level.String(),
			"member_answers", memberAnswerCount-1, "node_answers", nodeAnswerCount)
		m.check = nil
		if !isExact {
			m.doubt.endTick = m.tickCount + int(holderTimeout/tickInterval)
		}
		if !isExact && memberAnswerCount < memberCount && !hasLeader {
			m.election.skipTerms()
		}
		m.election.scheduleCampaign(0)
	}
}

// measureWait adds the time since the last call to waitDuration, unless the process was paused or had no majority.
func (c *diskCheck) measureWait(now time.Duration, hasMajority bool) {
	if elapsed := now - c.measureTime; hasMajority && elapsed <= maxMeasureInterval {
		c.waitDuration += elapsed
	}
	c.measureTime = now
}

func (c *diskCheck) countInformedNodes() (count int) {
	for _, isInformed := range c.nodes {
		if isInformed {
			count++
		}
	}
	return count
}

// contradictsLeader reports whether message shows that this member has lost an entry that it acknowledged, or has
// applied one that the leader lacks. Raft would panic on the first and not notice the second.
func (l *raftLog) contradictsLeader(message *raftpb.Message) bool {
	if message.GetTerm() < l.raft.BasicStatus().GetTerm() {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		return message.GetCommit() > mustGet(l.LastIndex())
	case raftpb.MsgApp:
		appliedTerm := mustGet(l.Term(l.applied))
		return message.GetIndex() <= l.applied && message.GetLogTerm() > appliedTerm ||
			slices.ContainsFunc(message.Entries, func(entry *raftpb.Entry) bool {
				return entry.GetIndex() <= l.applied && entry.GetTerm() > appliedTerm
			})
	default:
		return false
	}
}
