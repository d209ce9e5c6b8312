package retry

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestShedStreakBackoffGrowsUntilSuccessOrTimeout(t *testing.T) {
	var streak ShedStreak
	random := rand.New(rand.NewPCG(1, 2))
	for _, step := range []struct {
		now, expectedBound time.Duration
		successCount       uint64
	}{
		{now: time.Second},
		{now: 1400 * time.Millisecond, expectedBound: 200 * time.Millisecond},
		{now: 3 * time.Second, expectedBound: maxStreakBackoff},
		{now: 5 * time.Second, expectedBound: maxStreakBackoff},
		{now: 6 * time.Second, successCount: 1},
		{now: 7 * time.Second, successCount: 1, expectedBound: 500 * time.Millisecond},
		{now: 10 * time.Second, successCount: 1},
	} {
		if backoff := streak.RecordShed(step.now, step.successCount, random); backoff < step.expectedBound/2 || backoff > step.expectedBound {
			t.Errorf("backoff at %v = %v, expected %v to %v", step.now, backoff, step.expectedBound/2, step.expectedBound)
		}
	}
}
