package store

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

// readPebble runs a function that reads from Pebble. It must not keep an iterator or a snapshot, and it must be restartable:
// if it fails because a table is damaged, it runs again after the table has been salvaged. By then GetDamage returns
// the lost ranges.
func (db *DB) readPebble(read func(*pebble.DB) error) {
	for {
		db.access.readMutex.RLock()
		reopened := db.access.reopened
		err := read(db.pebble)
		isSalvageable := err != nil && db.scheduleSalvage(err)
		db.access.readMutex.RUnlock()
		if !isSalvageable {
			db.failOnError("read", err)
			return
		}
		<-reopened
	}
}

// writePebble runs a function that commits to Pebble or flushes it.
func (db *DB) writePebble(write func(*pebble.DB) error) error {
	db.waitForCompactions()
	db.access.writeMutex.RLock()
	defer db.access.writeMutex.RUnlock()
	return write(db.pebble)
}

// waitForCompactions replaces Pebble's own level 0 write stall. A damaged table blocks its compactions, so a write that
// waited inside Pebble would block the flush that precedes the salvage, forever.
func (db *DB) waitForCompactions() {
	db.access.sublevelMutex.Lock()
	defer db.access.sublevelMutex.Unlock()
	if !db.access.hasFlushed.Swap(false) || db.getMetrics().Levels[0].Sublevels < maxSublevels {
		return
	}
	defer db.background.stall.setActive(false)
	for db.getMetrics().Levels[0].Sublevels >= maxSublevels && !db.closing.Load() {
		db.background.stall.setActive(true)
		time.Sleep(sublevelPollingTime)
	}
}

func (db *DB) getMetrics() *pebble.Metrics {
	db.access.readMutex.RLock()
	defer db.access.readMutex.RUnlock()
	return db.pebble.Metrics()
}

// suspectTable schedules the salvage of the table at path. Pebble may call it under its own mutex.
func (db *DB) suspectTable(path string, cause error) {
	db.access.suspectMutex.Lock()
	defer db.access.suspectMutex.Unlock()
	name := db.options.FS.PathBase(path)
	if db.access.suspects[name] == nil {
		db.access.suspects[name] = cause
		db.access.signal.Notify()
	}
}

// tableNumberPattern finds the table in the error of a failed block read.
var tableNumberPattern = regexp.MustCompile(`pebble: file (\d+)`)

// scheduleSalvage reports whether err is damage that the next reopening removes. Pebble names the table to its listener
// only for iterators. Its table statistics name it only in the text of the error.
func (db *DB) scheduleSalvage(err error) bool {
	if !pebble.IsCorruptionError(err) {
		return false
	}
	if match := tableNumberPattern.FindStringSubmatch(err.Error()); match != nil {
		db.suspectTable(match[1]+tableSuffix, err)
	}
	return db.hasSuspects()
}

func (db *DB) hasSuspects() bool {
	db.access.suspectMutex.Lock()
	defer db.access.suspectMutex.Unlock()
	return len(db.access.suspects) > 0
}

// measureSuspects counts a table that cannot be examined as empty.
func (db *DB) measureSuspects() (sizeBytes int64) {
	db.access.suspectMutex.Lock()
	names := slices.Collect(maps.Keys(db.access.suspects))
	db.access.suspectMutex.Unlock()
	for _, name := range names {
		if info, err := db.options.FS.Stat(db.options.FS.PathJoin(db.directory, name)); err == nil {
			sizeBytes += info.Size()
		}
	}
	return sizeBytes
}

func (db *DB) takeSuspects() map[string]error {
	db.access.suspectMutex.Lock()
	defer db.access.suspectMutex.Unlock()
	suspects := db.access.suspects
	db.access.suspects = map[string]error{}
	return suspects
}

// runDamageHandler does the disk work that damage causes, until the store closes.
func (db *DB) runDamageHandler() {
	for range db.access.signal {
		// Intact keys stay readable during this wait, unlike during the one with Pebble closed.
		if sizeBytes := db.measureSuspects(); sizeBytes > 0 {
			db.waitForSalvageSpace(sizeBytes)
		}
		if db.closing.Load() {
			return
		}
		if db.hasSuspects() {
			db.failOnError("salvage damaged tables", db.reopenPebble())
			db.options.OnDamage()
		}
		if err := db.releaseDamage(); err != nil {
			db.options.Logger.Warn("cannot delete the records of repaired damage", "error", err)
		}
	}
}

// reopenPebble salvages the suspect tables. Writes wait from the flush on, and reads while Pebble is closed.
func (db *DB) reopenPebble() error {
	access := &db.access
	access.writeMutex.Lock()
	defer access.writeMutex.Unlock()
	db.background.stall.setActive(true)
	defer db.background.stall.setActive(false)
	// Pebble has no WAL of its own, so closing it discards its memtables.
	if err := db.pebble.Flush(); err != nil && !errors.Is(err, pebble.ErrReadOnly) {
		return err
	}
	// An error leaves the mutex locked, because there is no instance to read from.
	access.readMutex.Lock()
	access.isReopening.Store(true)
	instance := db.pebble
	db.pebble = nil
	if err := instance.Close(); err != nil {
		return err
	}
	access.isReopening.Store(false)
	if err := db.openPebble(); err != nil {
		return err
	}
	close(access.reopened)
	access.reopened = make(chan struct{})
	access.readMutex.Unlock()
	return nil
}
