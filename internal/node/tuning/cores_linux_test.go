package tuning

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestCoreTicksAreThoseOfAllowedCores(t *testing.T) {
	const statistics = "cpu  900 900 900 900 900 900 900 900 0 0\ncpu0 1 2 3 40 50 6 7 8 1 1\ncpu1 9 9 9 9 9 9 9 9 9 9\n" +
		"cpu10 1000 0 0 2000 0 0 0 0 0 0\nintr 5 1"
	var cores unix.CPUSet
	cores.Set(0)
	cores.Set(10)
	if actual, expected := parseCoreTicks([]byte(statistics), &cores), (coreTicks{totalCount: 3117, idleCount: 2090}); actual != expected {
		t.Errorf("ticks = %+v, expected %+v", actual, expected)
	}
}

func TestCoreSampleAllocatesNothing(t *testing.T) {
	var meter coreMeter
	if count := testing.AllocsPerRun(10, func() { meter.sampleUtilization(runtime.NumCPU()) }); count != 0 {
		t.Errorf("a sample makes %v allocations, expected 0", count)
	}
	if meter.previous.totalCount == 0 {
		t.Error("the sample has no ticks")
	}
}
