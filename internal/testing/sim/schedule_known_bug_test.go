package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
)

// runScriptOfKnownBug returns the violation of steps, which must contain expectedText unless it is nil.
func runScriptOfKnownBug(t *testing.T, nodeCount int, expectedText string, steps func(s *script)) error {
	t.Parallel()
	violation := findScriptViolation(nodeCount, func(*parameters) {}, func(*script) {}, steps)
	if violation != nil && !strings.Contains(violation.Error(), expectedText) {
		t.Fatalf("%v, expected a violation with %q", violation, expectedText)
	}
	return violation
}

func TestStepBackBeforeOutageSettlesRestoresNoItem(t *testing.T) {
	violation := runScriptOfKnownBug(t, 3, `the absence of the item "a" is false`, func(s *script) {
		s.putExpiring("a", canaryDelay)
		s.rebootServers(func() { s.outageDuration += canaryDelay + time.Minute })
		s.requireExpired("a", true)
		setClocks(s.world, s.listServers(), -time.Hour)
		s.runFor(2 * time.Second)
		s.acceptTime()
		s.requireExpired("a", true)
	})
	knownbug.ExpectFailure(t, violation)
}

// The former primary is cut off while the others write under a higher number. It then continues with the restored voter.
func TestPrimaryFromBeforeRestoreOfManagerStartsNoSecondHistory(t *testing.T) {
	violation := runScriptOfKnownBug(t, 3, "committed entry lost", func(s *script) {
		former, restored, holder := s.primary, s.secondaries[0], s.secondaries[1]
		manager, snapshot := s.managers[0], captureSnapshot(s.world, restored)
		s.dropMessages(func(from, to *machine, _ any) bool { return from == former.machine || to == former.machine })
		s.runFor(2 * time.Second)
		s.commitWrite()
		s.stopNodes(restored, holder)
		getState[snapshotFaults](s.world).isManagerRestored, s.injector.hasLostMarks = true, true
		manager.stopProcess(true)
		manager.device.restoreLog(snapshot.memberFiles[0], restoreBlocks)
		s.restoreImageUnseen(restored, snapshot.nodeImage, restoreBlocks)
		s.runFor(time.Second)
		s.network.filter = nil
		s.startWithManager(restored)
		s.commitWrite()
		s.requireQuarantineOfHolder(holder)
	})
	knownbug.ExpectFailure(t, violation)
}
