package replica

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestLogHoldLastsUntilItsEnd(t *testing.T) {
	for name, endHold := range map[string]func(c *testCluster){
		"release":  func(c *testCluster) { c.nodes[0].getPrimary().HoldLog(1, 0, func(*wire.EntryIdentity) {}) },
		"duration": func(c *testCluster) { c.now += 2 * time.Hour },
		"full disk": func(c *testCluster) {
			c.nodes[1].diskState = partition.DiskFull
			c.nodes[1].runCheckpoint(false)
			c.nodes[1].diskState = partition.DiskReady
		},
		"retention": func(c *testCluster) { c.nodes[1].runCheckpoint(true) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			secondary := c.nodes[1]
			var heldIndex id.Index
			c.nodes[0].getPrimary().HoldLog(1, 0, func(entry *wire.EntryIdentity) { heldIndex = id.Index(entry.Index) })
			requireHeld := func(expected bool) {
				t.Helper()
				c.advanceTime(time.Second)
				c.putValue(0, "key", "value")
				c.advanceTime(time.Second)
				secondary.runCheckpoint(false)
				testutil.RequireValue(t, "the secondary has the entry", id.Index(secondary.host.ListReplicas()[0].BaseIndex) < heldIndex, expected)
			}
			requireHeld(true)
			c.nodes[0].getPrimary().HoldLog(2, 0, func(*wire.EntryIdentity) {})
			secondary.restartHost()
			requireHeld(true)
			endHold(c)
			requireHeld(false)
		})
	}
}

func TestLogHoldEndsOnIdleSecondaryAfterRestart(t *testing.T) {
	c := newTestCluster(t)
	secondary := c.nodes[1]
	c.nodes[0].getPrimary().HoldLog(1, 0, func(*wire.EntryIdentity) {})
	c.putValue(0, "key", "value")
	c.advanceTime(time.Second)
	secondary.runCheckpoint(false)
	secondary.restartHost()
	for _, isExpectedHeld := range []bool{true, false} {
		c.now += 40 * time.Minute
		c.advanceTime(time.Second)
		last := secondary.getReplica().log.GetLastIndex()
		testutil.RequireValue(t, "whether the log is held", secondary.getReplica().getUnheldIndex(last) < last, isExpectedHeld)
	}
}

func TestDiscardMarksBackupControlAsLost(t *testing.T) {
	c := newTestCluster(t)
	p := c.nodes[0].getPrimary()
	p.discarder.proposeDiscard(&wire.ReplicaCommand{}, keys.RangeSet{p.GetOwnArea().GetRange()}, nil)
	c.runUntilIdle()
	stored, _ := p.Get(keys.AppendPartitionPrefix(nil, p.GetOwnArea(), keys.KindBackupControl))
	control := &wire.BackupControl{}
	testutil.RequireNoError(t, control.UnmarshalVT(stored))
	testutil.RequireEqual(t, control.IsScheduleLost, true)
}
