package backupserver

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The coordinator that claims a job is its runner. From cluster version 4 on it continues after its term, and changes the
// control record through the present primary. A token in the job's record fences a runner that has been replaced, or
// whose changes a rollback has undone.

const (
	// runnerTimeout is the time without a renewal after which a coordinator replaces the runner of an earlier term.
	runnerTimeout   = 5 * time.Second
	renewalInterval = time.Second
	// runnerStallTimeout is the time without a completed operation after which a runner without its term releases the job.
	runnerStallTimeout = 30 * time.Second
)

var errJobEnded = errors.New("the job has ended, or has another runner")

func makeRunnerToken() uint64 { return rand.Uint64() | 1 }

// claimJob makes the caller the runner of record and returns 0, or else returns the time after which it may try again.
func claimJob(record *wire.BackupJobRecord, age int64, version id.ClusterVersion) time.Duration {
	if record.RunnerToken != 0 && version >= id.ClusterVersion4 {
		// The deadline is stored, because every term may be shorter than runnerTimeout.
		if limit := age + runnerTimeout.Microseconds(); record.TakeoverAge == nil || *record.TakeoverAge > limit {
			record.TakeoverAge = &limit
		}
		if age < *record.TakeoverAge {
			return time.Duration(*record.TakeoverAge-age) * time.Microsecond
		}
	}
	record.RunnerToken, record.TakeoverAge = makeRunnerToken(), nil
	return 0
}

// releaseJob lets the present coordinator claim the job at once.
func releaseJob(state *wire.BackupControlState, record *wire.BackupJobRecord) {
	record.TakeoverAge = &state.Age
}

// swapControl executes a wire.BackupTask_TYPE_SWAP_CONTROL.
func (c *coordinator) swapControl(request *wire.BackupTask) (state *wire.BackupControlState, _ error) {
	_, err := c.updateControl(func(control *wire.BackupControl) error {
		if request.NewControl != nil && proto.Equal(control, request.ExpectedControl) {
			proto.Reset(control)
			proto.Merge(control, request.NewControl)
			c.signal.Notify()
		}
		state = &wire.BackupControlState{
			Control: control, Settings: c.table.Settings, ReplicaCount: c.table.ReplicaCount,
			ConfigurationNumber: uint64(c.primary.GetNumber()), Age: int64(c.primary.GetAge()),
		}
		if clock := c.primary.ReadClock(); clock.IsKnown {
			state.PresentTime, state.StepTotal = int64(clock.Time), int64(clock.GetBackupStepTotal())
		}
		return nil
	})
	return state, err
}

func (c *coordinator) hasTermEnded() bool { return c.termContext.Err() != nil }

// requestSwap runs swapControl on the present coordinator.
func (j *job) requestSwap(expected, replacement *wire.BackupControl) (*wire.BackupControlState, error) {
	request := &wire.BackupTask{
		Type: wire.BackupTask_TYPE_SWAP_CONTROL, TableId: j.table.Id, ExpectedControl: expected, NewControl: replacement,
	}
	state, err := j.swapControl(request)
	if !errors.Is(err, partition.ErrPrimaryStopped) || j.service.config.GetClusterVersion() < id.ClusterVersion4 {
		return state, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), runnerTimeout)
	defer cancel()
	result, err := j.service.sendTask(ctx, j.table.Name, 0, request)
	return result.GetControlState(), err
}

func (j *job) readControlState() (*wire.BackupControlState, error) { return j.requestSwap(nil, nil) }

// jobChange modifies state.Control, of which record is a part. It runs again if that has changed meanwhile.
type jobChange func(state *wire.BackupControlState, record *wire.BackupJobRecord)

// commitChange commits change, which may be nil, and the job's progress. It is safe for concurrent use.
func (j *job) commitChange(change jobChange) (*wire.BackupJobRecord, error) {
	j.commitMutex.Lock()
	defer j.commitMutex.Unlock()
	token := makeRunnerToken()
	state, err := j.readControlState()
	for err == nil {
		records := state.Control.GetJobs()
		if index := slices.IndexFunc(records, func(record *wire.BackupJobRecord) bool { return record.RunnerToken == token }); index >= 0 {
			j.runnerToken = token
			return records[index], nil
		}
		expected, record := proto.CloneOf(state.Control), findRunningJob(state.Control)
		if record.GetRunnerToken() != j.runnerToken {
			j.cancel()
			return nil, errJobEnded
		}
		record.RunnerToken = token
		if record.TakeoverAge != nil {
			*record.TakeoverAge = state.Age + runnerTimeout.Microseconds()
		}
		j.describeProgress(record.Job)
		if change != nil {
			change(state, record)
		}
		state, err = j.requestSwap(expected, state.Control)
	}
	return nil, err
}

// updateJob is commitChange for the job's own goroutine.
func (j *job) updateJob(change jobChange) error {
	record, err := j.commitChange(change)
	if err == nil {
		j.record = record
	}
	return err
}

// renewClaim keeps the job from the end of its term on, and cancels it if that fails or the job stalls.
func (j *job) renewClaim(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-j.termContext.Done():
	}
	defer j.cancel()
	for progressTime := time.Now(); time.Since(progressTime) < runnerStallTimeout; {
		if _, err := j.commitChange(nil); err != nil || !wait.Sleep(ctx, renewalInterval) {
			return
		}
		if j.hasCompletedOperation.Swap(false) {
			progressTime = time.Now()
		}
	}
}
