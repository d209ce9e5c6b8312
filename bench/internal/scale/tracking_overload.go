package scale

import (
	"time"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

// findOverloadRange returns the middle third of duration, in whole seconds.
func findOverloadRange(duration time.Duration) (begin, end time.Duration) {
	return (duration / 3).Truncate(time.Second), (2 * duration / 3).Truncate(time.Second)
}

func (p *generatorPlan) listRateChanges() []loadgen.RateChange {
	if p.OverloadFactor == 0 {
		return nil
	}
	begin, end := findOverloadRange(p.Duration)
	return []loadgen.RateChange{{After: begin, Rate: p.Rate * p.OverloadFactor}, {After: end, Rate: p.Rate}}
}

func (b *trackingBenchmark) writeOverload(result *loadgen.Result) {
	if b.overloadRate == 0 {
		return
	}
	begin, end := findOverloadRange(b.duration)
	during, p99Before := result.SummarizeRange(begin, end), result.GetWorstP99(0, begin-time.Second)
	normalP99 := max(2*p99Before, maxP99)
	b.writeLine("overload of %d ops/s for %v: goodput %.0f ops/s; p99 %v before it, and at most %v from %.0f s after its end",
		b.overloadRate, end-begin, during.Throughput, p99Before, normalP99, rig.FindRecoverySeconds(result, end, normalP99))
	var laterP99s []loadgen.Milliseconds
	for start := end; start < min(b.duration, end+10*time.Second); start += time.Second {
		laterP99s = append(laterP99s, result.SummarizeRange(start, start+time.Second).P99)
	}
	b.writeLine("p99 of each second after the overload: %v", laterP99s)
}
