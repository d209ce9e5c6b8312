package sim

import (
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
)

// No scripted schedule is known. A change to the random draws needs a new seed.
func TestPendingClockStepDoesNotExceedOutage(t *testing.T) {
	violation := Run(8500005681, Selection{Focus: []string{"rollback", "deletion", "rebuild", "recovery", "backup"}}, nil).Violation
	if violation != nil && !strings.Contains(violation.Error(), "false step") {
		t.Fatal(violation)
	}
	knownbug.ExpectFailure(t, violation)
}
