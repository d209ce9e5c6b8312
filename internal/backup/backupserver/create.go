package backupserver

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// While some partitions still upload their bases, the others upload their logs at an interval of this much for each
// partition of the table: every 200 s with 40,000.
const logIntervalPerPartition, maxLogInterval = 5 * time.Millisecond, 10 * time.Minute

// backupJob is a job that creates a backup.
type backupJob struct {
	*job
	backupID  repository.BackupID
	manifests repository.Directory
	manifest  *wire.BackupManifest
	// hasExpiredBackups is set once the job has begun to delete summaries.
	hasExpiredBackups bool
	// isIntermediate is set if uploadBases has returned before the end of the verification.
	isIntermediate bool
	// summaryRetryCount counts the consecutive repetitions of describeOwnedRepository for a summary of another table.
	summaryRetryCount int
}

func (j *job) createBackup(ctx context.Context) error {
	b := &backupJob{job: j, manifests: j.repository.GetManifestDirectory(id.Table(j.table.Id))}
	err := j.retryOperation(ctx, b.loadManifest)
	for err == nil && j.record.Summary == nil {
		if err = b.uploadBases(ctx); err == nil {
			err = b.takeCut(ctx)
		}
	}
	if err == nil {
		err = j.retryOperation(ctx, func(ctx context.Context) error { return j.repository.WriteSummary(ctx, j.record.Summary) })
	}
	if err == nil {
		j.cleanupErr = b.releasePartitions(ctx)
	}
	return err
}

// assignSequence names the backup, and chooses its parent.
func (b *backupJob) assignSequence(ctx context.Context) error {
	backups, err := b.listTableBackups(ctx, id.Table(b.table.Id))
	if err != nil {
		return err
	}
	var newestSequence, parentSequence uint64
	if len(backups) > 0 {
		newestSequence = backups[len(backups)-1].Sequence
		parentSequence, err = b.selectParent(ctx, backups[len(backups)-1])
	} else {
		_, err = b.describeOwnedRepository(ctx) // The cut would find a refusal only after the upload of the whole table.
	}
	if err != nil {
		return err
	}
	return b.updateJob(func(state *wire.BackupControlState, record *wire.BackupJobRecord) {
		state.Control.LastSequence = max(state.Control.LastSequence, newestSequence) + 1
		record.Job.BackupId = repository.BackupID{Table: id.Table(b.table.Id), Sequence: state.Control.LastSequence}.String()
		// Retention does not spare the objects of a checkpoint that another backup has followed.
		if record.ParentSequence != parentSequence || getPrecedingSequence(record) != newestSequence {
			record.Checkpoint = nil
		}
		record.ParentSequence, record.PrecedingSequence = parentSequence, &newestSequence
	})
}

// getPrecedingSequence returns the parent for a record of release 0.3.0.
func getPrecedingSequence(record *wire.BackupJobRecord) uint64 {
	return max(record.GetPrecedingSequence(), record.ParentSequence)
}

func (b *backupJob) listTableBackups(ctx context.Context, table id.Table) ([]repository.BackupID, error) {
	backups, err := b.repository.ListBackups(ctx)
	return slices.DeleteFunc(backups, func(other repository.BackupID) bool { return other.Table != table }), err
}

// loadManifest reads the state from which the job continues. If that is damaged, it uploads everything.
func (b *backupJob) loadManifest(ctx context.Context) (err error) {
	if b.record.Job.BackupId == "" {
		if err := b.assignSequence(ctx); err != nil {
			return err
		}
	}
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
	if repository.IsObjectError(err) {
		b.manifest, err = nil, nil
	}
	b.manifest = &wire.BackupManifest{
		BackupId: record.Job.BackupId, Settings: b.table.Settings, Partitions: b.manifest.GetPartitions(),
		Verification: b.manifest.GetVerification(),
	}
	for len(b.manifest.Partitions) < int(b.table.PartitionCount) {
		b.manifest.Partitions = append(b.manifest.Partitions, &wire.PartitionBackup{})
	}
	return err
}

