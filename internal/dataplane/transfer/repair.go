package transfer

import (
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// This file installs the chunks of damaged ranges. The replica may be the primary, so it keeps applying entries while it
// waits for a chunk. It records their mutations, and replays them on the chunk.

// maxRecordedBytes bounds the mutations that wait for one chunk.
const maxRecordedBytes = 16 << 20

// recordMutations takes the batch of the next applied entry. f may be nil.
func (f *rangeFetcher) recordMutations(batch partition.Batch) {
	attempt := f.getAttempt()
	if attempt == nil || attempt.isCopy {
		return
	}
	for mutation := range batch.IterateMutations() {
		switch {
		case mutation.Operation == partition.OperationDeleteRange:
			attempt.mutations.DeleteRange(mutation.Key, mutation.Value)
		case !attempt.target.Contains(mutation.Key):
		case mutation.Operation == partition.OperationDelete:
			attempt.mutations.Delete(mutation.Key)
		default:
			attempt.mutations.Put(mutation.Key, mutation.Value)
		}
	}
	if len(attempt.mutations) > maxRecordedBytes {
		f.endAttempt(0)
	}
}

// loadOwnChunk begins an attempt with the replica's own rows, and returns false if no part of the target has become readable.
// They are installed like any chunk, which also replaces what the caches have taken from the range.
func (f *rangeFetcher) loadOwnChunk() (isLoading bool) {
	d, attempt := f.data, f.attempt
	readable, found := d.Damage.findReadable(attempt.target)
	if !found {
		return false
	}
	f.delayRequest(MaxRepairTimeout)
	query := &partition.Query{Range: readable, ByteLimit: f.chunkBytes}
	d.loadStoredRows(query, func(*partition.Rows) {}, func(rows *partition.Rows, isComplete bool) {
		switch status := d.replica.GetStatus(); {
		case f.attempt != attempt || status.IsStopped || status.IsQuarantined:
		case isComplete && d.Damage.unreadable.Covers(rows.Covered):
			f.idlePassCount = 0
			f.endAttempt(0)
			d.installRepair(rows.Covered, rows.Puts, attempt)
		case attempt.requestID == 0 && attempt.response == nil:
			f.sendRequest()
		}
	})
	return true
}

// installRepair takes the puts of a chunk whose index the replica has applied.
func (d *Data) installRepair(repaired keys.Range, puts partition.Batch, attempt *fetchAttempt) {
	rows := replayMutations(repaired, puts, attempt.mutations)
	d.host.statistics.RepairedBytes += uint64(len(rows))
	d.Damage.removeRange(repaired)
	d.host.config.Store.ReplaceRange(d.partition, repaired, rows, d.getSavedProgress())
	d.replica.HandleRepair(repaired, rows)
}

// sharesHistory reports whether the chunk of attempt reflects entries of this replica's log. After a forced recovery, an
// abandoned source has other entries at the same indexes.
func (d *Data) sharesHistory(attempt *fetchAttempt) bool {
	index := id.Index(attempt.response.Index)
	number := id.ConfigurationNumber(attempt.response.IndexNumber)
	return index >= d.log.GetBaseIndex() && d.log.ContainsEntry(number, index)
}

// replayMutations returns the puts, in key order, that keyRange holds after puts and then mutations. It does not matter
// if puts already reflects some of the mutations.
func replayMutations(keyRange keys.Range, puts, mutations partition.Batch) (rows partition.Batch) {
	values := map[string][]byte{}
	for _, batch := range []partition.Batch{puts, mutations} {
		for mutation := range batch.IterateMutations() {
			switch {
			case mutation.Operation == partition.OperationDeleteRange:
				maps.DeleteFunc(values, func(key string, _ []byte) bool {
					return key >= string(mutation.Key) &&
						key < string(mutation.Value)
				})
			case mutation.Operation == partition.OperationDelete:
				delete(values, string(mutation.Key))
			case keyRange.Contains(mutation.Key):
				values[string(mutation.Key)] = mutation.Value
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		rows.Put([]byte(key), values[key])
	}
	return rows
}
