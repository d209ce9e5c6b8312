package store

import (
	"sync"
	"time"
)

const (
	// Background work runs for minBusyTime between two pauses.
	minBusyTime = time.Millisecond
	// Above these levels Pebble is behind, and its work is not paused.
	maxPausedSublevels, maxPausedMemTables = 8, 2
	backlogCheckInterval                   = 250 * time.Millisecond
)

// backlogMonitor caches whether Pebble is behind, because reading its metrics takes its mutex.
type backlogMonitor struct {
	mutex     sync.Mutex
	checkTime time.Time
	isBehind  bool
}

// pauseBackground leaves the CPU to requests after background work that has run since start.
func (db *DB) pauseBackground(start time.Time) {
	if db.options.GetBackgroundPause == nil {
		return
	}
	if pause := db.options.GetBackgroundPause(time.Since(start)); pause > 0 && db.isOpen.Load() && !db.isBehind() {
		time.Sleep(pause)
	}
}

func (db *DB) isBehind() bool {
	monitor := &db.backlog
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if time.Since(monitor.checkTime) > backlogCheckInterval {
		metrics := db.pebble.Metrics()
		monitor.checkTime = time.Now()
		monitor.isBehind = metrics.Levels[0].Sublevels > maxPausedSublevels || metrics.MemTable.Count > maxPausedMemTables
	}
	return monitor.isBehind
}
