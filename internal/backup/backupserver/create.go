package backupserver

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/backup/coordinator"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// While some partitions still upload their bases, the others upload their logs at an interval of this much for each
// partition of the table: every 200 s with 40,000.
const logIntervalPerPartition, maxLogInterval = 5 * time.Millisecond, 10 * time.Minute

// manifestReadTimeout is the time after which a job uploads everything if the store refuses the manifest that it continues.
const manifestReadTimeout = 30 * time.Second

// backupJob is a job that creates a backup.
type backupJob struct {
	*job
	// At cluster version 4, claim has the number 0, and is nil for a runner whose job already has its summary.
	claim     *wire.BackupClaim
	backupID  repository.BackupID
	manifests repository.Directory
	manifest  *wire.BackupManifest
	leaves    *coordinator.LeafSet
	// startHold makes the manager start no split of the table, until the summary is decided.
	startHold func()
	// replacementCount counts the partitions with an unreadable object.
	replacementCount atomic.Int64
}

func (j *job) createBackup(ctx context.Context) error {
	b := &backupJob{job: j, manifests: j.repository.GetManifestDirectory(id.Table(j.table.Id))}
	err := j.retryOperation(ctx, b.acquireClaim)
	if deadline := time.Now().Add(manifestReadTimeout); err == nil {
		err = j.retryOperation(ctx, func(ctx context.Context) error { return b.loadManifest(ctx, deadline) })
	}
	holdContext, endHold := context.WithCancel(ctx)
	b.startHold = sync.OnceFunc(func() { go b.holdSplits(holdContext) })
	for err == nil && j.record.Summary == nil {
		if err = b.prepareCut(ctx); err == nil {
			err = b.takeCut(ctx)
		}
	}
	if endHold(); err == nil {
		err = j.retryOperation(ctx, b.writeSummary)
	}
	if err == nil {
		j.cleanupErr = b.releasePartitions(ctx)
	}
	return err
}

// holdSplits ignores errors: without a manager no split starts, and the job follows one that does.
func (b *backupJob) holdSplits(ctx context.Context) {
	hold := &wire.SplitHold{TableId: b.table.Id}
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, renewalInterval) {
		if connected, err := b.service.config.GetClient(); err == nil {
			_ = connected.InvokeAdmin(ctx, "HoldSplits", hold, &wire.SplitHold{})
		}
	}
}

// writeSummary confirms the claim afterwards too: a `backup delete` that has fenced the job meanwhile may not have seen the summary.
func (b *backupJob) writeSummary(ctx context.Context) error {
	if err := b.confirmClaim(ctx); err != nil {
		return err
	}
	if err := b.repository.PublishSummary(ctx, b.backupID, b.record.Summary); err != nil {
		return err
	}
	return b.confirmClaim(ctx)
}

// loadManifest reads the state from which the job continues. If that is damaged, or still unreadable at deadline, the job
// uploads everything.
func (b *backupJob) loadManifest(ctx context.Context, deadline time.Time) (err error) {
	record := b.record
	b.manifest = &wire.BackupManifest{}
	switch b.backupID, err = repository.ParseBackupID(record.Job.BackupId); {
	case err != nil:
	case record.Summary != nil:
		return b.manifests.ReadMessage(ctx, record.Summary.Manifest, b.manifest)
	case record.Checkpoint != nil:
		err = b.manifests.ReadMessage(ctx, record.Checkpoint, b.manifest)
	case record.ParentSequence != 0:
		parent := repository.BackupID{Table: b.backupID.Table, Sequence: record.ParentSequence}
		_, b.manifest, err = b.repository.ReadBackup(ctx, parent)
	}
	if repository.IsObjectError(err) && (!repository.IsUnreadable(err) || time.Now().After(deadline)) {
		b.manifest, err = nil, nil
	}
	leaves := layout.NewLeaves(b.table.GetLayout())
	b.service.config.ReadRouting(func(table *routing.Table) {
		if routed := table.GetLeaves(id.Table(b.table.Id)); routed.Count() > 0 {
			leaves = routed.Clone()
		}
	})
	b.leaves = coordinator.NewLeafSet(leaves, maps.Collect(repository.IteratePartitions(b.manifest)))
	b.manifest = &wire.BackupManifest{
		BackupId: repository.FormatManifestID(b.backupID), Settings: b.table.Settings, Verification: b.manifest.GetVerification(),
	}
	b.leaves.UpdateManifest(b.manifest)
	return err
}

func (b *backupJob) writeManifest(ctx context.Context) (reference *wire.ObjectReference, _ error) {
	if pass := b.manifest.Verification; b.claim.Number == 0 {
		b.manifest.Verification = &wire.VerificationPass{StartAge: pass.StartAge, VerifiedAge: pass.VerifiedAge}
		defer func() { b.manifest.Verification = pass }()
	}
	err := b.retryOperation(ctx, func(ctx context.Context) (err error) {
		reference, err = b.manifests.WriteMessage(ctx, b.backupID.Sequence, b.manifest)
		return err
	})
	b.transferredBytes.Add(reference.GetSizeBytes())
	return reference, err
}

