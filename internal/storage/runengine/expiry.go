package runengine

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The engine has no clock for expiry. A version's progress record has a partition.Horizon, and an item that it covers is
// read, flushed and merged as a delete. That hides older values for as long as any older run can have one.

// expiredShare is the part of a key range's expiring items that must have expired for a merge, which also has to free
// deletedRatio of the range. Under a steady load a secondary merges at about that point anyway.
const expiredShare = 1.0 / 3

// decodeProgress returns zero values for a record that is damaged.
func decodeProgress(progress []byte) (horizon partition.Horizon, isRetired bool) {
	var decoded wire.Progress
	if decoded.UnmarshalVT(progress) != nil {
		return nil, false
	}
	return decoded.ExpiryHorizon, decoded.IsRetired
}

func deleteIfExpired(row *partition.Mutation, horizon partition.Horizon) {
	if horizon.CoversRow(row.Key, row.Value) {
		row.Operation, row.Value = partition.OperationDelete, nil
	}
}

// deleteExpiredRows takes rows of the cursor's open extent.
func (c *runCursor) deleteExpiredRows(rows []partition.Mutation) {
	if c.extent.index.Expiry != nil {
		for index := range rows {
			deleteIfExpired(&rows[index], c.horizon)
		}
	}
}

// countExpiredQuantiles counts only what horizon covers whatever the items' versions are. It is therefore 0 for the output
// of a merge with that horizon, and no merge repeats.
func countExpiredQuantiles(summary *run.ExpirySummary, horizon partition.Horizon) (count int) {
	for count < len(summary.Times) && horizon.CoversItem(partition.ItemHeader{Version: summary.MaxVersion, ExpireTime: summary.Times[count]}) {
		count++
	}
	return count
}

// expiryDebt estimates the items of some segments that have an expiry time, and those that have expired.
type expiryDebt struct{ expiringBytes, expiredBytes float64 }

func (d *expiryDebt) addSegment(added segment, horizon partition.Horizon) {
	if summary := added.extent.index.Expiry; summary != nil {
		expiringBytes := summary.Share * float64(added.sizeBytes)
		d.expiringBytes += expiringBytes
		d.expiredBytes += expiringBytes * float64(countExpiredQuantiles(summary, horizon)) / run.ExpiryQuantileCount
	}
}

// computeScore returns at least 1 if the expired items justify a merge of inputBytes.
func (d *expiryDebt) computeScore(inputBytes int64) float64 {
	return d.expiredBytes / max(deletedRatio*float64(inputBytes), expiredShare*d.expiringBytes, 1)
}

// scheduleExpiryLocked follows the installation of a version.
func (e *Engine) scheduleExpiryLocked(p *partitionState) {
	var next id.Time
	for source := range p.current.iterateExtents {
		if p.current.expiringCount == 0 {
			break
		}
		summary := source.index.Expiry
		if summary == nil {
			continue
		}
		if count := countExpiredQuantiles(summary, p.current.horizon); count < len(summary.Times) && (next == 0 || summary.Times[count] < next) {
			next = summary.Times[count]
		}
	}
	if next == 0 {
		delete(e.nextExpiryTimes, p.id)
	} else {
		e.nextExpiryTimes[p.id] = next
	}
}

// ListExpiringPartitions implements engine.Engine.
func (e *Engine) ListExpiringPartitions(expiryTime id.Time) (partitionIDs []id.Partition) {
	e.mutex.Lock()
	for partitionID, next := range e.nextExpiryTimes {
		if next <= expiryTime {
			partitionIDs = append(partitionIDs, partitionID)
		}
	}
	e.mutex.Unlock()
	slices.Sort(partitionIDs)
	return partitionIDs
}
