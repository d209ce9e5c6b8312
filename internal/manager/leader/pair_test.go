package leader

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// failOverToLaggingVoter leaves three logs of different lengths. Only the shortest has applied data, and the longest
// starts at the end of the second.
func (c *fakeCluster) failOverToLaggingVoter(absentCount int) {
	c.t.Helper()
	voters, p := c.listVoters(0), c.getPartition(0)
	longest, middle, intact := voters[0], voters[1], voters[2]
	intact.isCutOff = true
	c.requireWrite(0)
	c.requireWrite(0)
	c.killNodes(voters[3 : 3+absentCount]...)
	middle.isCutOff = true
	c.writeEntry(p.ID)
	baseIndex := middle.getReplicaStatus(p.ID).LastIndex
	c.dropsResponse = func(n *fakeNode, response *wire.ReplicaResponse) bool {
		if response.Type == wire.ResponseType_RESPONSE_TYPE_SEALED && n != intact {
			response.Consistent = false
			if n == longest {
				response.BaseIndex = baseIndex
			}
		}
		return false
	}
	c.killNodes(longest, middle, intact)
	intact.isCutOff, middle.isCutOff = false, false
	c.startNodes(longest, middle, intact)
	c.runUntilAvailable()
	testutil.RequireValue(c.t, "the primary", c.listVoters(0)[0], intact)
	c.requireWrite(0)
}

// The second log covers a quorum too.
func TestLaggingVoterIsPromotedWithSourceThatContinuesItsLog(t *testing.T) {
	startCluster(t, 3, 3, 1, view.Options{}).failOverToLaggingVoter(0)
}

// Only the longest log covers a quorum.
func TestLaggingVoterFetchesFromTwoRebuildingVoters(t *testing.T) {
	startCluster(t, 5, 5, 1, view.Options{BootstrapReplicaCount: 5}).failOverToLaggingVoter(2)
}
