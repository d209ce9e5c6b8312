package manager

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// sealedWait replaces the required duration of a wire.RestartWait for one partition, of which the process cannot have
// acknowledged an entry. Its next process continues that wait even if this one has served other partitions. A new Leader
// knows only the node's wait, which is never shorter.
type sealedWait struct {
	storeID, incarnation uint64
	requiredDuration     int64
}

// continueSealedWaits follows the registration of a new process of n. previous is the wait of its predecessor.
func (l *Leader) continueSealedWaits(n *node, previous *wire.RestartWait) {
	r := n.record
	if r.RestartWait.RequiredDuration == 0 {
		return
	}
	for _, p := range n.partitions {
		if l.mayCommitEntries(p) || p.mayHavePendingPrimary() {
			continue
		}
		t := l.getTask(p)
		next := sealedWait{r.StoreId, r.Incarnation, r.RestartWait.RequiredDuration}
		if wait := t.sealedWaits[n.ID]; wait.storeID == r.StoreId && wait.incarnation == previous.GetIncarnation() {
			next.requiredDuration = min(next.requiredDuration, max(0, wait.requiredDuration-previous.GetContactDuration()))
		}
		if t.sealedWaits == nil {
			t.sealedWaits = map[id.Node]sealedWait{}
		}
		t.sealedWaits[n.ID] = next
	}
}

// mayHavePendingPrimary reports whether this Leader or an earlier one may have promoted a replica for the pending number.
func (p *partitionState) mayHavePendingPrimary() bool {
	return p.pendingNumber != 0 && (p.task == nil || p.task.attempt == nil || p.task.attempt.primary.replica != 0)
}

// getRemainingWait returns the part of the restart wait of n that p still requires, in nanoseconds.
func (p *partitionState) getRemainingWait(n *node) int64 {
	if wait, found := p.task.sealedWaits[n.ID]; found && wait.incarnation == n.record.Incarnation {
		return max(0, wait.requiredDuration-n.record.RestartWait.ContactDuration)
	}
	return getRemainingDuration(n.record.RestartWait)
}
