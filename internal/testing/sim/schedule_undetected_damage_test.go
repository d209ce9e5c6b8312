package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
)

// damageBlocks flips a bit in the block that holds keyRange on each node. Only a read of that block detects it.
func (s *script) damageBlocks(keyRange keys.Range, nodes ...*node) {
	for _, target := range nodes {
		target.syncStore()
		isDamaged := slices.ContainsFunc(target.data.files.ListPaths(), func(path string) bool {
			for offset := 0; isRunFile(path) && offset < len(target.data.files.GetContent(path)); offset++ {
				if bytes.HasPrefix(target.data.files.GetContent(path)[offset:], []byte("unrecorded")) && target.tryDamage(
					func(files *memdisk.Disk) { flipBit(files, path, offset) },
					func(lost keys.RangeSet) bool { return len(lost.Intersect(keys.RangeSet{keyRange})) > 0 },
				) {
					return true
				}
			}
			return false
		})
		if !isDamaged {
			s.reportViolation("script step failed: no run file of %s holds the range %v", target.name, keyRange)
		}
	}
}

// runWithDamagedSuccessors replaces a stopped voter, damages one item on all its successors, and starts it again.
func runWithDamagedSuccessors(t *testing.T, prepareReturn func(s *script, replaced *node)) {
	runScriptWith(t, 4, func(p *parameters) { p.replaceDelay = time.Second }, func(s *script) {
		replaced, keyRange := s.secondaries[0], s.writeUnrecordedItem()
		storeID := replaced.storeID
		s.stopNodes(replaced)
		s.waitUntil("the voter is replaced", func() bool { return !listsStore(s.getCurrentVoters(), storeID) })
		// The first scrub ends in this time, and the second is minutes later.
		s.runFor(15 * time.Second)
		s.damage.exceeded[s.getPartitionID()] = true
		s.damageBlocks(keyRange, s.primary, s.secondaries[1], s.spares[0])
		isNeeded := true
		s.hooks.onDeletion.subscribe(func(deleted deletion) {
			if isNeeded && deleted.store == storeID {
				s.reportViolation("needed copy deleted: %s has deleted the last intact copy of %v", replaced.name, keyRange)
			}
		})
		prepareReturn(s, replaced)
		s.startNodes(replaced)
		s.runFor(20 * time.Second)
		isNeeded = false
		if !s.tryDiscard() {
			s.reportViolation("the damage of %v was not detected", keyRange)
		}
	})
}

func TestUndetectedDamageKeepsObsoleteReplica(t *testing.T) {
	runWithDamagedSuccessors(t, func(*script, *node) {})
}

func TestUndetectedDamageKeepsQuarantinedStore(t *testing.T) {
	runWithDamagedSuccessors(t, func(s *script, replaced *node) {
		s.oracle.getStore(replaced.storeID).isDamaged = true
		mustSucceed(nodeDirectory{replaced}.QuarantineStore())
	})
}

func TestObsoleteReplicaRecoversLostRange(t *testing.T) {
	runScriptWith(t, 4, func(p *parameters) { p.replaceDelay = time.Second }, func(s *script) {
		replaced, keyRange := s.secondaries[0], s.writeUnrecordedItem()
		s.stopNodes(replaced)
		s.waitUntil("the voter is replaced", func() bool { return !listsStore(s.getCurrentVoters(), replaced.storeID) })
		s.damage.exceeded[s.getPartitionID()] = true
		s.damageRange(keyRange, s.primary, s.secondaries[1], s.spares[0])
		s.runFor(5 * time.Second)
		s.startNodes(replaced)
		s.runFor(5 * time.Second)
		s.repeatUntil("the replaced voter is the primary", func() { s.recoveries.requestRecovery(s.oracle.partitions[0], replaced.name, false) },
			func() bool { return s.findLatestPrimary() == replaced })
		s.commitWrite()
		if rows := replaced.data.getRows(s.getPartitionID()).List(keyRange); len(rows) != 1 {
			s.reportViolation("needed copy deleted: %s has the rows %v, expected one item", replaced.name, rows)
		}
	})
}

// The copy is the first read of the damaged blocks.
func TestRebuildInPlaceKeepsItemsWithUndetectedDamageElsewhere(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) {
		p.checkpointBytes = 32 << 10
		p.retentionBytes = 32 << 10
	}, func(s *script) {
		lagging, keyRange := s.secondaries[0], s.writeUnrecordedItem()
		expected := bytes.Clone(lagging.data.getRows(s.getPartitionID()).List(keyRange)[0].Value)
		s.commitWrite()
		s.runFor(time.Second)
		s.stopNodes(lagging)
		s.exceedLogRetention()
		s.runFor(15 * time.Second)
		s.damage.exceeded[s.getPartitionID()] = true
		s.damageBlocks(keyRange, s.primary, s.secondaries[1])
		s.startNodes(lagging)
		s.waitUntil("the copy has skipped the range", func() bool {
			return lagging.isActive && lagging.core.GetDamageStatistics().DamagedReplicas > 0
		})
		lagging.restartAfter(time.Millisecond, true)
		s.runFor(10 * time.Second)
		s.requireItemAfterDiscard(lagging, keyRange, expected)
	})
}
