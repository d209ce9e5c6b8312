package activation

import (
	"bytes"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// After a discard, the primary deletes the entries of the schedule and the listing whose records are gone. The cursor of
// that scan is beside that of reindex.go. Its value starts with the kind of an
// entry, so it is also valid in a restored table.

func makePruneKey(primary *primaryState) []byte { return append(makeReindexKey(primary), 'p') }

func (s *Service) startPruning(primary *primaryState) {
	if !primary.isPruning {
		primary.isPruning = true
		s.deferWork(primary, 0, func() { s.pruneSlice(primary) })
	}
}

// pruneSlice continues the scan, which covers the listing and then the queues of the workflow types.
func (s *Service) pruneSlice(primary *primaryState) {
	retry := func() { s.pruneSlice(primary) }
	if code, _ := primary.CheckDeleteCapacity(); code != wire.Code_CODE_OK {
		s.deferWork(primary, sweepInterval, retry)
		return
	}
	cursor, found, isLoaded := primary.TryGet(makePruneKey(primary), nil)
	if isLoaded && !found {
		primary.isPruning = false
		for pending := range primary.queueList.iterateValues() {
			s.recheckQueues(primary, pending.pool.key)
		}
		s.requestStuckScan(primary, StuckParked)
		return
	}
	var batch partition.Batch
	if isLoaded {
		batch, isLoaded = s.preparePruneSlice(primary, bytes.Clone(cursor))
	}
	if isLoaded {
		s.proposeSlice(primary, batch, retry)
	} else {
		s.loadAndRetry(primary, retry)
	}
}

func (s *Service) preparePruneSlice(primary *primaryState, cursor []byte) (batch partition.Batch, isLoaded bool) {
	kind := keys.Kind(cursor[0])
	prefix := keys.AppendPartitionPrefix(nil, primary.GetRange(), kind)
	query := partition.Query{Range: keys.Range{Start: slices.Concat(prefix, cursor[1:]), End: keys.MakePrefixEnd(prefix)}, RowLimit: reindexSliceRows}
	isObsolete := s.isListingEntryObsolete
	if kind == kindSchedule {
		query.End, isObsolete = makeSchedulePrefix(primary, poolOfType+1), s.isScheduleEntryObsolete
	}
	var entries [][]byte
	isLoaded = primary.TryScan(query, func(key, _ []byte) bool {
		entries = append(entries, bytes.Clone(key))
		return len(entries) < reindexSliceRows
	})
	for _, entry := range entries {
		mustDelete, hasRows := isObsolete(primary, entry)
		if isLoaded = isLoaded && hasRows; mustDelete {
			batch.Delete(entry)
		}
	}
	switch {
	case len(entries) == reindexSliceRows:
		batch.Put(makePruneKey(primary), keys.MakeSuccessor(entries[len(entries)-1])[len(prefix)-1:])
	case kind == kindListing:
		batch.Put(makePruneKey(primary), []byte{byte(kindSchedule), byte(poolOfType)})
	default:
		batch.Delete(makePruneKey(primary))
	}
	return batch, isLoaded
}

func (s *Service) isListingEntryObsolete(primary *primaryState, entry []byte) (isObsolete, isLoaded bool) {
	workflowType, workflowID := splitName(entry[keys.MeasurePrefix(entry):])
	stored := s.readStoredInstance(primary, instanceKey{workflowType, string(workflowID)})
	return stored != nil && !stored.control.isStored(), stored != nil
}

func (s *Service) isScheduleEntryObsolete(primary *primaryState, entry []byte) (isObsolete, isLoaded bool) {
	decoded := decodeScheduleEntry(entry)
	stored, timerName := s.readStoredInstance(primary, instanceKey{decoded.pool.name, decoded.workflowID}), string(decoded.rest)
	if stored == nil {
		return false, false
	}
	if timerName == "" {
		return stored.control.wakeTime != decoded.dueTime && stored.control.runWakeTime != decoded.dueTime, true
	}
	_, found, isLoaded := primary.TryGet(s.makeTimerKey(stored, timerName), summarizeMessage)
	return !found || timerName < stored.control.getFirstTimerName(), isLoaded
}
