package store

import (
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
)

const (
	// maintenanceWorkerCount lets small merges run beside a large one.
	maintenanceWorkerCount = 2
	// PendingWorkDelay is the time after which work that had to wait is tried again.
	PendingWorkDelay = diskFullRetryDelay
)

// workerSet holds the goroutines of a DB that does its own background work.
type workerSet struct {
	commitSignal, maintenanceSignal wait.Signal
	stopped                         chan struct{}
	group                           *sync.WaitGroup
}

func makeWorkerSet() workerSet {
	return workerSet{wait.NewSignal(), wait.NewSignal(), make(chan struct{}), &sync.WaitGroup{}}
}

// RunBackgroundStep commits the queued layers, and performs one step of the engine's maintenance. It blocks. If it has
// not worked, the next call is due after Options.OnWork, or after PendingWorkDelay if isPending.
func (db *DB) RunBackgroundStep() (hasWorked, isPending bool) {
	isCommitted := db.commitQueuedJobs()
	hasWorked, isPending = db.runMaintenance()
	return hasWorked, isPending || !isCommitted
}

func (db *DB) runMaintenance() (hasWorked, isPending bool) {
	hasWorked, isPending, err := db.engine.RunMaintenance()
	db.failOnError("maintenance", err)
	return hasWorked, isPending
}

func (db *DB) startWorkers() {
	w := &db.workers
	w.startWorker(w.commitSignal, func() (hasWorked, isPending bool) { return false, !db.commitQueuedJobs() })
	for range maintenanceWorkerCount {
		w.startWorker(w.maintenanceSignal, db.runMaintenance)
	}
}

func (w *workerSet) startWorker(signal wait.Signal, runStep func() (hasWorked, isPending bool)) {
	w.group.Go(func() {
		for {
			var retry <-chan time.Time
			if hasWorked, isPending := runStep(); hasWorked {
				signal.Notify()
			} else if isPending {
				retry = time.After(PendingWorkDelay)
			}
			select {
			case <-w.stopped:
				return
			case <-signal:
			case <-retry:
			}
			wait.BeginTimeSlice()
		}
	})
}

func (w *workerSet) stopWorkers() {
	close(w.stopped)
	w.group.Wait()
}
