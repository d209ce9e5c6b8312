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
