package sim

import (
	"slices"
	"strings"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// discardOperator gives up lost ranges in some runs. The history of every other key is still checked.
type discardOperator struct {
	world *world
	// discarded holds the ranges that a manager has told a primary to delete.
	discarded keys.RangeSet
}

func setUpDiscards(w *world) {
	isEnabled := w.isSelected("damage") && w.drawChance(0.5)
	w.hooks.onStatus.subscribe(func(status *keelsonv1.GetStatusResponse) {
		if isEnabled && strings.Contains(strings.Join(status.Warnings, " "), "discard-lost") {
			w.discards.requestDiscard(int(w.chooseLeafIndex()))
		}
	})
	w.hooks.onCommand.subscribe(func(event commandEvent) {
		if event.command.Type == wire.CommandType_COMMAND_TYPE_DISCARD_RANGES {
			w.discards.observeDiscard(id.Partition(event.command.Partition), wire.DecodeKeyRanges(event.command.KeyRanges))
		}
	})
}

func (o *discardOperator) requestDiscard(partitionIndex int) {
	o.world.operator.callAdmin("DiscardLostRanges", &keelsonv1.DiscardLostRangesRequest{Partition: uint32(partitionIndex), Confirm: true}, nil)
}

// observeDiscard requires that the faults can have destroyed every copy of the ranges.
func (o *discardOperator) observeDiscard(partitionID id.Partition, ranges keys.RangeSet) {
	w := o.world
	w.counters["path: lost range discarded"]++
	if !w.damage.mayHaveLostRange(partitionID) {
		w.reportViolation("needed copy deleted: the manager discards %v of partition %v, which a majority has intact", ranges, partitionID)
	}
	w.historyOracle.recordLoss()
	for _, keyRange := range ranges {
		// A command can be repeated after its range has been emptied, and so is intact again.
		if holder := w.damage.findIntactVoter(w.oracle.getPartition(partitionID), keyRange, w.machines); holder != nil && !hasOverlap(o.discarded, keyRange) {
			w.reportViolation("needed copy deleted: the manager discards %v of partition %v, which %s has intact", keyRange, partitionID, holder.name)
		}
		o.discarded = o.discarded.Add(keyRange)
	}
}

// isKeyDiscarded reports whether a discard has touched a partition key, or the records that deduplicate its writes.
func (o *discardOperator) isKeyDiscarded(partitionKey string) bool {
	partitionID := o.world.findPartition(partitionKey)
	prefixes := [][]byte{
		keys.AppendKeyPrefix(nil, partitionID.GetTable(), partitionKey, keys.KindItem),
	}
	for record := o.world.oracle.getPartition(partitionID); record != nil; record = record.parent {
		prefixes = append(prefixes, keys.AppendPartitionPrefix(nil, o.world.findOwnArea(record.id), keys.KindSession))
	}
	return slices.ContainsFunc(prefixes, func(prefix []byte) bool {
		// Without its last byte, a prefix covers all kinds.
		prefix = prefix[:len(prefix)-1]
		return hasOverlap(o.discarded, keys.Range{Start: prefix, End: keys.MakePrefixEnd(prefix)})
	})
}
