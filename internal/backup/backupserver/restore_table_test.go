package backupserver

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The table has the cluster's limit of partitions, and its last split has the longest shape.
func TestCreationOfLargestTableFitsOneRequest(t *testing.T) {
	const leafCount = 1 << 20
	leaves := layout.NewLeaves(layout.New(1))
	for index := range uint32(leafCount - 2) {
		leaves.MarkSplit(index)
	}
	leaves.MarkSplit(2*leafCount - 4)
	manifest := &wire.BackupManifest{RootCount: 1, LeafIndexes: slices.Collect(leaves.Iterate())}
	testutil.RequireValue(t, "the leaf count", len(manifest.LeafIndexes), leafCount)
	creation := &keelsonv1.CreateTableRequest{
		Name: strings.Repeat("n", 64), PartitionCount: 1,
		Settings: makeRestoredSettings(repository.BackupID{}, &keelsonv1.TableSettings{BusinessKeyScope: strings.Repeat("s", 1024)}),
	}
	method, body, err := encodeCreation(creation, manifest, &wire.LatestRestore{}, 0)
	testutil.RequireNoError(t, err)
	restore := &wire.RestoredTable{}
	request := &wire.Request{Admin: &wire.Invocation{Method: method, Body: body}}
	testutil.RequireNoError(t, errors.Join(request.CheckListSize(), restore.UnmarshalVT(body)))
	decoded, err := layout.DecodeShape(layout.New(1), restore.Shape)
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "whether the leaves are equal", slices.Equal(slices.Collect(decoded.Iterate()), manifest.LeafIndexes), true)
}

var firstGeneration = id.Generation(0).MakeNext(1)

const lastEpoch = partition.VersionEpochLimit - 192

func makeManifest(table id.Table) *wire.BackupManifest {
	return &wire.BackupManifest{
		BackupId:   repository.BackupID{Table: table, Sequence: 1}.String(),
		Partitions: []*wire.PartitionBackup{{LastEntry: &wire.EntryIdentity{Number: uint64(id.MakeNumber(firstGeneration, 1))}}},
	}
}

func openRepository(t *testing.T) (_ *repository.Repository, directory string) {
	directory = t.TempDir()
	source, err := repository.Open(t.Context(), &keelsonv1.BackupLocation{Url: "file://" + directory}, true)
	testutil.RequireNoError(t, err)
	return source, directory
}

// applyRemedy deletes all claims in directory, and creates the markers that refusal names.
func applyRemedy(t *testing.T, directory string, refusal error) {
	testutil.RequireValue(t, fmt.Sprintf("whether %v is a refusal", refusal), errors.Is(refusal, client.ErrResourceExhausted), true)
	claimDirectory := filepath.Join(directory, "restores")
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(claimDirectory), os.Mkdir(claimDirectory, 0o700)))
	for _, marker := range regexp.MustCompile(`restores/reuse-\d+`).FindAllString(refusal.Error(), -1) {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, marker), nil, 0o600))
	}
}

func TestClaimExceedsLatestRestoreAndOriginal(t *testing.T) {
	for name, test := range map[string]struct {
		generation  id.Generation
		latestEpoch uint32
		// markerTable, unless it is 0, gets the marker for lastEpoch. The restore is one of table 1.
		markerTable   id.Table
		expectedEpoch uint32
	}{
		"no restore":                    {firstGeneration, 0, 0, 192},
		"two rebuilds since the backup": {firstGeneration.MakeNext(1).MakeNext(1), 0, 0, 320},
		"restore from another URL":      {firstGeneration, 192, 0, 384},
		"marker of an earlier restore":  {firstGeneration, 192, 1, 384},
		"limit reached, and no claims":  {firstGeneration, lastEpoch, 0, 0},
		"marker of another table":       {firstGeneration, lastEpoch, 2, 0},
		"marker at the limit":           {firstGeneration, lastEpoch, 1, 192},
	} {
		source, directory := openRepository(t)
		if test.markerTable != 0 {
			_, err := source.ClaimAfterRestore(t.Context(), makeManifest(test.markerTable), test.generation, lastEpoch)
			applyRemedy(t, directory, err)
		}
		epoch, err := source.ClaimAfterRestore(t.Context(), makeManifest(1), test.generation, test.latestEpoch)
		testutil.RequireValue(t, name, epoch, test.expectedEpoch)
		testutil.RequireValue(t, name+": the refusal", errors.Is(err, client.ErrResourceExhausted), test.expectedEpoch == 0)
		_, err = source.ClaimAfterRestore(t.Context(), makeManifest(1), test.generation, test.latestEpoch)
		testutil.RequireValue(t, name+": the next refusal", errors.Is(err, client.ErrResourceExhausted), test.latestEpoch == lastEpoch)
	}
}

func TestOneRemedyReleasesVersionsOfAllTablesAtURL(t *testing.T) {
	const tableCount = 5
	source, directory := openRepository(t)
	var latestEpochs [tableCount]uint32
	latestEpochs[0] = lastEpoch - 2*tableCount*192
	restoreCount := 0
	restoreNextTable := func() error {
		index := restoreCount % tableCount
		epoch, err := source.ClaimAfterRestore(t.Context(), makeManifest(id.Table(index+1)), firstGeneration, latestEpochs[index])
		if err == nil {
			latestEpochs[index] = epoch
			restoreCount++
		}
		return err
	}
	for range 2 * tableCount {
		testutil.RequireNoError(t, restoreNextTable())
	}
	applyRemedy(t, directory, restoreNextTable())
	for range 2 * tableCount {
		testutil.RequireNoError(t, restoreNextTable())
	}
	testutil.RequireValue(t, "the highest epoch", slices.Max(latestEpochs[:]), 2*tableCount*192)
}
