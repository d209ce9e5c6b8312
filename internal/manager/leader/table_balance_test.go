package leader

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

func TestRestartsKeepPrimariesOfEachTableEven(t *testing.T) {
	const nodeCount, expectedCount = 8, 60
	c := startCluster(t, nodeCount, nodeCount, nodeCount*expectedCount, view.Options{})
	c.leader.tables.CreateTable("replicas-4", layout.NewLeaves(layout.New(20*nodeCount)), 4, nil)
	c.leader.tables.CreateTable("replicas-5", layout.NewLeaves(layout.New(20*nodeCount)), 5, nil)
	c.runFor(time.Second)
	for _, n := range c.nodes {
		c.killNodes(n)
		c.runUntilAvailable()
		c.startNodes(n)
		c.runFor(20 * time.Second)
	}
	primaryCounts := map[id.Node]int{}
	for index := range nodeCount * expectedCount {
		primaryCounts[c.getPartition(index).Primary]++
	}
	counts := slices.Sorted(maps.Values(primaryCounts))
	if slices.Max(counts) > expectedCount*11/10 {
		t.Errorf("the nodes have %v primaries of the first table, expected at most a tenth above %d", counts, expectedCount)
	}
}
