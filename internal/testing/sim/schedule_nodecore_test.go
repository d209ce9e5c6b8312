package sim

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// These schedules test package nodecore. Each one detects a mutant of mutate/nodecore.go.

// startWorkload starts a random operation at each interval, until the returned function is called.
func (s *script) startWorkload(interval time.Duration) (stop func()) {
	// The cost of the linearizability check is exponential in the number of concurrent calls for one key.
	const maxCallCount = 16
	isStopped := false
	var startNext func()
	startNext = func() {
		if isStopped {
			return
		}
		if s.clients[0].callCount < maxCallCount {
			s.workload.startOperation(s.clients[0])
		}
		s.runAfter(interval, startNext)
	}
	startNext()
	return func() { isStopped = true }
}

// sendPut sends one attempt of a put that the history does not record, and counts the code of its response.
func (s *script) sendPut(target *node, byteCount int, codeCounts map[wire.Code]int) {
	s.workload.sequence++
	put := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{Value: make([]byte, byteCount)}}}
	target.sendRequest(s.clients[0].machine, &wire.Request{
		Partition: uint64(s.oracle.partitions[0].id),
		Write: &keelsonv1.WriteRequest{
			PartitionKey: "unrecorded", RequestId: time.Duration(s.workload.sequence).String(), Mutations: []*keelsonv1.Mutation{put},
		},
	}, func(response *wire.Response) { codeCounts[response.Code]++ })
}

func TestPowerLossAfterCheckpointLosesNothing(t *testing.T) {
	// A crash keeps the unflushed writes in up to half of the cases, so the schedule repeats it.
	const crashCount = 25
	runScriptWith(t, 3, func(p *parameters) {
		p.checkpointBytes = 64 << 10
		p.retentionBytes = 4 << 20
		p.syncDelay = 2 * time.Millisecond
	}, func(s *script) {
		var target *node
		s.hooks.onLogRelease.subscribe(func(n *node) {
			if n == target {
				target = nil
				s.runAfter(0, func() { n.restartAfter(time.Millisecond, true) })
			}
		})
		stopWorkload := s.startWorkload(3 * time.Millisecond)
		for range crashCount {
			target = s.secondaries[0]
			s.waitUntil("the node ends a checkpoint", func() bool { return target == nil })
		}
		stopWorkload()
	})
}

// The entries that a stopped voter lacks are too many to rewrite, so they stay in their old segments.
func TestCheckpointKeepsSegmentsOfLaggingVoter(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.checkpointBytes = 1 << 20 }, func(s *script) {
		lagging := s.secondaries[0]
		s.stopNodes(lagging)
		for s.primary.core.CountCheckpoints() < 3 {
			codeCounts := map[wire.Code]int{}
			s.sendPut(s.primary, 100<<10, codeCounts)
			s.waitUntil("a put is answered", func() bool { return len(codeCounts) > 0 })
		}
		s.startNodes(lagging)
	})
}

// A restarted replica has yet to learn that it may truncate its log.
func TestFirstCheckpointAfterRestartRewritesNoLargeLog(t *testing.T) {
	const putCount, putBytes = 20, 100 << 10
	runScriptWith(t, 3, func(p *parameters) { p.checkpointBytes = 4 * putCount * putBytes }, func(s *script) {
		for codeCounts := (map[wire.Code]int{}); codeCounts[wire.Code_CODE_OK] < putCount; s.runFor(100 * time.Millisecond) {
			s.sendPut(s.primary, putBytes, codeCounts)
		}
		restarted := s.secondaries[0]
		previousEnd := restarted.device.log.GetEnd()
		s.stopNodes(s.primary, s.secondaries[1], restarted)
		s.checkpointBytes, s.retentionBytes = 4*putBytes, 8*putBytes
		s.startNodes(restarted)
		s.waitUntil("the node ends a checkpoint", func() bool { return restarted.core.CountCheckpoints() > 0 })
		if growthBytes := restarted.device.log.GetEnd() - previousEnd; growthBytes > putBytes {
			t.Errorf("the WAL has grown by %d bytes, expected at most %d", growthBytes, putBytes)
		}
		s.startNodes(s.primary, s.secondaries[1])
	})
}

// Without writes, only the learner's own request starts the flush that makes its copy durable.
func TestFinishedCopyCausesFlush(t *testing.T) {
	runScript(t, 4, func(s *script) { s.replaceVoter(s.secondaries[0]) })
}

