package sim

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// storedDamage is what package store keeps in files next to its tables. Each update is durable at once.
type storedDamage struct {
	// lost holds the ranges that are not acknowledged, if hasRecord is set.
	lost                     keys.RangeSet
	hasRecord, hasQuarantine bool
	// isUnseen is true from damage to a running node until a shard asks for it.
	isUnseen bool
}

// damageEvents is the volatile part of a nodeDatabase's partition.DamageLog.
type damageEvents struct {
	events           []keys.RangeSet
	acknowledgements map[int]damageAcknowledgement
}

type damageAcknowledgement struct {
	sequence   uint64
	isRepaired bool
}

func loadDamageEvents(stored storedDamage) damageEvents {
	loaded := damageEvents{acknowledgements: map[int]damageAcknowledgement{}}
	if stored.hasRecord {
		loaded.events = []keys.RangeSet{stored.lost}
	}
	return loaded
}

func (s shardStore) GetDamage(after uint64) (ranges keys.RangeSet, sequence uint64) {
	events := s.database.damage.events
	s.damage.isUnseen = false
	for _, event := range events[after:] {
		for _, lost := range event {
			ranges = ranges.Add(lost)
		}
	}
	return ranges, uint64(len(events))
}

func (s shardStore) SaveProgress(partitionID id.Partition, progress *wire.Progress) {
	s.ReplaceRange(partitionID, keys.Range{}, nil, progress)
}

func (s shardStore) AcknowledgeDamage(sequence uint64, isRepaired bool) {
	database := s.database
	database.damage.acknowledgements[s.index] = damageAcknowledgement{sequence, isRepaired}
	for index := range database.shardCount {
		acknowledgement := database.damage.acknowledgements[index]
		if acknowledgement.sequence != uint64(len(database.damage.events)) {
			return
		}
		isRepaired = isRepaired && acknowledgement.isRepaired
	}
	stored := &database.node.data.damage
	if stored.hasQuarantine && isRepaired {
		database.node.world.counters["path: damage repaired"]++
		database.node.checkQuarantineDeletion()
	}
	*stored = storedDamage{hasQuarantine: stored.hasQuarantine && !isRepaired}
}

func (d *nodeDatabase) MeasureQuarantine() (sizeBytes uint64, exists bool) {
	return 0, d.node.data.damage.hasQuarantine
}

func (d *nodeDatabase) DeleteQuarantine() { d.node.data.damage.hasQuarantine = false }
