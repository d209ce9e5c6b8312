package backupserver

import (
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestExpiryKeepsAncestorsOfKeptBackups(t *testing.T) {
	const damaged = -1
	// The backup at index i has the sequence i+1, which is also its age.
	for name, test := range map[string]struct {
		parents               []int
		minAge, expectedCount int
	}{
		"none is old":                 {[]int{0, 1, 2}, 1, 0},
		"some are old":                {[]int{0, 1, 2, 3}, 3, 2},
		"the newest stays":            {[]int{0, 1, 2}, 100, 2},
		"a full backup has no parent": {[]int{0, 1, 2, 0}, 3, 2},
		"two backups share a parent":  {[]int{0, 1, 2, 2}, 3, 1},
		"an old summary is damaged":   {[]int{damaged, 1, 2, 3}, 3, 2},
		"a kept summary is damaged":   {[]int{0, 1, damaged, 3}, 3, 2},
	} {
		var backups []repository.BackupID
		var summaries []*wire.BackupSummary
		for index, parent := range test.parents {
			backups = append(backups, repository.BackupID{Table: 1, Sequence: uint64(index + 1)})
			if parent != damaged {
				summaries = append(summaries, &wire.BackupSummary{
					Backup: &keelsonv1.Backup{Id: backups[index].String()}, ParentSequence: uint64(parent), Age: int64(index + 1),
				})
			}
		}
		testutil.RequireValue(t, name, countExpired(backups, summaries, int64(test.minAge)), test.expectedCount)
	}
}

func TestTaskRefusesDirectoryThatIsNotShared(t *testing.T) {
	service := New(Config{MemoryBytes: 1 << 30, CoreCount: 1})
	location := &keelsonv1.BackupLocation{Url: "file://" + t.TempDir()}
	requireRefusal := func(expectedID uint64) {
		_, err := service.reconnectRepository(t.Context(), location, expectedID)
		if err == nil || !strings.Contains(err.Error(), "same directory") {
			t.Fatalf("the result is %v, expected an error about the directory", err)
		}
	}
	requireRefusal(1)
	_, repositoryID, err := service.connectRepository(t.Context(), location, true)
	testutil.RequireNoError(t, err)
	requireRefusal(repositoryID + 1)
}

func TestObjectsOfIncompleteBaseAreKeptButNotRestored(t *testing.T) {
	makeObjects := func(sizeBytes uint64) []*wire.ObjectReference { return []*wire.ObjectReference{{SizeBytes: sizeBytes}} }
	list := &wire.ObjectList{
		Base: &wire.BackupBase{Chunks: makeObjects(1), Patches: makeObjects(2)}, Log: makeObjects(4),
		NextBase: &wire.BackupBase{Chunks: makeObjects(8), Patches: makeObjects(16)},
	}
	testutil.RequireEqual(t, sumObjectBytes(listKeptObjects(list)), 31)
	testutil.RequireEqual(t, sumObjectBytes(listRestoredObjects(list)), 7)
}
