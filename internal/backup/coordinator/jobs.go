// Package coordinator holds the decisions of a table's backups: which job runs, who may write to a repository, which
// objects a job reads, and which backups expire. It performs no I/O. Ages and times are in microseconds.
package coordinator

import (
	"fmt"
	"slices"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// RunnerTimeout is the time without a renewal after which a coordinator replaces the runner of an earlier term.
	RunnerTimeout = 5 * time.Second
	maxJobCount   = 8
	// maxCallCount bounds wire.BackupControl.Calls.
	maxCallCount = 4096
)

func convertSeconds(seconds uint64) int64 { return int64(seconds) * time.Second.Microseconds() }

// FindRunningJob returns nil if there is none.
func FindRunningJob(control *wire.BackupControl) *wire.BackupJobRecord {
	count := len(control.Jobs)
	if count > 0 && control.Jobs[count-1].Job.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_RUNNING {
		return control.Jobs[count-1]
	}
	return nil
}

// ListJobs includes the queued job.
func ListJobs(control *wire.BackupControl) []*wire.BackupJobRecord {
	if control.QueuedJob == nil {
		return control.Jobs
	}
	return append(slices.Clip(control.Jobs), control.QueuedJob)
}

// UsesRepository compares the URL too, because a copy of a repository has the ID of the original.
func UsesRepository(record *wire.BackupJobRecord, url string, repositoryID uint64) bool {
	return record.RepositoryId == repositoryID && record.Job.Url == url
}

// FindSchedule returns nil unless the table has a schedule for the repository of record.
func FindSchedule(control *wire.BackupControl, record *wire.BackupJobRecord) *keelsonv1.SetBackupScheduleRequest {
	if UsesRepository(record, control.Schedule.GetLocation().GetUrl(), control.ScheduleRepositoryId) {
		return control.Schedule
	}
	return nil
}

// MakeJob returns a record with the next number, for StartJob or RequestBackup.
func MakeJob(
	control *wire.BackupControl, tableID uint64, location *keelsonv1.BackupLocation, repositoryID uint64,
) *wire.BackupJobRecord {
	job := &keelsonv1.BackupJob{
		TableId: fmt.Sprintf("%010x", tableID), Number: 1, Url: location.GetUrl(),
		State: keelsonv1.BackupJobState_BACKUP_JOB_STATE_RUNNING,
	}
	if count := len(control.Jobs); count > 0 {
		job.Number += control.Jobs[count-1].Job.Number
	}
	return &wire.BackupJobRecord{Job: job, Location: location, RepositoryId: repositoryID}
}

// StartJob gives record the checkpoint of the previous job in its repository, if that has failed.
func StartJob(control *wire.BackupControl, record *wire.BackupJobRecord) {
	for _, earlier := range control.Jobs {
		if UsesRepository(earlier, record.Job.Url, record.RepositoryId) {
			record.Checkpoint, record.ParentSequence = earlier.Checkpoint, earlier.ParentSequence
			record.PrecedingSequence = earlier.PrecedingSequence
		}
	}
	control.Jobs = append(control.Jobs[max(len(control.Jobs)+1-maxJobCount, 0):], record)
	control.QueuedJob, record.Job.Queued = nil, false
}

// EndJob takes an empty failure for a success.
func EndJob(record *wire.BackupJobRecord, failure string) {
	if record.Summary != nil {
		// The backup may exist, and its retention may delete the checkpoint's objects.
		record.Checkpoint, record.PrecedingSequence = nil, nil
	}
	record.Location, record.Summary = nil, nil
	record.Job.State, record.Job.Error = keelsonv1.BackupJobState_BACKUP_JOB_STATE_FAILED, failure
	if failure == "" {
		record.Job.State, record.Job.Progress = keelsonv1.BackupJobState_BACKUP_JOB_STATE_SUCCEEDED, 1
	}
}

// AdvanceSchedule counts the time that the age has omitted since the last call: an outage, and the idle time before a restart.
// A wrong step forward of the cluster's time thus starts one backup early, and a step back delays none.
func AdvanceSchedule(control *wire.BackupControl, now Instant) {
	lag := now.Time - now.Age
	if control.Schedule == nil || control.AgeLag != nil && max(lag-*control.AgeLag, *control.AgeLag-lag) < time.Second.Microseconds() {
		return
	}
	if control.AgeLag != nil {
		omitted := max(lag-*control.AgeLag, 0)
		control.DueAge, control.ProtectedAge = control.DueAge-omitted, control.ProtectedAge-omitted
	}
	control.AgeLag = &lag
}

