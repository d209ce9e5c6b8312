//go:build race

package shardlock_test

import "testing"

// The harness builds the servers with the race detector too, and fails the test on a report in any log. The clients are
// enough for a node that is short of CPU time to pace its event loop.
func TestBusyClusterHasNoDataRace(t *testing.T) {
	s := startScenario(t, 2000, 64)
	s.runFaults()
	s.load.Check()
}
