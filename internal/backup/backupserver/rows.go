package backupserver

import (
	"bytes"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
)

// splitKind returns the kind of a record, or 0 for a key that has none, and the rest of the key.
func splitKind(key []byte) (kind keys.Kind, suffix []byte) {
	length := keys.MeasurePrefix(key)
	if length == 0 {
		return 0, nil
	}
	return keys.Kind(key[length-1]), key[length:]
}

// isOmittedKind is true for the records of backups and of the change feed, and for those of sessions, whose retries never
// reach another table.
func isOmittedKind(kind keys.Kind) bool {
	switch kind {
	case keys.KindSession, keys.KindSessionBounds, keys.KindBackupControl, keys.KindRestoreProgress, keys.KindChange, keys.KindFeedState:
		return true
	default:
		return record.IsCutMark(kind)
	}
}

func isBackedUp(key []byte) bool {
	kind, suffix := splitKind(key)
	return !isOmittedKind(kind) && (kind != record.KindSchedule || !bytes.Equal(suffix, []byte{byte(record.MarkerOfFeed)}))
}

// skipOmittedKind returns the first key of unread that may be backed up. A subscription's backlog can be far larger than its
// partition, and grow faster than a backup reads.
func skipOmittedKind(unread keys.Range) []byte {
	if kind, _ := splitKind(unread.Start); !isOmittedKind(kind) {
		return unread.Start
	}
	if end := keys.MakePrefixEnd(unread.Start[:keys.MeasurePrefix(unread.Start)]); bytes.Compare(end, unread.End) < 0 {
		return end
	}
	return unread.End
}

// isMutationBackedUp keeps every range deletion that reaches beyond one kind of record.
func isMutationBackedUp(mutation partition.Mutation) bool {
	return isBackedUp(mutation.Key) || mutation.Operation == partition.OperationDeleteRange &&
		!keys.IsWithinPrefix(mutation.Value, mutation.Key[:keys.MeasurePrefix(mutation.Key)])
}

// appendSelected appends the mutations of source for which isSelected is true. output may be source[:0].
func appendSelected(output, source partition.Batch, isSelected func(partition.Mutation) bool) partition.Batch {
	for len(source) > 0 {
		mutation, rest := source.SplitFirst()
		if isSelected(mutation) {
			output = append(output, source[:len(source)-len(rest)]...)
		}
		source = rest
	}
	return output
}

// removeOverwritten keeps only the last put or delete of each key. It reuses the memory of batch.
func removeOverwritten(batch partition.Batch) partition.Batch {
	remainingCounts := map[string]int{}
	for mutation := range batch.IterateMutations() {
		if mutation.Operation != partition.OperationDeleteRange {
			remainingCounts[string(mutation.Key)]++
		}
	}
	return appendSelected(batch[:0], batch, func(mutation partition.Mutation) bool {
		if mutation.Operation == partition.OperationDeleteRange || remainingCounts[string(mutation.Key)] == 1 {
			return true
		}
		remainingCounts[string(mutation.Key)]--
		return false
	})
}

// appendUnexpired appends the mutations of source, with a delete in place of each item that horizon covers.
// It removes the expiry ages, which the restoring cluster's version may lack.
func appendUnexpired(output, source partition.Batch, horizon partition.Horizon) partition.Batch {
	for len(source) > 0 {
		mutation, rest := source.SplitFirst()
		if mutation.Operation == partition.OperationPut && horizon.CoversRow(mutation.Key, mutation.Value) {
			output.Delete(mutation.Key)
		} else if mutation.Operation == partition.OperationPut {
			output.Put(mutation.Key, partition.RemoveExpireAge(mutation.Key, mutation.Value))
		} else {
			output = append(output, source[:len(source)-len(rest)]...)
		}
		source = rest
	}
	return output
}

// excludeFromRangeDeletions returns source with each range deletion split around sparedKey.
func excludeFromRangeDeletions(source partition.Batch, sparedKey []byte) partition.Batch {
	output, successor := make(partition.Batch, 0, len(source)), keys.MakeSuccessor(sparedKey)
	for len(source) > 0 {
		mutation, rest := source.SplitFirst()
		if mutation.Operation != partition.OperationDeleteRange || !mutation.GetRange().Contains(sparedKey) {
			output = append(output, source[:len(source)-len(rest)]...)
		} else {
			for _, part := range []keys.Range{{Start: mutation.Key, End: sparedKey}, {Start: successor, End: mutation.Value}} {
				if bytes.Compare(part.Start, part.End) < 0 {
					output.DeleteRange(part.Start, part.End)
				}
			}
		}
		source = rest
	}
	return output
}

// patchBuilder collects the mutations that turn the rows of a stored chunk into the present ones.
type patchBuilder struct {
	// stored holds the rows that are not passed yet, in key order.
	stored, patch partition.Batch
}

// passStoredRows passes the stored rows below end, and deletes them if isAbsent is true.
func (b *patchBuilder) passStoredRows(end []byte, isAbsent bool) {
	for len(b.stored) > 0 {
		row, rest := b.stored.SplitFirst()
		if bytes.Compare(row.Key, end) >= 0 {
			return
		}
		if b.stored = rest; isAbsent {
			b.patch.Delete(row.Key)
		}
	}
}

// addRow takes the next present row.
func (b *patchBuilder) addRow(key, value []byte) {
	if !isBackedUp(key) {
		return
	}
	if b.passStoredRows(key, true); len(b.stored) > 0 {
		if row, rest := b.stored.SplitFirst(); bytes.Equal(row.Key, key) {
			if b.stored = rest; bytes.Equal(row.Value, value) {
				return
			}
		}
	}
	b.patch.Put(key, value)
}

// moveToTable rewrites the mutations of the table source for the table target, in place.
func moveToTable(batch partition.Batch, source, target id.Table) {
	const ageBytes = 8
	for mutation := range batch.IterateMutations() {
		moveKey := func(key []byte) {
			keys.ReplaceTable(key, source, target)
			if kind, suffix := splitKind(key); kind == keys.KindRequestExpiry && len(suffix) > ageBytes {
				keys.ReplaceTable(suffix[ageBytes:], source, target)
			}
		}
		moveKey(mutation.Key)
		if mutation.Operation == partition.OperationDeleteRange {
			moveKey(mutation.Value)
		} else {
			kind, suffix := splitKind(mutation.Key)
			record.RewriteRestoredRecord(kind, suffix, mutation.Value, source, target)
		}
	}
}