// StartDueJob starts the queued job, or else a scheduled one, unless a job is running. A queued job also does the work
// of a due schedule for its repository.
func StartDueJob(control *wire.BackupControl, tableID uint64, age int64) {
	record, schedule := control.QueuedJob, control.Schedule
	isDue := schedule != nil && age >= control.DueAge
	if FindRunningJob(control) != nil || record == nil && !isDue {
		return
	}
	if record == nil {
		record = MakeJob(control, tableID, schedule.Location, control.ScheduleRepositoryId)
		record.IntervalSeconds = schedule.IntervalSeconds
	}
	if StartJob(control, record); isDue && FindSchedule(control, record) != nil {
		record.KeepSeconds, record.StartAge = max(record.KeepSeconds, schedule.KeepSeconds), age
		control.DueAge = age + convertSeconds(schedule.IntervalSeconds)
	}
}

// RequestBackup returns the job that serves requested, a result of MakeJob, or nil if the request must be repeated later.
// A running job may have read an object before the request, so the request joins the next one. Cluster version 4 cannot
// store that one: if canQueue is false, the running job takes another cut.
func RequestBackup(
	control *wire.BackupControl, requested *wire.BackupJobRecord, age int64, canQueue bool,
) *wire.BackupJobRecord {
	running, joined := FindRunningJob(control), control.QueuedJob
	// Requests for other repositories alternate with the schedule.
	delaysSchedule := control.Schedule != nil && age >= control.DueAge && FindSchedule(control, requested) == nil &&
		running != nil && FindSchedule(control, running) == nil
	switch {
	case joined != nil:
	case running == nil:
		StartJob(control, requested)
		return requested
	case !canQueue && running.Summary == nil && !running.Job.Restore && (running.Full || !requested.Full):
		joined = running
	case canQueue && !delaysSchedule:
		control.QueuedJob, requested.Job.Queued = requested, true
		return requested
	}
	if joined == nil || !UsesRepository(joined, requested.Job.Url, requested.RepositoryId) {
		return nil
	}
	joined.NeedsCut, joined.KeepSeconds = joined == running, max(joined.KeepSeconds, requested.KeepSeconds)
	joined.Full, joined.Verify = joined.Full || requested.Full, joined.Verify || requested.Verify
	return joined
}

// SetSchedule removes the schedule if that has no location.
func SetSchedule(control *wire.BackupControl, schedule *keelsonv1.SetBackupScheduleRequest, repositoryID uint64, age int64) {
	control.Schedule, control.ScheduleRepositoryId, control.DueAge, control.ProtectedAge = schedule, repositoryID, age, age
	control.IsScheduleLost, control.IsScrubOverdue, control.AgeLag = false, false, nil
	if schedule.Location == nil {
		control.Schedule = nil
	}
	// A job of the earlier schedule deletes only what both schedules allow.
	if record := FindRunningJob(control); record.GetStartAge() != 0 && record.KeepSeconds != 0 {
		record.KeepSeconds = max(record.KeepSeconds, schedule.KeepSeconds)
		if FindSchedule(control, record) == nil {
			record.KeepSeconds = 0
		}
	}
}

// ReplaceRunner gives record to the runner with token and returns 0, or else returns the time after which it may try again.
func ReplaceRunner(record *wire.BackupJobRecord, age int64, token uint64) time.Duration {
	if record.RunnerToken != 0 {
		// The deadline is stored, because every term may be shorter than RunnerTimeout.
		if limit := age + RunnerTimeout.Microseconds(); record.TakeoverAge == nil || *record.TakeoverAge > limit {
			record.TakeoverAge = &limit
		}
		if age < *record.TakeoverAge {
			return time.Duration(*record.TakeoverAge-age) * time.Microsecond
		}
	}
	record.RunnerToken, record.TakeoverAge = token, nil
	return 0
}

// RecordCall remembers an admin call that has taken effect.
func RecordCall(control *wire.BackupControl, call *wire.BackupCall) {
	control.Calls = append(control.Calls[max(len(control.Calls)+1-maxCallCount, 0):], call)
}

// FindCall returns nil if the call with hash is not recorded.
func FindCall(control *wire.BackupControl, hash uint64) *wire.BackupCall {
	if index := slices.IndexFunc(control.Calls, func(call *wire.BackupCall) bool { return call.Hash == hash }); index >= 0 {
		return control.Calls[index]
	}
	return nil
}

// HasCallsAfter reports whether control still has every call that has followed the one with hash, or all calls if that is 0.
func HasCallsAfter(control *wire.BackupControl, hash uint64) bool {
	return FindCall(control, hash) != nil || hash == 0 && len(control.Calls) < maxCallCount
}
