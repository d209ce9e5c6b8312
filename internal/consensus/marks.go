package consensus

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxMarkCount exceeds any member count. The mark that was received least recently is dropped first.
	maxMarkCount = 16
	// nodeWitnessDelay gives the other members time to answer before every node is asked.
	nodeWitnessDelay = 100 * time.Millisecond
	// unknownNodesDelay gives nodes time to contact a member that knows of none.
	unknownNodesDelay = 2 * time.Second
)

// Marks holds the highest durable position that a witness has seen from each member. The zero value is empty.
type Marks struct{ marks []*wire.Mark }

// Merge raises the marks. It retains its arguments.
func (s *Marks) Merge(marks ...*wire.Mark) {
	for _, mark := range marks {
		if index := slices.IndexFunc(s.marks, func(known *wire.Mark) bool { return known.Id == mark.Id }); index >= 0 {
			if s.marks[index].Position > mark.Position {
				mark = s.marks[index]
			}
			s.marks = slices.Delete(s.marks, index, index+1)
		} else if len(s.marks) == maxMarkCount {
			s.marks = slices.Delete(s.marks, 0, 1)
		}
		s.marks = append(s.marks, mark)
	}
}

// GetPosition returns 0 for an unknown member.
func (s *Marks) GetPosition(memberID uint64) id.Position {
	for _, mark := range s.marks {
		if mark.Id == memberID {
			return id.Position(mark.Position)
		}
	}
	return 0
}

// List returns a copy of the marks.
func (s *Marks) List() []*wire.Mark { return slices.Clone(s.marks) }

// diskCheck is the state of a restarted member until enough witnesses have seen nothing beyond the end of its log.
// Meanwhile the member takes no part in Raft and appends nothing, so a second restart finds the same end.
type diskCheck struct {
	nodes map[id.Node]struct{}
}

// GetMarkRequest returns the request that the owner should send to the nodes, or nil if no answer is needed.
func (m *Member) GetMarkRequest() *wire.MarkRequest {
	if m.check == nil || m.now < m.startTime+nodeWitnessDelay {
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

func (m *Member) mergeMarks(marks []*wire.Mark, witness string) {
	for _, mark := range marks {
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
	memberCount, memberAnswerCount := 1, 1
	nodeCount, nodeAnswerCount := m.config.Application.CountNodes(), len(m.check.nodes)
	for _, address := range m.listOtherMembers() {
		memberCount++
		if status := m.ensurePeer(address).status; status != nil {
			memberAnswerCount++
			nodeCount = max(nodeCount, int(status.NodeCount))
		}
	}
	delay := nodeWitnessDelay
	if nodeCount == 0 {
		delay = unknownNodesDelay
	}
	nodeCount = max(nodeCount, nodeAnswerCount)
	hasMajority := 2*nodeAnswerCount > nodeCount || 2*(nodeAnswerCount+memberAnswerCount) > nodeCount+memberCount
	if memberAnswerCount == memberCount || hasMajority && m.now >= m.startTime+delay {
		m.config.Logger.Info("manager log checked", "position", m.log.durable,
			"member_witnesses", memberAnswerCount-1, "node_witnesses", nodeAnswerCount)
		m.check = nil
		m.scheduleCampaign(0)
	}
}
