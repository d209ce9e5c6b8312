package leader

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// startWithOutdatedSurvivors returns a rebuilt cluster with three survivors, of which only the returned one has the last write.
func startWithOutdatedSurvivors(t *testing.T) (c *fakeCluster, latest *fakeNode) {
	c = startCluster(t, 7, 7, 1, view.Options{ReplaceDelay: time.Second})
	voters := c.listVoters(0)
	latest = voters[0]
	for _, n := range voters[1:] {
		c.killNodes(n)
		c.runUntil(time.Minute, "the voter is replaced", func() bool { return !slices.Contains(c.listVoters(0), n) })
		c.runUntilAvailable()
	}
	c.requireWrite(0)
	lost := slices.DeleteFunc(c.listVoters(0), func(n *fakeNode) bool { return n == latest })
	c.killNodes(lost...)
	c.rebuildManager(1)
	c.startNodes(voters[1:]...)
	c.continueWithout(lost...)
	c.runFor(time.Minute)
	return c, latest
}

func TestForcedRecoveryWaitsForMostAdvancedSurvivor(t *testing.T) {
	for name, test := range map[string]struct{ crashesSurvivor, replacesLeader bool }{
		"slow seal": {}, "crash": {true, false}, "new leader": {false, true}, "crash and new leader": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			c, latest := startWithOutdatedSurvivors(t)
			c.dropsCommand = func(n *fakeNode, command *wire.ReplicaCommand) bool {
				return n == latest && command.Type == wire.CommandType_COMMAND_TYPE_SEAL
			}
			plan := &keelsonv1.ForceRecoverResponse{}
			c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Confirm: true}, plan)
			testutil.RequireValue(t, "the survivor count", len(plan.SurvivingNodes), 3)
			if test.crashesSurvivor {
				c.killNodes(latest)
			}
			if test.replacesLeader {
				c.replaceLeader()
			}
			// The cluster fails the test if a primary lacks an acknowledged write.
			c.runFor(time.Minute)
			c.dropsCommand = nil
			c.startNodes(latest)
			c.runUntilAvailable()
			c.requireWrite(0)
			testutil.RequireValue(t, "the quarantined count", c.getStatus().QuarantinedCount, 0)
		})
	}
}

func TestForcedRecoveryCanBeRepeatedWithoutMostAdvancedSurvivor(t *testing.T) {
	c, latest := startWithOutdatedSurvivors(t)
	c.dropCommands(wire.CommandType_COMMAND_TYPE_SEAL)
	plan := &keelsonv1.ForceRecoverResponse{}
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Confirm: true}, plan)
	c.killNodes(latest)
	c.dropsCommand = nil
	c.runFor(time.Minute)
	clear(c.acknowledged)
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Confirm: true}, plan)
	testutil.RequireValue(t, "the abandoned nodes", strings.Join(plan.AbandonedNodes, ","), latest.heartbeat.Name)
	c.runUntilAvailable()
	c.requireWrite(0)
}

// startWithOneSurvivor returns a rebuilt cluster that has lost two of its three voters.
func startWithOneSurvivor(t *testing.T) (c *fakeCluster, survivor *fakeNode, lost []*fakeNode) {
	c = startCluster(t, 7, 7, 1, view.Options{})
	c.requireWrite(0)
	voters := c.listVoters(0)
	c.killNodes(voters[1:]...)
	c.rebuildManager(1)
	c.continueWithout(voters[1:]...)
	c.runFor(time.Minute)
	return c, voters[0], voters[1:]
}

func formatNodeNames(nodes ...*fakeNode) string {
	var names []string
	for _, n := range nodes {
		names = append(names, n.heartbeat.Name)
	}
	return formatSortedNames(names)
}

func formatSortedNames(names []string) string { return fmt.Sprint(slices.Sorted(slices.Values(names))) }

func TestRecoveryPlanOfNewLeaderNamesEveryPossibleHolder(t *testing.T) {
	for name, hideSurvivor := range map[string]func(c *fakeCluster, survivor *fakeNode, lost []*fakeNode){
		"down":   func(c *fakeCluster, survivor *fakeNode, _ []*fakeNode) { c.killNodes(survivor) },
		"silent": func(_ *fakeCluster, survivor *fakeNode, _ []*fakeNode) { survivor.isMuted = true },
		"missing in the rebuild": func(c *fakeCluster, survivor *fakeNode, lost []*fakeNode) {
			c.killNodes(survivor)
			c.rebuildManager(2)
			c.continueWithout(survivor, lost[0], lost[1])
			c.runFor(time.Minute)
		},
		"on another disk before a further rebuild": func(c *fakeCluster, survivor *fakeNode, lost []*fakeNode) {
			c.killNodes(survivor)
			c.wipeNode(survivor)
			c.startNodes(survivor)
			c.runFor(time.Minute)
			c.rebuildManager(2)
			c.continueWithout(lost...)
			c.runFor(time.Minute)
		},
		"on another disk": func(c *fakeCluster, survivor *fakeNode, _ []*fakeNode) {
			c.killNodes(survivor)
			c.wipeNode(survivor)
			c.startNodes(survivor)
			c.runFor(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, survivor, lost := startWithOneSurvivor(t)
			hideSurvivor(c, survivor, lost)
			c.replaceLeader()
			plan := &keelsonv1.ForceRecoverResponse{}
			c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{AllowEmpty: true}, plan)
			if !slices.Contains(plan.AbandonedNodes, survivor.heartbeat.Name) {
				t.Errorf("the abandoned nodes are %q, expected them to include %q", plan.AbandonedNodes, survivor.heartbeat.Name)
			}
			requireText(t, plan.Warning, survivor.heartbeat.Name)
		})
	}
}

