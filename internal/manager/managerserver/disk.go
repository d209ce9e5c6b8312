package managerserver

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	segmentBytes          = 8 << 20
	fullDiskRetryInterval = 200 * time.Millisecond
	// closeTimeout keeps a stalled disk from blocking the exit.
	closeTimeout = time.Second
)

// disk is a consensus.Disk whose I/O runs on its own goroutine. To the member, a full disk looks like a stalled one.
type disk struct {
	log               *wal.Log
	inodes            *datadir.InodeReserve
	logger            *slog.Logger
	releaseBefore     atomic.Uint64
	requested, synced wait.Signal
	failure           chan error
	closing, closed   chan struct{}
}

func startDisk(log *wal.Log, inodes *datadir.InodeReserve, logger *slog.Logger) *disk {
	d := &disk{
		log: log, inodes: inodes, logger: logger, requested: wait.NewSignal(), synced: wait.NewSignal(), failure: make(chan error, 1),
		closing: make(chan struct{}), closed: make(chan struct{}),
	}
	go func() {
		defer close(d.closed)
		if err := errors.Join(d.runSyncs(), log.Close()); err != nil {
			d.failure <- err
		}
	}()
	return d
}

func (d *disk) Append(record *wire.Fragment) (start, end id.Position) { return d.log.Append(record) }

func (d *disk) RequestSync() { d.requested.Notify() }

func (d *disk) Release(before id.Position) {
	d.releaseBefore.Store(uint64(before))
	d.requested.Notify()
}

func (d *disk) runSyncs() error {
	var retry <-chan time.Time
	for {
		select {
		case <-d.closing:
			return nil
		case <-d.requested:
		case <-retry:
		}
		if before := d.releaseBefore.Swap(0); before != 0 {
			if err := d.log.Release(id.Position(before)); err != nil {
				return err
			}
		}
		switch _, err := d.log.Sync(); {
		case errors.Is(err, wal.ErrDiskFull):
			if retry == nil {
				d.logger.Error("the disk is full; the member acknowledges nothing until it has space", "error", err)
			}
			d.inodes.Release()
			retry = time.After(fullDiskRetryInterval)
		case err != nil:
			return err
		default:
			retry = nil
			d.synced.Notify()
			d.inodes.Refill()
		}
	}
}

func (d *disk) closeLog() {
	close(d.closing)
	select {
	case <-d.closed:
	case <-time.After(closeTimeout):
	}
}
