package tuning

import (
	"runtime"
	runtimemetrics "runtime/metrics"
)

// IsCollectionOverdue reports whether the heap has passed both the size at which the running collection should have
// ended and three quarters of its limit. That limit is soft: allocations continue for as long as a thread of the
// collector lacks CPU time.
func IsCollectionOverdue() bool {
	samples := []runtimemetrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/gomemlimit:bytes"},
	}
	runtimemetrics.Read(samples)
	heapBytes, goalBytes, limitBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	return heapBytes > max(goalBytes, limitBytes/4*3)
}

// WaitForCollection waits if a collection is overdue. It precedes large allocations.
func WaitForCollection() {
	if IsCollectionOverdue() {
		runtime.GC()
	}
}