func TestRecoveryPlanAfterRebuildSurvivesLeaderChange(t *testing.T) {
	c, survivor, lost := startWithOneSurvivor(t)
	for range 2 {
		c.replaceLeader()
		plan := &keelsonv1.ForceRecoverResponse{}
		c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{AllowEmpty: true}, plan)
		testutil.RequireValue(t, "the survivors", formatSortedNames(plan.SurvivingNodes), formatNodeNames(survivor))
		testutil.RequireValue(t, "the abandoned nodes", formatSortedNames(plan.AbandonedNodes), formatNodeNames(lost...))
		// The new store makes this Leader write the store list.
		c.addNodes(1, 7)
		c.runFor(5 * time.Second)
	}
}

func TestEmptyRecoveryReplacesTombstoneUnderNewLeader(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{BalanceDelay: time.Hour})
	former := c.listVoters(0)[2]
	c.drainNode(former, false)
	c.runUntil(time.Minute, "the replica is deleted", func() bool { return former.countReplicas() == 0 })
	c.invokeMethod("UndrainNode", &keelsonv1.UndrainNodeRequest{Node: former.heartbeat.Name}, &keelsonv1.UndrainNodeResponse{})
	c.runFor(5 * time.Second)
	c.killNodes(c.listOthers(former)...)
	c.dropCommands(wire.CommandType_COMMAND_TYPE_SEAL)
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Confirm: true, AllowEmpty: true}, &keelsonv1.ForceRecoverResponse{})
	c.replaceLeader()
	c.runFor(time.Second)
	c.dropsCommand = nil
	// The replacement waits for a checkpoint.
	c.runUntil(30*time.Second, "a write commits", func() bool {
		former.getHost().RunCheckpoint(false)
		return c.writeEntry(c.getPartition(0).ID)
	})
}

func TestRecoveryFromObsoleteSurvivorNamesMissingVoter(t *testing.T) {
	for _, rebuildCount := range []uint64{1, 2} {
		c, voters, _ := startSevenNodes(t, view.Options{ReplaceDelay: time.Second})
		replaced := voters[2]
		c.killNodes(replaced)
		c.runUntil(time.Minute, "the voter is replaced", func() bool { return !slices.Contains(c.listVoters(0), replaced) })
		missing := c.listVoters(0)
		c.killNodes(missing...)
		for nonce := range rebuildCount {
			c.rebuildManager(nonce + 1)
			c.startNodes(replaced)
			c.continueWithout(missing...)
			c.runFor(time.Minute)
		}
		plan := &keelsonv1.ForceRecoverResponse{}
		c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Confirm: true}, plan)
		testutil.RequireValue(t, "the survivors", formatSortedNames(plan.SurvivingNodes), formatNodeNames(replaced))
		testutil.RequireValue(t, "the abandoned nodes", formatSortedNames(plan.AbandonedNodes), formatNodeNames(missing...))
		c.runFor(time.Minute)
		testutil.RequireValue(t, "the missing store count after the recovery", len(c.leader.publisher.MissingStores), 0)
	}
}

func TestSecondRebuildKnowsNamesOfMissingNodes(t *testing.T) {
	c, _, lost := startWithOneSurvivor(t)
	c.rebuildManager(2)
	c.continueWithout(lost...)
	c.runFor(time.Minute)
	plan := &keelsonv1.ForceRecoverResponse{}
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{}, plan)
	testutil.RequireValue(t, "the abandoned nodes", formatSortedNames(plan.AbandonedNodes), formatNodeNames(lost...))
}

