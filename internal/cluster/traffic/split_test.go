package traffic

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const splitWindow = 10 * time.Second

// loadRun has one primary with a threshold of 100 operations a second, and samples every request.
type loadRun struct {
	SplitMeter
	now time.Duration
}

func (r *loadRun) serveRequests(duration time.Duration, rate int, chooseKey func(sequence int) string) []*wire.SplitCandidate {
	for end := r.now + duration; r.now < end; {
		for sequence := range rate * int(splitWindow/time.Second) {
			r.AddSample(1, chooseKey(sequence))
		}
		r.now += splitWindow
		r.EndWindow(r.now, 1, []SplitInput{{Partition: 1, Number: 7, MaxOperationsPerSecond: 100}})
	}
	return r.ListCandidates()
}

func makeDistinctKey(sequence int) string { return fmt.Sprint("key-", sequence) }

func TestLoadOfTheLastWindowMakesCandidate(t *testing.T) {
	r := &loadRun{}
	for _, phase := range []struct{ rate, expectedCount int }{{99, 0}, {100, 1}, {0, 0}, {5000, 1}, {99, 0}} {
		if candidates := r.serveRequests(2*splitWindow, phase.rate, makeDistinctKey); len(candidates) != phase.expectedCount ||
			len(candidates) > 0 && (candidates[0].Obstacle != "" || candidates[0].Number != 7 || !candidates[0].IsLoad) {
			t.Fatalf("after the phase %+v the candidates are %v", phase, candidates)
		}
	}
}

func TestKeyWithMostOfTheLoadIsAnObstacle(t *testing.T) {
	for percent, isObstacle := range map[int]bool{45: false, 55: true, 100: true} {
		candidates := new(loadRun).serveRequests(3*splitWindow, 200, func(sequence int) string {
			if sequence*37%100 < percent {
				return "<busy>\n"
			}
			return makeDistinctKey(sequence)
		})
		if len(candidates) != 1 || strings.Contains(candidates[0].Obstacle, `"<busy>\n"`) != isObstacle {
			t.Errorf("with %d%% of the load on one key, the candidates are %v", percent, candidates)
		}
	}
}

func TestRefusalsAreNoLoad(t *testing.T) {
	for _, code := range []wire.Code{
		wire.Code_CODE_OVERLOADED, wire.Code_CODE_NOT_PRIMARY, wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_RESOURCE_EXHAUSTED,
		wire.Code_CODE_INVALID_ARGUMENT, wire.Code_CODE_PERMISSION_DENIED,
	} {
		if IsServed(code) {
			t.Errorf("%v counts as served", code)
		}
	}
}

func TestSizeThresholdsSpreadAroundTheSetting(t *testing.T) {
	const partitionCount, maxBytes = 1000, 1 << 30
	for percent, expectedCount := range map[uint64]int{74: 0, 100: partitionCount / 2, 126: partitionCount} {
		count, sizeBytes := 0, maxBytes*percent/100
		for index := range uint32(partitionCount) {
			primary := SplitInput{
				Partition: id.MakePartition(1, index), MaxBytes: maxBytes, SizeBytes: sizeBytes,
				MeasureHalves: func() (uint64, uint64) { return sizeBytes / 2, sizeBytes / 2 },
			}
			if candidate := evaluateSize(primary); candidate != nil && candidate.Obstacle == "" {
				count++
			}
		}
		if tolerance := min(expectedCount, partitionCount-expectedCount) / 10; count < expectedCount-tolerance || count > expectedCount+tolerance {
			t.Errorf("%d of %d partitions with %d%% of the setting split, expected %d", count, partitionCount, percent, expectedCount)
		}
	}
}

func TestUnevenHalvesAreAnObstacle(t *testing.T) {
	for lowerBytes, isObstacle := range map[uint64]bool{9 << 20: true, 11 << 20: false, 89 << 20: false, 91 << 20: true} {
		candidate := evaluateSize(SplitInput{MaxBytes: 1 << 20, SizeBytes: 100 << 20, MeasureHalves: func() (uint64, uint64) { return lowerBytes, 100<<20 - lowerBytes }})
		if (candidate.Obstacle != "") != isObstacle {
			t.Errorf("with %d of 100 MiB in the lower half, the candidate is %v", lowerBytes>>20, candidate)
		}
	}
}
