package nodes

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestRunIDOutlastsLeaderChangeButNotColdStart(t *testing.T) {
	makeLeader := func(leaderID uint64) *Registry {
		return &Registry{term: &view.Term{Commands: view.CommandLog{LeaderID: leaderID}}}
	}
	makeHeartbeat := func(runID uint64, wallTime time.Duration) *wire.Heartbeat {
		return &wire.Heartbeat{RunId: runID, Clock: &wire.ClockSample{WallTime: wallTime.Microseconds()}}
	}
	runID := makeLeader(7).UpdateRunID(makeHeartbeat(0, time.Hour))
	testutil.RequireValue(t, "a cold start has the same run", makeLeader(5).UpdateRunID(makeHeartbeat(0, time.Hour)) == runID, false)

	successor := makeLeader(3)
	temporaryID := successor.UpdateRunID(makeHeartbeat(0, 2*time.Hour)) // A restarted node is the first.
	for _, reported := range []uint64{runID, temporaryID, 0} {
		testutil.RequireEqual(t, successor.UpdateRunID(makeHeartbeat(reported, 2*time.Hour)), runID)
	}
}
