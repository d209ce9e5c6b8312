package backupserver

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/coordinator"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// tasksPerNode exceeds a node's transfer slots, so that none is idle between two tasks.
	tasksPerNode = 12
	retryDelay   = time.Second
	// A job fails when the tasks of one partition have failed for retryTimeout.
	retryTimeout = 2 * time.Minute
	// overdueDelay is the time beyond a schedule's interval after which the status warns.
	overdueDelay = time.Minute
	// A pin that its job has left is deleted within unpinTimeout, or else again after unpinRetryDelay.
	unpinTimeout, unpinRetryDelay = 10 * time.Second, time.Minute
)

// scheduler runs the jobs of one table, during one term of its partition 0.
type scheduler struct {
	*term
	termContext context.Context
	stop        context.CancelFunc
	signal      wait.Signal
	runningJob  atomic.Pointer[job]
	warnings    atomic.Pointer[[]overdueWarning]
}

type overdueWarning struct {
	text      string
	startTime time.Time
}

// StartPrimary runs in the shard of a primary that has started to serve.
func (s *Service) StartPrimary(primary *replica.Primary) {
	if keys.GetHash(primary.GetRange().Start) == 0 {
		ctx, stop := context.WithCancel(context.Background())
		started := &scheduler{term: s.newTerm(primary), termContext: ctx, stop: stop, signal: wait.NewSignal()}
		started.warnings.Store(new([]overdueWarning))
		s.schedulers.Store(primary.GetID(), started)
		go started.runJobs(ctx)
	}
}

// StopPrimary runs in the shard of a primary that has stopped.
func (s *Service) StopPrimary(partitionID id.Partition) {
	if stored, found := s.schedulers.LoadAndDelete(partitionID); found {
		stored.(*scheduler).stop()
	}
}

// ListWarnings names the schedules that are overdue. It does not block.
func (s *Service) ListWarnings() (warnings []string) {
	for _, stored := range s.schedulers.Range {
		for _, warning := range *stored.(*scheduler).warnings.Load() {
			if time.Now().After(warning.startTime) {
				warnings = append(warnings, warning.text)
			}
		}
	}
	slices.Sort(warnings)
	return warnings
}

func (s *scheduler) runJobs(ctx context.Context) {
	for ctx.Err() == nil {
		var delay, claimDelay time.Duration
		control, err := s.updateControl(func(control *wire.BackupControl) error {
			age, clock := int64(s.primary.GetAge()), s.primary.ReadClock()
			if clock.IsKnown && s.primary.GetClusterVersion() >= id.ClusterVersion6 {
				coordinator.AdvanceSchedule(control, coordinator.Instant{Age: age, Time: int64(clock.Time)})
			}
			coordinator.StartDueJob(control, s.table.Id, age)
			if record := coordinator.FindRunningJob(control); record != nil {
				claimDelay = coordinator.ReplaceRunner(record, age, makeRunnerToken())
			}
			if delay = time.Duration(control.DueAge-age) * time.Microsecond; !clock.IsKnown {
				delay = min(delay, retryDelay)
			}
			s.updateWarnings(control, age)
			return nil
		})
		hasPin := err == nil && !s.deleteRemainingPin(ctx, control)
		var due <-chan time.Time
		switch record := coordinator.FindRunningJob(control); {
		case err != nil:
			due = time.After(retryDelay)
		case claimDelay > 0:
			due = time.After(claimDelay)
		case record != nil:
			s.runJob(ctx, record)
			continue
		case hasPin && (control.Schedule == nil || delay > unpinRetryDelay):
			due = time.After(unpinRetryDelay)
		case control.Schedule != nil:
			due = time.After(delay)
		}
		select {
		case <-due:
		case <-s.signal:
		case <-ctx.Done():
		}
	}
}

// deleteRemainingPin reports whether the table's restore has left no pin.
func (s *scheduler) deleteRemainingPin(ctx context.Context, control *wire.BackupControl) bool {
	record := s.findPinnedRestore(control)
	if record == nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, unpinTimeout)
	defer cancel()
	source, err := s.service.openRepository(ctx, &keelsonv1.BackupLocation{Url: record.Job.Url}, false)
	if err != nil || source.UnpinBackup(ctx, s.getPin()) != nil {
		return false
	}
	_, err = s.updateControl(func(control *wire.BackupControl) error {
		if record := s.findPinnedRestore(control); record != nil {
			coordinator.EndJob(record, "")
		}
		return nil
	})
	return err == nil
}

