package restart

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func getMarkFile(mark *Mark) *markFile {
	return (*markFile)(unsafe.Add(unsafe.Pointer(mark), -int(unsafe.Offsetof(markFile{}.mark))))
}

// mustMapMark returns a function that has the effect of the process's exit, except that the memory stays mapped.
func mustMapMark(t *testing.T, runtimeDirectory, storePath string) (mark *Mark, exitProcess func()) {
	t.Helper()
	mark, lock, err := mapMark(runtimeDirectory, storePath)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = lock.Close() })
	return mark, func() { testutil.RequireNoError(t, lock.Close()) }
}

func getPrivatePath(runtimeDirectory string) string {
	return filepath.Join(runtimeDirectory, fmt.Sprint("keelson-", os.Geteuid()))
}

func TestMarkOutlivesProcessButNotBoot(t *testing.T) {
	runtimeDirectory, storePath := t.TempDir(), t.TempDir()
	mark, exitProcess := mustMapMark(t, runtimeDirectory, storePath)
	mark.position.Store(4096)
	if _, _, err := mapMark(runtimeDirectory, storePath); err == nil {
		t.Fatal("a second process has mapped the mark, expected an error for its lock")
	}
	exitProcess()
	mark, exitProcess = mustMapMark(t, runtimeDirectory, storePath)
	testutil.RequireValue(t, "the position after a crash", mark.position.Load(), 4096)
	getMarkFile(mark).bootID.Add(1)
	exitProcess()
	mark, _ = mustMapMark(t, runtimeDirectory, storePath)
	testutil.RequireValue(t, "the position after a reboot", mark.position.Load(), 0)
}

// The store of a crashed container does not exist in the mount namespace of the one that starts.
func TestStartKeepsMarkOfInvisibleStore(t *testing.T) {
	runtimeDirectory, invisiblePath := t.TempDir(), filepath.Join(t.TempDir(), "store")
	mark, exitProcess := mustMapMark(t, runtimeDirectory, invisiblePath)
	mark.position.Store(4096)
	exitProcess()
	mustMapMark(t, runtimeDirectory, t.TempDir())
	mark, _ = mustMapMark(t, runtimeDirectory, invisiblePath)
	testutil.RequireValue(t, "the position after the start of another server", mark.position.Load(), 4096)
}

func TestStartAtLimitRemovesOnlyUnusedMarksOfDeletedStores(t *testing.T) {
	runtimeDirectory, parentPath := t.TempDir(), t.TempDir()
	mustMapMark(t, runtimeDirectory, filepath.Join(parentPath, "invisible"))
	_, exitProcess := mustMapMark(t, runtimeDirectory, parentPath)
	exitProcess()
	for index := range keptMarkCount - 2 {
		_, exitProcess := mustMapMark(t, runtimeDirectory, filepath.Join(parentPath, fmt.Sprint("deleted-", index)))
		exitProcess()
	}
	mustMapMark(t, runtimeDirectory, t.TempDir())
	entries, err := os.ReadDir(getPrivatePath(runtimeDirectory))
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the number of marks", len(entries), 3)
}

func TestMarkNeedsPrivateDirectory(t *testing.T) {
	for name, create := range map[string]func(path string) error{
		"link": func(path string) error { return os.Symlink(t.TempDir(), path) },
		"access for others": func(path string) error {
			testutil.RequireNoError(t, os.Mkdir(path, 0o700))
			return os.Chmod(path, 0o777)
		},
	} {
		runtimeDirectory := t.TempDir()
		testutil.RequireNoError(t, create(getPrivatePath(runtimeDirectory)))
		if _, _, err := mapMark(runtimeDirectory, t.TempDir()); err == nil {
			t.Errorf("%s: the mark was mapped, expected an error", name)
		}
	}
}
