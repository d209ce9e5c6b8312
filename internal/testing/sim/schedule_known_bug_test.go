package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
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

func TestLeaderChangeBeforeSealKeepsReportOfLongerLog(t *testing.T) {
	violation := runScriptOfKnownBug(t, 4, "committed entry lost", func(s *script) {
		holder := s.startRebuildWithReport()
		s.dropMessages(matchCommand(wire.CommandType_COMMAND_TYPE_SEAL))
		s.waitUntil("the rebuild's wait has ended", func() bool { return !s.findLeader().member.GetState().IsRebuildWaiting() })
		s.managers[0].restartAfter(0, false)
		s.network.filter = nil
		s.runFor(40 * time.Second)
		s.startNodes(holder)
		s.commitWrite()
	})
	knownbug.ExpectFailure(t, violation)
}

// The first primary of the number has reached no other voter.
func TestManagerThatIsRestoredAlonePromotesNoSecondPrimary(t *testing.T) {
	violation := runScriptOfKnownBug(t, 3, "number reused", func(s *script) {
		manager := s.managers[0]
		files := manager.device.files.Clone()
		s.dropMessages(func(_, _ *machine, message any) bool {
			_, isPeerMessage := message.(*wire.PeerMessage)
			return isPeerMessage
		})
		var promoted *node
		s.hooks.onCommand.subscribe(func(event commandEvent) {
			if event.command.Type == wire.CommandType_COMMAND_TYPE_PROMOTE {
				promoted = event.receiver
			}
		})
		s.primary.restartAfter(0, false)
		s.waitUntil("a replica is promoted", func() bool { return promoted != nil })
		s.runFor(10 * time.Millisecond)
		s.stopNodes(s.nodes...)
		manager.stopProcess(true)
		manager.device.restoreLog(files, restoreBlocks)
		s.runFor(time.Second)
		s.network.filter = nil
		getState[snapshotFaults](s.world).isManagerRestored = true
		s.startWithManager(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == promoted })...)
		s.commitWrite()
	})
	knownbug.ExpectFailure(t, violation)
}