// updateWarnings runs in the shard.
func (s *scheduler) updateWarnings(control *wire.BackupControl, age int64) {
	var warnings []overdueWarning
	addWarning := func(delay time.Duration, format string, arguments ...any) {
		warnings = append(warnings, overdueWarning{fmt.Sprintf(format, arguments...), time.Now().Add(delay)})
	}
	if control.Schedule != nil {
		limit := time.Duration(control.Schedule.IntervalSeconds)*time.Second + overdueDelay
		addWarning(limit-time.Duration(age-control.ProtectedAge)*time.Microsecond,
			"table %q has no backup from the last %v; see `keelson backup status --table %[1]s`", s.table.Name, limit)
	} else if control.IsScheduleLost {
		addWarning(0, "table %q has lost its backup schedule, if it had one; "+
			"run `keelson backup schedule URL --table %[1]s`, or `keelson backup unschedule --table %[1]s`", s.table.Name)
	}
	if control.IsScrubOverdue {
		addWarning(0, "the newest backup of table %q has objects that were not read within --verify-every; "+
			"see `keelson backup list`", s.table.Name)
	}
	s.warnings.Store(&warnings)
}

// handleControlChange takes the control record after an admin call.
func (s *scheduler) handleControlChange(control *wire.BackupControl) {
	running := s.runningJob.Load()
	for _, record := range control.Jobs {
		if running != nil && record.Job.Number == running.number && record != coordinator.FindRunningJob(control) {
			running.cancel()
		}
	}
	s.signal.Notify()
}

// job is the run of a wire.BackupJobRecord by one runner.
type job struct {
	*scheduler
	number uint64
	cancel context.CancelFunc
	// record is the latest committed state. It does not change while tasks run.
	record     *wire.BackupJobRecord
	repository *repository.Repository
	// cleanupErr is an error after which the job is still complete.
	cleanupErr error

	// commitMutex guards runnerToken.
	commitMutex sync.Mutex
	runnerToken uint64
	// hasCompletedOperation is cleared by renewClaim.
	hasCompletedOperation atomic.Bool

	// progressByIndex maps the index of a partition to the float64 part of the table that is complete in it.
	progressByIndex  sync.Map
	transferredBytes atomic.Uint64
	retriedError     atomic.Pointer[string]
}

func (s *scheduler) runJob(ctx context.Context, record *wire.BackupJobRecord) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	j := &job{scheduler: s, number: record.Job.Number, cancel: cancel, record: record, runnerToken: record.RunnerToken}
	j.transferredBytes.Store(record.Job.TransferredBytes)
	s.runningJob.Store(j)
	defer s.runningJob.Store(nil)
	logger := s.service.config.Logger.With("table", s.table.Name, "job", j.number,
		"restore", record.Job.Restore, "url", record.Job.Url)
	logger.Info("backup job running")
	var renewal sync.WaitGroup
	renewal.Go(func() { j.renewClaim(ctx) })
	jobErr := j.executeRecord(ctx)
	cancel()
	renewal.Wait()
	err := j.updateJob(func(state *wire.BackupControlState, record *wire.BackupJobRecord) {
		control := state.Control
		if cmp.Or(jobErr, j.cleanupErr) != nil && s.hasTermEnded() {
			record.TakeoverAge = &state.Age // The cause may be this node, so the present coordinator continues.
			return
		}
		if jobErr != nil {
			coordinator.EndJob(record, classifyError(jobErr).Message)
			return
		}
		if record.Summary != nil && coordinator.FindSchedule(control, record) != nil {
			control.ProtectedAge = record.Summary.Age
		}
		if coordinator.EndJob(record, ""); j.cleanupErr != nil {
			record.Job.Error = cleanupFailurePrefix + classifyError(j.cleanupErr).Message
		}
	})
	switch {
	case err != nil:
	case j.record.Job.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_RUNNING:
		logger.Info("backup job continues with its next runner", "error", cmp.Or(jobErr, j.cleanupErr))
	case j.record.Job.Error != "":
		logger.Warn("backup job failed", "error", j.record.Job.Error)
	default:
		logger.Info("backup job succeeded", "backup", j.record.Job.BackupId, "transferred_bytes", j.record.Job.TransferredBytes)
	}
}

