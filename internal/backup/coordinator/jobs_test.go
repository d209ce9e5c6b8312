package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func requestBackup(control *wire.BackupControl, url string, isFull bool, age int64, canQueue bool) *wire.BackupJobRecord {
	requested := MakeJob(control, 1, &keelsonv1.BackupLocation{Url: url}, 0)
	requested.Full = isFull
	return RequestBackup(control, requested, age, canQueue)
}

func setSchedule(control *wire.BackupControl, url string, keepSeconds uint64) {
	schedule := &keelsonv1.SetBackupScheduleRequest{Location: &keelsonv1.BackupLocation{Url: url}, IntervalSeconds: 1, KeepSeconds: keepSeconds}
	SetSchedule(control, schedule, 0, 1)
}

func TestRequestJoinsNextJob(t *testing.T) {
	control := &wire.BackupControl{}
	running, queued := requestBackup(control, "a", false, 0, true), requestBackup(control, "a", false, 0, true)
	testutil.RequireValue(t, "the numbers", fmt.Sprint(running.Job.Number, queued.Job.Number, queued.Job.Queued), "1 2 true")
	testutil.RequireValue(t, "the job of a third request", requestBackup(control, "a", true, 0, true), queued)
	testutil.RequireValue(t, "the job of another URL", requestBackup(control, "b", false, 0, true), nil)
	running.Checkpoint = &wire.ObjectReference{}
	EndJob(running, "failure")
	StartDueJob(control, 1, 0)
	testutil.RequireValue(t, "the running job", FindRunningJob(control), queued)
	testutil.RequireValue(t, "its state", fmt.Sprint(queued.Full, queued.Job.Queued, queued.Checkpoint != nil), "true false true")
}

func TestRequestJoinsRunningJobWithoutQueue(t *testing.T) {
	control := &wire.BackupControl{}
	running := requestBackup(control, "a", false, 0, false)
	testutil.RequireValue(t, "the job of a full backup", requestBackup(control, "a", true, 0, false), nil)
	testutil.RequireValue(t, "the job of another URL", requestBackup(control, "b", false, 0, false), nil)
	testutil.RequireValue(t, "the job", requestBackup(control, "a", false, 0, false), running)
	testutil.RequireValue(t, "needs_cut", running.NeedsCut, true)
	running.Summary = &wire.BackupSummary{}
	testutil.RequireValue(t, "the job after the cut", requestBackup(control, "a", false, 0, false), nil)
}

// Each job outlasts the interval, and a request arrives during each.
func TestRequestsAndScheduleDoNotStarveEachOther(t *testing.T) {
	for url, expected := range map[string]string{"a": "a60 a60 a60 a60 ", "b": "a60 b0 a60 b0 "} {
		control, jobs := &wire.BackupControl{}, ""
		setSchedule(control, "a", 60)
		for age := int64(1e6); age < 9e6; age += 2e6 {
			StartDueJob(control, 1, age)
			running := FindRunningJob(control)
			jobs += fmt.Sprint(running.Job.Url, running.KeepSeconds, " ")
			requestBackup(control, url, false, age+1e6, true)
			EndJob(running, "")
		}
		testutil.RequireValue(t, "the URL and keep_seconds of each job", jobs, expected)
	}
}

func TestRunningJobDeletesOnlyWhatAllSchedulesAllow(t *testing.T) {
	control := &wire.BackupControl{}
	setSchedule(control, "a", 60)
	StartDueJob(control, 1, 1)
	for _, step := range []struct {
		url                          string
		keepSeconds, expectedSeconds uint64
	}{{"a", 10, 60}, {"a", 90, 90}, {"b", 90, 0}, {"a", 10, 0}} {
		setSchedule(control, step.url, step.keepSeconds)
		testutil.RequireValue(t, fmt.Sprint(step), FindRunningJob(control).KeepSeconds, step.expectedSeconds)
	}
}

func TestSilentRunnerIsReplacedDespiteShortTerms(t *testing.T) {
	record := &wire.BackupJobRecord{}
	testutil.RequireValue(t, "the delay of the first runner", ReplaceRunner(record, 0, 1), 0)
	for elapsed := time.Duration(0); elapsed <= RunnerTimeout; elapsed += time.Second {
		testutil.RequireValue(t, "the delay", ReplaceRunner(record, (time.Hour+elapsed).Microseconds(), 2), RunnerTimeout-elapsed)
		testutil.RequireValue(t, "whether the first runner is fenced", record.RunnerToken != 1, elapsed == RunnerTimeout)
	}
	record.TakeoverAge = new((2 * time.Hour).Microseconds())
	testutil.RequireValue(t, "the delay after a release", ReplaceRunner(record, *record.TakeoverAge, 3), 0)
}

func TestHorizonEndsBeforeLaterCallIsEvicted(t *testing.T) {
	control := &wire.BackupControl{}
	for hash := uint64(1); hash < maxCallCount+3; hash++ {
		RecordCall(control, &wire.BackupCall{Hash: hash})
		testutil.RequireValue(t, "the horizon before all calls", HasCallsAfter(control, 0), hash < maxCallCount)
		testutil.RequireValue(t, "the horizon after call 1", HasCallsAfter(control, 1), hash <= maxCallCount)
	}
}

// Each restart omits 20 hours from the age. The cluster's time then steps back, and forward again by less.
func TestScheduleCountsTimeThatAgeOmits(t *testing.T) {
	const hour = int64(time.Hour / time.Microsecond)
	control := &wire.BackupControl{}
	SetSchedule(control, &keelsonv1.SetBackupScheduleRequest{Location: &keelsonv1.BackupLocation{}, IntervalSeconds: 24 * 60 * 60}, 0, 1)
	for index, step := range []struct {
		time          int64
		expectedCount int
	}{{500 * hour, 1}, {520 * hour, 1}, {540 * hour, 2}, {100 * hour, 2}, {120 * hour, 2}, {140 * hour, 3}} {
		AdvanceSchedule(control, Instant{Age: 1, Time: step.time})
		if StartDueJob(control, 1, 1); FindRunningJob(control) != nil {
			EndJob(FindRunningJob(control), "")
		}
		testutil.RequireValue(t, fmt.Sprint("the job count after step ", index), len(control.Jobs), step.expectedCount)
	}
	testutil.RequireValue(t, "the hours without a stored backup", (1-control.ProtectedAge)/hour, 80)
}
