package pebbleengine

import (
	"errors"
	"maps"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dilworth-freight/keelson/internal/base/wait"
)

const (
	// maxSublevels is the number of level 0 sublevels at which writes wait for compactions.
	maxSublevels        = 32
	sublevelPollingTime = 10 * time.Millisecond
)

// errReopening aborts the compactions that would delay a reopening.
var errReopening = errors.New("the store reopens Pebble")

// pebbleAccess lets the store replace its Pebble instance while it runs. Pebble caches open tables and their blocks, and
// has no call that evicts them, so a table file can be replaced only while Pebble is closed.
type pebbleAccess struct {
	// Users hold one of these for reading. A reopening locks writeMutex, flushes, and only then locks readMutex.
	writeMutex, readMutex sync.RWMutex
	// reopened is closed when the current instance has been replaced. readMutex guards it.
	reopened    chan struct{}
	isReopening atomic.Bool

	suspectMutex sync.Mutex
	// suspects maps the name of each table whose read has failed to the first error.
	suspects map[string]error
	// signal wakes runDamageHandler.
	signal wait.Signal

	// sublevelMutex is held by the write that waits for compactions.
	sublevelMutex sync.Mutex
	hasFlushed    atomic.Bool
}

// readPebble runs a function that reads from Pebble. It must be restartable: if it fails because a table is damaged, it
// runs again after the table has been salvaged. By then the DamageLog has the lost ranges.
func (e *Engine) readPebble(read func(*pebble.DB) error) error {
	for {
		e.access.readMutex.RLock()
		reopened := e.access.reopened
		err := read(e.pebble)
		isSalvageable := err != nil && e.scheduleSalvage(err)
		e.access.readMutex.RUnlock()
		if !isSalvageable {
			return e.classifyError(err)
		}
		<-reopened
	}
}

// writePebble runs a function that commits to Pebble or flushes it.
func (e *Engine) writePebble(write func(*pebble.DB) error) error {
	e.waitForCompactions()
	e.access.writeMutex.RLock()
	defer e.access.writeMutex.RUnlock()
	return e.classifyError(write(e.pebble))
}

// waitForCompactions replaces Pebble's own level 0 write stall. A damaged table blocks its compactions, so a write that
// waited inside Pebble would block the flush that precedes the salvage, forever.
func (e *Engine) waitForCompactions() {
	e.access.sublevelMutex.Lock()
	defer e.access.sublevelMutex.Unlock()
	if !e.access.hasFlushed.Swap(false) || e.getMetrics().Levels[0].Sublevels < maxSublevels {
		return
	}
	defer e.background.stall.setActive(false)
	for e.getMetrics().Levels[0].Sublevels >= maxSublevels && !e.closing.Load() {
		e.background.stall.setActive(true)
		time.Sleep(sublevelPollingTime)
	}
}

func (e *Engine) getMetrics() *pebble.Metrics {
	e.access.readMutex.RLock()
	defer e.access.readMutex.RUnlock()
	return e.pebble.Metrics()
}

// suspectTable schedules the salvage of the table at path. Pebble may call it under its own mutex.
func (e *Engine) suspectTable(path string, cause error) {
	e.access.suspectMutex.Lock()
	defer e.access.suspectMutex.Unlock()
	name := e.fileSystem.PathBase(path)
	if e.access.suspects[name] == nil {
		e.access.suspects[name] = cause
		e.access.signal.Notify()
	}
}

// tableNumberPattern finds the table in the error of a failed block read.
var tableNumberPattern = regexp.MustCompile(`pebble: file (\d+)`)

// scheduleSalvage reports whether err is damage that the next reopening removes. Pebble names the table to its listener
// only for iterators. Its table statistics name it only in the text of the error.
func (e *Engine) scheduleSalvage(err error) bool {
	if !pebble.IsCorruptionError(err) {
		return false
	}
	if match := tableNumberPattern.FindStringSubmatch(err.Error()); match != nil {
		e.suspectTable(match[1]+tableSuffix, err)
	}
	return e.hasSuspects()
}

func (e *Engine) hasSuspects() bool {
	e.access.suspectMutex.Lock()
	defer e.access.suspectMutex.Unlock()
	return len(e.access.suspects) > 0
}

// measureSuspects counts a table that cannot be examined as empty.
func (e *Engine) measureSuspects() (sizeBytes int64) {
	e.access.suspectMutex.Lock()
	names := slices.Collect(maps.Keys(e.access.suspects))
	e.access.suspectMutex.Unlock()
	for _, name := range names {
		if info, err := e.fileSystem.Stat(e.fileSystem.PathJoin(e.directory, name)); err == nil {
			sizeBytes += info.Size()
		}
	}
	return sizeBytes
}

func (e *Engine) takeSuspects() map[string]error {
	e.access.suspectMutex.Lock()
	defer e.access.suspectMutex.Unlock()
	suspects := e.access.suspects
	e.access.suspects = map[string]error{}
	return suspects
}

// runDamageHandler does the disk work that damage causes, until the store closes.
func (e *Engine) runDamageHandler() {
	for range e.access.signal {
		// Intact keys stay readable during this wait, unlike during the one with Pebble closed.
		if sizeBytes := e.measureSuspects(); sizeBytes > 0 {
			e.waitForSalvageSpace(sizeBytes)
		}
		if e.closing.Load() {
			return
		}
		if e.hasSuspects() {
			e.failOnError("salvage damaged tables", e.reopenPebble())
			e.options.OnDamage()
		}
		if err := e.releaseDamage(); err != nil {
			e.options.Logger.Warn("cannot delete the records of repaired damage", "error", err)
		}
	}
}

// reopenPebble salvages the suspect tables. Writes wait from the flush on, and reads while Pebble is closed.
func (e *Engine) reopenPebble() error {
	access := &e.access
	access.writeMutex.Lock()
	defer access.writeMutex.Unlock()
	e.background.stall.setActive(true)
	defer e.background.stall.setActive(false)
	// Pebble has no WAL of its own, so closing it discards its memtables.
	if err := e.pebble.Flush(); err != nil && !errors.Is(err, pebble.ErrReadOnly) {
		return err
	}
	// An error leaves the mutex locked, because there is no instance to read from.
	access.readMutex.Lock()
	access.isReopening.Store(true)
	e.snapshots.closeAll()
	instance := e.pebble
	e.pebble = nil
	if err := instance.Close(); err != nil {
		return err
	}
	access.isReopening.Store(false)
	if err := e.openPebble(); err != nil {
		return err
	}
	close(access.reopened)
	access.reopened = make(chan struct{})
	access.readMutex.Unlock()
	return nil
}
