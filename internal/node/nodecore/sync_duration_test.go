package nodecore

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestSecondLongSyncCountsBeforeItsEnd(t *testing.T) {
	const ms = time.Millisecond
	var commit groupCommit
	commit.recordSync(999*ms, 1000*ms)
	commit.recordSync(1000*ms, 1500*ms)
	commit.syncStart.Store(int64(1500 * ms))
	testutil.RequireValue(t, "the duration after one long sync", commit.getSustainedSyncDuration(1510*ms), 0)
	testutil.RequireValue(t, "the duration during the second", commit.getSustainedSyncDuration(1700*ms), 200*ms)
	commit.syncStart.Store(0)
	commit.recordSync(1500*ms, 2000*ms)
	testutil.RequireValue(t, "the duration after the second", commit.getSustainedSyncDuration(2000*ms), 500*ms)
	commit.recordSync(2000*ms, 2001*ms)
	testutil.RequireValue(t, "the duration after a short sync", commit.getSustainedSyncDuration(2001*ms), ms)
}
