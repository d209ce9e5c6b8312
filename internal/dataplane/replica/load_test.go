package replica

import (
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// takeLoad removes the node's only load, and runs its read. The test decides when it finishes.
func (n *testNode) takeLoad() partition.Load {
	n.cluster.t.Helper()
	testutil.RequireValue(n.cluster.t, "the load count", len(n.loads), 1)
	load := n.loads[0]
	n.loads = nil
	load.Read()
	return load
}

// coldRead reads keys one after the other, as an event does whose later keys depend on the earlier values.
type coldRead struct {
	values []string
	err    *partition.LoadError
}

func (r *coldRead) runEvent(primary *Primary, names ...string) {
	var values []string
	for _, name := range names {
		value, _, isLoaded := primary.GetCommitted().TryGet(makeKey(name), nil)
		if !isLoaded {
			primary.LoadMisses(func(err *partition.LoadError) {
				r.err = err
				if err == nil {
					r.runEvent(primary, names...)
				}
			})
			return
		}
		values = append(values, string(value))
	}
	r.values = values
}

func TestPinnedRowsFollowWritesAcrossRounds(t *testing.T) {
	c := newTestCluster(t)
	node := c.nodes[0]
	c.putValue(0, "a", "old")
	c.putValue(0, "b", "old")
	node.store.IsCold = true
	var read coldRead
	read.runEvent(node.getPrimary(), "a", "b")
	node.takeLoad().Finish()
	second := node.takeLoad()
	c.putValue(0, "a", "new")
	c.putValue(0, "b", "")
	second.Finish()
	testutil.RequireEqual(t, strings.Join(read.values, ","), "new,")
}

func TestLoadEndsWithItsPrimary(t *testing.T) {
	c := newTestCluster(t)
	node := c.nodes[0]
	node.store.IsCold = true
	var read coldRead
	read.runEvent(node.getPrimary(), "a")
	load := node.takeLoad()
	c.sealReplicas([]int{0})
	testutil.RequireValue(t, "the load has failed", errors.Is(read.err, partition.ErrPrimaryStopped), true)
	load.Finish()
	testutil.RequireValue(t, "the value count", len(read.values), 0)
}

func TestSlowLoadsShedOnlyUntilTheyAreFastAgain(t *testing.T) {
	c := newTestCluster(t)
	node := c.nodes[0]
	node.store.IsCold = true
	primary := node.getPrimary()
	countAdmitted := func() (count int) {
		for ; ; count++ {
			primary.TryGet(makeKey(strconv.Itoa(count)), nil)
			if primary.ShedMisses() != nil {
				return count
			}
			primary.LoadMisses(func(*partition.LoadError) {})
		}
	}
	testutil.RequireValue(t, "the admitted loads", countAdmitted(), maxServiceLoads)
	c.now += 2 * maxLoadDelay
	node.setTime()
	c.runUntilIdle()
	testutil.RequireValue(t, "the admitted loads after slow ones", countAdmitted(), minShedLoads)
	c.runUntilIdle()
	testutil.RequireValue(t, "the admitted loads after fast ones", countAdmitted(), maxServiceLoads)
}

// The primary has read entries for a lagging voter, whose position changes before they are sent.
func TestLoadedEntriesAreSentOnlyAtTheirPosition(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[2].isCutOff = true
	for index := range 5 {
		c.putValue(0, strconv.Itoa(index), "1")
	}
	c.advanceTime(2 * stallTimeout)
	node := c.nodes[0]
	primary := node.getPrimary()
	lagging := primary.members.followers[1]
	lagging.state = followerReplicating
	lagging.next = lagging.match + 2
	lagging.sendEntries()
	load := node.takeLoad()
	lagging.next--
	node.onSend = func(message *wire.PeerMessage) {
		if len(message.Entries) > 0 && message.Entries[0].Index != message.Index+1 {
			t.Fatalf("an APPEND after index %d starts with entry %d", message.Index, message.Entries[0].Index)
		}
	}
	load.Finish()
	c.nodes[2].isCutOff = false
	c.advanceTime(3 * time.Second)
	c.requireSameData(0, 2)
}

// A log grows, and its new entries leave the cache, while a checkpoint reads it for a rewrite.
func TestRewriteIncludesEntriesAppendedDuringItsRead(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[2].isCutOff = true
	c.putValue(0, "first", "1")
	c.advanceTime(time.Second)
	node := c.nodes[1]
	end := id.Position(len(node.records))
	node.host.BeginCheckpoint()
	node.flushedStore = node.store.Clone()
	rewriter := node.host.FinishCheckpoint(end, 0)
	rewriter.Continue()
	rewriter.ReadEntries()
	c.putValue(0, "second", "2")
	c.advanceTime(time.Second)
	for rewriter.Continue() {
		rewriter.ReadEntries()
	}
	if needed := node.host.GetLogs().FindNeededPosition(); needed < end {
		t.Fatalf("the log needs position %d, expected at least %d", needed, end)
	}
	node.releasedCount = int(end)
	node.syncCount = len(node.records)
	node.restartHost()
	c.requireValue(1, "first", "1")
	c.requireValue(1, "second", "2")
}

func TestCongestedDiskShedsOnlyTheTablesThatWriteMost(t *testing.T) {
	c := newTestCluster(t)
	primary := c.nodes[0].getPrimary()
	c.putValue(0, "a", "value")
	c.nodes[0].diskState = partition.DiskCongested
	code, _ := primary.CheckCapacity()
	testutil.RequireValue(t, "the code of the only table", code, wire.Code_CODE_OVERLOADED)
	primary.host.writeShares.AddUsage(primary.GetID().GetTable()+1, 1<<20, writeShareBytes)
	code, _ = primary.CheckCapacity()
	testutil.RequireValue(t, "its code beside a table that writes more", code, wire.Code_CODE_OK)
}
