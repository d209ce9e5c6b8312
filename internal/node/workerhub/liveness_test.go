package workerhub

import (
	"testing"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestIncompleteBatchIsNoSilence(t *testing.T) {
	served, output := newFakeCluster(t, 1).attachWorker("1", nil, &keelsonv1.Registration{WorkerName: "worker"})
	output.hasInputProgress = true
	for range 10 * ticksPerSecond {
		served.checkLiveness()
	}
	if output.reason != nil {
		t.Fatalf("the stream was closed while its input made progress: %v", output.reason)
	}
}

func TestRegistrationExtendsPingTimeout(t *testing.T) {
	served, output := newFakeCluster(t, 1).attachWorker("1", nil, &keelsonv1.Registration{WorkerName: "worker", PingTimeoutMs: 10_000})
	tickCount := 0
	for ; output.reason == nil && tickCount < 100*ticksPerSecond; tickCount++ {
		served.checkLiveness()
	}
	if expected := idlePingTicks + 10*ticksPerSecond; tickCount != expected {
		t.Fatalf("the stream of a silent worker was closed after %d ticks, expected %d", tickCount, expected)
	}
	_, output = newFakeCluster(t, 1).attachWorker("1", nil, &keelsonv1.Registration{WorkerName: "worker", PingTimeoutMs: 60_001})
	if output.received.Error == "" {
		t.Fatal("a ping timeout above the limit was accepted")
	}
}

func TestGracePeriodPostponesPingTimeout(t *testing.T) {
	for periodMs, expectedSeconds := range map[uint32]int{10_000: 10, 1 << 31: 60} {
		served, output := newFakeCluster(t, 1).attachWorker("1", nil, &keelsonv1.Registration{WorkerName: "worker"})
		if err := served.handleBatch(&keelsonv1.WorkerBatch{PingGracePeriodMs: periodMs}); err != nil {
			t.Fatal(err)
		}
		tickCount := 0
		for ; output.reason == nil && tickCount < 100*ticksPerSecond; tickCount++ {
			served.checkLiveness()
		}
		if expected := expectedSeconds * ticksPerSecond; tickCount != expected {
			t.Fatalf("the stream of a silent worker was closed after %d ticks, expected %d", tickCount, expected)
		}
	}
}
