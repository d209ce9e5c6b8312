package backupserver

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/backup/coordinator"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The coordinator that claims a job is its runner. It continues after its term, and changes the
// control record through the present primary. A token in the job's record fences a runner that has been replaced, or
// whose changes a rollback has undone.

const (
	renewalInterval = time.Second
	// runnerStallTimeout is the time without a completed operation after which a runner without its term releases the job.
	runnerStallTimeout = 30 * time.Second
)

var (
	errJobEnded = errors.New("the job has ended, or has another runner")
	errNoTime   = errors.New("the primary of partition 0 does not have the cluster's time yet")
)

func makeRunnerToken() uint64 { return rand.Uint64() | 1 }

// swapControl executes a wire.BackupTask_TYPE_SWAP_CONTROL.
func (s *scheduler) swapControl(request *wire.BackupTask) (state *wire.BackupControlState, _ error) {
	_, err := s.updateControl(func(control *wire.BackupControl) error {
		if request.NewControl != nil && proto.Equal(control, request.ExpectedControl) {
			proto.Reset(control)
			proto.Merge(control, request.NewControl)
			s.signal.Notify()
		}
		state = &wire.BackupControlState{
			Control: control, Settings: s.table.Settings, ReplicaCount: s.table.ReplicaCount,
			Age: int64(s.primary.GetAge()),
		}
		if clock := s.primary.ReadClock(); clock.IsKnown {
			state.PresentTime, state.StepTotal = int64(clock.Time), int64(clock.GetBackupStepTotal())
			if s.primary.GetClusterVersion() >= id.ClusterVersion5 {
				state.ClockRevision = proto.Uint64(uint64(clock.Revision))
			}
		}
		return nil
	})
	return state, err
}

func (s *scheduler) hasTermEnded() bool { return s.termContext.Err() != nil }

// requestSwap runs swapControl on the present coordinator.
func (j *job) requestSwap(expected, replacement *wire.BackupControl) (*wire.BackupControlState, error) {
	request := &wire.BackupTask{
		Type: wire.BackupTask_TYPE_SWAP_CONTROL, TableId: j.table.Id, ExpectedControl: expected, NewControl: replacement,
	}
	state, err := j.swapControl(request)
	if !errors.Is(err, partition.ErrPrimaryStopped) {
		return state, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), coordinator.RunnerTimeout)
	defer cancel()
	result, err := j.service.sendTask(ctx, j.table.Name, request)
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
		expected, record := proto.CloneOf(state.Control), coordinator.FindRunningJob(state.Control)
		if record.GetRunnerToken() != j.runnerToken {
			j.cancel()
			return nil, errJobEnded
		}
		record.RunnerToken = token
		if record.TakeoverAge != nil {
			*record.TakeoverAge = state.Age + coordinator.RunnerTimeout.Microseconds()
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
