package leader

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// reportDamage makes every replica report the keys from "a" to end as damaged.
func (c *fakeCluster) reportDamage(end string) {
	c.dropsResponse = func(_ *fakeNode, response *wire.ReplicaResponse) bool {
		response.DamagedRanges = wire.EncodeKeyRanges(keys.RangeSet{{Start: []byte("a"), End: []byte(end)}})
		return false
	}
}

func TestConfirmedRecoveryIsRefusedIfItsPlanHasChanged(t *testing.T) {
	for name, test := range map[string]struct {
		changeCluster func(c *fakeCluster, survivor *fakeNode)
		expectedCode  wire.Code
	}{
		"unchanged":       {func(*fakeCluster, *fakeNode) {}, wire.Code_CODE_OK},
		"survivor killed": {func(c *fakeCluster, n *fakeNode) { c.killNodes(n) }, wire.Code_CODE_FAILED_PRECONDITION},
		"range damaged":   {func(c *fakeCluster, _ *fakeNode) { c.reportDamage("b") }, wire.Code_CODE_FAILED_PRECONDITION},
		"log shortened": {func(c *fakeCluster, _ *fakeNode) {
			c.dropsResponse = func(_ *fakeNode, response *wire.ReplicaResponse) bool {
				response.LastIndex = 0
				return false
			}
		}, wire.Code_CODE_FAILED_PRECONDITION},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 7, 7, 1, view.Options{})
			c.requireWrite(0)
			voters := c.listVoters(0)
			c.killNodes(voters[:2]...)
			c.runFor(time.Minute)
			plan := &keelsonv1.ForceRecoverResponse{}
			c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{}, plan)
			test.changeCluster(c, voters[2])
			c.runFor(10 * time.Second)

			request := &keelsonv1.ForceRecoverRequest{Confirm: true, AllowEmpty: true, ExpectedPlan: plan}
			testutil.RequireValue(t, "the code", c.invokeMethod("ForceRecover", request, nil).Code, test.expectedCode)
			testutil.RequireValue(t, "whether the recovery has started",
				c.getPartition(0).RecoveryCount > 0, test.expectedCode == wire.Code_CODE_OK)
		})
	}
}

func TestConfirmedDiscardIsRefusedIfMoreKeysAreLost(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.reportDamage("b")
	plan := &keelsonv1.DiscardLostRangesResponse{}
	c.invokeMethod("DiscardLostRanges", &keelsonv1.DiscardLostRangesRequest{}, plan)
	testutil.RequireValue(t, "the range count", len(plan.Ranges), 1)
	c.reportDamage("z")
	hasSentDiscard := c.dropCommands(wire.CommandType_COMMAND_TYPE_DISCARD_RANGES)
	request := &keelsonv1.DiscardLostRangesRequest{Confirm: true, ExpectedPlan: plan}
	requireText(t, c.invokeMethod("DiscardLostRanges", request, nil).Message, "have changed")
	testutil.RequireValue(t, "whether the primary was told to discard", hasSentDiscard(), false)
}

func TestDigestReplacesRangesOfPlan(t *testing.T) {
	for end, expectsMatch := range map[string]bool{"b": true, "z": false} {
		c := startCluster(t, 3, 3, 1, view.Options{})
		c.reportDamage("b")
		discard := &keelsonv1.DiscardLostRangesRequest{ExpectedPlan: &keelsonv1.DiscardLostRangesResponse{}}
		c.invokeMethod("DiscardLostRanges", &keelsonv1.DiscardLostRangesRequest{}, discard.ExpectedPlan)
		discard.ExpectedPlan.Ranges = nil
		c.reportDamage(end)
		testutil.RequireValue(t, "whether the discard matches", c.invokeMethod("DiscardLostRanges", discard, nil).Code == wire.Code_CODE_OK, expectsMatch)

		c.reportDamage("b")
		c.killNodes(c.listVoters(0)[1:]...)
		c.runFor(time.Minute)
		recovery := &keelsonv1.ForceRecoverRequest{ExpectedPlan: &keelsonv1.ForceRecoverResponse{}}
		c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{}, recovery.ExpectedPlan)
		recovery.ExpectedPlan.LostRanges = nil
		c.reportDamage(end)
		testutil.RequireValue(t, "whether the recovery matches", c.invokeMethod("ForceRecover", recovery, nil).Code == wire.Code_CODE_OK, expectsMatch)
	}
}