func (j *job) executeRecord(ctx context.Context) error {
	err := j.retryOperation(ctx, func(ctx context.Context) (err error) {
		j.repository, err = j.service.reconnectRepository(ctx, j.record.Location, j.record.RepositoryId)
		return err
	})
	switch {
	case err != nil:
		return err
	case j.record.Job.Restore:
		return j.restoreTable(ctx)
	default:
		return j.createBackup(ctx)
	}
}

func (j *job) describeProgress(described *keelsonv1.BackupJob) {
	sum := 0.0
	for _, progress := range j.progressByIndex.Range {
		sum += progress.(float64)
	}
	described.Progress = min(max(described.Progress, sum), 1)
	described.TransferredBytes = j.transferredBytes.Load()
	described.Error = *cmp.Or(j.retriedError.Load(), new(string))
}

// retryOperation repeats operation while it fails for a reason that may pass.
func (j *job) retryOperation(ctx context.Context, operation func(context.Context) error) error {
	var deadline time.Time
	var message *string
	startTime := time.Now()
	defer func() { j.retriedError.CompareAndSwap(message, nil) }()
	for {
		attempt, cancel := context.WithTimeout(ctx, taskTimeout)
		err := operation(attempt)
		if cancel(); err == nil {
			j.hasCompletedOperation.Store(true)
			return nil
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(retryTimeout)
		}
		failure := classifyError(err)
		mustRelease := j.hasTermEnded() && time.Since(startTime) > coordinator.RunnerTimeout
		if failure.Code != client.ErrUnavailable || time.Now().After(deadline) || mustRelease || ctx.Err() != nil {
			return err
		}
		message = &failure.Message
		j.retriedError.Store(message)
		wait.Sleep(ctx, retryDelay)
	}
}

// runTask completes request, and runs it on the partition with index.
func (j *job) runTask(ctx context.Context, index uint32, request *wire.BackupTask) (result *wire.BackupTaskResult, _ error) {
	request.TableId, request.BackupId = j.table.Id, j.record.Job.BackupId
	request.Location, request.RepositoryId, request.PartitionIndex = j.record.Location, j.record.RepositoryId, &index
	err := j.retryOperation(ctx, func(ctx context.Context) (err error) {
		if result, err = j.service.sendTask(ctx, j.table.Name, request); err != nil {
			failure := classifyError(err)
			return repository.NewError(failure.Code, "partition %d: %s", index, failure.Message)
		}
		return nil
	})
	j.transferredBytes.Add(result.GetTransferredBytes())
	return result, err
}

func (j *job) setProgress(index uint32, fraction float64) {
	tableLayout := j.table.GetLayout()
	j.progressByIndex.Store(index, math.Ldexp(fraction, -tableLayout.GetDepth(index))/float64(tableLayout.CountRoots()))
}

// visitPartitions runs visit for each index of values, a few at a time for the primaries of each node, until one fails.
func visitPartitions[T any](ctx context.Context, j *job, values map[uint32]T, visit func(context.Context, uint32, T) error) error {
	indexesByNode := map[id.Node][]uint32{}
	indexes := slices.Sorted(maps.Keys(values))
	j.service.config.ReadRouting(func(table *routing.Table) {
		for _, index := range indexes {
			route, _ := table.GetRoute(id.MakePartition(id.Table(j.table.Id), index))
			indexesByNode[route.Primary] = append(indexesByNode[route.Primary], index)
		}
	})
	group, ctx := errgroup.WithContext(ctx)
	for _, indexes := range indexesByNode {
		var takenCount atomic.Int64
		for range min(len(indexes), tasksPerNode) {
			group.Go(func() (err error) {
				for next := takenCount.Add(1); err == nil && next <= int64(len(indexes)); next = takenCount.Add(1) {
					err = visit(ctx, indexes[next-1], values[indexes[next-1]])
				}
				return err
			})
		}
	}
	return group.Wait()
}
