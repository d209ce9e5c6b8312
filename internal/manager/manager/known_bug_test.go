package manager

import (
	"errors"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// journal/undetectable-rollbacks.md shows why the manager cannot refuse the copy.
func TestExactCopyOfCutOffNodeGetsNoVote(t *testing.T) {
	c := startCluster(t, 3, 3, 1, Options{})
	original := c.listVoters(0)[0]
	original.isMuted = true
	var violation error
	if c.awaitVerdict(c.cloneProcess(original), time.Minute) == wire.Admission_ADMISSION_ADMITTED && original.isRunning() {
		violation = errors.New("the copy was admitted while the original was running")
	}
	knownbug.ExpectFailure(t, violation)
}
