package backupserver

import (
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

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
