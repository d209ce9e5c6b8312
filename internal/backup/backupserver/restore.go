package backupserver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const pollInterval = 20 * time.Millisecond

// requestRestore creates the table unless an earlier request has, and starts or resumes its job.
func (s *Service) requestRestore(ctx context.Context, invocation *wire.Invocation) ([]byte, error) {
	request := &keelsonv1.RestoreBackupRequest{}
	if err := decodeRequest(invocation.Body, request); err != nil {
		return nil, err
	}
	source, repositoryID, err := s.connectRepository(ctx, request.Location, false)
	if err != nil {
		return nil, markFinal(err)
	}
	backupID, err := source.SelectBackup(ctx, request.BackupId, request.Table)
	if err != nil {
		return nil, err
	}
	response, err := s.restoreSelected(ctx, invocation, request, source, repositoryID, backupID, nil)
	if errors.Is(err, client.ErrAlreadyExists) && request.BackupId == "" {
		earlierID, table, findErr := s.findEarlierSelection(ctx, invocation.Session, request, source, backupID)
		if table == nil {
			return nil, cmp.Or(findErr, err)
		}
		response, err = s.restoreSelected(ctx, invocation, request, source, repositoryID, earlierID, table)
		if errors.Is(err, client.ErrNotFound) {
			err = makeExistenceError(table.Name) // It was dropped during this attempt.
		}
		return response, err
	}
	if errors.Is(err, client.ErrDataLoss) && errors.Is(source.RequireBackup(ctx, backupID), client.ErrNotFound) {
		// The client repeats the request, which selects again.
		err = repository.NewError(client.ErrUnavailable, "backup %s has expired before the restore could pin it", backupID)
	}
	return response, err
}

// findEarlierSelection returns a table, with its backup, that an earlier attempt of the call with session may have created before
// newestID was complete, or nil. If that restore has ended, its pin is gone, and partition 0 refuses every other call.
func (s *Service) findEarlierSelection(ctx context.Context, session *wire.Session, request *keelsonv1.RestoreBackupRequest,
	source *repository.Repository, newestID repository.BackupID,
) (repository.BackupID, *keelsonv1.TableInfo, error) {
	summary, err := source.ReadSummary(ctx, newestID)
	if err != nil {
		return newestID, nil, err
	}
	name := cmp.Or(request.Table, summary.Backup.Table)
	table, err := s.findTable(ctx, func(table *keelsonv1.TableInfo) bool { return table.Name == name && !table.Dropping })
	origin := table.GetSettings().GetOrigin()
	earlierID, parseErr := repository.ParseBackupID(origin.GetBackupId())
	if parseErr != nil || earlierID == newestID {
		return newestID, nil, err
	}
	if table.Settings.Restoring {
		if isOwner, err := source.IsPinOwner(ctx, repository.MakePin(origin), session); !isOwner {
			return newestID, nil, err
		}
	} else if _, _, err = source.ReadBackup(ctx, earlierID); err != nil {
		table = nil
	}
	return earlierID, table, nil
}

// requireClusterVersion asks the manager if the node's stored version is too low, as it is after a start with an empty disk.
func (s *Service) requireClusterVersion(ctx context.Context, backupID repository.BackupID, needed id.ClusterVersion) error {
	connected, err := s.config.GetClient()
	if err != nil || s.config.GetClusterVersion() >= needed {
		return err
	}
	status, err := connected.GetAdmin().GetStatus(ctx, &keelsonv1.GetStatusRequest{})
	if err == nil && id.ClusterVersion(status.ClusterVersion) < needed {
		err = repository.NewError(client.ErrConditionFailed, "backup %s needs cluster version %d, but it is %d; "+
			"upgrade every server, and run `keelson cluster finalize-upgrade`", backupID, needed, status.ClusterVersion)
	}
	return err
}

// restoreSelected continues table, and finds or creates one only if table is nil.
func (s *Service) restoreSelected(ctx context.Context, invocation *wire.Invocation, request *keelsonv1.RestoreBackupRequest,
	source *repository.Repository, repositoryID uint64, backupID repository.BackupID, table *keelsonv1.TableInfo,
) ([]byte, error) {
	summary, manifest, err := source.ReadBackup(ctx, backupID)
	if err == nil {
		err = s.requireClusterVersion(ctx, backupID, repository.FindClusterVersion(manifest))
	}
	if err != nil {
		return nil, err
	}
	creation := &keelsonv1.CreateTableRequest{
		Name: cmp.Or(request.Table, summary.Backup.Table), PartitionCount: cmp.Or(manifest.RootCount, summary.Backup.PartitionCount),
		ReplicaCount: cmp.Or(request.ReplicaCount, summary.Backup.ReplicaCount),
		Settings:     makeRestoredSettings(backupID, manifest.Settings),
	}
	if manifest.Settings.GetOrigin() == nil {
		creation.Settings.Origin.OriginalTableName = summary.Backup.Table
	}
	if creation.Settings.Origin.ClockStepOffset, err = s.computeClockStepOffset(summary, manifest); err != nil {
		return nil, err
	}
	if table == nil {
		table, err = s.ensureRestoredTable(ctx, invocation.Session, creation, source, backupID, manifest)
	}
	if err == nil {
		err = source.UnpinOtherAttempts(ctx, table.GetSettings().GetOrigin(), invocation.Session)
	}
	if err != nil {
		return nil, err
	}
	task := makeControlTask(invocation, request, repositoryID)
	if task.TableId, err = strconv.ParseUint(table.Id, 16, id.TableBits); err != nil {
		return nil, err
	}
	result, err := s.sendTask(ctx, table.Name, task)
	// Concatenated messages are merged.
	return append(mustMarshal(&keelsonv1.RestoreBackupResponse{Backup: summary.Backup}), result.GetAdminBody()...), err
}

