package sim

import (
	"slices"
	"testing"
	"time"
)

// As many empty nodes as a new cluster needs meet empty members, while the nodes with the data are down.
func TestEmptiedMachinesFormNoSecondCluster(t *testing.T) {
	runScript(t, 7, func(s *script) {
		emptied := s.spares[:3]
		s.injector.hasLostManager = true
		s.managers[0].stopProcess(true)
		s.managers[0].eraseDisk()
		s.stopNodes(s.nodes...)
		for _, erased := range emptied {
			erased.eraseDisk()
		}
		s.runFor(maxMessageDelay)
		s.startNodes(emptied...)
		s.managers[0].startMachine()
		s.runFor(10 * time.Second)
		if slices.ContainsFunc(emptied, func(n *node) bool { return n.clusterID != 0 }) {
			s.reportViolation("second cluster: an emptied node has joined one")
		}
	})
}
