package nodeserver

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestIdleTableWithoutPrimaryLosesItsShare(t *testing.T) {
	const served, replicated, dropped id.Table = 1, 2, 3
	s := newLoadSimulation()
	s.startPrimary(&wire.Table{Id: uint64(served)})
	s.startPrimary(&wire.Table{Id: uint64(dropped)})
	load := &tableLoad{table: dropped, callerCount: 1}
	s.submitLoad(load)
	s.shares.countPrimary(dropped, -1)
	for ; s.now < time.Minute; s.now += time.Second {
		s.node.shards[0].recordReplication(&wire.PeerMessage{
			Partition: uint64(id.MakePartition(replicated, 0)), Entries: []*wire.Entry{{Kind: wire.EntryKind_ENTRY_KIND_WRITE}},
		})
		s.runCycle(nil)
	}
	testutil.RequireValue(t, "the count of shares", len(slices.Collect(s.shares.iterateShares)), 2)
	testutil.RequireValue(t, "whether the dropped table has a share", s.shares.findShare(dropped) != &s.shares.other, false)

	s.startPrimary(&wire.Table{Id: uint64(dropped)})
	s.submitLoad(load)
	testutil.RequireValue(t, "the queued count of the new share", s.shares.findShare(dropped).flows[flowOrdinary].countQueued(), 1)
}
