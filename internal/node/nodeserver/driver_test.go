package nodeserver

import (
	"testing"
	"time"
)

// A slew of a minute adds that much to time.Since, as an earlier startTime does.
func TestSlewDoesNotMoveCoreTime(t *testing.T) {
	n := &node{startTime: time.Now()}
	before := coreDriver{n}.GetTime()
	n.startTime = n.startTime.Add(-time.Minute)
	if elapsed := (coreDriver{n}).GetTime() - before; elapsed < 0 || elapsed >= time.Minute {
		t.Fatalf("the core's time has advanced by %v, expected less than the slew", elapsed)
	}
}
