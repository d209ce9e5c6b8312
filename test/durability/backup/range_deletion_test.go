package backup_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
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

// The log does not continue the first backup, so the second has the purge only as a patch.
func TestRestoreWritesNoRowThatPatchHasDeleted(t *testing.T) {
	t.Parallel()
	const purgedValue = "7345918273645901qzxwvk"
	url, c, items := openDirectory(t).url, startCluster(t, 1, 3), make(itemSet, 400)
	items.changeItems(t, c.client, 1, 8<<10)
	_, err := c.client.Put(t.Context(), "customer", "name", []byte(purgedValue))
	testutil.RequireNoError(t, err)
	full := c.createBackup(url)
	c.requireSuccess("purge", "customer", "--yes")
	items.changeItems(t, c.client, 50, 64)
	changeOnlyManifest(t, url, func(manifest *wire.BackupManifest) {
		for _, backedUp := range manifest.Partitions {
			backedUp.LastEntry.Age++
		}
	})
	if patched := c.createBackup(url); patched.TransferredBytes*10 > full.TransferredBytes {
		t.Fatalf("backup %+v does not continue %+v", patched, full)
	}
	target := startCluster(t, 1, 3)
	target.requireRestoredItems(url, "restored", items)
	target.Kill(target.ListProcesses()...)
	testutil.RequireNoError(t, target.checkAbsenceFromDisks(purgedValue))
}

func (c *cluster) checkAbsenceFromDisks(value string) (err error) {
	for _, node := range c.ListNodes() {
		err = errors.Join(err, filepath.WalkDir(node.BackingDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			content, err := os.ReadFile(path)
			if bytes.Contains(content, []byte(value)) {
				return fmt.Errorf("%s has the value %q", path, value)
			}
			return err
		}))
	}
	return err
}
