package backup_test

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The added log object stands for a `discard-lost` of all of partition 0.
func TestRestoredRangeDeletionSparesJobRecord(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	backupID, err := repository.ParseBackupID(c.createBackup(url).BackupID)
	testutil.RequireNoError(t, err)
	opened := openRepository(t, url)
	summary, manifest, err := opened.ReadBackup(t.Context(), backupID)
	testutil.RequireNoError(t, err)
	var discard partition.Batch
	discarded := keys.MakePartitionRange(id.MakePartition(backupID.Table, 0), layout.New(partitionCount))
	discard.DeleteRange(discarded.Start, discarded.End)
	directory := opened.GetPartitionDirectory(backupID.Table, 0)
	object, err := directory.WriteObject(t.Context(), backupID.Sequence, discard, &repository.Buffers{})
	testutil.RequireNoError(t, err)
	manifest.Partitions[0].Objects, err = directory.WriteMessage(t.Context(), backupID.Sequence, &wire.ObjectList{Log: []*wire.ObjectReference{object}})
	testutil.RequireNoError(t, err)
	summary.Manifest, err = opened.GetManifestDirectory(backupID.Table).WriteMessage(t.Context(), backupID.Sequence, manifest)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, opened.DeleteSummary(t.Context(), backupID))
	testutil.RequireNoError(t, opened.WriteSummary(t.Context(), summary))
	c.requireSuccess("backup", "restore", url, "--table", "restored")
}
