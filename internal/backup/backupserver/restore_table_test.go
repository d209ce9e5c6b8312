package backupserver

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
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

func TestClaimExceedsLatestRestoreAndOriginal(t *testing.T) {
	const lastEpoch = partition.VersionEpochLimit - 192
	first := id.Generation(0).MakeNext(1)
	manifest := &wire.BackupManifest{
		Partitions: []*wire.PartitionBackup{{LastEntry: &wire.EntryIdentity{Number: uint64(id.MakeNumber(first, 1))}}},
	}
	for name, test := range map[string]struct {
		generation    id.Generation
		latestEpoch   uint32
		hasMarker     bool
		expectedEpoch uint32
	}{
		"no restore":                    {first, 0, false, 192},
		"two rebuilds since the backup": {first.MakeNext(1).MakeNext(1), 0, false, 320},
		"restore from another URL":      {first, 192, false, 384},
		"marker below the limit":        {first, 192, true, 384},
		"limit reached, and no claims":  {first, lastEpoch, false, 0},
		"marker at the limit":           {first, lastEpoch, true, 192},
	} {
		directory := t.TempDir()
		source, err := repository.Open(t.Context(), &keelsonv1.BackupLocation{Url: "file://" + directory}, true)
		testutil.RequireNoError(t, err)
		latest := &wire.LatestRestore{VersionEpoch: test.latestEpoch}
		if test.hasMarker {
			marker := filepath.Join(directory, fmt.Sprint("restores/reuse-", test.latestEpoch))
			testutil.RequireNoError(t, errors.Join(os.Mkdir(filepath.Dir(marker), 0o700), os.WriteFile(marker, nil, 0o600)))
		}
		epoch, err := claimVersionEpoch(t.Context(), source, manifest, test.generation, latest)
		testutil.RequireValue(t, name, epoch, test.expectedEpoch)
		testutil.RequireValue(t, name+": the refusal", errors.Is(err, client.ErrResourceExhausted), test.expectedEpoch == 0)
		_, err = claimVersionEpoch(t.Context(), source, manifest, test.generation, latest)
		testutil.RequireValue(t, name+": the next refusal", errors.Is(err, client.ErrResourceExhausted), test.latestEpoch == lastEpoch)
	}
}
