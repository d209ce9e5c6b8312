package isolation

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

func TestGoalIsMissedByOneClassOneErrorOrOneVerdict(t *testing.T) {
	for name, test := range map[string]struct {
		stepLatency  time.Duration
		errorCount   int64
		verdictCount uint64
		isMet        bool
	}{
		"fast steps": {19 * time.Millisecond, 0, 0, true},
		"slow steps": {21 * time.Millisecond, 0, 0, false},
		"an error":   {time.Millisecond, 1, 0, false},
		"a verdict":  {time.Millisecond, 0, 1, false},
	} {
		steps := loadgen.IntervalStatistics{ErrorCount: test.errorCount}
		for range 1000 {
			steps.Latency.RecordLatency(test.stepLatency)
		}
		series := map[loadgen.Class][]loadgen.IntervalStatistics{loadgen.ClassStep: {steps}}
		measured := measurement{result: &loadgen.Result{Duration: time.Second, Interval: time.Second, Series: series}, verdictCount: test.verdictCount}
		_, isMet := measured.compareWithGoal(&goal{baseline: classLatencies{10, 10, 10}, factor: maxSlowdown})
		testutil.RequireValue(t, "whether the goal is met with "+name, isMet, test.isMet)
	}
}
