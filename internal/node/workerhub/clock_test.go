package workerhub

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestWorkerTimeIsEarlyByTransitOfLatestReading(t *testing.T) {
	const workerLead, deadline = time.Hour, time.Minute
	served, _ := newFakeCluster(t, 1).attachWorker("1", nil, &keelsonv1.Registration{WorkerName: "worker"})
	hub := served.hub
	testutil.RequireValue(t, "the time of a worker without a reading", hub.GetWorkerTime(served.id, deadline), 0)
	now := time.Second
	hub.config.GetTime = func() time.Duration { return now }
	for _, transitTime := range []time.Duration{time.Millisecond, 5 * time.Second, 0} {
		batch := &keelsonv1.WorkerBatch{ClockUs: (now + workerLead).Microseconds()}
		now += transitTime
		if err := served.handleBatch(batch); err != nil {
			t.Fatal(err)
		}
		// The node is paused before it converts the deadline.
		now += 10 * time.Second
		expected := (deadline + workerLead - transitTime).Microseconds()
		testutil.RequireValue(t, "the deadline on the worker's clock", hub.GetWorkerTime(served.id, deadline), expected)
	}
}
