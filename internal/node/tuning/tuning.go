// Package tuning holds every deviation of a node from the defaults of the Go runtime: the number of processors, the
// garbage collector's pace, huge pages, the way in which busy goroutines wait, and the pace of the event loop. None of
// it affects an answer. journal/runtime-tuning.md and journal/event-loop.md have what each one gains.
package tuning

import (
	"runtime"
)

// spareProcessorCount is in addition to one processor for each core. The event loop's threads and the WAL's keep
// theirs while they wait, and the other goroutines need two.
const spareProcessorCount = 3

// ConfigureProcessors returns the number of cores that the process may use. An explicit GOMAXPROCS limits that number.
func ConfigureProcessors() (coreCount int) {
	coreCount = min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	runtime.GOMAXPROCS(coreCount + spareProcessorCount)
	return coreCount
}
