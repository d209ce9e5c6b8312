package backupserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/coordinator"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A paused node can execute an attempt of an admin call long after another attempt has succeeded. So the control record lists
// the calls that it has applied, and every attempt has the table ID and the latest call from before the first one.

const cleanupFailurePrefix = "the job is complete, but its cleanup has failed: "

// updateControl atomically changes the control record of partition 0, and returns the result. change runs in the shard.
func (t *term) updateControl(change func(control *wire.BackupControl) error) (*wire.BackupControl, error) {
	control := &wire.BackupControl{}
	return control, t.updateRecord(keys.KindBackupControl, func(stored []byte) ([]byte, error) {
		if err := control.UnmarshalVT(stored); err != nil {
			return nil, err
		}
		// Every forced recovery records a fork, unless it starts the partition without any entry.
		configuration := t.primary.GetConfiguration()
		if len(stored) == 0 && configuration.RecoveryCount > configuration.Origin.GetRecoveryCount() && len(t.forks) == 0 {
			control.IsScheduleLost = true
		}
		coordinator.DiscardCopiedTokens(control, configuration.SuspectedNumber)
		if err := change(control); err != nil {
			return nil, err
		}
		return control.MarshalVT()
	})
}

// controlCall is an admin call that has reached partition 0. Its methods run in the shard.
type controlCall struct {
	*scheduler
	control *wire.BackupControl
	task    *wire.BackupTask
}

func (s *scheduler) serveControlCall(ctx context.Context, task *wire.BackupTask) ([]byte, error) {
	request, err := decodeTableRequest(task.AdminMethod, task.AdminBody)
	if err != nil {
		return nil, err
	}
	var body []byte
	control, err := s.updateControl(func(control *wire.BackupControl) error {
		call := controlCall{s, control, task}
		response, err := call.executeOnce(request)
		if err == nil {
			body = mustMarshal(response)
		}
		return err
	})
	if err == nil && !wire.IsReadOnlyMethod(task.AdminMethod) {
		s.handleControlChange(control)
	}
	if _, isSchedule := request.(*keelsonv1.SetBackupScheduleRequest); err == nil && isSchedule && control.DeletedBackupId != "" {
		err = s.completeDeletion(ctx, control.DeletedBackupUrl, control.DeletedBackupId)
	}
	return body, err
}

// completeDeletion deletes a summary that a runner may be deleting, so that the runner's late request changes nothing.
func (s *scheduler) completeDeletion(ctx context.Context, url, deletedID string) error {
	backupID, _ := repository.ParseBackupID(deletedID) // The runner has formatted it.
	target, err := s.service.openRepository(ctx, &keelsonv1.BackupLocation{Url: url}, false)
	if err == nil {
		_, err = target.DeleteUnpinnedSummary(ctx, backupID)
	}
	_, commitErr := s.updateControl(func(control *wire.BackupControl) error {
		if control.DeletedBackupId == deletedID {
			control.DeletedBackupId, control.DeletedBackupUrl = "", ""
		}
		return nil
	})
	if err != nil {
		return repository.NewError(client.ErrConditionFailed,
			"the schedule is changed, but the deletion of the expired backup %s may still end: %v", backupID, err)
	}
	return commitErr
}

// executeOnce answers every attempt of a call with the present state of the job on which the first one has acted.
func (c controlCall) executeOnce(request tableRequest) (repository.Message, error) {
	changing, isChanging := request.(interface {
		GetHorizon() *keelsonv1.BackupHorizon
	})
	if !isChanging {
		return c.getStatus(), nil
	}
	recorded := coordinator.FindCall(c.control, c.task.CallHash)
	if recorded == nil {
		record, err := c.applyRequest(request, changing.GetHorizon())
		if err != nil {
			return nil, err
		}
		if recorded = (&wire.BackupCall{Hash: c.task.CallHash, JobNumber: record.GetJob().GetNumber()}); recorded.Hash != 0 {
			coordinator.RecordCall(c.control, recorded)
		}
	}
	var job *keelsonv1.BackupJob
	for _, record := range coordinator.ListJobs(c.control) {
		if record.Job.Number == recorded.JobNumber {
			job = record.Job
		}
	}
	if schedule, isSchedule := request.(*keelsonv1.SetBackupScheduleRequest); isSchedule {
		return &keelsonv1.SetBackupScheduleResponse{Schedule: describeSchedule(schedule)}, nil
	} else if job == nil && recorded.JobNumber != 0 {
		return nil, repository.NewError(client.ErrConditionFailed,
			"an earlier attempt of this call has acted on job %d, which table %q no longer lists", recorded.JobNumber, c.table.Name)
	}
	switch request.(type) {
	case *keelsonv1.CreateBackupRequest:
		return &keelsonv1.CreateBackupResponse{Job: job}, nil
	case *keelsonv1.RestoreBackupRequest:
		return &keelsonv1.RestoreBackupResponse{Table: c.table.Name, Job: job}, nil
	default:
		return &keelsonv1.CancelBackupResponse{Job: job}, nil
	}
}

