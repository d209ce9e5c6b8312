package manager

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The former primary runs on an empty volume, and its directory may return with entries that the others lack.
func TestNewLeaderWaitsForHolderThatRunsOnAnotherStore(t *testing.T) {
	c := startCluster(t, 3, 3, 1, Options{})
	voters := c.listVoters(0)
	c.killNodes(voters[1])
	c.unmountDirectory(voters[0])
	c.startNodes(voters[0], voters[1])
	c.runFor(doubtTimeout / 4)
	c.replaceLeader()
	c.runFor(doubtTimeout / 2)
	testutil.RequireValue(t, "the count of partitions without a primary during the wait", c.getStatus().PartitionsWithoutPrimary, 1)
	c.runUntil(doubtTimeout+5*time.Second, "the partition has a primary", func() bool { return c.getStatus().PartitionsWithoutPrimary == 0 })
}

// A voter that has failed as the primary is normally the last choice for the source, but it is the only one that
// answers with the latest entry, and the replicas in doubt cannot show that the entry is uncommitted.
func TestFailoverInDoubtStartsFromMostAdvancedLog(t *testing.T) {
	c := startCluster(t, 5, 5, 1, Options{BootstrapReplicaCount: 5})
	voters, p := c.listVoters(0), c.getPartition(0)
	holder := voters[1]
	for _, lagging := range voters[2:] {
		lagging.isCutOff = true
	}
	c.writeEntry(p.id)
	c.killNodes(voters...)
	for _, lagging := range voters[2:] {
		lagging.isCutOff = false
	}
	c.startNodes(voters[1:]...)
	c.leader.getTask(p)
	c.leader.recordFailure(p, holder.getID())
	hasDropped := c.dropCommands(wire.CommandType_COMMAND_TYPE_PROMOTE)
	c.runUntil(2*doubtTimeout, "PROMOTE is sent", hasDropped)
	testutil.RequireValue(t, "the node of the source", c.replicaCommands[len(c.replicaCommands)-1].Source.GetNodeId(), holder.heartbeat.NodeId)
}
