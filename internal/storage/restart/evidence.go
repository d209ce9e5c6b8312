// Package restart judges by local evidence whether a WAL has everything that earlier processes have synced. The evidence is
// a Mark in memory, and the identity of the WAL's files. journal/restart-evidence.md has the reasoning.
package restart

import (
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxIncarnationCount consecutive processes that end before their activation make the next restart unproven.
const maxIncarnationCount = 32

// Mark is the memory of one store that outlives its processes, but not the machine's boot. The zero value is the Mark after
// a reboot. A process can be killed between any two stores to it.
type Mark struct {
	// position is the end of the latest sync.
	position atomic.Uint64
	// unsavedLevel is the wire.DoubtLevel that applies to the whole store, because its disk does not record it yet.
	unsavedLevel atomic.Uint64
	// incarnations is a ring of the latest processes that have maintained position without a gap.
	incarnationCount atomic.Uint64
	incarnations     [maxIncarnationCount]atomic.Uint64
}

// Options configures JudgeLog.
type Options struct {
	// AssumesRollback makes every unproven restart a suspected one.
	AssumesRollback bool
	// GetClusterVersion returns the version that the directory has stored. The files' identity needs version 5.
	GetClusterVersion func() id.ClusterVersion
}

// Evidence is what one process knows about its WAL. Calls of its methods must not overlap.
type Evidence struct {
	log     *wal.Log
	mark    *Mark
	options Options
}

// JudgeLog compares a log that was just opened with mark, which it maintains from then on.
func JudgeLog(log *wal.Log, mark *Mark, options Options) (*Evidence, error) {
	e := &Evidence{log: log, mark: mark, options: options}
	// A directory stores version 6 only after this call has added a missing record.
	if err := log.CheckIdentityRecord(options.GetClusterVersion() >= id.ClusterVersion6); err != nil {
		return nil, err
	}
	isBehind := uint64(log.GetDurable()) < mark.position.Load()
	level := e.GetDoubtLevel()
	if isBehind || log.IsCopy() {
		level = wire.DoubtLevel_DOUBT_LEVEL_SUSPECTED
	} else if mark.incarnationCount.Load() == 0 {
		level = max(level, wire.DoubtLevel_DOUBT_LEVEL_UNPROVEN)
	}
	if err := e.RaiseDoubtLevel(level); err != nil {
		return nil, err
	}
	if isBehind {
		mark.incarnationCount.Store(0)
	}
	log.AttachMark(&mark.position)
	return e, nil
}

// GetDoubtLevel returns the level that applies to everything in the log, until ClearDoubt.
func (e *Evidence) GetDoubtLevel() wire.DoubtLevel {
	return wire.DoubtLevel(e.mark.unsavedLevel.Load())
}

// RefusesCleanStop reports, until ClearDoubt, whether the manager's record of a clean stop proves nothing. It proves the end
// of the log, and only the bounds prove its start. Where rollbacks are assumed, a reboot cannot be told from a copy.
func (e *Evidence) RefusesCleanStop() bool {
	return e.log.HasLostBounds() || e.options.AssumesRollback && e.GetDoubtLevel() == wire.DoubtLevel_DOUBT_LEVEL_SUSPECTED
}

// RaiseDoubtLevel adds evidence from elsewhere. It holds for the next process too, and a suspicion also after a reboot.
func (e *Evidence) RaiseDoubtLevel(level wire.DoubtLevel) error {
	if e.options.AssumesRollback && level == wire.DoubtLevel_DOUBT_LEVEL_UNPROVEN {
		level = wire.DoubtLevel_DOUBT_LEVEL_SUSPECTED
	}
	e.mark.unsavedLevel.Store(uint64(max(level, e.GetDoubtLevel())))
	if level == wire.DoubtLevel_DOUBT_LEVEL_SUSPECTED && e.canRecordIdentity() {
		return e.log.MarkAsCopy()
	}
	return nil
}

// ClearDoubt is called once every doubt has ended or is durably recorded in the log. isFinal is false if the caller must
// repeat the call at a higher cluster version.
func (e *Evidence) ClearDoubt() (isFinal bool, err error) {
	if e.canRecordIdentity() {
		err = e.log.MarkAsOriginal()
	} else if e.log.IsCopy() {
		err = e.log.ClearIdentity() // wal.Open records its own doubt at every version.
	}
	if err == nil && e.options.GetClusterVersion() >= id.ClusterVersion6 {
		isFinal, err = e.log.EnableSecondBoundsPage()
	}
	if err != nil {
		return false, err
	}
	e.mark.unsavedLevel.Store(uint64(wire.DoubtLevel_DOUBT_LEVEL_NONE))
	return isFinal, nil
}

func (e *Evidence) canRecordIdentity() bool {
	return e.options.GetClusterVersion() >= id.ClusterVersion5
}

// AddIncarnation records this process before it sends a message. It returns the latest processes whose syncs the log is
// known to hold, with this one.
func (e *Evidence) AddIncarnation(incarnation uint64) (marked []uint64) {
	count := e.mark.incarnationCount.Load()
	e.mark.incarnations[count%maxIncarnationCount].Store(incarnation)
	e.mark.incarnationCount.Store(count + 1)
	for index := range min(count+1, maxIncarnationCount) {
		marked = append(marked, e.mark.incarnations[index].Load())
	}
	return marked
}
