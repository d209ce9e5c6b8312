package tuning

import "testing"

func TestCachesShrinkOnlyWhileTheLimitLeavesNoRoomForGarbage(t *testing.T) {
	const limit = 7 * 256
	shrinker := cacheShrinker{maxBytes: 300}
	for _, step := range []struct {
		description          string
		live, goal, expected int64
	}{
		{"a small heap", 100, 120, 0},
		{"a large heap with room", 1400, 1680, 0},
		{"a heap near its limit", 1600, 1656, 200},
		{"no further collection", 1600, 1656, 200},
		{"a further collection", 1601, 1656, 300},
		{"a heap with room again", 1300, 1656, 293},
	} {
		if actual := shrinker.adjustBytes(heapState{step.live, step.goal, limit}); actual != step.expected {
			t.Errorf("the caches give up %d bytes after %s, expected %d", actual, step.description, step.expected)
		}
	}
}