// computeClockStepOffset returns the keelsonv1.TableOrigin.ClockStepOffset of a restore. A timer's delay is stored relative
// to the sum of its cluster's clock steps, and would end early with a lower sum.
func (s *Service) computeClockStepOffset(summary *wire.BackupSummary, manifest *wire.BackupManifest) (int64, error) {
	clock := s.config.ReadClock()
	if !clock.IsKnown {
		return 0, errors.New("the node does not know the cluster's time yet")
	}
	offset, originalOffset := summary.StepTotal-int64(clock.GetRestoreStepTotal()), manifest.Settings.GetOrigin().GetClockStepOffset()
	switch {
	case summary.ClusterId != s.config.GetClusterID():
		return offset, nil
	case summary.ClockRevision != nil && clock.Revision.Continues(clustertime.Revision(*summary.ClockRevision)):
		return originalOffset, nil
	default:
		// The steps since the backup count too, but a rebuild may have lowered the sum.
		return max(offset, originalOffset), nil
	}
}

func makeRestoredSettings(backupID repository.BackupID, backedUp *keelsonv1.TableSettings) *keelsonv1.TableSettings {
	settings := &keelsonv1.TableSettings{}
	proto.Merge(settings, backedUp)
	settings.WorkflowsPaused, settings.Restoring, settings.Subscriptions = true, true, nil
	settings.Origin = &keelsonv1.TableOrigin{
		BackupId: backupID.String(), OriginalTableId: cmp.Or(backedUp.GetOrigin().GetOriginalTableId(), uint64(backupID.Table)),
	}
	return settings
}

func (s *Service) ensureRestoredTable(ctx context.Context, session *wire.Session, creation *keelsonv1.CreateTableRequest,
	source *repository.Repository, backupID repository.BackupID, manifest *wire.BackupManifest,
) (*keelsonv1.TableInfo, error) {
	if existing, err := s.findRestoredTable(ctx, creation); existing != nil || err != nil {
		return existing, err
	}
	created, err := s.createRestoredTable(ctx, session, creation, source, backupID, manifest)
	if errors.Is(err, client.ErrAlreadyExists) {
		// A delayed attempt of an earlier call may have created the table since, and has then started no job.
		if existing, findErr := s.findRestoredTable(ctx, creation); existing != nil || findErr != nil {
			return existing, findErr
		}
	}
	return created, err
}

// findRestoredTable returns nil if the name in creation is free, and an error if it belongs to a table with another origin.
func (s *Service) findRestoredTable(ctx context.Context, creation *keelsonv1.CreateTableRequest) (*keelsonv1.TableInfo, error) {
	origin := creation.Settings.Origin
	existing, err := s.findTable(ctx, func(table *keelsonv1.TableInfo) bool { return table.Name == creation.Name })
	switch existingID := existing.GetSettings().GetOrigin().GetBackupId(); {
	case err != nil || existing == nil:
		return nil, err
	case existingID == origin.BackupId && !existing.Dropping:
		return existing, nil // Its partition 0 knows whether an earlier attempt of this call has restored it.
	case existing.Settings.GetRestoring() && !existing.Dropping:
		return nil, repository.NewError(client.ErrAlreadyExists,
			"table %q is being restored from backup %s; name that backup to resume, or drop the table", existing.Name, existingID)
	default:
		return nil, makeExistenceError(existing.Name)
	}
}

func makeExistenceError(tableName string) error {
	return repository.NewError(client.ErrAlreadyExists, "table %q already exists; restore under another name, or drop it", tableName)
}

// findTable returns nil if the manager has no table for which isMatch is true.
func (s *Service) findTable(ctx context.Context, isMatch func(*keelsonv1.TableInfo) bool) (*keelsonv1.TableInfo, error) {
	connected, err := s.config.GetClient()
	if err != nil {
		return nil, err
	}
	listed, err := connected.GetAdmin().ListTables(ctx, &keelsonv1.ListTablesRequest{})
	if index := slices.IndexFunc(listed.GetTables(), isMatch); index >= 0 {
		return listed.Tables[index], nil
	}
	return nil, err
}

