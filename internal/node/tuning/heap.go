package tuning

import (
	"runtime/debug"
	runtimemetrics "runtime/metrics"
)

// The garbage that may accumulate between two collections, as a percentage of the live heap.
const minGarbagePercent, maxGarbagePercent = 20, 200

// garbageLimiter keeps the garbage near a fixed size instead of a multiple of the live heap. That heap consists mostly
// of caches without pointers, so a collection is cheap, while the first use of a page stalls a virtual machine.
type garbageLimiter struct {
	limitBytes uint64
	percent    uint64
}

// adjustPercent is called about once a second.
func (l *garbageLimiter) adjustPercent() {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	runtimemetrics.Read(samples)
	const step = 10 // A change stops the world, so small ones are skipped.
	percent := 100 * l.limitBytes / max(samples[0].Value.Uint64(), 1) / step * step
	percent = min(max(percent, minGarbagePercent), maxGarbagePercent)
	if percent != l.percent {
		l.percent = percent
		debug.SetGCPercent(int(percent))
	}
}
