package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func (c *fakeCluster) waitForProblem(kind problem.Kind, isExpected bool) {
	c.t.Helper()
	c.runUntil(time.Minute, "the presence of "+string(kind)+" changes", func() bool {
		return slices.ContainsFunc(c.getStatus().Problems, func(p *keelsonv1.Problem) bool { return p.Kind == string(kind) }) == isExpected
	})
}

func TestTooFewRacksAreProblemUntilReplicasSpread(t *testing.T) {
	c := startCluster(t, 4, 2, 8, view.Options{})
	c.waitForProblem(problem.RackSpread, true)
	testutil.RequireValue(t, "the partition count", c.getStatus().PartitionsOnTooFewRacks, 8)
	c.addNodes(3, 3)
	c.waitForProblem(problem.RackSpread, false)
}

func TestUnmountedVolumeIsProblemUntilItReturns(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	c.holdsCopies = true
	directory := c.unmountDirectory(c.nodes[0])
	c.startNodes(c.nodes[0])
	c.waitForProblem(problem.StoreReplaced, true)
	c.restartOnDirectory(c.nodes[0], directory)
	c.runFor(5 * time.Second)
	testutil.RequireValue(t, "the nodes down", c.getStatus().NodesDown, 0)
	c.waitForProblem(problem.StoreReplaced, false)
}

func TestManyProblemsOfOneKindHideNoOther(t *testing.T) {
	c := startCluster(t, 15, 3, 1, view.Options{})
	for _, n := range c.nodes {
		n.heartbeat.Warnings, n.heartbeat.WarningKinds = []string{"expires"}, []string{string(problem.Credentials)}
	}
	c.nodes[14].heartbeat.WarningKinds = []string{string(problem.LostRange)}
	c.waitForProblem(problem.LostRange, true)
	requireText(t, c.joinWarnings(), "4 further problems")
}

func TestBlockedRepairAndUpgradeNameDrainedSpare(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{ReplaceDelay: time.Second})
	voters := c.listVoters(0)
	spare := c.listOthers(voters...)[0]
	c.drainNode(spare, true)
	c.killNodes(voters[2])
	c.waitForProblem(problem.RepairBlocked, true)
	expected := "`keelson node undrain`: " + spare.heartbeat.Name
	requireText(t, c.joinWarnings(), expected)
	plan := &keelsonv1.PlanUpgradeResponse{}
	c.invokeMethod("PlanUpgrade", &keelsonv1.PlanUpgradeRequest{}, plan)
	requireText(t, plan.Blockers[0], expected)
}