func (j *job) restoreTable(ctx context.Context) error {
	backupID, err := repository.ParseBackupID(j.record.Job.BackupId)
	if err == nil && j.table.Settings.GetRestoring() {
		err = j.fillPartitions(ctx, backupID)
	}
	if err == nil {
		j.cleanupErr = j.retryOperation(ctx, func(ctx context.Context) error { return j.repository.UnpinBackup(ctx, j.getPin()) })
	}
	return err
}

func (t *term) getPin() repository.Pin { return repository.MakePin(t.table.Settings.GetOrigin()) }

// fillPartitions applies a backup, and then lets the table serve. It waits for a term of partition 0 with the new settings:
// until a partition has them, a manager rebuild can lose them.
func (j *job) fillPartitions(ctx context.Context, backupID repository.BackupID) error {
	connected, err := j.service.config.GetClient()
	if err != nil {
		return err
	}
	var manifest *wire.BackupManifest
	err = j.retryOperation(ctx, func(ctx context.Context) (err error) {
		if err = j.repository.PinBackup(ctx, j.getPin(), nil); err == nil {
			manifest, err = j.readRestoredManifest(ctx, backupID)
		}
		return err
	})
	// A rollback can undo a partition's entries while others are still being filled. So the last pass finds all complete.
	for hasApplied := true; err == nil && hasApplied; {
		hasApplied, err = j.applyMissingObjects(ctx, manifest)
	}
	if err == nil {
		err = j.updateJob(nil) // The next runner reports the transferred bytes.
	}
	for isRestoring := true; err == nil && isRestoring; {
		err = j.retryOperation(ctx, func(ctx context.Context) error {
			return connected.InvokeAdmin(ctx, "FinishRestore", j.table, &keelsonv1.UpdateTableResponse{})
		})
		if err == nil {
			isRestoring, err = j.waitForServingTerm(ctx)
		}
	}
	return err
}

// waitForServingTerm polls the settings of partition 0 for retryDelay.
func (j *job) waitForServingTerm(ctx context.Context) (isRestoring bool, _ error) {
	for deadline := time.Now().Add(retryDelay); time.Now().Before(deadline) && wait.Sleep(ctx, pollInterval); {
		if state, err := j.readControlState(); err != nil || !state.Settings.GetRestoring() {
			return false, err
		}
	}
	return true, ctx.Err()
}

// readRestoredManifest refuses a backup that shares only its ID with the one that an earlier job began to apply.
func (j *job) readRestoredManifest(ctx context.Context, backupID repository.BackupID) (*wire.BackupManifest, error) {
	summary, manifest, err := j.repository.ReadBackup(ctx, backupID)
	if err != nil {
		return nil, err
	}
	_, err = j.updateControl(func(control *wire.BackupControl) error {
		if len(control.RestoredChecksum) > 0 && !bytes.Equal(control.RestoredChecksum, summary.Manifest.Checksum) {
			return repository.NewError(client.ErrConditionFailed,
				"backup %s at %s differs from the backup with that ID from which the restore began", backupID, j.record.Job.Url)
		}
		control.RestoredChecksum = summary.Manifest.Checksum
		return nil
	})
	return manifest, err
}

// applyMissingObjects runs tasks until every partition has reported that it is complete.
func (j *job) applyMissingObjects(ctx context.Context, manifest *wire.BackupManifest) (_ bool, err error) {
	var hasApplied atomic.Bool
	// Each round groups the partitions by their present primaries.
	for pending := maps.Collect(repository.IteratePartitions(manifest)); err == nil && len(pending) > 0; {
		j.waitForPlacement(ctx, slices.Collect(maps.Keys(pending)))
		var complete sync.Map
		err = visitPartitions(ctx, j, pending, func(ctx context.Context, index uint32, backedUp *wire.PartitionBackup) error {
			result, err := j.runTask(ctx, index, &wire.BackupTask{Type: wire.BackupTask_TYPE_RESTORE, Partition: backedUp})
			if j.setProgress(index, result.GetProgress()); result.GetProgress() == 1 {
				complete.Store(index, nil)
			}
			hasApplied.CompareAndSwap(false, result.GetTransferredBytes() > 0)
			return err
		})
		for index := range complete.Range {
			delete(pending, index.(uint32))
		}
	}
	return hasApplied.Load(), err
}

// waitForPlacement waits until the routing has the replicas of each of indexes.
func (j *job) waitForPlacement(ctx context.Context, indexes []uint32) {
	for isWaiting := true; isWaiting; isWaiting = len(indexes) > 0 && wait.Sleep(ctx, pollInterval) {
		j.service.config.ReadRouting(func(table *routing.Table) {
			indexes = slices.DeleteFunc(indexes, func(index uint32) bool {
				route, _ := table.GetRoute(id.MakePartition(id.Table(j.table.Id), index))
				return len(route.ListVoters()) > 0 || table.GetLeaves(id.Table(j.table.Id)).IsSplit(index)
			})
		})
	}
}
