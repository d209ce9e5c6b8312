package backupserver

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// term lets a goroutine use one term of a primary. After its end, every method fails with partition.ErrPrimaryStopped.
type term struct {
	service     *Service
	partitionID id.Partition
	table       *wire.Table
	keyRange    keys.Range
	ownArea     keys.OwnArea
	forks       []*wire.Fork
	// primary may be used only in its shard.
	primary *replica.Primary
}

// newTerm runs in the shard.
func (s *Service) newTerm(primary *replica.Primary) *term {
	return &term{s, primary.GetID(), primary.GetTable(), primary.GetRange(), primary.GetOwnArea(), primary.GetConfiguration().GetForks(), primary}
}

// findTerm returns nil and a hint if this node is not the partition's primary.
func (s *Service) findTerm(partitionID id.Partition) (found *term, hint *wire.PrimaryHint) {
	done := make(chan struct{})
	s.config.PostToShard(partitionID, func(owner *shard.Shard) {
		defer close(done)
		var primary *replica.Primary
		if primary, hint = owner.FindPrimary(partitionID); primary != nil {
			found = s.newTerm(primary)
		}
	})
	<-done
	return found, hint
}

// runInShard runs start in the shard, and waits until finish has been called once. It takes no context, because the
// operation may use the caller's memory; every completion of a primary runs at the latest when that stops.
func (t *term) runInShard(start func(owner *shard.Shard, finish func(error))) error {
	result := make(chan error, 1)
	t.service.config.PostToShard(t.partitionID, func(owner *shard.Shard) {
		if current, _ := owner.FindPrimary(t.partitionID); current != t.primary {
			result <- partition.ErrPrimaryStopped
			return
		}
		start(owner, func(err error) { result <- err })
	})
	return <-result
}

func convertCompletion(finish func(error)) partition.Completion {
	return func(succeeded bool) {
		if succeeded {
			finish(nil)
		} else {
			finish(partition.ErrPrimaryStopped)
		}
	}
}

// updateRecord atomically replaces the partition's record of kind, which is nil if it is absent. change runs in the shard.
// If it returns an equal value, updateRecord is a linearizable read.
func (t *term) updateRecord(kind keys.Kind, change func(stored []byte) ([]byte, error)) error {
	key := keys.AppendPartitionPrefix(nil, t.ownArea, kind)
	return t.runInShard(func(_ *shard.Shard, finish func(error)) {
		var attempt partition.LoadCompletion
		attempt = func(loadErr *partition.LoadError) {
			if loadErr != nil {
				finish(loadErr)
				return
			}
			stored, _, isLoaded := t.primary.TryGet(key, nil)
			if !isLoaded {
				t.primary.LoadMisses(attempt)
				return
			}
			switch changed, err := change(stored); {
			case err != nil:
				finish(err)
			case bytes.Equal(changed, stored):
				t.primary.AddBarrier(convertCompletion(finish))
			default:
				var batch partition.Batch
				batch.Put(key, changed)
				t.primary.Propose(batch, convertCompletion(finish))
			}
		}
		attempt(nil)
	})
}

func (t *term) readAge() (age int64, _ error) {
	err := t.runInShard(func(_ *shard.Shard, finish func(error)) {
		age = int64(t.primary.GetAge())
		finish(nil)
	})
	return age, err
}

// readHorizon is replica.Primary.MakeDeletionHorizon.
func (t *term) readHorizon() (horizon partition.Horizon, _ error) {
	err := t.runInShard(func(_ *shard.Shard, finish func(error)) {
		horizon = t.primary.MakeDeletionHorizon()
		finish(nil)
	})
	return horizon, err
}

// holdLog is replica.Primary.HoldLog.
func (t *term) holdLog(holderID, firstIndex uint64) (entry *wire.EntryIdentity, _ error) {
	err := t.runInShard(func(_ *shard.Shard, finish func(error)) {
		t.primary.HoldLog(holderID, id.Index(firstIndex), func(committed *wire.EntryIdentity) {
			entry = committed
			convertCompletion(finish)(committed != nil)
		})
	})
	return entry, err
}

var errLogReleased = errors.New("the primary's log does not continue the backup")

// readLog returns at least the first of the applied entries [firstIndex, lastIndex], or errLogReleased.
func (t *term) readLog(ctx context.Context, firstIndex, lastIndex uint64) (entries []*wire.Entry, err error) {
	for len(entries) == 0 && err == nil {
		err = cmp.Or(ctx.Err(), t.runInShard(func(_ *shard.Shard, finish func(error)) {
			isRetained := t.primary.ReadLog(id.Index(firstIndex), id.Index(lastIndex), func(read []*wire.Entry) {
				entries = read
				finish(nil)
			})
			if !isRetained {
				finish(errLogReleased)
			}
		}))
	}
	return entries, err
}

func identifyEntry(entry *wire.Entry) *wire.EntryIdentity {
	return &wire.EntryIdentity{Index: entry.Index, Number: entry.Number, Age: entry.Time}
}

// findEntry returns the identity of the applied entry at index, or nil if the log lacks it.
func (t *term) findEntry(ctx context.Context, index uint64) (identity *wire.EntryIdentity, _ error) {
	entries, err := t.readLog(ctx, index, index)
	if err == nil {
		identity = identifyEntry(entries[0])
	} else if !errors.Is(err, errLogReleased) {
		return nil, err
	}
	return identity, nil
}

// containsEntry reports whether the log still has an applied entry. identity may be nil.
func (t *term) containsEntry(ctx context.Context, identity *wire.EntryIdentity) (bool, error) {
	found, err := t.findEntry(ctx, identity.GetIndex())
	return found != nil && proto.Equal(found, identity), err
}

// readSnapshot visits about maxBytes of the rows of keyRange. It returns the first key that it has not covered.
func (t *term) readSnapshot(
	keyRange keys.Range, maxBytes int, visit func(key, value []byte),
) (end []byte, appliedIndex uint64, _ error) {
	err := t.runInShard(func(_ *shard.Shard, finish func(error)) {
		appliedIndex = uint64(t.primary.GetAppliedIndex())
		query := &partition.Query{Range: keyRange, ByteLimit: maxBytes, VisitRow: visit}
		t.primary.ReadSnapshot(query, func(rows *partition.Rows, isIntact bool) {
			if end = rows.Covered.End; isIntact {
				finish(nil)
			} else {
				finish(errors.New("the primary cannot read a key range, which is damaged or being converted"))
			}
		})
	})
	return end, appliedIndex, err
}

// markCut is workflowcore.Service.MarkCut.
func (t *term) markCut(epoch uint64) (mark record.CutMark, _ error) {
	err := t.runInShard(func(owner *shard.Shard, finish func(error)) {
		owner.Workflows.MarkCut(t.primary, epoch, func(committed record.CutMark, err error) {
			mark = committed
			finish(err)
		})
	})
	return mark, err
}
