package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// loseSubscribedWrites returns the only node that has them, which is down.
func (s *script) loseSubscribedWrites() (holder *node) {
	s.repeatUntil("the subscription has a change", func() {
		updateFeed(s.world, &keelsonv1.UpdateTableRequest{AddSubscription: subscriptionNames[0]})
		s.workload.startWrite(s.clients[0], s.workload.items[0], func(bool) {})
	}, func() bool { return len(getState[feedOracle](s.world).changes) > 0 })
	holder, rolledBack, lagging := s.rollBackWrites(3)
	s.startWithManager(rolledBack, lagging)
	s.commitWrite()
	return holder
}

func TestReturningHolderOfLostWritesEndsSubscriptionWithGap(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.workerCount = 1 }, func(s *script) {
		s.startNodes(s.loseSubscribedWrites())
		s.waitUntil("the consumer is told of the gap", func() bool { return getState[feedOracle](s.world).hasReportedGap[subscriptionNames[0]] })
	})
}

func TestSilentHolderOfLostWritesEndsSubscriptionWithGap(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.workerCount = 1 }, func(s *script) {
		s.loseSubscribedWrites()
		var violation error
		if s.runFor(time.Minute); !getState[feedOracle](s.world).hasReportedGap[subscriptionNames[0]] {
			violation = errors.New("the partition has lost writes, and the consumer is told of no gap")
		}
		knownbug.ExpectFailure(t, violation)
	})
}
