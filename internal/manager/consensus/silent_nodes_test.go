package consensus

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/highwater"
)

// initWhileNodesAreSilent erases all members, which then hear only empty nodes that forward InitCluster.
func (c *testCluster) initWhileNodesAreSilent() {
	for _, process := range c.processes {
		process.killMember()
	}
	c.nodeGroup, c.nodeHighWaterMarks, c.inFlight = nil, highwater.Set{}, nil
	for _, process := range c.processes {
		process.restartWithDisk(testDisk{})
	}
	c.runFor(newClusterDelay + 5*time.Second)
}

func TestInitCreatesNoSecondClusterWithClusterID(t *testing.T) {
	c := startCluster(t, 3)
	c.configuredClusterID = c.nodeGroup.ClusterId
	if c.initWhileNodesAreSilent(); c.nodeGroup != nil {
		t.Fatalf("the members created cluster %016x, expected none", c.nodeGroup.ClusterId)
	}
}

// The members get the same input as in a first installation, so the guarantees assume one init for each cluster.
func TestInitCreatesSecondClusterWithoutClusterID(t *testing.T) {
	c := startCluster(t, 3)
	originalID := c.nodeGroup.ClusterId
	if c.initWhileNodesAreSilent(); c.nodeGroup == nil || c.nodeGroup.ClusterId == originalID {
		t.Fatalf("the nodes belong to %v, expected a new cluster other than %016x", c.nodeGroup, originalID)
	}
}
