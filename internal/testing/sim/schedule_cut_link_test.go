package sim

import (
	"testing"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// The voter gets no entry of the new primary, so only its routing shows that they share a partition.
func TestVoterReportsCutFromPrimaryOfUnknownConfiguration(t *testing.T) {
	runScript(t, 4, func(s *script) {
		spare, voter := s.spares[0], s.secondaries[0]
		s.dropMessages(matchPeerMessageTo(voter))
		s.replaceVoter(s.primary)
		s.repeatUntil("the new voter is the primary", func() {
			s.operator.callAdmin("MovePrimary", &keelsonv1.MovePrimaryRequest{Node: spare.name}, nil)
		}, func() bool { return s.findLatestPrimary() == spare })
		s.network.cutLinks(time.Minute, func(from, to *machine) bool { return from == spare.machine && to == voter.machine })
		s.network.filter = nil
		// The new primary keeps hearing the voter, as it would for another partition.
		for range 20 {
			s.network.links[voter.index][spare.index].inputTime = s.now
			s.runFor(time.Second)
		}
		if status := s.readStatus(); status.PartitionsUnderReplicated != 1 {
			s.reportViolation("false health: the status is {%v}", status)
		}
		s.runFor(time.Minute)
	})
}
