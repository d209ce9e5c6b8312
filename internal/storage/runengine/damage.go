package runengine

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/run"
)

// readRetryCount is the number of repetitions of a failed read within engine.Options.ReadRetryTime.
const readRetryCount = 15

// damageState is the engine's position in its engine.DamageLog, and its quarantine.
type damageState struct {
	// The manifest need not hold the damage up to releasedSequence. The repair of that up to repairedSequence is durable.
	releasedSequence, repairedSequence uint64
	// damagedFiles holds the numbers of the damaged files that are not quarantined yet.
	damagedFiles []uint64
	// quarantinedNames end with quarantineSuffix.
	quarantinedNames    []string
	quarantineBytes     int64
	isDeletionRequested bool
}

// confirmDamage repeats read until it succeeds or its failure has proved to last. cause is then the damage, and err any
// other error. file may be nil.
func (e *Engine) confirmDamage(file *dataFile, read func() error) (cause, err error) {
	for attempt := 1; ; attempt++ {
		err := read()
		switch {
		case err == nil:
			return nil, nil
		case errors.Is(err, run.ErrInvalid):
			if attempt > 1 {
				return err, nil
			}
			continue
		case isResourceError(err):
			attempt = 0
		case medium.IsMediumError(err) && (attempt > readRetryCount || file != nil && file.isDamaged.Load()):
			return err, nil
		case attempt > readRetryCount:
			return nil, err
		}
		e.options.Sleep(cmp.Or(e.common.ReadRetryTime, medium.DefaultRetryTime) / readRetryCount)
	}
}

func (e *Engine) markDamaged(file *dataFile, cause error) {
	e.mutex.Lock()
	isNew := !file.isDamaged.Swap(true)
	if isNew {
		e.damage.damagedFiles = append(e.damage.damagedFiles, file.number)
	}
	e.mutex.Unlock()
	if isNew {
		e.logDamagedFile(e.files.getPath(file.number), cause)
	}
}

func (e *Engine) logDamagedFile(path string, cause error) {
	e.common.Damage.AddFile()
	e.common.Logger.Error("found a damaged file", "path", path, "cause", cause.Error())
}

// removeDamage removes ranges of one extent from the current version, and records what that has lost. The intact rows
// that other extents have there stay until a repair replaces them.
func (e *Engine) removeDamage(partitionID id.Partition, damaged *extent, ranges keys.RangeSet) {
	var lost keys.RangeSet
	e.mutex.Lock()
	if p := e.partitions[partitionID]; p != nil {
		isDamaged := func(_ uint64, candidate *segment) bool { return candidate.extent == damaged }
		if lost = p.current.listRanges(isDamaged).Intersect(ranges); len(lost) > 0 {
			e.addLossLocked(lost)
			e.installLocked(p, removeRanges(p.current.runs, lost, isDamaged), p.current.progress)
		}
	}
	e.mutex.Unlock()
	if len(lost) > 0 {
		e.common.Logger.Error("lost key ranges", "partition", partitionID.String(), "lost_ranges", fmt.Sprint(lost))
		e.common.OnDamage()
	}
}

// AddLoss records damage in the source of the engine's rows. ranges may be empty. The next Sync makes it durable, and every
// later Open reports it until ReleaseDamage.
func (e *Engine) AddLoss(ranges keys.RangeSet) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.addLossLocked(ranges)
}

func (e *Engine) addLossLocked(lost keys.RangeSet) {
	e.common.Damage.AddRanges(lost)
	e.requestSyncLocked(0)
}

// ReleaseDamage implements engine.Engine.
func (e *Engine) ReleaseDamage(sequence uint64, isRepaired bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if sequence > e.damage.releasedSequence {
		e.damage.releasedSequence = sequence
		e.requestSyncLocked(0)
	}
	if isRepaired && sequence > e.damage.repairedSequence {
		e.damage.repairedSequence = sequence
		e.common.OnWork()
	}
}

// MeasureQuarantine implements engine.Engine.
func (e *Engine) MeasureQuarantine() (sizeBytes uint64, exists bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return uint64(e.damage.quarantineBytes), len(e.damage.quarantinedNames) > 0
}

// DeleteQuarantine implements engine.Engine.
func (e *Engine) DeleteQuarantine() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.damage.isDeletionRequested = true
	e.common.OnWork()
}

// quarantineFile sets aside a file that no version needs, because it may hold the last copy of a lost row.
func (e *Engine) quarantineFile(name string, sizeBytes int64) {
	path := filepath.Join(e.files.directory, name)
	if err := e.options.FS.Rename(path, path+quarantineSuffix); err != nil {
		// A file that keeps its name has no segment in the manifest, so the next Open handles it.
		e.common.Logger.Warn("cannot quarantine a file", "path", path, "error", err)
		return
	}
	isDurable := e.options.FS.SyncDirectory(e.files.directory) == nil
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.damage.damagedFiles = slices.DeleteFunc(e.damage.damagedFiles, func(number uint64) bool { return isDurable && formatFileName(number) == name })
	e.damage.quarantinedNames = append(e.damage.quarantinedNames, name+quarantineSuffix)
	e.damage.quarantineBytes += sizeBytes
}

func (e *Engine) deleteQuarantinedFiles() (err error) {
	e.mutex.Lock()
	state := &e.damage
	isRequested := state.isDeletionRequested
	var names []string
	if isRequested || state.repairedSequence == e.common.Damage.GetSequence() {
		names = state.quarantinedNames
		state.quarantinedNames, state.quarantineBytes, state.isDeletionRequested = nil, 0, false
	}
	e.mutex.Unlock()
	for _, name := range names {
		err = errors.Join(err, ignoreAbsence(e.options.FS.Remove(filepath.Join(e.files.directory, name))))
	}
	if len(names) > 0 {
		e.common.Logger.Info("deleted the quarantined files", "directory", e.files.directory, "by_operator", isRequested)
	}
	return err
}
