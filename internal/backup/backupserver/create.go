package backupserver

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/backup/coordinator"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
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
	// replacementCount counts the partitions with an unreadable object.
	replacementCount atomic.Int64
}

func (j *job) createBackup(ctx context.Context) error {
	b := &backupJob{job: j, manifests: j.repository.GetManifestDirectory(id.Table(j.table.Id))}
	err := j.retryOperation(ctx, b.acquireClaim)
	if deadline := time.Now().Add(manifestReadTimeout); err == nil {
		err = j.retryOperation(ctx, func(ctx context.Context) error { return b.loadManifest(ctx, deadline) })
	}
	for err == nil && j.record.Summary == nil {
		if err = b.prepareCut(ctx); err == nil {
			err = b.takeCut(ctx)
		}
	}
	if err == nil {
		err = j.retryOperation(ctx, b.writeSummary)
	}
	if err == nil {
		j.cleanupErr = b.releasePartitions(ctx)
	}
	return err
}

func (b *backupJob) writeSummary(ctx context.Context) error {
	if err := b.confirmClaim(ctx); err != nil {
		return err
	}
	return b.repository.WriteSummary(ctx, b.record.Summary)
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
	b.manifest = &wire.BackupManifest{
		BackupId: repository.FormatManifestID(b.backupID), Settings: b.table.Settings, Partitions: b.manifest.GetPartitions(),
		Verification: b.manifest.GetVerification(),
	}
	for len(b.manifest.Partitions) < b.table.GetLayout().GetIndexLimit() {
		b.manifest.Partitions = append(b.manifest.Partitions, &wire.PartitionBackup{})
	}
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
	count := b.table.GetLayout().GetIndexLimit()
	isComplete, mayReplace, errs := make([]bool, count), make([]bool, count), make([]error, count)
	logInterval := min(time.Duration(count)*logIntervalPerPartition, maxLogInterval)
	for round, logTime := 0, time.Now(); slices.Contains(isComplete, false); round++ {
		isLogDue := time.Since(logTime) >= logInterval
		if isLogDue {
			logTime = time.Now()
		}
		var hasChanged atomic.Bool
		err := b.visitPartitions(ctx, func(ctx context.Context, index uint32) error {
			if isComplete[index] && !isLogDue || errs[index] != nil {
				return nil
			}
			previous := b.manifest.Partitions[index]
			result, err := b.runTask(ctx, index, &wire.BackupTask{
				Type: wire.BackupTask_TYPE_PREPARE, Partition: previous, UploadsLog: round > 0, TargetFraction: target,
				MaxBaseAge: maxBaseAge, ReportsUnreadable: !mayReplace[index],
			})
			if err != nil {
				return err
			}
			if limit := coordinator.GetMaxReplacementCount(b.table.GetLayout().CountLeaves()); result.UnreadableError != "" {
				if mayReplace[index] = b.replacementCount.Add(1) <= limit; !mayReplace[index] {
					errs[index] = fmt.Errorf("partition %d: %s; one job replaces such objects in at most %d partitions",
						index, result.UnreadableError, limit)
				}
			}
			b.manifest.Partitions[index], isComplete[index] = result.Partition, result.Progress == 1 || errs[index] != nil
			b.setProgress(index, baseShare*result.Progress)
			hasChanged.CompareAndSwap(false, round > 0 || !isComplete[index] || !proto.Equal(result.Partition, previous))
			return nil
		})
		if err == nil && hasChanged.Load() {
			err = b.saveCheckpoint(ctx)
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(errs...)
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
				PartitionCount: b.table.PartitionCount, ReplicaCount: state.ReplicaCount,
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

// takeCut commits the job's summary, unless a partition has lost its log or a further request has joined meanwhile.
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
	var needsCut atomic.Bool
	var addedBytes atomic.Uint64
	epochs := make([]uint64, b.table.GetLayout().GetIndexLimit())
	err = b.visitPartitions(ctx, func(ctx context.Context, index uint32) error {
		result, err := b.runTask(ctx, index, &wire.BackupTask{
			Type: wire.BackupTask_TYPE_CUT, Partition: b.manifest.Partitions[index], CutEpoch: epoch,
			PrecedingSequence: b.record.GetPrecedingSequence(), ReportsUnreadable: true,
		})
		if err == nil {
			b.manifest.Partitions[index], epochs[index] = result.Partition, result.CutEpoch
			b.setProgress(index, result.Progress)
			needsCut.CompareAndSwap(false, result.Progress != 1)
			addedBytes.Add(result.AddedBytes)
		}
		return err
	})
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
		b.transferredBytes.Store(addedBytes.Load() + summary.Manifest.SizeBytes)
		summary.Backup.VerifiedSince = timestamppb.New(time.UnixMicro(max(b.claim.Time-unreadDuration, 0)))
	}
	summary.Backup.UploadedBytes = b.transferredBytes.Load()
	return b.updateJob(func(state *wire.BackupControlState, record *wire.BackupJobRecord) {
		control := state.Control
		control.CutEpoch, record.Checkpoint = max(epoch, slices.Max(epochs)), summary.Manifest
		if !record.NeedsCut && !needsCut.Load() {
			record.Summary = summary
		}
		if coordinator.FindSchedule(control, record) != nil && b.claim.Number != 0 {
			control.IsScrubOverdue = unreadDuration > coordinator.GetVerifyInterval(control, record)
		}
	})
}