// prepareCut completes the base of every partition, and the job's share of the scrub.
func (b *backupJob) prepareCut(ctx context.Context) error {
	state, err := b.readControlState()
	if err != nil {
		return err
	}
	start := coordinator.Instant{Age: b.claim.Age, Time: b.claim.Time}
	if pass := b.manifest.Verification; pass != nil && pass.SegmentAges == nil && b.claim.Number != 0 {
		// A pass of cluster version 4 has no times. Ages begin at the cluster's time, so their lag bounds its outages.
		lag := max(start.Time-start.Age, 0)
		pass.StartAge, pass.VerifiedAge = pass.StartAge-lag, pass.VerifiedAge-lag
	}
	coordinator.PlanScrub(b.manifest, b.record, start, coordinator.GetVerifyInterval(state.Control, b.record))
	for isLast := false; err == nil && !isLast; {
		var target float64
		target, isLast = coordinator.AdvanceScrub(b.manifest)
		err = b.runRounds(ctx, target, coordinator.GetMaxBaseAge(state.Control, b.record))
	}
	return err
}

// runRounds runs tasks until every partition has a complete base, and has verified its objects up to the position target. It
// saves a checkpoint after each round. If too many partitions have an unreadable object, it fails once the others are complete.
func (b *backupJob) runRounds(ctx context.Context, target float64, maxBaseAge int64) error {
	const baseShare = 0.95
	for _, leaf := range b.leaves.All {
		leaf.IsComplete = false
	}
	var mayReplace sync.Map
	var refusal atomic.Pointer[error]
	logInterval := min(time.Duration(len(b.leaves.All))*logIntervalPerPartition, maxLogInterval)
	for round, logTime := 0, time.Now(); ; round++ {
		if isComplete, needsHold := b.leaves.CheckProgress(); isComplete {
			return *cmp.Or(refusal.Load(), new(error))
		} else if needsHold {
			b.startHold()
		}
		isLogDue := time.Since(logTime) >= logInterval
		if isLogDue {
			logTime = time.Now()
		}
		var hasChanged atomic.Bool
		err := b.visitLeaves(ctx, func(ctx context.Context, leaf *coordinator.Leaf) error {
			isAllowed, isDecided := mayReplace.Load(leaf)
			if leaf.IsComplete && !isLogDue || isAllowed == false {
				return nil
			}
			previous := leaf.Backup
			result, err := b.uploadLeaf(ctx, leaf, &wire.BackupTask{
				Type: wire.BackupTask_TYPE_PREPARE, UploadsLog: round > 0, TargetFraction: target,
				MaxBaseAge: maxBaseAge, ReportsUnreadable: !isDecided,
			})
			if err != nil {
				return err
			}
			if limit := coordinator.GetMaxReplacementCount(len(b.leaves.All)); result.UnreadableError != "" {
				leaf.IsComplete = b.replacementCount.Add(1) > limit
				if mayReplace.Store(leaf, !leaf.IsComplete); leaf.IsComplete {
					refusal.Store(new(fmt.Errorf("partition %d: %s; one job replaces such objects in at most %d partitions",
						leaf.Index, result.UnreadableError, limit)))
				}
			}
			b.setProgress(leaf.Index, baseShare*result.Progress)
			hasChanged.CompareAndSwap(false, round > 0 || !leaf.IsComplete || !proto.Equal(leaf.Backup, previous))
			return nil
		})
		if err == nil && hasChanged.Load() {
			err = b.saveCheckpoint(ctx)
		}
		if err != nil {
			return err
		}
	}
}

// visitLeaves is visitPartitions for the leaves. It then updates the manifest, and replaces the leaves that are split.
func (b *backupJob) visitLeaves(ctx context.Context, visit func(context.Context, *coordinator.Leaf) error) error {
	defer b.leaves.UpdateManifest(b.manifest)
	leaves := map[uint32]*coordinator.Leaf{}
	for _, leaf := range b.leaves.All {
		leaves[leaf.Index] = leaf
	}
	return visitPartitions(ctx, b.job, leaves, func(ctx context.Context, _ uint32, leaf *coordinator.Leaf) error { return visit(ctx, leaf) })
}

// uploadLeaf runs a task that continues the objects of leaf.
func (b *backupJob) uploadLeaf(ctx context.Context, leaf *coordinator.Leaf, request *wire.BackupTask) (*wire.BackupTaskResult, error) {
	request.Partition = leaf.Backup
	result, err := b.runTask(ctx, leaf.Index, request)
	if err == nil {
		leaf.Backup, leaf.IsComplete, leaf.IsSplit = cmp.Or(result.Partition, leaf.Backup), result.Progress == 1, result.IsSplit
	}
	return result, err
}

