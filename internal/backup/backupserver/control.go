package backupserver

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// This file holds the changes of a table's wire.BackupControl.

const (
	maxJobCount          = 8
	cleanupFailurePrefix = "the job is complete, but its cleanup has failed: "
	// preemptionDelay is the time after which a scheduled job yields to a request that cannot join it. The jobs of a large
	// table follow each other without a pause.
	preemptionDelay = 5 * time.Second
)

// updateControl atomically changes the control record of partition 0, and returns the result. change runs in the shard.
func (t *term) updateControl(change func(control *wire.BackupControl) error) (*wire.BackupControl, error) {
	control := &wire.BackupControl{}
	return control, t.updateRecord(keys.KindBackupControl, func(stored []byte) ([]byte, error) {
		if err := control.UnmarshalVT(stored); err != nil {
			return nil, err
		}
		if len(stored) == 0 && t.hasRestartedEmpty() {
			control.IsScheduleLost = true
		}
		if err := change(control); err != nil {
			return nil, err
		}
		return control.MarshalVT()
	})
}

// hasRestartedEmpty reports whether a forced recovery has started the partition without any entry. Every other one
// records a fork. It runs in the shard.
func (t *term) hasRestartedEmpty() bool {
	return t.primary.GetConfiguration().RecoveryCount > 0 && len(t.forks) == 0
}

// findRunningJob returns nil if there is none.
func findRunningJob(control *wire.BackupControl) *wire.BackupJobRecord {
	count := len(control.Jobs)
	if count > 0 && control.Jobs[count-1].Job.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_RUNNING {
		return control.Jobs[count-1]
	}
	return nil
}

// usesRepository compares the URL too, because a copy of a repository has the ID of the original.
func usesRepository(record *wire.BackupJobRecord, location *keelsonv1.BackupLocation, repositoryID uint64) bool {
	return record.RepositoryId == repositoryID && record.Job.Url == location.GetUrl()
}

// addJob starts a job. It takes over the checkpoint of the previous job in its repository, if that has failed.
func (t *term) addJob(control *wire.BackupControl, location *keelsonv1.BackupLocation, repositoryID uint64) *wire.BackupJobRecord {
	added := &wire.BackupJobRecord{
		Location: location, RepositoryId: repositoryID,
		Job: &keelsonv1.BackupJob{
			TableId: fmt.Sprintf("%010x", t.table.Id), Number: 1, Url: location.GetUrl(), State: keelsonv1.BackupJobState_BACKUP_JOB_STATE_RUNNING,
		},
	}
	for _, earlier := range control.Jobs {
		added.Job.Number = earlier.Job.Number + 1
		if usesRepository(earlier, location, repositoryID) {
			added.Checkpoint, added.ParentSequence = earlier.Checkpoint, earlier.ParentSequence
			added.PrecedingSequence = earlier.PrecedingSequence
		}
	}
	control.Jobs = append(control.Jobs[max(len(control.Jobs)+1-maxJobCount, 0):], added)
	return added
}

