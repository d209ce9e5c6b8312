package replica

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const hiddenTime = 100 * hour

// hideItems returns a cluster whose primary has applied a hiding bound for hiddenTime.
func hideItems(t *testing.T) (*testCluster, *testNode, *Primary) {
	c := newTestCluster(t)
	node, primary := c.nodes[0], c.nodes[0].getPrimary()
	c.advanceTime(time.Second)
	node.setTimeAfterOutage(hiddenTime, 20*hour)
	primary.ProposeExpiry(hiddenTime)
	c.putValue(0, "a", "1")
	requireAbsence(t, primary, hiddenTime, true)
	return c, node, primary
}

func requireAbsence(t *testing.T, primary *Primary, expireTime id.Time, expected bool) {
	t.Helper()
	item := partition.ItemHeader{Version: primary.GetNextVersion(), ExpireTime: expireTime}
	testutil.RequireValue(t, "the absence of a new item", primary.GetHorizon().CoversItem(item), expected)
}

func TestHidingBoundEndsWhenTimeGoesBackWithinRevision(t *testing.T) {
	c, node, primary := hideItems(t)
	node.setTimeAfterOutage(hiddenTime-20*hour, 20*hour)
	requireAbsence(t, primary, hiddenTime-hour, false)
	c.putValue(0, "a", "2")
	node.setTimeAfterOutage(hiddenTime-1000, 20*hour)
	requireAbsence(t, primary, hiddenTime, false)
}

func TestHidingBoundShortensNoLifetimeOnSlightlyLaggingClock(t *testing.T) {
	_, node, primary := hideItems(t)
	node.setTimeAfterOutage(hiddenTime-500_000, 20*hour)
	requireAbsence(t, primary, hiddenTime, true)
	requireAbsence(t, primary, primary.ReadClock().LifetimeStart+1, false)
}

// The machine of a new primary may have been paused, which only a later reading tells from a time that has gone back.
func TestNewPrimaryBehindHidingBoundWaitsForReading(t *testing.T) {
	c, node, primary := hideItems(t)
	primary.clock = primary.replica.makePrimaryClock()
	node.setTimeAfterOutage(hiddenTime-hour, 20*hour)
	testutil.RequireValue(t, "IsKnown before a reading", primary.ReadClock().IsKnown, false)
	c.advanceTime(time.Second)
	node.setTimeAfterOutage(hiddenTime, 20*hour)
	testutil.RequireValue(t, "IsKnown after a reading", primary.ReadClock().IsKnown, true)
	requireAbsence(t, primary, hiddenTime, true)
}

func TestSettlingDeletesHiddenItems(t *testing.T) {
	_, node, primary := hideItems(t)
	item := partition.ItemHeader{Version: 1, ExpireTime: hiddenTime}
	testutil.RequireValue(t, "the deletion before the settling", primary.getLoggedHorizon().CoversItem(item), false)
	node.setClusterTime(hiddenTime + 1)
	testutil.RequireValue(t, "the deletion after the settling", primary.getLoggedHorizon().CoversItem(item), true)
}

func TestSettlingAfterStepDeletesOnlyHiddenItemsThatAreStillDue(t *testing.T) {
	for _, step := range []id.Time{hour, -hour} {
		c, node, primary := hideItems(t)
		node.setTimeOfRevision(hiddenTime+step, 20*hour, 1)
		c.putValue(0, "a", "2")
		item := partition.ItemHeader{Version: 1, ExpireTime: min(hiddenTime, hiddenTime+step)}
		testutil.RequireValue(t, "the deletion before the settling", primary.getLoggedHorizon().CoversItem(item), false)
		node.setTimeOfRevision(hiddenTime+step+1, 0, 1)
		testutil.RequireValue(t, "the deletion after the settling", primary.getLoggedHorizon().CoversItem(item), true)
		item.ExpireTime++
		testutil.RequireValue(t, "the deletion of a later item", primary.getLoggedHorizon().CoversItem(item), false)
	}
}

func TestStepThatSettlesOutageDeletesHiddenItemsAtOnce(t *testing.T) {
	_, node, primary := hideItems(t)
	node.setTimeOfRevision(hiddenTime+hour, 0, 1)
	item := partition.ItemHeader{Version: 1, ExpireTime: hiddenTime}
	testutil.RequireValue(t, "the deletion", primary.getLoggedHorizon().CoversItem(item), true)
}
