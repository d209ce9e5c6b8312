package nodecore

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestAppendDelayOmitsDistanceAndRareFollowers(t *testing.T) {
	var meter appendDelayMeter
	var now time.Duration
	requireReport := func(expected string, millisecondsByNode map[id.Node][]int) {
		t.Helper()
		for node, delays := range millisecondsByNode {
			for _, delay := range delays {
				meter.recordDelay(node, time.Duration(delay)*time.Millisecond)
			}
		}
		now += time.Second
		var report []string
		for _, follower := range meter.listFollowerDelays(now) {
			report = append(report, fmt.Sprint(follower.NodeId, ":", time.Duration(follower.Delay)))
		}
		testutil.RequireValue(t, "the report", fmt.Sprint(report), expected)
	}
	requireReport("[1:0s 2:25ms]", map[id.Node][]int{1: {70, 70, 70, 70}, 2: {1, 1, 101, 1}, 3: {1, 500}})
	for range minDelayPeriod / time.Second {
		requireReport("[2:30ms]", map[id.Node][]int{2: {31, 31, 31, 31}})
	}
	requireReport("[2:0s]", map[id.Node][]int{2: {31, 31, 31, 31}})
	testutil.RequireValue(t, "the number of remembered followers", len(*meter.followers.Load()), 1)
}
