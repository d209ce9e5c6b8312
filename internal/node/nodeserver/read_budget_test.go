package nodeserver

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// runBudgetedCycle reads up to clientCount clients, whose requests take five times as long as their reading.
func runBudgetedCycle(budget *readBudget, clientCount int) (readCount int, duration time.Duration) {
	const readDuration = 10 * time.Microsecond
	for ; readCount < clientCount && !budget.isExhausted(); readCount++ {
		budget.usedDuration += readDuration
	}
	budget.hasUnreadClients, duration = readCount < clientCount, 6*budget.usedDuration
	budget.finishCycle(duration)
	return readCount, duration
}

func TestReadBudgetKeepsCyclesNearTheTargetOnlyDuringABacklog(t *testing.T) {
	var budget readBudget
	for range toleratedCycleCount {
		budget.finishCycle(time.Second)
	}
	readCount, _ := runBudgetedCycle(&budget, 150)
	testutil.RequireValue(t, "the count of clients that are read after a pause", readCount, 150)
	for index := range 100 {
		if _, duration := runBudgetedCycle(&budget, 1000); index > 20 {
			requireBetween(t, "the duration of a cycle", duration, targetCycleDuration*3/4, targetCycleDuration*5/4)
		}
	}
	runBudgetedCycle(&budget, 10)
	readCount, _ = runBudgetedCycle(&budget, 150)
	testutil.RequireValue(t, "the count of clients that are read after the backlog", readCount, 150)
}

func TestExhaustedBudgetReadsOnlyOverdueClientsUnlessFlowsCompete(t *testing.T) {
	for _, test := range []struct {
		age                      time.Duration
		needsAllRequests, isRead bool
	}{{-time.Hour, false, false}, {-time.Hour, true, true}, {2 * maxSocketDelay, false, true}} {
		n := newTestNode(t)
		n.loop.needsAllRequests.Store(test.needsAllRequests)
		thread, queue := newLoopThread(n.loop), &n.loop.groups[0]
		thread.budget.usedDuration = 2 * maxPhaseDuration
		queue.addSources([]*transport.Source{{}}, n.getMonotonicTime()-test.age)
		// A start in the future keeps a slow machine from ending the phase.
		testutil.RequireValue(t, "whether the client is read", thread.readClients(queue, n.getMonotonicTime()+time.Hour), test.isRead)
		testutil.RequireValue(t, "hasUnreadClients", thread.budget.hasUnreadClients, !test.isRead)
	}
}

func TestReadBudgetRecoversWithinFewCycles(t *testing.T) {
	var budget readBudget
	for range toleratedCycleCount + 1 {
		budget.finishCycle(time.Second) // These cycles have read no client, so the budget falls to its minimum.
	}
	for range 5 {
		runBudgetedCycle(&budget, 1000)
	}
	_, duration := runBudgetedCycle(&budget, 1000)
	requireBetween(t, "the duration of the sixth cycle", duration, targetCycleDuration*3/4, targetCycleDuration*5/4)
}
