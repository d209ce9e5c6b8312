package backupserver

import (
	"context"
	"errors"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The pages of a verification form a tree: the backup, groups of partitions, and the slices of each partition. No node
// keeps any state, and no table need exist.

const partitionsPerGroup = 1024

// verification is one page.
type verification struct {
	service  *Service
	source   *repository.Repository
	page     *wire.VerificationPage
	response *keelsonv1.VerifyBackupResponse
}

func (s *Service) verifyPage(
	ctx context.Context, request *keelsonv1.VerifyBackupRequest,
) (*keelsonv1.VerifyBackupResponse, error) {
	source, _, err := s.connectRepository(ctx, request.Location, false)
	if err != nil {
		return nil, markFinal(err)
	}
	v := &verification{s, source, &wire.VerificationPage{}, &keelsonv1.VerifyBackupResponse{}}
	if len(request.PageToken) == 0 {
		return v.response, v.recordProblem(v.listGroups(ctx, request))
	}
	decodeErr := v.page.UnmarshalVT(request.PageToken)
	backupID, parseErr := repository.ParseBackupID(v.page.BackupId)
	switch {
	case decodeErr != nil || parseErr != nil:
		return nil, repository.NewError(client.ErrInvalidArgument, "page_token did not come from a response of VerifyBackup")
	case v.page.Manifest != nil:
		err = v.listPartitions(ctx, backupID.Table)
	default:
		err = v.verifyObjects(ctx, transferOwner{request.Location.Url, backupID.Table})
	}
	if err = v.recordProblem(err); err == nil && len(v.response.Problems) > 0 {
		err = source.RequireBackup(ctx, backupID) // The objects of a backup that has expired meanwhile are not lost.
	}
	return v.response, err
}

// recordProblem returns err unless that names a missing or damaged object.
func (v *verification) recordProblem(err error) error {
	if problem, found := errors.AsType[*repository.ObjectError](err); found {
		v.response.Problems = append(v.response.Problems, problem.Error())
		return nil
	}
	return err
}

func (v *verification) addPage(page *wire.VerificationPage) {
	v.response.NextPageTokens = append(v.response.NextPageTokens, mustMarshal(page))
}

func (v *verification) listGroups(ctx context.Context, request *keelsonv1.VerifyBackupRequest) error {
	backupID, err := v.source.SelectBackup(ctx, request.BackupId, request.Table)
	if err != nil {
		return err
	}
	summary, manifest, err := v.source.ReadBackup(ctx, backupID)
	if summary != nil && request.Table != "" && summary.Backup.Table != request.Table {
		return repository.NewError(client.ErrNotFound, "found no backup of table %.256q at %s: backup %s is of table %q",
			request.Table, request.Location.Url, backupID, summary.Backup.Table)
	}
	if err == nil {
		err = repository.CheckVersionRoom(manifest)
	}
	v.response.Backup = summary.GetBackup()
	for index := 0; index < len(manifest.GetPartitions()); index += partitionsPerGroup {
		v.addPage(&wire.VerificationPage{BackupId: manifest.BackupId, Manifest: summary.Manifest, PartitionIndex: uint32(index)})
	}
	return err
}

func (v *verification) listPartitions(ctx context.Context, table id.Table) error {
	manifest := &wire.BackupManifest{}
	if err := v.source.GetManifestDirectory(table).ReadMessage(ctx, v.page.Manifest, manifest); err != nil {
		return err
	}
	first := int(v.page.PartitionIndex)
	for position := first; position < min(first+partitionsPerGroup, len(manifest.Partitions)); position++ {
		v.addPage(&wire.VerificationPage{
			BackupId: v.page.BackupId, PartitionIndex: repository.GetLeafIndex(manifest, position), Objects: manifest.Partitions[position].Objects,
		})
	}
	return nil
}

func (v *verification) verifyObjects(ctx context.Context, owner transferOwner) error {
	directory := v.source.GetPartitionDirectory(owner.table, v.page.PartitionIndex)
	list, err := readObjectList(ctx, directory, v.page.Objects)
	if err != nil {
		return err
	}
	objects := listRestoredObjects(list)
	return v.service.runTransfers(ctx, owner, func(buffers *transferBuffers, deadline time.Time) error {
		for isDue := true; int(v.page.VerifiedCount) < len(objects); isDue = time.Now().Before(deadline) {
			if !isDue {
				v.addPage(v.page)
				break
			}
			object := objects[v.page.VerifiedCount]
			if err := v.recordProblem(directory.ReadObject(ctx, object, &buffers.Buffers, validateBatch)); err != nil {
				return err
			}
			v.page.VerifiedCount++
			v.response.VerifiedBytes += object.SizeBytes
			v.service.paceTransfer(ctx, int(object.SizeBytes))
		}
		return nil
	})
}
