package promises

import (
	"testing"
	"time"
)

// newFastClockExample gives each step of a featureExample the time of fast clocks, until their correction before the first reply.
func newFastClockExample() *featureExample {
	e := newFeatureExample()
	e.FastClocks = []interval{{0, e.steps[sinkReplyIndex].Time}}
	for index, step := range e.steps {
		e.steps[index].PartitionTime = monotonicEpoch.Add(step.Time).UnixMicro()
		if index < sinkReplyIndex {
			e.steps[index].PartitionTime += fastClockOffset.Microseconds()
		}
	}
	return e
}

var fastClockMutations = []featureMutation{
	{"reboot moves the time", promiseFastReboot, func(e *featureExample) { e.steps[0].PartitionTime -= fastClockOffset.Microseconds() }},
	{"time passes the fast clocks", promiseClusterTime, func(e *featureExample) { e.steps[3].PartitionTime += time.Hour.Microseconds() }},
	{"time is ahead after the correction", promiseClusterTime, func(e *featureExample) {
		e.steps[timeoutReplyIndex].PartitionTime += fastClockOffset.Microseconds()
	}},
	{"time of the fast clocks falls", promisePartitionTime, func(e *featureExample) { e.steps[3].PartitionTime = e.steps[2].PartitionTime - 1 }},
	{"correction exceeds the offset", promisePartitionTime, func(e *featureExample) { e.steps[sinkReplyIndex].PartitionTime -= 2e6 }},
	{"timer is early by the fast clocks", promiseTimerNotEarly, func(e *featureExample) { e.steps[1].PartitionTime-- }},
	{"correction shortens a timeout", promiseReplyStatus, func(e *featureExample) { e.steps[timedOutRequestIndex].Command.Request.Timeout += time.Second }},
}

func TestChecksDetectMutatedRecordsWithFastClocks(t *testing.T) {
	requireDetections(t, newFastClockExample, fastClockMutations)
}
