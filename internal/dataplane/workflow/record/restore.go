package record

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// The numbers of wire.StoredMessage.ConfigurationNumber and RestoredNumber. Their tags have equal lengths.
const configurationNumberField, restoredNumberField protowire.Number = 12, 13

// IsCutMark reports whether the records of kind belong to the cuts of one table, and so in no backup.
func IsCutMark(kind keys.Kind) bool { return kind == KindCutMark }

// RewriteRestoredRecord changes the value of a backup's record, in place, for the table into which it is restored.
// suffix follows the kind in the record's key. The rows also need RestoreSenderRecords.
func RewriteRestoredRecord(kind keys.Kind, suffix, value []byte, source, target id.Table) {
	switch {
	case kind == KindNumberLimit:
		// The log index starts again, and must bound the counter. The version epoch keeps activation numbers rising.
		clear(value)
	case kind == KindEffect:
		moveConfigurationNumber(value)
	case kind == KindSchedule && len(suffix) == 1 && PoolKind(suffix[0]) == MarkerOfRepair:
		keys.ReplaceTable(value, source, target)
	}
}

// RestoreSenderRecords returns the rows of a backup with restored marks in each KindSender record, which can lengthen it.
// See senderSequence.compareTerms.
func RestoreSenderRecords(rows partition.Batch) (restored partition.Batch) {
	copiedEnd := 0
	for rest := rows; len(rest) > 0; {
		start := len(rows) - len(rest)
		var row partition.Mutation
		row, rest = rest.SplitFirst()
		if length := keys.MeasurePrefix(row.Key); row.Operation == partition.OperationPut && length > 0 && keys.Kind(row.Key[length-1]) == KindSender {
			restored = append(restored, rows[copiedEnd:start]...)
			restored.Put(row.Key, restoreSenderRecord(row.Value))
			copiedEnd = len(rows) - len(rest)
		}
	}
	if restored == nil {
		return rows
	}
	return append(restored, rows[copiedEnd:]...)
}

func moveConfigurationNumber(storedMessage []byte) {
	for rest := storedMessage; len(rest) > 0; {
		field, _, length := protowire.ConsumeField(rest)
		if length < 0 {
			return
		}
		if field == configurationNumberField {
			protowire.AppendTag(rest[:0], restoredNumberField, protowire.Fixed64Type)
		}
		rest = rest[length:]
	}
}

// GetOriginalID returns the ID that the partition had before any restore or split. The idempotency keys of format 1 contain it.
func (p *Partition) GetOriginalID() id.Partition {
	table := p.GetID().GetTable()
	if origin := p.GetTable().GetSettings().GetOrigin(); origin != nil {
		table = id.Table(origin.OriginalTableId)
	}
	return id.MakePartition(table, p.GetTable().GetLayout().GetRoot(p.GetID().GetIndex()))
}
