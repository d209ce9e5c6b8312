package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/highwater"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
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

// The members get the same input as in a first installation. journal/bugs/second-init-creates-empty-cluster.md has the proof.
func TestInitCreatesNoSecondClusterWithoutClusterID(t *testing.T) {
	c := startCluster(t, 3)
	var violation error
	if c.initWhileNodesAreSilent(); c.nodeGroup != nil {
		violation = fmt.Errorf("the members created cluster %016x, expected none", c.nodeGroup.ClusterId)
	}
	knownbug.ExpectFailure(t, violation)
}