// applyRequest returns the job on which it has acted, or nil. Clients of release 0.4.0 send no horizon.
func (c controlCall) applyRequest(request tableRequest, horizon *keelsonv1.BackupHorizon) (*wire.BackupJobRecord, error) {
	isInHorizon := horizon == nil || slices.Contains(horizon.TableIds, c.table.Id)
	restore, isRestore := request.(*keelsonv1.RestoreBackupRequest)
	_, isCancel := request.(*keelsonv1.CancelBackupRequest)
	switch {
	case isRestore:
		return c.startRestore(restore, isInHorizon)
	case !isInHorizon:
		return nil, repository.NewError(client.ErrNotFound, "table %q has been created since this call began", c.table.Name)
	case horizon != nil && !coordinator.HasCallsAfter(c.control, horizon.LastCallHash):
		return nil, repository.NewError(errOutcomeUnknown, "table %q no longer lists all calls since this one began", c.table.Name)
	case isCancel:
		return c.cancelJobs(), nil
	case c.table.Settings.GetRestoring():
		return nil, repository.NewError(client.ErrConditionFailed, "the restore of table %q is not complete", c.table.Name)
	}
	creation, _ := request.(*keelsonv1.CreateBackupRequest)
	schedule, _ := request.(*keelsonv1.SetBackupScheduleRequest)
	if (creation.GetVerify() || schedule.GetVerifyIntervalSeconds() != 0) && !c.service.hasVersion5() {
		return nil, repository.NewError(client.ErrConditionFailed,
			"--verify and --verify-every need cluster version 5; run `keelson cluster finalize-upgrade`")
	}
	age := int64(c.primary.GetAge())
	if schedule != nil {
		schedule.Horizon = nil
		coordinator.SetSchedule(c.control, schedule, c.task.RepositoryId, age)
		return nil, nil
	}
	coordinator.StartDueJob(c.control, c.table.Id, age)
	requested := coordinator.MakeJob(c.control, c.table.Id, creation.Location, c.task.RepositoryId)
	requested.Full, requested.Verify, requested.KeepSeconds = creation.Full, creation.Verify, creation.KeepSeconds
	if record := coordinator.RequestBackup(c.control, requested, age, c.service.hasVersion5()); record != nil {
		return record, nil
	}
	return nil, fmt.Errorf("other backups of table %q are running or due; see `keelson backup status`", c.table.Name)
}

// startRestore joins or resumes an earlier job. The table's origin names the backup.
func (c controlCall) startRestore(request *keelsonv1.RestoreBackupRequest, mayResume bool) (*wire.BackupJobRecord, error) {
	record := coordinator.FindRunningJob(c.control)
	switch {
	case !c.table.Settings.GetRestoring() || record == nil && len(c.control.Jobs) > 0 && !mayResume:
		return nil, makeExistenceError(c.table.Name)
	case record == nil:
		record = coordinator.MakeJob(c.control, c.table.Id, request.Location, c.task.RepositoryId)
		record.Job.Restore, record.Job.BackupId = true, c.table.Settings.GetOrigin().GetBackupId()
		coordinator.StartJob(c.control, record)
	case !coordinator.UsesRepository(record, request.Location.GetUrl(), c.task.RepositoryId):
		return nil, repository.NewError(client.ErrAlreadyExists,
			"table %q is being restored from %s; `keelson backup cancel` stops that job", c.table.Name, record.Job.Url)
	}
	return record, nil
}

// cancelJobs returns the last job that it has ended, or nil.
func (c controlCall) cancelJobs() (record *wire.BackupJobRecord) {
	const failure = "it was cancelled"
	if record = coordinator.FindRunningJob(c.control); record != nil {
		coordinator.EndJob(record, failure)
	}
	if c.control.QueuedJob != nil {
		record = c.control.QueuedJob
		coordinator.StartJob(c.control, record)
		coordinator.EndJob(record, failure)
	}
	return record
}

func describeSchedule(schedule *keelsonv1.SetBackupScheduleRequest) *keelsonv1.BackupSchedule {
	if schedule.GetLocation() == nil {
		return nil
	}
	return &keelsonv1.BackupSchedule{
		Url: schedule.Location.Url, IntervalSeconds: schedule.IntervalSeconds, KeepSeconds: schedule.KeepSeconds,
		Encrypted:             len(schedule.Location.EncryptionKey) > 0,
		VerifyIntervalSeconds: cmp.Or(schedule.VerifyIntervalSeconds, uint64(coordinator.DefaultVerifyInterval/time.Second)),
	}
}

// findPinnedRestore returns the job of a complete restore that has ended before it had deleted its pin, or nil. A job can
// also fail or be cancelled after the manager has let its table serve.
func (s *scheduler) findPinnedRestore(control *wire.BackupControl) *wire.BackupJobRecord {
	for _, record := range slices.Backward(control.Jobs) {
		if record.Job.Restore {
			if record.Job.Error != "" && record != coordinator.FindRunningJob(control) && !s.table.Settings.GetRestoring() {
				return record
			}
			break
		}
	}
	return nil
}

func (c controlCall) getStatus() *keelsonv1.GetBackupStatusResponse {
	response := &keelsonv1.GetBackupStatusResponse{
		Schedule: describeSchedule(c.control.Schedule), Horizon: &keelsonv1.BackupHorizon{TableIds: []uint64{c.table.Id}},
	}
	if count := len(c.control.Calls); count > 0 {
		response.Horizon.LastCallHash = c.control.Calls[count-1].Hash
	}
	for _, record := range coordinator.ListJobs(c.control) {
		described := proto.CloneOf(record.Job)
		if record == c.findPinnedRestore(c.control) && described.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_FAILED {
			described.State, described.Progress = keelsonv1.BackupJobState_BACKUP_JOB_STATE_SUCCEEDED, 1
			described.Error = cleanupFailurePrefix + described.Error
		}
		if running := c.runningJob.Load(); running != nil && running.number == described.Number &&
			record == coordinator.FindRunningJob(c.control) {
			running.describeProgress(described)
		}
		response.Jobs = append(response.Jobs, described)
	}
	return response
}
