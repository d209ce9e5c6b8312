package nodeserver

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// startLoopWithReader starts a loop whose disk reader has reap, and returns a function that signals its eventfd.
func startLoopWithReader(t *testing.T, n *node, reap func()) (signalCompletion func()) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	testutil.RequireNoError(t, n.loop.attachDiskReader(descriptor, func() {}, reap))
	n.loop.startThreads(t.Context())
	return func() {
		_, err := unix.Write(descriptor, binary.NativeEndian.AppendUint64(nil, 1))
		testutil.RequireNoError(t, err)
	}
}

func TestReapedEventsRunAfterReapInOneShardEntry(t *testing.T) {
	n := newTestNode(t)
	var runCount atomic.Int32
	var lockTimes [2]int64
	signalCompletion := startLoopWithReader(t, n, func() {
		for range lockTimes {
			n.postToShards(1, func(runner *shardRunner) {
				lockTimes[runCount.Load()] = runner.lock.lockTime.Load()
				runCount.Add(1)
			})
		}
		if count := runCount.Load(); count != 0 {
			t.Errorf("%d events ran during reap, expected 0", count)
		}
	})
	signalCompletion()
	testutil.WaitUntil(t, 10*time.Second, "both events have run", func() bool { return runCount.Load() == 2 })
	testutil.RequireValue(t, "the lock time of the second event", lockTimes[1], lockTimes[0])
}

func TestAnotherThreadTakesOverFromBlockedCycle(t *testing.T) {
	n := newTestNode(t)
	isBlocked := make(chan struct{})
	startLoopWithReader(t, n, func() {
		close(isBlocked)
		<-t.Context().Done()
	})()
	<-isBlocked
	var hasRun atomic.Bool
	n.postToShards(1, func(*shardRunner) { hasRun.Store(true) })
	testutil.WaitUntil(t, 10*time.Second, "the posted event has run", func() bool {
		n.loop.checkProgress()
		return hasRun.Load()
	})
	if count := n.loop.blockedCycleCount.Load(); count == 0 {
		t.Error("no blocked cycle was counted")
	}
}
