package job

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Space is the disk space without which a Scan runs no slice.
type Space int

// The kinds of space.
const (
	// NoSpace is for a scan that checks the capacity itself, or writes nothing.
	NoSpace Space = iota
	// DeleteSpace is that of partition.Primary.CheckDeleteCapacity.
	DeleteSpace
	// WriteSpace is that of partition.Primary.CheckCapacity.
	WriteSpace
)

// IsAvailable reports whether primary has the space.
func (s Space) IsAvailable(primary partition.Primary) bool {
	code := wire.Code_CODE_OK
	switch s {
	case DeleteSpace:
		code, _ = primary.CheckDeleteCapacity()
	case WriteSpace:
		code, _ = primary.CheckCapacity()
	case NoSpace:
	}
	return code == wire.Code_CODE_OK
}

type action int

const (
	actionLoad action = iota
	actionContinue
	actionSuspend
	actionFinish
)

// Result is the outcome of one slice of a Scan.
type Result struct {
	action action
	batch  partition.Batch
	delay  time.Duration
	after  func()
}

// Load is the result of a slice that has missed a row. The slice runs again after the load.
func Load() Result { return Result{action: actionLoad} }

// Propose proposes batch unless it is empty. The next slice runs once it has committed.
func Propose(batch partition.Batch) Result { return Result{action: actionContinue, batch: batch} }

// Continue runs the next slice after delay, which may be 0.
func Continue(delay time.Duration) Result { return Result{action: actionContinue, delay: delay} }

// Suspend leaves the result of the slice to a later call of Scan.FinishSlice.
func Suspend() Result { return Result{action: actionSuspend} }

// Finish ends the scan.
func Finish() Result { return Result{action: actionFinish} }

// Repeat ends the scan, and starts it again within delay, which is positive.
func Repeat(delay time.Duration) Result { return Result{action: actionFinish, delay: delay} }

// Then adds work that runs once the batch is proposed or the scan has ended.
func (r Result) Then(work func()) Result {
	r.after = work
	return r
}

// Scan runs a function repeatedly, one event for each slice, so that a long job delays no request. The function keeps its
// own cursor: in memory, or in its batches if a later primary must continue.
type Scan struct {
	scope                  *Scope
	space                  Space
	runSlice               func() Result
	isRunning, isRepeating bool
}

// NewScan returns a scan that is not running.
func (s *Scope) NewScan(space Space, runSlice func() Result) *Scan {
	return &Scan{scope: s, space: space, runSlice: runSlice}
}

// IsRunning is true from a start until a slice has returned Finish or Repeat.
func (s *Scan) IsRunning() bool { return s.isRunning }

// Start runs the first slice in a later event, unless the scan is running.
func (s *Scan) Start() {
	if !s.isRunning {
		s.isRunning = true
		s.scope.DeferWork(0, s.advanceScan)
	}
}

// StartNow is Start with the first slice in this event.
func (s *Scan) StartNow() {
	if !s.isRunning {
		s.isRunning = true
		s.advanceScan()
	}
}

func (s *Scan) advanceScan() {
	if s.space.IsAvailable(s.scope.primary) {
		s.FinishSlice(s.runSlice())
	} else {
		s.FinishSlice(Continue(PollInterval))
	}
}

// FinishSlice acts on the result of a slice.
func (s *Scan) FinishSlice(result Result) {
	switch {
	case result.action == actionSuspend:
	case result.action == actionLoad:
		s.scope.LoadAndRetry(s.advanceScan)
	case result.action == actionFinish:
		s.finishScan(result.delay)
	case len(result.batch) == 0:
		s.scope.DeferWork(result.delay, s.advanceScan)
	default:
		s.scope.primary.Propose(result.batch, func(succeeded bool) {
			if succeeded {
				s.scope.DeferWork(0, s.advanceScan)
			}
		})
	}
	if result.after != nil {
		result.after()
	}
}

func (s *Scan) finishScan(repeatDelay time.Duration) {
	if s.isRunning = false; repeatDelay > 0 && !s.isRepeating {
		s.isRepeating = true
		s.scope.DeferWork(repeatDelay, func() {
			s.isRepeating = false
			s.StartNow()
		})
	}
}
