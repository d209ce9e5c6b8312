package nodeserver

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/node/tuning"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestSpacedSyncIsLeftToLaterCycle(t *testing.T) {
	thread := newLoopThread(newTestNode(t).loop)
	thread.node.syncSignal = tuning.NewParker()
	thread.syncTime = thread.node.getMonotonicTime()
	thread.syncInterval.Store(time.Hour)
	thread.output.peers.wakesSyncLoop = true
	for range 2 {
		thread.flushOutput()
		testutil.RequireValue(t, "the deferred sync", thread.deferred.wakesSyncLoop, true)
		testutil.RequireValue(t, "hasWork", thread.hasWork(), true)
	}
	thread.syncTime -= time.Hour
	thread.flushOutput()
	testutil.RequireValue(t, "hasWork after the interval", thread.hasWork(), false)
	testutil.RequireValue(t, "the notification of the sync loop", thread.node.syncSignal.Wait(t.Context()), true)
}
