package backupserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// task is one wire.BackupTask on the primary of its partition.
type task struct {
	*term
	request    *wire.BackupTask
	result     *wire.BackupTaskResult
	backupID   repository.BackupID
	repository *repository.Repository
	directory  repository.Directory
}

// sendTask runs request on the primary of the leaf with the first hash of its partition, which is 0 by default.
func (s *Service) sendTask(ctx context.Context, tableName string, request *wire.BackupTask) (*wire.BackupTaskResult, error) {
	sender, err := s.config.GetClient()
	if err != nil {
		return nil, err
	}
	body, err := sender.InvokePartition(ctx, routing.ResolveTableName(tableName), request.GetPartitionIndex(), taskMethod, mustMarshal(request))
	if errors.Is(err, client.ErrResourceExhausted) {
		return nil, repository.NewError(client.ErrUnavailable, "%v", err)
	} else if err != nil {
		return nil, err
	}
	result := &wire.BackupTaskResult{}
	if err := result.UnmarshalVT(body); err != nil {
		return nil, err
	}
	if result.ErrorCode != "" {
		return nil, &client.Error{Code: client.Code(result.ErrorCode), Message: result.Error}
	}
	return result, nil
}

func (s *Service) serveTask(ctx context.Context, partitionID id.Partition, body []byte) *wire.Response {
	current, hint := s.findTerm(partitionID)
	if current == nil {
		return &wire.Response{Code: wire.Code_CODE_NOT_PRIMARY, Primary: hint}
	}
	t := &task{term: current, request: &wire.BackupTask{}, result: &wire.BackupTaskResult{}}
	err := t.request.UnmarshalVT(body)
	if err == nil {
		err = t.executeRequest(ctx)
	}
	if errors.Is(err, partition.ErrPrimaryStopped) {
		return &wire.Response{Code: wire.Code_CODE_NOT_PRIMARY}
	}
	if err != nil {
		failure := classifyError(err)
		t.result = &wire.BackupTaskResult{ErrorCode: string(failure.Code), Error: failure.Message}
	}
	return &wire.Response{Body: mustMarshal(t.result)}
}

func (t *task) executeRequest(ctx context.Context) (err error) {
	request := t.request
	if request.TableId != 0 && request.TableId != t.table.Id {
		return fmt.Errorf("table %q has the ID %010x, expected %010x", t.table.Name, t.table.Id, request.TableId)
	}
	if request.Type == wire.BackupTask_TYPE_CONTROL || request.Type == wire.BackupTask_TYPE_SWAP_CONTROL {
		stored, found := t.service.schedulers.Load(t.partitionID)
		switch {
		case !found:
			err = partition.ErrPrimaryStopped
		case request.Type == wire.BackupTask_TYPE_CONTROL:
			t.result.AdminBody, err = stored.(*scheduler).serveControlCall(ctx, request)
		default:
			t.result.ControlState, err = stored.(*scheduler).swapControl(request)
		}
		return err
	}
	if t.backupID, err = repository.ParseBackupID(request.BackupId); err != nil {
		return err
	}
	t.repository, err = t.service.reconnectRepository(ctx, request.Location, request.RepositoryId)
	if err != nil {
		return err
	}
	ownIndex := t.partitionID.GetIndex()
	index := *cmp.Or(request.PartitionIndex, &ownIndex)
	t.directory = t.repository.GetPartitionDirectory(t.backupID.Table, index)
	switch t.result.IsSplit = t.table.GetLayout().IsAncestor(index, ownIndex); {
	case request.Type == wire.BackupTask_TYPE_RELEASE:
		return t.releasePartition(ctx, index == ownIndex)
	case request.Type == wire.BackupTask_TYPE_RESTORE && (index == ownIndex || t.result.IsSplit):
		return t.restorePartition(ctx) // A table that is being restored has no split.
	case t.result.IsSplit:
		return nil
	case index != ownIndex:
		return fmt.Errorf("its range belongs to partition %d, whose split is unknown or lost", ownIndex)
	case request.Type == wire.BackupTask_TYPE_PREPARE, request.Type == wire.BackupTask_TYPE_CUT:
		return t.uploadPartition(ctx)
	default:
		return repository.NewError(client.ErrInvalidArgument, "backup task type %d is unknown", request.Type)
	}
}

// runTransfers is Service.runTransfers, except that it starts no transfer after the end of the term.
func (t *task) runTransfers(ctx context.Context, transfer func(buffers *transferBuffers, deadline time.Time) error) error {
	owner := transferOwner{t.request.Location.GetUrl(), t.backupID.Table}
	return t.service.runTransfers(ctx, owner, func(buffers *transferBuffers, deadline time.Time) error {
		if _, err := t.readAge(); err != nil {
			return err
		}
		return transfer(buffers, deadline)
	})
}

// getHolderID gives a repository and each of its copies a log hold of its own.
func (t *task) getHolderID() uint64 {
	return xxh3.HashStringSeed(t.request.Location.GetUrl(), t.request.RepositoryId)
}

// readObjectList returns an empty list for a nil reference.
func readObjectList(
	ctx context.Context, directory repository.Directory, reference *wire.ObjectReference,
) (*wire.ObjectList, error) {
	list := &wire.ObjectList{}
	if reference == nil {
		return list, nil
	}
	return list, directory.ReadMessage(ctx, reference, list)
}

// listRestoredObjects returns the objects that a restore applies, in order.
func listRestoredObjects(list *wire.ObjectList) []*wire.ObjectReference {
	return slices.Concat(list.Base.GetChunks(), list.Base.GetPatches(), list.Log)
}

func sumObjectBytes(objects []*wire.ObjectReference) (byteCount uint64) {
	for _, object := range objects {
		byteCount += object.SizeBytes
	}
	return byteCount
}

func validateBatch(content []byte) error {
	if len(content) == 0 {
		return errors.New("it has no rows")
	}
	return partition.Batch(content).ValidateMutations()
}
