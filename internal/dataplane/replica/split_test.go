package replica

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// pendingStaging never completes.
type pendingStaging struct{ isCancelled bool }

func (*pendingStaging) AppendCopies(copies, _ partition.Batch) partition.Batch { return copies }
func (*pendingStaging) GetResult() (isComplete bool, refusal string)           { return false, "" }
func (s *pendingStaging) Cancel()                                              { s.isCancelled = true }

func TestLaggingVoterEndsPreparationOnlyWithoutProgress(t *testing.T) {
	c := newTestCluster(t)
	staging, slow := &pendingStaging{}, c.nodes[2]
	c.nodes[0].host.config.StartStaging = func(partition.Primary, int, func()) partition.Staging { return staging }
	prepareFor := func(duration time.Duration, recordsPerSync int) {
		for end := c.now + duration; c.now < end && !staging.isCancelled; {
			c.sendCommand(0, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_PREPARE_SPLIT})
			c.advanceTime(500 * time.Millisecond)
			slow.syncCount = min(slow.syncCount+recordsPerSync, len(slow.records))
			slow.host.HandleDurable(id.Position(slow.syncCount))
			c.runUntilIdle()
		}
	}
	prepareFor(time.Second, 0)
	slow.isSyncBlocked = true
	for range 2 * caughtUpEntryCount {
		c.putValue(0, "a", "1")
	}
	prepareFor(3*voterTimeout, 1)
	testutil.RequireValue(t, "whether the slow voter is caught up", c.nodes[0].getPrimary().members.followers[1].isCaughtUp(), false)
	testutil.RequireValue(t, "whether the staging is cancelled beside a slow voter", staging.isCancelled, false)
	prepareFor(voterTimeout+time.Second, 0)
	testutil.RequireValue(t, "whether the staging is cancelled beside a stalled voter", staging.isCancelled, true)
}
