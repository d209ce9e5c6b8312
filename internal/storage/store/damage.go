package store

import (
	"math"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// damageAcknowledgement is a shard's latest. DB.mutex guards it.
type damageAcknowledgement struct {
	sequence   uint64
	isRepaired bool
}

// GetDamage implements partition.DamageLog.
func (s *Shard) GetDamage(after uint64) (keys.RangeSet, uint64) { return s.db.damage.GetRanges(after) }

// GetLoss implements partition.DamageLog.
func (s *Shard) GetLoss(after uint64) keys.RangeSet {
	lost, _ := s.db.damage.GetLostRanges(after)
	return lost
}

// RetryUnreadable implements partition.DamageLog.
func (s *Shard) RetryUnreadable(partitionID id.Partition) keys.RangeSet {
	return s.db.engine.RetryUnreadable(partitionID)
}

// SaveProgress implements partition.DamageLog.
func (s *Shard) SaveProgress(partitionID id.Partition, progress *wire.Progress) {
	s.Apply(partitionID, nil, progress)
}

// AcknowledgeDamage implements partition.DamageLog.
func (s *Shard) AcknowledgeDamage(sequence uint64, isRepaired bool) {
	db := s.db
	db.mutex.Lock()
	defer db.mutex.Unlock()
	s.acknowledgement = damageAcknowledgement{sequence, isRepaired}
	common := damageAcknowledgement{math.MaxUint64, true}
	for _, shard := range db.shards {
		common.sequence = min(common.sequence, shard.acknowledgement.sequence)
		common.isRepaired = common.isRepaired && shard.acknowledgement.isRepaired
	}
	db.engine.ReleaseDamage(common.sequence, common.isRepaired)
}

// withdrawRepair lasts until the shard's next acknowledgement. A clone can bring damage from another shard without a new
// sequence, and the repair of its source alone must not release the quarantined files.
func (s *Shard) withdrawRepair() {
	s.db.mutex.Lock()
	defer s.db.mutex.Unlock()
	s.acknowledgement.isRepaired = false
}

// CountDamagedFiles returns the number of damaged or missing files that this process has found.
func (db *DB) CountDamagedFiles() uint64 { return db.damage.CountFiles() }

// MeasureQuarantine returns the size of the quarantined files. It does no I/O.
func (db *DB) MeasureQuarantine() (sizeBytes uint64, exists bool) {
	return db.engine.MeasureQuarantine()
}

// DeleteQuarantine starts the deletion of the quarantined files, whether or not the damage is repaired.
func (db *DB) DeleteQuarantine() { db.engine.DeleteQuarantine() }
