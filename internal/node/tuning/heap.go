package tuning

import (
	"runtime/debug"
	runtimemetrics "runtime/metrics"
)

// The garbage that may accumulate between two collections, as a percentage of the live heap and the arena.
const minGarbagePercent, maxGarbagePercent = 30, 200

// minLiveBytes stands for the live heap before the first collection. The runtime assumes as much.
const minLiveBytes = 4 << 20

// garbageLimiter keeps the garbage near a fixed size instead of a multiple of the live heap. A collection is cheap, while
// the first use of a page stalls a virtual machine.
type garbageLimiter struct{ limitBytes, percent int64 }

func readLiveBytes() int64 {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	runtimemetrics.Read(samples)
	return max(int64(samples[0].Value.Uint64()), minLiveBytes)
}

// adjustPercent is called about once a second.
func (l *garbageLimiter) adjustPercent(arenaBytes, liveBytes int64) {
	const step = 10 // A change stops the world, so small ones are skipped.
	totalBytes := liveBytes + arenaBytes
	percent := min(max(100*l.limitBytes, minGarbagePercent*totalBytes), maxGarbagePercent*totalBytes) / liveBytes / step * step
	if percent != l.percent {
		l.percent = percent
		debug.SetGCPercent(int(percent))
	}
}
