package freight

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/workflow"
)

// LedgerEntry is one line of the ledger.
type LedgerEntry struct {
	IdempotencyKey string `json:"idempotency_key"`
	WorkflowID     string `json:"workflow_id"`
	Cents          int64  `json:"cents"`
}

// Ledger stands for a billing system. It appends every delivery to a file, so a reader counts each idempotency key once.
type Ledger struct {
	file         *os.File
	writtenCount atomic.Uint64

	syncMutex   sync.Mutex
	syncedCount uint64
}

// OpenLedger opens or creates the file at path.
func OpenLedger(path string) (*Ledger, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	return &Ledger{file: file}, nil
}

// Close closes the file.
func (l *Ledger) Close() error { return errors.Join(l.file.Sync(), l.file.Close()) }

// Record is the workflow.Sink for BillingSink. It returns after the line is on disk, because Keelson then forgets the effect.
func (l *Ledger) Record(_ context.Context, effect workflow.Effect) error {
	var amount Amount
	if err := effect.Decode(&amount); err != nil {
		return err
	}
	if err := json.NewEncoder(l.file).Encode(LedgerEntry{effect.IdempotencyKey, effect.WorkflowID, amount.Cents}); err != nil {
		return err
	}
	return l.syncThrough(l.writtenCount.Add(1))
}

// syncThrough makes the first count lines durable. Concurrent callers share one sync.
func (l *Ledger) syncThrough(count uint64) error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if l.syncedCount >= count {
		return nil
	}
	writtenCount := l.writtenCount.Load()
	if err := l.file.Sync(); err != nil {
		return err
	}
	l.syncedCount = writtenCount
	return nil
}
