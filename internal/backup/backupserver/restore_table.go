package backupserver

import (
	"cmp"
	"context"
	"errors"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// createRestoredTable claims the versions of a new table, pins its backup, and creates it.
func (s *Service) createRestoredTable(ctx context.Context, session *wire.Session, creation *keelsonv1.CreateTableRequest,
	source *repository.Repository, backupID repository.BackupID, manifest *wire.BackupManifest,
) (*keelsonv1.TableInfo, error) {
	var generation id.Generation
	s.config.ReadRouting(func(table *routing.Table) { generation = id.Generation(table.GetGeneration()) })
	if generation == 0 {
		return nil, errors.New("the node has no routing table yet")
	}
	origin := creation.Settings.Origin
	latest, err := s.getLatestRestore(ctx, origin)
	if err != nil {
		return nil, err
	}
	if origin.VersionEpoch, err = source.ClaimAfterRestore(ctx, manifest, generation, latest.GetVersionEpoch()); err != nil {
		return nil, markFinal(err)
	}
	if s.config.GetClusterVersion() >= id.ClusterVersion6 {
		origin.ReusesVersions = origin.VersionEpoch <= latest.GetVersionEpoch()
	}
	var created *keelsonv1.TableInfo
	// Retention spares a backup that still exists after its pin was written.
	pin := repository.MakePin(origin)
	err = source.PinBackup(ctx, pin, session)
	if err == nil {
		_, err = source.ReadSummary(ctx, backupID)
	}
	if err == nil {
		created, err = s.createTable(ctx, session, creation, manifest, latest, generation)
	}
	if errors.Is(err, client.ErrConditionFailed) && !client.IsOutcomeUnknown(err) {
		if present, readErr := s.getLatestRestore(ctx, origin); readErr == nil && present.GetVersionEpoch() != latest.GetVersionEpoch() {
			err = repository.NewError(client.ErrUnavailable, "%v", err) // The client's next attempt claims higher versions.
		}
	}
	isOfOtherAttempt := err == nil && created.GetSettings().GetOrigin().GetVersionEpoch() != origin.VersionEpoch
	if isOfOtherAttempt || err != nil && !client.IsOutcomeUnknown(err) {
		// The client's next attempt finds the other one's table.
		err = cmp.Or(err, errors.New("another attempt of this call has created the table"))
		ctx := context.WithoutCancel(ctx)
		err = errors.Join(err, source.UnpinBackup(ctx, pin),
			source.ReleaseVersionEpoch(ctx, origin.VersionEpoch, generation))
	}
	return created, err
}

// getLatestRestore returns nil if the manager leader runs a release before 0.6.0.
func (s *Service) getLatestRestore(ctx context.Context, origin *keelsonv1.TableOrigin) (*wire.LatestRestore, error) {
	connected, err := s.config.GetClient()
	if err != nil {
		return nil, err
	}
	latest := &wire.LatestRestore{}
	err = connected.InvokeAdmin(ctx, "GetLatestRestore", &wire.LatestRestore{OriginalTableId: origin.OriginalTableId}, latest)
	if errors.Is(err, client.ErrInvalidArgument) {
		return nil, nil
	}
	return latest, err
}

// encodeCreation returns the manager's method and its body. latest is the result of getLatestRestore.
func encodeCreation(
	creation *keelsonv1.CreateTableRequest, manifest *wire.BackupManifest, latest *wire.LatestRestore, generation id.Generation,
) (method string, body []byte, _ error) {
	if latest == nil {
		// Concatenated messages are merged.
		return "CreateTable", append(mustMarshal(creation), mustMarshal(&keelsonv1.CreateTableRequest{LeafIndexes: manifest.LeafIndexes})...), nil
	}
	restore := &wire.RestoredTable{
		Creation: creation, PreviousVersionEpoch: latest.VersionEpoch,
		EpochCount: repository.CountClaimedEpochs(creation.Settings.Origin.VersionEpoch, generation),
	}
	if len(manifest.LeafIndexes) > 0 {
		leaves, err := layout.ParseLeaves(layout.New(manifest.RootCount), manifest.LeafIndexes)
		if err != nil {
			return "", nil, repository.NewError(client.ErrDataLoss, "the manifest of backup %s is damaged: %v", manifest.BackupId, err)
		}
		restore.Shape = leaves.EncodeShape()
	}
	return "CreateRestoredTable", mustMarshal(restore), nil
}

// createTable runs at most once for session.
func (s *Service) createTable(ctx context.Context, session *wire.Session, creation *keelsonv1.CreateTableRequest,
	manifest *wire.BackupManifest, latest *wire.LatestRestore, generation id.Generation,
) (*keelsonv1.TableInfo, error) {
	connected, err := s.config.GetClient()
	if err != nil {
		return nil, err
	}
	method, body, err := encodeCreation(creation, manifest, latest, generation)
	if err == nil {
		body, err = connected.InvokeAdminInSession(ctx, session, method, body)
	}
	response := &keelsonv1.CreateTableResponse{}
	if err == nil {
		err = response.UnmarshalVT(body)
	}
	return response.Table, err
}
