package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The change would otherwise remove a working voter. If a link of the other voters is cut, it then never completes.
func TestBalancingCopyReplacesVoterThatHasLongBeenFull(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	hasStartedCopy := c.dropCommands(wire.CommandType_COMMAND_TYPE_SET_LEARNERS)
	c.addNodes(1, 4)
	c.runUntil(time.Minute, "balancing starts a copy", hasStartedCopy)
	index := slices.IndexFunc([]int{0, 1, 2, 3}, func(index int) bool { return c.getPartition(index).HasLearner() })
	p := c.getPartition(index)
	kept := p.Voters[slices.IndexFunc(p.Voters, func(m state.Member) bool { return m.Replica != p.Replaced && m.Node != p.Primary })]
	full := c.nodesByID[kept.Node]
	full.heartbeat.DiskFull, full.heartbeat.DiskFullDuration = true, int64(5*time.Minute)
	c.sendHeartbeat(full)
	c.dropsCommand = nil
	c.runUntil(time.Minute, "the learner votes", func() bool { return slices.Contains(c.listVoters(index), c.nodes[3]) })
	if slices.Contains(c.listVoters(index), full) {
		t.Errorf("the voters are %v, expected none on the full node %s", c.getPartition(index).Voters, full.heartbeat.Name)
	}
}
