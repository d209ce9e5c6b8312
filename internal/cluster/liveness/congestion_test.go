package liveness

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
)

// A saturated link queues packets for 200 ms in each direction (journal/bugs/saturated-network-causes-failovers.md).
func TestNodeBehindSaturatedLinkIsNotDeclaredDead(t *testing.T) {
	const roundTripTime = 400 * time.Millisecond
	rig := newDetectorRig()
	rig.silent[subjectID] = true
	rig.suspectSubject()
	rig.runFor(roundTripTime)
	rig.silent[subjectID] = false
	if rig.runFor(time.Second); !rig.IsAlive(subjectID) {
		t.Fatal("the node is dead 1 s after its answer")
	}
	var violation error
	if deaths := rig.deathTimes[subjectID]; len(deaths) > 0 {
		violation = fmt.Errorf("a node that answered its probe after %v was declared dead at %v", roundTripTime, deaths)
	}
	knownbug.ExpectFailure(t, violation)
}
