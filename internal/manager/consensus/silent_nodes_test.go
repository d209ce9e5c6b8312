package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/highwater"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
)

func TestInitCreatesNoSecondClusterWhileNodesWithDataAreSilent(t *testing.T) {
	c := startCluster(t, 3)
	originalID := c.nodeGroup.ClusterId
	for _, process := range c.processes {
		process.killMember()
	}
	// Only empty nodes reach the members from here on, and they forward InitCluster.
	c.nodeGroup, c.nodeHighWaterMarks, c.inFlight = nil, highwater.Set{}, nil
	for _, process := range c.processes {
		process.restartWithDisk(testDisk{})
	}
	c.runFor(newClusterDelay + 5*time.Second)
	var violation error
	if c.nodeGroup != nil && c.nodeGroup.ClusterId != originalID {
		violation = fmt.Errorf("the members created cluster %016x, although silent nodes belong to cluster %016x",
			c.nodeGroup.ClusterId, originalID)
	}
	knownbug.ExpectFailure(t, violation)
}
