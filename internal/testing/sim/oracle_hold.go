package sim

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// writtenHold is a hold entry that holds the log from itself on. start precedes its first position in the WAL.
type writtenHold struct {
	index id.Index
	start id.Position
}

// setUpHoldOracle requires that only the retention limit, a full disk or a quarantine ends a replica's latest hold.
func setUpHoldOracle(w *world) {
	const maxRecordBytes = 256
	holds := map[copyKey]writtenHold{}
	w.hooks.onRecord.subscribe(func(event recordEvent) {
		record, n := event.record, event.node
		key := copyKey{n.storeID, id.Partition(record.Partition)}
		hold, isHeld := holds[key]
		index, isHold := id.Index(record.Entry.GetIndex()), record.Entry.GetKind() == wire.EntryKind_ENTRY_KIND_HOLD
		switch {
		// A crash can lose the entry, which then returns at an earlier position.
		case isHold && (index > hold.index || index == hold.index && event.end < hold.start):
			holds[key] = writtenHold{index, event.end - min(event.end, maxRecordBytes)}
		case !isHeld:
		case record.ClearLog && record.RewriteLastIndex == 0 || index == hold.index && !isHold || record.State.GetQuarantine() != nil:
			delete(holds, key)
		case id.Index(record.State.GetBase().GetIndex()) >= hold.index:
			if event.end < hold.start+w.retentionBytes && !n.core.IsDiskFull() && !w.oracle.getStore(n.storeID).isDamaged {
				w.reportViolation("held log released: %s has truncated partition %v beyond its hold at index %d", n.name, key.partition, hold.index)
			}
			delete(holds, key)
		}
	})
}
