package sim

import (
	"testing"
	"time"
)

// The only intact copy of a range is on a voter that is down. A rebuild in place would overwrite it.
func TestLogIsKeptForOnlyIntactVoter(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) {
		p.checkpointBytes = 32 << 10
		p.retentionBytes = 32 << 10
	}, func(s *script) {
		intact := s.secondaries[0]
		s.stopNodes(intact)
		// No write needs the range, so the partition keeps serving.
		keyRange := s.findKeyRange(s.getPartitionID())
		keyRange.Start = append(keyRange.Start[:len(keyRange.Start)-1:len(keyRange.Start)-1], 1)
		keyRange.End = append(keyRange.Start[:len(keyRange.Start)-1:len(keyRange.Start)-1], 2)
		s.damageRange(keyRange, s.primary, s.secondaries[1])
		stopWorkload := s.startWorkload(5 * time.Millisecond)
		s.waitUntil("the WAL exceeds its retention limit", func() bool { return s.primary.core.CountCheckpoints() > 10 })
		stopWorkload()
		s.startNodes(intact)
		s.waitForDamageRepair(s.nodes...)
	})
}

func TestLogsForAnAbsentVoterEndAtTheirEntryLimit(t *testing.T) {
	const maxEntries = 100
	runScriptWith(t, 3, func(p *parameters) { p.checkpointBytes, p.maxLogEntries = 32<<10, maxEntries }, func(s *script) {
		s.stopNodes(s.secondaries[0])
		stopWorkload := s.startWorkload(5 * time.Millisecond)
		s.waitUntil("many checkpoints have ended", func() bool { return s.primary.core.CountCheckpoints() > 100 })
		stopWorkload()
		count := 0
		for _, counted := range s.primary.shards {
			count += counted.GetLogs().CountEntriesFrom(0)
		}
		if count < maxEntries/2 || count > 2*maxEntries {
			t.Errorf("the primary's node has %d entries, expected about %d", count, maxEntries)
		}
		s.startNodes(s.secondaries[0])
	})
}
