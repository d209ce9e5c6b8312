package nodeserver

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// blockedLoad reads until release is closed.
type blockedLoad struct {
	class             partition.LoadClass
	release, finished chan struct{}
}

func (l blockedLoad) GetClass() partition.LoadClass { return l.class }
func (l blockedLoad) Read()                         { <-l.release }
func (l blockedLoad) Finish()                       { close(l.finished) }

func TestBlockedLoadDelaysNoOtherClassAndCountsAsStallOnlyInForeground(t *testing.T) {
	n := &node{startTime: time.Now().Add(-time.Second)}
	runner := &shardRunner{node: n, shard: &nodecore.Shard{Shard: shard.New(shard.Config{})}}
	n.shards = []*shardRunner{runner}
	for _, pool := range []*loadPool{&n.foregroundLoads, &n.backgroundLoads} {
		pool.node = n
		pool.startWorkers(t.Context(), 1)
	}
	startLoad := func(class partition.LoadClass) blockedLoad {
		load := blockedLoad{class, make(chan struct{}), make(chan struct{})}
		n.startLoads([]shardLoad{{load, runner}})
		return load
	}
	loads := []blockedLoad{startLoad(partition.LoadBackground), startLoad(partition.LoadAfterWrites)}
	driver := coreDriver{n}
	testutil.RequireValue(t, "the stall without a foreground load", driver.AreLoadsStalled(0), false)
	foreground := startLoad(partition.LoadForeground)
	testutil.WaitUntil(t, time.Minute, "the loads are stalled", func() bool { return driver.AreLoadsStalled(time.Millisecond) })
	close(foreground.release)
	<-foreground.finished
	testutil.RequireValue(t, "the stall after the read", driver.AreLoadsStalled(0), false)
	for _, load := range loads {
		close(load.release)
		<-load.finished
	}
}