// One group commit cannot take the whole burst, and no later append asks for the remaining syncs.
func TestBacklogIsSyncedBatchByBatch(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.syncDelay = 10 * time.Millisecond }, func(s *script) {
		n := s.secondaries[0]
		n.process.runAction(func() {
			padding := &wire.LogRecord{Entry: &wire.Entry{Payload: make([]byte, segmentSize*2/3)}}
			for range 8 {
				n.device.log.Append(padding)
			}
			n.requestSync()
		})
		s.waitUntil("the backlog is durable", func() bool { return n.device.log.GetDurable() == n.device.log.GetEnd() })
		// The padding belongs to no replica, so the node must not replay it.
		n.stopProcess(true)
		n.eraseDisk()
	})
}

// The WAL cannot allocate a segment, so syncs make no progress while entries keep arriving.
func TestFailedAllocationAcknowledgesNothing(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.stopNodes(s.secondaries[1])
		stopWorkload := s.startWorkload(5 * time.Millisecond)
		for range 20 {
			s.secondaries[0].device.fullUntil = s.now + 100*time.Millisecond
			s.sendPut(s.primary, 2*segmentSize, map[wire.Code]int{})
			s.runFor(1200 * time.Millisecond)
		}
		stopWorkload()
	})
}

func TestFailedSyncStopsNode(t *testing.T) {
	runScript(t, 3, func(s *script) {
		failing := s.secondaries[0]
		failed := failing.process
		failing.device.files.FailOperation(1)
		s.commitWrite()
		s.waitUntil("the node exits", func() bool { return failing.process != failed })
	})
}

func TestFullDiskRefusesWrites(t *testing.T) {
	runScript(t, 3, func(s *script) {
		for _, n := range s.nodes {
			n.device.fullUntil = s.now + noDeadline
		}
		s.runFor(3 * time.Second)
		codeCounts := map[wire.Code]int{}
		for _, n := range s.nodes {
			s.sendPut(n, 1, codeCounts)
		}
		s.waitUntil("the primary refuses a write", func() bool { return codeCounts[wire.Code_CODE_RESOURCE_EXHAUSTED] == 1 })
	})
}

func TestBacklogIsBoundedWhileDiskIsStalled(t *testing.T) {
	const putBytes, putCount = 4 << 10, 100
	runScript(t, 3, func(s *script) {
		s.primary.device.stalledUntil = s.now + 500*time.Millisecond
		for range putCount {
			s.sendPut(s.primary, putBytes, map[wire.Code]int{})
			s.runFor(time.Millisecond)
		}
		log := s.primary.device.log
		if backlog := log.GetEnd() - log.GetDurable(); backlog > putBytes*putCount/4 {
			s.reportViolation("unbounded backlog: %d bytes wait for a sync on %s", backlog, s.primary.name)
		}
	})
}

func TestStalledSyncIsReported(t *testing.T) {
	runScript(t, 3, func(s *script) {
		stalled := s.secondaries[0]
		stalled.device.stalledUntil = s.now + noDeadline
		s.commitWrite()
		isReported := false
		s.dropMessages(func(from, _ *machine, message any) bool {
			control, _ := message.(*wire.ControlMessage)
			isReported = isReported || from == stalled.machine && control.GetHeartbeat().GetDiskStalled()
			return false
		})
		s.waitUntil("a heartbeat reports the stall", func() bool { return isReported })
	})
}

func TestGenerationIsStored(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.rebuildManagerWith(s.nodes...)
		s.commitWrite()
		generation := id.ConfigurationNumber(s.oracle.partitions[0].current.Number).GetGeneration()
		if promoted := s.findLatestPrimary(); promoted.generation != generation {
			s.reportViolation("generation not durable: %s serves in generation %d with %d on disk", promoted.name, generation, promoted.generation)
		}
	})
}

// The manager hears no heartbeat after the snapshot, so only the node's peers know that the restored disk is old.
func TestPeersDetectOldDisk(t *testing.T) {
	runScript(t, 3, func(s *script) {
		restored := s.secondaries[0]
		s.dropMessages(func(from, to *machine, _ any) bool { return from == restored.machine && to == s.managers[0].machine })
		disk, files := restored.nodeDisk, restored.device.files.Clone()
		disk.data = restored.cloneData()
		s.commitWrite()
		restored.stopProcess(true)
		restored.nodeDisk = disk
		restored.device.files = files
		s.oracle.getStore(disk.storeID).isDamaged = true
		s.dropMessages()
		s.startNodes(restored)
		s.waitUntil("the node continues with a new store", func() bool { return restored.storeID != disk.storeID })
	})
}
