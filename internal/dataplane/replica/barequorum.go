package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
)

// overdueAppendDelay exceeds the round trip of a deferrable APPEND.
const overdueAppendDelay = 50 * time.Millisecond

// ReceiveTimes holds the monotonic time of the latest message from each node. The Hosts of one node share it. It only
// selects the followers to ask first, so no answer depends on it.
type ReceiveTimes struct{ byNode sync.Map }

func (h *Host) getReceiveTime(node id.Node) *atomic.Int64 {
	receiveTime := h.receiveTimes[node]
	if receiveTime == nil {
		shared, _ := h.config.ReceiveTimes.byNode.LoadOrStore(node, &atomic.Int64{})
		receiveTime = shared.(*atomic.Int64)
		h.receiveTimes[node] = receiveTime
	}
	return receiveTime
}

// selectBareQuorum returns the primary and as few eligible voters as form a quorum with it, or else every voter. It
// prefers the nodes that have sent a message most recently: they are not paused, and this node probably sends them a
// response in the same cycle anyway (journal/packets.md).
func (p *Primary) selectBareQuorum(isEligible func(*follower) bool) quorum.Set {
	voters := p.quorum.Old | p.quorum.New
	candidates := voters & p.selectMembers(isEligible)
	selected := quorum.Set(0).With(0)
	for !p.quorum.IsMetBy(selected) {
		best, bestTime := 0, int64(-1)
		for index, f := range p.followers {
			if receiveTime := f.receiveTime.Load(); (candidates &^ selected).Contains(index+1) && receiveTime > bestTime {
				best, bestTime = index+1, receiveTime
			}
		}
		if best == 0 {
			return voters
		}
		selected = selected.With(best)
	}
	return selected
}

// isPromptFollower reports whether f can be expected to acknowledge a new entry within a round trip and a sync.
func (p *Primary) isPromptFollower(f *follower) bool {
	return f.isReplicating() && !f.isDiskFull && f.match >= p.changeIndex && f.next > p.replica.commit &&
		(f.waitStart == 0 || p.host.now-f.waitStart < overdueAppendDelay)
}
