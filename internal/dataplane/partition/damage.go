package partition

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// DamageLog is the record of the key ranges that a Store has lost or cannot read. A read of such a range succeeds with arbitrary rows,
// but only after GetDamage returns the range. The log hands the ranges over to the replicas, which save them in their
// progress until they are repaired.
type DamageLog interface {
	// GetDamage returns the ranges that were damaged after the given sequence number, and the latest sequence number. The
	// numbers start at 1 in each process. If the ranges contain keys.MakeProgressKey of a partition, its saved
	// progress is arbitrary too.
	GetDamage(after uint64) (ranges keys.RangeSet, sequence uint64)
	// GetLoss returns the part of GetDamage whose rows are gone. The store keeps the rows of the rest, which were unreadable.
	GetLoss(after uint64) keys.RangeSet
	// RetryUnreadable returns the ranges of a partition whose rows a snapshot would still skip, and has the store read those again
	// in the background. A range can only join the result together with a new sequence number.
	RetryUnreadable(partition id.Partition) keys.RangeSet
	// SaveProgress is Store.Apply without an entry.
	SaveProgress(partition id.Partition, progress *wire.Progress)
	// AcknowledgeDamage reports that the durable progress of every partition accounts for the damage up to sequence, so
	// that the next process need not see it again. isRepaired adds that the durable data of all partitions is complete,
	// so that the quarantined files are no longer needed.
	AcknowledgeDamage(sequence uint64, isRepaired bool)
}
