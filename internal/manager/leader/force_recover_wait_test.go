package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// startServingBesideQuarantine returns a cluster whose partition serves, and a call that recovers it from a quarantined replica.
func startServingBesideQuarantine(t *testing.T) (*fakeCluster, *wire.Invocation) {
	c := startCluster(t, 7, 7, 1, view.Options{})
	c.requireWrite(0)
	abandoned := c.listVoters(0)[:2]
	c.killNodes(abandoned...)
	c.runFor(time.Minute)
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Confirm: true}, &keelsonv1.ForceRecoverResponse{})
	c.runUntilIdle()
	c.startNodes(abandoned...)
	c.runFor(5 * time.Second)
	list := &keelsonv1.ListQuarantineResponse{}
	c.invokeMethod("ListQuarantine", &keelsonv1.ListQuarantineRequest{}, list)
	body, err := (&keelsonv1.ForceRecoverRequest{Source: list.Entries[0].Id, Confirm: true}).MarshalVT()
	testutil.RequireNoError(t, err)
	return c, &wire.Invocation{Method: "ForceRecover", Body: body, Session: &wire.Session{Id: 1, Sequence: 1}}
}

func TestForcedRecoveryReturnsAfterAbandonedPrimaryHasStopped(t *testing.T) {
	for name, test := range map[string]struct {
		commandDelay   time.Duration
		replacesLeader bool
		expectedCode   wire.Code
	}{
		"delayed commands": {300 * time.Millisecond, false, wire.Code_CODE_OK},
		"new leader":       {2 * time.Second, true, wire.Code_CODE_OK},
		"lost commands":    {time.Hour, false, wire.Code_CODE_UNAVAILABLE},
	} {
		t.Run(name, func(t *testing.T) {
			c, invocation := startServingBesideQuarantine(t)
			voters, deliveryTime := c.listVoters(0), c.now+test.commandDelay
			c.dropsCommand = func(n *fakeNode, _ *wire.ReplicaCommand) bool {
				return c.now < deliveryTime && slices.Contains(voters, n)
			}
			// The RESET of a repair would quarantine them too.
			for _, n := range voters {
				n.isCutOff = true
			}
			if test.replacesLeader {
				c.leader.HandleAdmin(c.now, invocation, func(*wire.Response) {})
				c.runFor(100 * time.Millisecond)
				c.replaceLeader()
			}
			var response *wire.Response
			c.leader.HandleAdmin(c.now, invocation, func(r *wire.Response) { response = r })
			c.runUntil(10*time.Second, "ForceRecover is answered", func() bool { return response != nil })
			primary, _ := voters[0].getHost().FindPrimary(c.getPartition(0).ID)
			testutil.RequireValue(t, "the code", response.Code, test.expectedCode)
			testutil.RequireValue(t, "whether the abandoned primary serves", primary != nil, test.expectedCode != wire.Code_CODE_OK)
		})
	}
}