func TestRecoveryPlanOmitsRunningLearnerWithoutData(t *testing.T) {
	for isLearnerDown, expectedCount := range map[bool]int{false: 2, true: 3} {
		c := startCluster(t, 4, 4, 1, view.Options{})
		voters := c.listVoters(0)
		c.dropCommands(wire.CommandType_COMMAND_TYPE_SET_LEARNERS)
		c.drainNode(voters[1], false)
		c.runUntil(time.Minute, "the partition has a learner", func() bool { return c.getPartition(0).HasLearner() })
		c.killNodes(voters[:2]...)
		if isLearnerDown {
			c.killNodes(c.listOthers(voters...)...)
		}
		plan := &keelsonv1.ForceRecoverResponse{}
		c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{}, plan)
		testutil.RequireValue(t, "the count of abandoned nodes", len(plan.AbandonedNodes), expectedCount)
	}
}

// startCopyAheadOfSurvivor leaves two of five voters: a complete one that lacks the last write, and one that has that
// write, but whose copy has lost its source.
func startCopyAheadOfSurvivor(t *testing.T, isSurvivorBehindCopy bool) (c *fakeCluster, survivor, copying *fakeNode) {
	c = startCluster(t, 5, 5, 1, view.Options{BootstrapReplicaCount: 5})
	voters := c.listVoters(0)
	survivor, copying = voters[3], voters[4]
	survivor.isCutOff = isSurvivorBehindCopy
	c.startCopyInPlace(0, copying)
	survivor.isCutOff = true
	c.requireWrite(0)
	c.runFor(100 * time.Millisecond)
	c.killNodes(voters[:3]...)
	survivor.isCutOff = false
	c.runFor(time.Second)
	return c, survivor, copying
}

func TestRecoveryKeepsLogOfIncompleteCopy(t *testing.T) {
	c, _, copying := startCopyAheadOfSurvivor(t, false)
	acknowledged := c.acknowledged[c.getPartition(0).ID]
	lastIndex := copying.getReplicaStatus(c.getPartition(0).ID).LastIndex
	plan := &keelsonv1.ForceRecoverResponse{}
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Confirm: true}, plan)
	testutil.RequireValue(t, "the count of survivors", len(plan.SurvivingNodes), 2)
	testutil.RequireValue(t, "the count of abandoned nodes", len(plan.AbandonedNodes), 3)
	testutil.RequireValue(t, "the last index", plan.LastIndex, lastIndex)
	c.holdsCopies = false
	c.runUntilAvailable()
	// The fake cluster checks each new primary against these writes.
	testutil.RequireValue(t, "the count of acknowledged writes", len(c.acknowledged[c.getPartition(0).ID]), len(acknowledged))
	c.runUntil(10*time.Second, "the copy is complete", func() bool { return copying.getReplicaStatus(c.getPartition(0).ID).Consistent })
	c.requireWrite(0)
}

func TestRecoveryPlanNamesCopyThatNoSurvivorCanContinue(t *testing.T) {
	c, survivor, copying := startCopyAheadOfSurvivor(t, true)
	plan := &keelsonv1.ForceRecoverResponse{}
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{}, plan)
	testutil.RequireValue(t, "the survivors", strings.Join(plan.SurvivingNodes, ","), survivor.heartbeat.Name)
	testutil.RequireValue(t, "the incomplete nodes", strings.Join(plan.IncompleteNodes, ","), copying.heartbeat.Name)
	testutil.RequireValue(t, "the count of abandoned nodes", len(plan.AbandonedNodes), 3)
	requireText(t, plan.Warning, "incomplete copy")
}

// The survivor's log reaches beyond the start of the copy's, but only with entries that a failover has replaced.
func TestRecoveryPlanNamesCopyThatDivergentSurvivorCannotContinue(t *testing.T) {
	c := startCluster(t, 5, 5, 1, view.Options{BootstrapReplicaCount: 5})
	p, survivor := c.getPartition(0), c.listVoters(0)[0]
	survivor.isCutOff = true
	for range 20 {
		c.writeEntry(p.ID)
	}
	c.runFor(100 * time.Millisecond)
	c.killNodes(survivor)
	c.runUntil(10*time.Second, "another voter is the primary", func() bool { return p.Primary != survivor.getID() })
	c.runUntilAvailable()
	others := slices.DeleteFunc(c.listVoters(0), func(n *fakeNode) bool { return n == survivor })
	copying := others[3]
	c.startCopyInPlace(0, copying)
	c.requireWrite(0)
	c.killNodes(others[:3]...)
	survivor.isCutOff = false
	c.startNodes(survivor)
	c.runFor(time.Second)
	overlapsLog := copying.getReplicaStatus(p.ID).BaseIndex <= survivor.getReplicaStatus(p.ID).LastIndex
	testutil.RequireValue(t, "whether the survivor's log reaches the copy's", overlapsLog, true)
	plan := &keelsonv1.ForceRecoverResponse{}
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{}, plan)
	testutil.RequireValue(t, "the survivors", strings.Join(plan.SurvivingNodes, ","), survivor.heartbeat.Name)
	testutil.RequireValue(t, "the incomplete nodes", strings.Join(plan.IncompleteNodes, ","), copying.heartbeat.Name)
}
