package workflowcore

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/feed"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// sendOverdueDelivery returns a delivery of "x=1" whose repetition has just timed out too.
func (f *feedFixture) sendOverdueDelivery() sentDelivery {
	f.addConsumer()
	f.putValues("x=1")
	f.advanceTime(2*feed.DeliveryTimeout + time.Second)
	sent := f.deliveries[0]
	f.deliveries = f.deliveries[2:]
	return sent
}

func TestLateSuccessOfAConsumerAcknowledgesItsChanges(t *testing.T) {
	f := newFeedFixture(t)
	sent := f.sendOverdueDelivery()
	f.putValues("x=2")
	f.advanceTime(feed.DeliveryTimeout / 2)
	testutil.RequireValue(t, "the count of repetitions before the answer", len(f.deliveries), 0)
	f.finishDelivery(sent, 1)
	f.expectChanges("x=2")
}

// finishUnmarkedDelivery answers like a worker of 0.5.0, whose handler may have returned because of the cancellation.
func (f *fixture) finishUnmarkedDelivery(sent sentDelivery) {
	f.service.HandleWorkerBatch(sent.worker, &keelsonv1.WorkerBatch{DeliveryResults: []*keelsonv1.DeliveryResult{{Id: sent.Id, DeliveredCount: 1}}})
	f.finishLoads()
}

func TestUnmarkedResultOfCancelledDeliveryAcknowledgesNoChange(t *testing.T) {
	f := newFeedFixture(t)
	f.finishUnmarkedDelivery(f.sendOverdueDelivery())
	f.advanceTime(feed.DeliveryTimeout - time.Second)
	f.expectChanges("x=1")
}

func TestUnmarkedResultOfCancelledDeliveryRemovesNoEffect(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", makeSinkResult("charge"))
	for len(f.cancelledIDs) == 0 {
		f.advanceTime(10 * time.Millisecond)
	}
	f.finishUnmarkedDelivery(f.deliveries[0])
	testutil.RequireValue(t, "the undelivered effects", f.describeWorkflow("a").UndeliveredEffectCount, 1)
}

func TestDeliveryWithoutAnswerIsRepeatedAtGrowingIntervals(t *testing.T) {
	f := newFeedFixture(t)
	f.sendOverdueDelivery()
	for _, wait := range []time.Duration{feed.DeliveryTimeout, 2 * feed.DeliveryTimeout} {
		f.advanceTime(wait - 3*time.Second)
		testutil.RequireValue(t, "the count of early repetitions", len(f.deliveries), 0)
		f.advanceTime(feed.DeliveryTimeout + 3*time.Second)
		testutil.RequireValue(t, "the count of repetitions", len(f.deliveries), 1)
		f.deliveries = nil
	}
}

func TestLateSuccessAfterTheEndOfItsPrimaryIsIgnored(t *testing.T) {
	f := newFeedFixture(t)
	sent := f.sendOverdueDelivery()
	f.putValues("x=2")
	f.startTerm(true)
	f.finishDelivery(sent, 1)
	f.expectChanges("x=1 x=2")
	f.advanceTime(time.Minute)
	f.expectIdle()
}

// A queue in the worker delays each answer beyond the timeout, at any size of the delivery.
func TestConsumerWithLongQueueHasBoundedLag(t *testing.T) {
	const answerSeconds = 45
	f := newFeedFixture(t)
	f.addConsumer()
	deliveriesByAnswerSecond := map[int][]sentDelivery{}
	for second := range 10 * answerSeconds {
		f.putValues("x=1")
		f.advanceTime(time.Second)
		deliveriesByAnswerSecond[second+answerSeconds], f.deliveries = f.deliveries, nil
		for _, sent := range deliveriesByAnswerSecond[second] {
			f.finishDelivery(sent, len(sent.Changes))
		}
		if lag := f.reported["a"].Lag; lag > 3*answerSeconds*time.Second {
			t.Fatalf("the lag is %v after %d s, with answers that take %d s", lag, second, answerSeconds)
		}
	}
	if count := f.service.GetStats().DeliveredChanges; count < 7*answerSeconds {
		t.Errorf("%d of %d changes are delivered", count, 10*answerSeconds)
	}
}
