package leader

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// journal/undetectable-rollbacks.md shows why the manager cannot refuse the copy.
func TestExactCopyOfCutOffNodeGetsNoVote(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	original := c.listVoters(0)[0]
	original.isMuted = true
	var violation error
	if c.awaitVerdict(c.cloneProcess(original), time.Minute) == wire.Admission_ADMISSION_ADMITTED && original.isRunning() {
		violation = errors.New("the copy was admitted while the original was running")
	}
	knownbug.ExpectFailure(t, violation)
}

// The wait leaves a workflow only 10 of the 30 s for its backlog; see journal/bugs/restart-wait-and-backlog.md.
func TestFailoverAfterLongOutageOfIntactVoterTakesUnderFiveSeconds(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	c.killNodes(voters[1])
	c.runFor(12 * time.Second)
	c.killNodes(voters[0])
	c.startNodes(voters[1])
	start := c.now
	c.runUntilAvailable()
	var violation error
	if elapsed := c.now - start; elapsed >= 5*time.Second {
		violation = fmt.Errorf("the failover took %v", elapsed)
	}
	c.requireWrite(0)
	knownbug.ExpectFailure(t, violation)
}
