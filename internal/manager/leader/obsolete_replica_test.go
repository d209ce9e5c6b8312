package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestForcedRecoveryUsesObsoleteReplica(t *testing.T) {
	c, voters, _ := startSevenNodes(t, view.Options{ReplaceDelay: time.Second})
	replaced := voters[2]
	c.requireWrite(0)
	c.killNodes(replaced)
	c.runUntil(time.Minute, "the voter is replaced", func() bool { return !slices.Contains(c.listVoters(0), replaced) })
	c.killNodes(c.listVoters(0)...)
	c.startNodes(replaced)
	c.runFor(5 * time.Second)
	plan := &keelsonv1.ForceRecoverResponse{}
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{}, plan)
	requireText(t, plan.Warning, replaced.heartbeat.Name)
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Source: replaced.heartbeat.Name, Confirm: true}, plan)
	c.runUntilAvailable()
	// A write also requires all earlier acknowledged ones.
	c.requireWrite(0)
}

func TestResizeDropsDownVotersBeforeDrainingOnes(t *testing.T) {
	c := startCluster(t, 5, 5, 1, view.Options{BootstrapReplicaCount: 5})
	voters := c.listVoters(0)
	c.killNodes(voters[3:]...)
	c.drainNode(voters[1], false)
	c.drainNode(voters[2], false)
	c.invokeMethod("SetReplicas", &keelsonv1.SetReplicasRequest{ReplicaCount: 3}, &keelsonv1.SetReplicasResponse{})
	c.runFor(10 * time.Second)
	testutil.RequireValue(t, "the voter count", len(c.listVoters(0)), 3)
	testutil.RequireValue(t, "the under-replicated count", c.getStatus().PartitionsUnderReplicated, 0)
}