// endJob takes an empty failure for a success.
func endJob(record *wire.BackupJobRecord, failure string) {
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

// startNextBackup continues a job after its intermediate backup, which becomes the parent.
func startNextBackup(record *wire.BackupJobRecord) {
	record.Checkpoint, record.PrecedingSequence, record.Summary, record.IsIntermediate = nil, nil, nil, false
	record.Job.BackupId, record.Job.TransferredBytes = "", 0
}

func convertSeconds(seconds uint64) time.Duration { return time.Duration(seconds) * time.Second }

// startScheduledJob returns the time until the schedule is due again.
func (t *term) startScheduledJob(control *wire.BackupControl, age int64) time.Duration {
	if schedule := control.Schedule; schedule != nil && age >= control.DueAge && findRunningJob(control) == nil {
		record := t.addJob(control, schedule.Location, control.ScheduleRepositoryId)
		record.KeepSeconds, record.IntervalSeconds, record.StartAge = schedule.KeepSeconds, schedule.IntervalSeconds, age
		control.DueAge = age + convertSeconds(schedule.IntervalSeconds).Microseconds()
	}
	return time.Duration(control.DueAge-age) * time.Microsecond
}

// controlCall is an admin call that has reached partition 0. Its methods run in the shard.
type controlCall struct {
	*coordinator
	control      *wire.BackupControl
	repositoryID uint64
}

func (t *term) findCoordinator() (*coordinator, error) {
	stored, found := t.service.coordinators.Load(t.partitionID.GetTable())
	if !found {
		return nil, partition.ErrPrimaryStopped
	}
	return stored.(*coordinator), nil // The map holds no other type.
}

func (c *coordinator) serveControlCall(request *wire.BackupTask) (body []byte, _ error) {
	control, err := c.updateControl(func(control *wire.BackupControl) (err error) {
		call := controlCall{c, control, request.RepositoryId}
		if index := slices.IndexFunc(control.Calls, func(recorded *wire.BackupCall) bool { return recorded.Hash == request.CallHash }); index >= 0 {
			body, err = call.repeatResponse(request, control.Calls[index])
			return err
		}
		running := findRunningJob(control)
		switch method := request.AdminMethod; {
		case method == "GetBackupStatus":
			body, err = invokeHandler(request.AdminBody, call.getStatus)
		case method == "CancelBackup":
			body, err = invokeHandler(request.AdminBody, call.cancelJob)
		case method == "RestoreBackup":
			body, err = invokeHandler(request.AdminBody, call.startRestore)
		case c.table.Settings.GetRestoring():
			err = repository.NewError(client.ErrConditionFailed, "the restore of table %q is not complete", c.table.Name)
		case method == "CreateBackup":
			body, err = invokeHandler(request.AdminBody, call.startBackup)
		case method == "SetBackupSchedule":
			body, err = invokeHandler(request.AdminBody, call.setSchedule)
		default:
			err = makeUnknownMethodError(method)
		}
		call.recordCall(request.CallHash, cmp.Or(findRunningJob(control), running))
		return err
	})
	if err == nil && request.AdminMethod != "GetBackupStatus" {
		c.handleControlChange(control)
	}
	return body, err
}

func (c controlCall) startBackup(request *keelsonv1.CreateBackupRequest) (*keelsonv1.CreateBackupResponse, error) {
	record := findRunningJob(c.control)
	switch {
	case record == nil:
	case record.Summary != nil || record.Job.Restore:
		return nil, fmt.Errorf("job %d of table %q is ending", record.Job.Number, c.table.Name)
	case !usesRepository(record, request.Location, c.repositoryID) || request.Full && !record.Full:
		age := int64(c.primary.GetAge())
		running := c.runningJob.Load()
		if !isPreemptible(c.control, record, age, running != nil && running.retriedError.Load() != nil) {
			return nil, fmt.Errorf("another backup of table %q is running, to %s", c.table.Name, record.Job.Url)
		}
		endJob(record, "a requested backup has preempted it; the schedule's next job resumes it")
		record, c.control.DueAge = nil, age
	}
	if record == nil {
		record = c.addJob(c.control, request.Location, c.repositoryID)
		record.Full = request.Full
	}
	record.NeedsCut, record.IntervalSeconds, record.KeepSeconds = true, 0, max(record.KeepSeconds, request.KeepSeconds)
	return &keelsonv1.CreateBackupResponse{Job: record.Job}, nil
}

// isPreemptible reports whether the job with record yields to a request. If a backup is due, the job first stores one,
// unless it isRetrying an operation.
func isPreemptible(control *wire.BackupControl, record *wire.BackupJobRecord, age int64, isRetrying bool) bool {
	return record.IntervalSeconds != 0 && age >= record.StartAge+preemptionDelay.Microseconds() &&
		(isRetrying || control.ProtectedAge > record.StartAge || !isIntermediateBackupDue(control, record, age, 0))
}

// startRestore joins or resumes an earlier job. The table's origin names the backup.
func (c controlCall) startRestore(request *keelsonv1.RestoreBackupRequest) (*keelsonv1.RestoreBackupResponse, error) {
	record := findRunningJob(c.control)
	if record == nil {
		record = c.addJob(c.control, request.Location, c.repositoryID)
		record.Job.Restore, record.Job.BackupId = true, c.table.Settings.GetOrigin().GetBackupId()
		c.control.RestoreTime = int64(c.primary.ReadClock().Time)
	} else if !usesRepository(record, request.Location, c.repositoryID) {
		return nil, repository.NewError(client.ErrAlreadyExists,
			"table %q is being restored from %s; `keelson backup cancel` stops that job", c.table.Name, record.Job.Url)
	}
	return &keelsonv1.RestoreBackupResponse{Table: c.table.Name, Job: record.Job}, nil
}

func (c controlCall) setSchedule(request *keelsonv1.SetBackupScheduleRequest) (*keelsonv1.SetBackupScheduleResponse, error) {
	age := int64(c.primary.GetAge())
	c.control.Schedule, c.control.ScheduleRepositoryId, c.control.DueAge, c.control.ProtectedAge = request, c.repositoryID, age, age
	c.control.IsScheduleLost = false
	if request.Location == nil {
		c.control.Schedule = nil
	}
	// A job of the earlier schedule deletes only what both schedules allow.
	if record := findRunningJob(c.control); record.GetIntervalSeconds() != 0 || record.GetStartAge() != 0 {
		record.KeepSeconds = max(record.KeepSeconds, request.KeepSeconds)
		if !usesRepository(record, request.Location, c.repositoryID) {
			record.KeepSeconds = 0
		}
	}
	return &keelsonv1.SetBackupScheduleResponse{Schedule: describeSchedule(c.control.Schedule)}, nil
}

func describeSchedule(schedule *keelsonv1.SetBackupScheduleRequest) *keelsonv1.BackupSchedule {
	if schedule.GetLocation() == nil {
		return nil
	}
	return &keelsonv1.BackupSchedule{
		Url: schedule.Location.Url, IntervalSeconds: schedule.IntervalSeconds, KeepSeconds: schedule.KeepSeconds,
		Encrypted: len(schedule.Location.EncryptionKey) > 0,
	}
}

func (c controlCall) getStatus(*keelsonv1.GetBackupStatusRequest) (*keelsonv1.GetBackupStatusResponse, error) {
	response := &keelsonv1.GetBackupStatusResponse{Schedule: describeSchedule(c.control.Schedule)}
	for index, record := range c.control.Jobs {
		described := proto.CloneOf(record.Job)
		// A job can fail or be cancelled after the manager has let its table serve.
		isLastRestore := described.Restore && (index+1 == len(c.control.Jobs) || !c.control.Jobs[index+1].Job.Restore)
		if isLastRestore && !c.table.Settings.GetRestoring() && described.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_FAILED {
			described.State, described.Progress = keelsonv1.BackupJobState_BACKUP_JOB_STATE_SUCCEEDED, 1
			described.Error = cleanupFailurePrefix + described.Error
		}
		if running := c.runningJob.Load(); running != nil && running.number == described.Number &&
			record == findRunningJob(c.control) {
			running.describeProgress(described)
		}
		response.Jobs = append(response.Jobs, described)
	}
	return response, nil
}

func (c controlCall) cancelJob(*keelsonv1.CancelBackupRequest) (*keelsonv1.CancelBackupResponse, error) {
	record := findRunningJob(c.control)
	if record != nil {
		endJob(record, "it was cancelled")
	}
	return &keelsonv1.CancelBackupResponse{Job: record.GetJob()}, nil
}