func (b *backupJob) saveCheckpoint(ctx context.Context) error {
	checkpoint, err := b.writeManifest(ctx)
	if err != nil {
		return err
	}
	return b.updateJob(func(_ *wire.BackupControlState, record *wire.BackupJobRecord) { record.Checkpoint = checkpoint })
}

// startCut commits a new epoch, and describes the table at that moment in the summary and the manifest.
func (b *backupJob) startCut() (summary *wire.BackupSummary, epoch uint64, _ error) {
	err := b.updateJob(func(state *wire.BackupControlState, record *wire.BackupJobRecord) {
		// After a rollback of this record, the random part keeps the mark of an earlier cut from passing for this one's.
		state.Control.CutEpoch += 1 + uint64(rand.Uint32())
		schedule := coordinator.FindSchedule(state.Control, record)
		epoch, record.NeedsCut, b.manifest.Settings = state.Control.CutEpoch, false, state.Settings
		summary = &wire.BackupSummary{
			Backup: &keelsonv1.Backup{
				Id: b.backupID.String(), Table: b.table.Name, Time: timestamppb.New(time.UnixMicro(state.PresentTime)),
				PartitionCount: uint32(len(b.leaves.All)), ReplicaCount: state.ReplicaCount,
				Encrypted: len(record.Location.EncryptionKey) > 0,
			},
			ParentSequence: record.ParentSequence, ClusterId: b.service.config.GetClusterID(), Token: b.claim.Token,
			Age: state.Age, StepTotal: state.StepTotal + state.UnacceptedStep, ClockRevision: state.ClockRevision,
			ProtectedSeconds: max(record.KeepSeconds, schedule.GetKeepSeconds(), 2*schedule.GetIntervalSeconds()),
			Predecessors: slices.DeleteFunc(slices.Clone(b.claim.Predecessors), func(predecessor *wire.BackupPredecessor) bool {
				return predecessor.TableId == b.table.Id
			}),
		}
	})
	if err == nil && summary.Backup.Time.Seconds == 0 {
		err = errNoTime
	}
	return summary, epoch, err
}

// takeCut commits the job's summary, unless a partition has lost its log or is split, or a further request has joined meanwhile.
func (b *backupJob) takeCut(ctx context.Context) error {
	var summary *wire.BackupSummary
	var epoch uint64
	err := b.retryOperation(ctx, func(context.Context) (err error) {
		summary, epoch, err = b.startCut()
		return err
	})
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	highestEpoch, addedBytes := epoch, uint64(0)
	err = b.visitLeaves(ctx, func(ctx context.Context, leaf *coordinator.Leaf) error {
		result, err := b.uploadLeaf(ctx, leaf, &wire.BackupTask{
			Type: wire.BackupTask_TYPE_CUT, CutEpoch: epoch, PrecedingSequence: b.record.GetPrecedingSequence(), ReportsUnreadable: true,
		})
		b.setProgress(leaf.Index, result.GetProgress())
		mutex.Lock()
		defer mutex.Unlock()
		highestEpoch, addedBytes = max(highestEpoch, result.GetCutEpoch()), addedBytes+result.GetAddedBytes()
		return err
	})
	isComplete, needsHold := b.leaves.CheckProgress()
	if needsHold {
		b.startHold()
	}
	if err == nil {
		err = repository.CheckVersionRoom(b.manifest)
	}
	if err == nil {
		summary.Manifest, err = b.writeManifest(ctx)
	}
	if err != nil {
		return err
	}
	for _, uploaded := range b.manifest.Partitions {
		summary.Backup.TotalBytes += uploaded.TotalBytes
	}
	unreadDuration := b.claim.Age - coordinator.GetVerifiedAge(b.manifest)
	if b.claim.Number != 0 {
		// The sum of the transfers, which is all that a primary of release 0.4.0 reports, can count a task twice.
		b.transferredBytes.Store(addedBytes + summary.Manifest.SizeBytes)
		summary.Backup.VerifiedSince = timestamppb.New(time.UnixMicro(max(b.claim.Time-unreadDuration, 0)))
	}
	summary.Backup.UploadedBytes = b.transferredBytes.Load()
	return b.updateJob(func(state *wire.BackupControlState, record *wire.BackupJobRecord) {
		control := state.Control
		control.CutEpoch, record.Checkpoint = highestEpoch, summary.Manifest
		if !record.NeedsCut && isComplete {
			record.Summary = summary
		}
		if coordinator.FindSchedule(control, record) != nil && b.claim.Number != 0 {
			control.IsScrubOverdue = unreadDuration > coordinator.GetVerifyInterval(control, record)
		}
	})
}
