package nodecore

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// quarantinedFilesName identifies the store's quarantined files in commands and heartbeats.
	quarantinedFilesName = "damaged-files"
	// maxNamedPartitions bounds the length of a warning.
	maxNamedPartitions   = 5
	inactivePollInterval = 200 * time.Millisecond
)

// damageTracker holds the replicas' damage reports outside the shards, for heartbeats and metrics.
type damageTracker struct {
	mutex           sync.Mutex
	reports         map[id.Partition]transfer.DamageReport
	divergenceCount uint64
}

// DamageStatistics describes the damage on a node.
type DamageStatistics struct {
	// DamagedReplicas wait for a repair, and LostReplicas of them have a range that is damaged on every voter.
	DamagedReplicas, LostReplicas int
	// Divergences counts the scrubs since the process started that found wrong rows here.
	Divergences uint64
}

// HandleDamage passes new damage of the Database to the shards. The caller is not in a shard.
func (n *Node) HandleDamage() {
	if n.IsActive() {
		n.driver.PostToShards(AllShards, func(s *Shard) { s.PollDamage() })
		return
	}
	n.driver.ScheduleTask(QueueMonitor, inactivePollInterval, func() error {
		n.HandleDamage()
		return nil
	})
}

// GetDamageStatistics returns the current statistics.
func (n *Node) GetDamageStatistics() DamageStatistics {
	tracker := &n.damage
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	statistics := DamageStatistics{DamagedReplicas: len(tracker.reports), Divergences: tracker.divergenceCount}
	for _, report := range tracker.reports {
		if len(report.Lost) > 0 {
			statistics.LostReplicas++
		}
	}
	return statistics
}

// IsDamaged reports whether the replica of a partition waits for a repair.
func (n *Node) IsDamaged(partitionID id.Partition) bool {
	n.damage.mutex.Lock()
	defer n.damage.mutex.Unlock()
	return n.damage.reports[partitionID].IsPending
}

func (e replicaEnvironment) HandleDivergence(partitionID id.Partition) {
	n := e.shard.node
	n.damage.mutex.Lock()
	n.damage.divergenceCount++
	n.damage.mutex.Unlock()
	n.scheduleLog(func() {
		n.logger.Error("a scrub found rows that differ from those of a quorum", "partition", partitionID.String())
	})
}

func (e replicaEnvironment) ReportDamage(report transfer.DamageReport) {
	n := e.shard.node
	n.damage.recordReport(report)
	n.scheduleLog(func() {
		name := formatPartitionName(report)
		switch {
		case !report.IsPending:
			n.logger.Info("a replica is no longer damaged", "partition", name)
		case len(report.Lost) > 0:
			n.logger.Error("key ranges are damaged on every replica", "partition", name, "ranges", fmt.Sprint(report.Lost))
		case len(report.Damaged) > 0:
			n.logger.Warn("a replica has damaged key ranges and fetches them again", "partition", name, "ranges", fmt.Sprint(report.Damaged))
		case report.IsRebuilding:
			n.logger.Warn("a replica has lost its applied index and is rebuilt in place", "partition", name)
		}
	})
}

func (t *damageTracker) recordReport(report transfer.DamageReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !report.IsPending {
		delete(t.reports, report.Partition)
		return
	}
	if t.reports == nil {
		t.reports = map[id.Partition]transfer.DamageReport{}
	}
	t.reports[report.Partition] = report
}

func formatPartitionName(report transfer.DamageReport) string {
	return fmt.Sprintf("%s/%d", report.TableName, report.Partition.GetIndex())
}

func (n *Node) addDamageProblems(problems *problem.List) {
	n.damage.addProblems(problems)
	if _, exists := n.database.MeasureQuarantine(); exists && n.IsDiskFull() {
		problems.Add(problem.Quarantine, "The disk is full, so quarantined files block the repair. `keelson quarantine delete` frees their space.")
	}
}

func (t *damageTracker) addProblems(problems *problem.List) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.reports) == 0 {
		return
	}
	var damaged, lost []string
	for _, partitionID := range slices.Sorted(maps.Keys(t.reports)) {
		if report := t.reports[partitionID]; len(report.Lost) > 0 {
			lost = append(lost, formatPartitionName(report))
		} else {
			damaged = append(damaged, formatPartitionName(report))
		}
	}
	if len(damaged) > 0 {
		problems.Addf(problem.Damage, "Stored data is damaged and is being fetched from other replicas, in %s.", formatPartitionNames(damaged))
	}
	if len(lost) > 0 {
		problems.Addf(problem.LostRange,
			"Key ranges are damaged on every replica of %s; calls for them fail until `keelson partition discard-lost` gives them up.", formatPartitionNames(lost))
	}
}

func formatPartitionNames(names []string) string {
	if len(names) > maxNamedPartitions {
		return fmt.Sprintf("partitions %v and %d more", names[:maxNamedPartitions], len(names)-maxNamedPartitions)
	}
	return fmt.Sprintf("partitions %v", names)
}

// listQuarantinedFiles returns the node's part of wire.Heartbeat.Quarantined.
func (n *Node) listQuarantinedFiles() []*wire.QuarantinedData {
	sizeBytes, exists := n.database.MeasureQuarantine()
	if !exists {
		return nil
	}
	return []*wire.QuarantinedData{{
		Name: quarantinedFilesName, SizeBytes: sizeBytes, Reason: "damaged files of the store; they are deleted once all replicas of the node are repaired",
	}}
}
