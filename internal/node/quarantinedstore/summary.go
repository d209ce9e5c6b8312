// Package quarantinedstore reads a store that its node has set aside: it lists the replicas in the store's WAL, and
// reads the data of one as the source of a forced recovery. The WAL may have gaps, which the recovery of a running
// store refuses. The package is pure.
package quarantinedstore

import (
	"cmp"
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// LogScanner calls visit for each readable record of a WAL, and visitGap where records are missing. See wal.Scan.
type LogScanner func(visit func(record []byte), visitGap func()) (end id.Position, err error)

// scanRecords decodes the records of scan. One that cannot be decoded is a gap.
func scanRecords(scan LogScanner, visit func(*wire.LogRecord), visitGap func()) (end id.Position, err error) {
	return scan(func(data []byte) {
		record := &wire.LogRecord{}
		if err := record.UnmarshalVT(data); err != nil {
			visitGap()
			return
		}
		visit(record)
	}, visitGap)
}

// Summarize lists the replicas of a store. If the scan fails, it returns the error with an incomplete summary.
// The WAL does not tell whether a copy was completed, so every named replica counts as consistent until NewReader checks it.
func Summarize(store id.Store, scan LogScanner) (*wire.QuarantinedStore, error) {
	summary := &wire.QuarantinedStore{StoreId: uint64(store)}
	replicas := map[uint64]*wire.ReplicaResponse{}
	end, err := scanRecords(scan, func(record *wire.LogRecord) {
		if record.State == nil && record.Entry == nil {
			return
		}
		if replicas[record.Partition] == nil || record.ClearLog {
			replicas[record.Partition] = &wire.ReplicaResponse{Type: wire.ResponseType_RESPONSE_TYPE_STATUS, Partition: record.Partition}
		}
		summarizeRecord(replicas[record.Partition], record)
	}, func() { summary.Incomplete = true })
	summary.EndPosition = uint64(end)
	summary.Incomplete = summary.Incomplete || err != nil
	for _, partition := range slices.Sorted(maps.Keys(replicas)) {
		if replica := replicas[partition]; !replica.Tombstone {
			restoreReplicaID(replica, store)
			summary.Replicas = append(summary.Replicas, replica)
		}
	}
	return summary, err
}

// SetRecoverableIndexes completes a summary with the index at which NewReader would end for each replica, or marks the
// replica as inconsistent. LastIndex stays, because an entry beyond a gap still shows that the store had later writes.
func SetRecoverableIndexes(summary *wire.QuarantinedStore, data Data, scan LogScanner) error {
	tails, progresses := map[uint64]*logTail{}, map[uint64]*wire.Progress{}
	var loadError error
	for _, replica := range summary.Replicas {
		progress, err := data.LoadProgress(id.Partition(replica.Partition))
		if loadError = cmp.Or(loadError, err); err == nil {
			tails[replica.Partition], progresses[replica.Partition] = newLogTail(max(progress.GetAppliedIndex(), 1)), progress
		}
	}
	_, err := scanRecords(scan, func(record *wire.LogRecord) {
		if record.Entry != nil && entrylog.DecodeConfiguration(record.Entry) == nil {
			record.Entry.Payload = nil // The payloads of all tails may exceed the memory.
		}
		if tail := tails[record.Partition]; tail != nil {
			tail.addRecord(record)
		}
	}, func() {
		for _, tail := range tails {
			tail.addGap()
		}
	})
	if err != nil {
		return err
	}
	for _, replica := range summary.Replicas {
		if tail := tails[replica.Partition]; tail != nil {
			last, refusal := findLastEntry(tail, progresses[replica.Partition])
			replica.RecoverableIndex = last.GetIndex()
			replica.Consistent = replica.Consistent && refusal == nil
		}
	}
	return loadError
}

// restoreReplicaID names a replica whose state records are all lost, or marks it as unusable.
func restoreReplicaID(replica *wire.ReplicaResponse, store id.Store) {
	for _, voter := range slices.Concat(replica.Configuration.GetNewVoters(), replica.Configuration.GetOldVoters()) {
		if replica.ReplicaId == 0 && id.Store(voter.StoreId) == store {
			replica.ReplicaId = voter.ReplicaId
		}
	}
	replica.Consistent = replica.ReplicaId != 0
}

func summarizeRecord(replica *wire.ReplicaResponse, record *wire.LogRecord) {
	if state := record.State; state != nil {
		replica.ReplicaId = state.ReplicaId
		replica.Promised = state.Promised
		replica.Tombstone = state.Tombstone
		replica.Quarantine = state.Quarantine
		replica.BaseIndex = state.Base.GetIndex()
		advanceSummary(replica, state.Base.GetNumber(), state.Base.GetIndex(), state.Base.GetConfiguration())
	} else {
		replica.Promised = max(replica.Promised, record.Entry.Number)
		advanceSummary(replica, record.Entry.Number, record.Entry.Index, entrylog.DecodeConfiguration(record.Entry))
	}
}

// advanceSummary keeps the most advanced entry and configuration, so that a checkpoint's copy of older ones has no effect.
func advanceSummary(replica *wire.ReplicaResponse, number, index uint64, configuration *wire.Configuration) {
	isLatest := number > replica.LastNumber || number == replica.LastNumber && index >= replica.LastIndex
	if isLatest {
		replica.LastNumber = number
		replica.LastIndex = index
	}
	if configuration != nil && (isLatest || configuration.Number > replica.Configuration.GetNumber()) {
		replica.Configuration = configuration
	}
}
