package loading

import (
	"fmt"
	"slices"
)

// AssertInvariants panics unless each queue's usage is the sum over the live loads and their earlier rounds, and a queue
// with waiters has a running load. It is valid between events.
func (b *Budget) AssertInvariants() {
	queues := [...]*loadQueue{&b.small, &b.large}
	usedBytes, isCounted := map[*loadQueue]int{}, map[*load]bool{}
	for _, q := range queues {
		for _, live := range slices.AppendSeq(slices.Concat(q.continued, q.waiting), q.running.IterateValues()) {
			for ; live != nil && !isCounted[live]; live = live.parent {
				isCounted[live] = true
				usedBytes[live.queue] += live.chargedBytes + live.mutationBytes
			}
		}
	}
	for _, q := range queues {
		if waitingCount := len(q.continued) + len(q.waiting); q.usedBytes != usedBytes[q] || waitingCount > 0 && q.running.GetLength() == 0 {
			panic(fmt.Sprintf("broken invariant: a queue has %d running and %d waiting loads, and counts %d bytes, expected %d bytes",
				q.running.GetLength(), waitingCount, q.usedBytes, usedBytes[q]))
		}
	}
}