func (b *backupJob) writeManifest(ctx context.Context) (reference *wire.ObjectReference, _ error) {
	b.manifest.BackupId = repository.FormatManifestID(b.backupID, b.manifest)
	err := b.retryOperation(ctx, func(ctx context.Context) (err error) {
		reference, err = b.manifests.WriteMessage(ctx, b.backupID.Sequence, b.manifest)
		return err
	})
	b.transferredBytes.Add(reference.GetSizeBytes())
	return reference, err
}

// uploadBases runs rounds of tasks until every partition has a complete base, and has verified the inherited
// objects. An intermediate backup needs only the bases. It saves a checkpoint after each round.
func (b *backupJob) uploadBases(ctx context.Context) error {
	const baseShare = 0.95
	if !isVerificationPlanned(b.manifest, b.record) {
		state, err := b.readControlState()
		if err != nil {
			return err
		}
		planVerification(b.manifest, b.record, state.Age)
	}
	b.isIntermediate = false
	isComplete, isReadyForCut := make([]bool, b.table.PartitionCount), make([]bool, b.table.PartitionCount)
	logInterval := min(time.Duration(b.table.PartitionCount)*logIntervalPerPartition, maxLogInterval)
	for round, logTime := 0, time.Now(); slices.Contains(isComplete, false) && !b.isIntermediate; round++ {
		roundStartTime := time.Now()
		isLogDue := time.Since(logTime) >= logInterval
		if isLogDue {
			logTime = time.Now()
		}
		var hasChanged atomic.Bool
		err := b.visitPartitions(ctx, func(ctx context.Context, index uint32) error {
			if isComplete[index] && !isLogDue {
				return nil
			}
			previous := b.manifest.Partitions[index]
			request := &wire.BackupTask{Type: wire.BackupTask_TYPE_PREPARE, Partition: previous, UploadsLog: round > 0, TargetFraction: 1}
			result, err := b.runTask(ctx, index, request)
			if err == nil {
				b.manifest.Partitions[index], isComplete[index] = result.Partition, result.Progress == 1
				isReadyForCut[index] = isComplete[index] || result.IsReadyForCut
				b.setProgress(index, baseShare*result.Progress)
				hasChanged.CompareAndSwap(false, round > 0 || !isComplete[index] || !proto.Equal(result.Partition, previous))
			}
			return err
		})
		if err == nil && hasChanged.Load() {
			err = b.saveCheckpoint(ctx, slices.Contains(isComplete, false) && !slices.Contains(isReadyForCut, false), time.Since(roundStartTime))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// saveCheckpoint also sets isIntermediate, and ends a verification that delays a later schedule.
func (b *backupJob) saveCheckpoint(ctx context.Context, isOnlyVerifying bool, roundDuration time.Duration) error {
	checkpoint, err := b.writeManifest(ctx)
	if err != nil {
		return err
	}
	var preemptionErr error
	err = b.updateJob(func(state *wire.BackupControlState, record *wire.BackupJobRecord) {
		record.Checkpoint, preemptionErr = checkpoint, nil
		if schedule := state.Control.Schedule; isOnlyVerifying && record.IntervalSeconds != 0 && schedule != nil &&
			!usesRepository(record, schedule.Location, state.Control.ScheduleRepositoryId) {
			preemptionErr = errors.New("a schedule for another URL has preempted it")
			endJob(record, preemptionErr.Error())
		}
		b.isIntermediate = isOnlyVerifying && isIntermediateBackupDue(state.Control, record, state.Age, roundDuration)
	})
	return cmp.Or(err, preemptionErr)
}

// startCut commits a new epoch, and describes the table at that moment in summary and the manifest.
func (b *backupJob) startCut(summary *wire.BackupSummary) (epoch uint64, err error) {
	err = b.updateJob(func(state *wire.BackupControlState, record *wire.BackupJobRecord) {
		// After a rollback of this record, the random part keeps the mark of an earlier cut from passing for this one's.
		state.Control.CutEpoch += 1 + uint64(rand.Uint32())
		epoch, record.NeedsCut = state.Control.CutEpoch, false
		summary.ProtectedSeconds = max(state.Control.Schedule.GetKeepSeconds(), 2*state.Control.Schedule.GetIntervalSeconds())
		b.recordRun(state, summary)
		summary.Age, summary.StepTotal = state.Age, state.StepTotal+state.UnacceptedStep
		summary.Backup.Time = timestamppb.New(time.UnixMicro(state.PresentTime))
		b.manifest.Settings, summary.Backup.ReplicaCount = state.Settings, state.ReplicaCount
	})
	if err == nil && summary.Backup.Time.Seconds == 0 {
		err = errors.New("the primary of partition 0 does not have the cluster's time yet")
	}
	return epoch, err
}

// takeCut commits the job's summary, unless a partition has lost its log or a further request has joined meanwhile.
func (b *backupJob) takeCut(ctx context.Context) error {
	summary := &wire.BackupSummary{ParentSequence: b.record.ParentSequence, Backup: &keelsonv1.Backup{
		Id: b.backupID.String(), Table: b.table.Name, PartitionCount: b.table.PartitionCount,
		Encrypted: len(b.record.Location.EncryptionKey) > 0,
	}}
	var previous *wire.BackupSummary
	err := b.retryOperation(ctx, func(ctx context.Context) error {
		tables, err := b.describeOwnedRepository(ctx)
		if err != nil {
			return err
		}
		summary.ClusterId, previous = b.service.config.GetClusterID(), b.findOwnSummary(tables)
		summary.Predecessors, err = b.listPredecessors(ctx, tables)
		return err
	})
	if err != nil {
		return err
	}
	epoch, err := b.startCut(summary)
	if err != nil {
		return err
	}
	setPredecessorAges(summary, previous)
	var needsCut atomic.Bool
	epochs := make([]uint64, b.table.PartitionCount)
	err = b.visitPartitions(ctx, func(ctx context.Context, index uint32) error {
		request := &wire.BackupTask{Type: wire.BackupTask_TYPE_CUT, Partition: b.manifest.Partitions[index], CutEpoch: epoch}
		result, err := b.runTask(ctx, index, request)
		if err == nil {
			b.manifest.Partitions[index], epochs[index] = result.Partition, result.CutEpoch
			if !b.isIntermediate {
				b.setProgress(index, result.Progress)
			}
			needsCut.CompareAndSwap(false, result.Progress != 1)
		}
		return err
	})
	if err == nil {
		err = repository.CheckVersionRoom(b.manifest)
	}
	if err == nil {
		summary.Manifest, err = b.writeManifest(ctx)
	}
	if parent := (repository.BackupID{Table: b.backupID.Table, Sequence: summary.ParentSequence}); err == nil && parent.Sequence != 0 {
		// The retention of a table with the same name, in another cluster, may have deleted the inherited objects.
		err = b.retryOperation(ctx, func(ctx context.Context) error { return b.repository.RequireBackup(ctx, parent) })
	}
	if err != nil {
		return err
	}
	for _, uploaded := range b.manifest.Partitions {
		summary.Backup.TotalBytes += uploaded.TotalBytes
	}
	summary.Backup.UploadedBytes = b.transferredBytes.Load()
	highestEpoch := max(epoch, slices.Max(epochs))
	return b.updateJob(func(state *wire.BackupControlState, record *wire.BackupJobRecord) {
		state.Control.CutEpoch, record.Checkpoint = highestEpoch, summary.Manifest
		if !record.NeedsCut && !needsCut.Load() && isVerificationPlanned(b.manifest, record) {
			record.Summary, record.IsIntermediate = summary, b.isIntermediate || hasEndedEarlierPass(b.manifest, record)
		}
	})
}
