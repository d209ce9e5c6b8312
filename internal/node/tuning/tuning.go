// Package tuning holds every deviation of a node from the defaults of the Go runtime: the number of processors, the
// garbage collector's pace, huge pages, and the scheduling of socket reads. None of it affects an answer.
// journal/runtime-tuning.md has what each one gains.
package tuning

import (
	"os"
	"runtime"
)

// minProcessorCount applies even on one core. A sync, a compaction and the garbage collector each keep a processor for up
// to 10 ms, and the kernel switches between threads much sooner.
const minProcessorCount = 4

// ConfigureProcessors returns the number of cores that the process may use. It leaves an explicit GOMAXPROCS alone.
func ConfigureProcessors() (coreCount int) {
	coreCount = min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	if os.Getenv("GOMAXPROCS") == "" && coreCount < minProcessorCount {
		runtime.GOMAXPROCS(minProcessorCount)
	}
	return coreCount
}
