package rig

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/internal/base/wait"
)

// HostSpeed holds quantiles of the time of a constant arithmetic loop. A virtual core is slower while another guest
// uses the same physical core, so two runs are comparable only if these times are.
type HostSpeed struct{ P10, P50, P90 time.Duration }

// MeasureHostSpeed times the loop on each of cores in turn, until ctx ends. It takes under 0.1% of one core.
func MeasureHostSpeed(ctx context.Context, cores Cores) (HostSpeed, error) {
	const interval = 50 * time.Millisecond
	var times []time.Duration
	failure := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread exits with the goroutine, because its affinity has changed.
		for index := 0; index == 0 || wait.Sleep(ctx, interval); index++ {
			var set unix.CPUSet
			set.Set(cores[index%len(cores)])
			if err := unix.SchedSetaffinity(0, &set); err != nil {
				failure <- fmt.Errorf("move to core %d: %w", cores[index%len(cores)], err)
				return
			}
			// The minimum excludes an interrupt or a preemption.
			times = append(times, min(timeConstantLoop(), timeConstantLoop(), timeConstantLoop()))
		}
		failure <- nil
	}()
	if err := <-failure; err != nil {
		return HostSpeed{}, err
	}
	slices.Sort(times)
	return HostSpeed{P10: times[len(times)/10], P50: times[len(times)/2], P90: times[len(times)*9/10]}, nil
}

// timeConstantLoop runs four independent chains, which compete for execution units with a sibling hardware thread.
func timeConstantLoop() time.Duration {
	const iterationCount = 8000
	start := time.Now()
	a, b, c, d := uint64(1), uint64(2), uint64(3), uint64(4)
	for index := range uint64(iterationCount) {
		a, b, c, d = a^a<<13+index, b^b>>7+index, c^c<<17+index, d^d>>5+index
	}
	runtime.KeepAlive(a + b + c + d)
	return time.Since(start)
}
