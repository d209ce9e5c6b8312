package datadir

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func openNodeDirectory(t *testing.T, path string) *Directory {
	t.Helper()
	directory, err := Open(path, RoleNode, "node-0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, directory.Close()) })
	return directory
}

func requireQuarantinedStores(t *testing.T, directory *Directory, expected ...id.Store) {
	t.Helper()
	if stores, err := directory.ListQuarantinedStores(); err != nil || !slices.Equal(stores, expected) {
		t.Fatalf("quarantined stores %x and error %v, expected %x", stores, err, expected)
	}
}

func TestIdentitySurvivesReopening(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a", "b")
	directory := openNodeDirectory(t, path)
	testutil.RequireNoError(t, directory.JoinCluster(7, 9))
	testutil.RequireNoError(t, directory.JoinCluster(7, 3))
	testutil.RequireNoError(t, directory.RaiseFormatVersion(id.ClusterVersion5))
	testutil.RequireNoError(t, directory.RaiseFormatVersion(id.ClusterVersion4))
	expected := Identity{id.ClusterVersion5, RoleNode, "node-0", 7, directory.GetIdentity().StoreID, 9}
	testutil.RequireNoError(t, directory.Close())
	if actual := openNodeDirectory(t, path).GetIdentity(); actual != expected || actual.StoreID == 0 {
		t.Fatalf("identity %+v, expected %+v", actual, expected)
	}
}

func TestIdentityFromWindowsEditorKeepsTheStore(t *testing.T) {
	path := t.TempDir()
	directory := openNodeDirectory(t, path)
	testutil.RequireNoError(t, directory.Close())
	content, err := os.ReadFile(filepath.Join(path, identityName))
	testutil.RequireNoError(t, err)
	saved := "\uFEFF" + strings.ReplaceAll(string(content), "\n", "\r\n")
	testutil.RequireNoError(t, WriteFileAtomically(filepath.Join(path, identityName), []byte(saved)))
	testutil.RequireEqual(t, openNodeDirectory(t, path).GetIdentity(), directory.GetIdentity())
}

func TestOtherOwnersAreRefused(t *testing.T) {
	path := t.TempDir()
	directory := openNodeDirectory(t, path)
	if _, err := Open(path, RoleNode, "node-0"); !errors.Is(err, ErrInUse) {
		t.Errorf("second Open: error %v, expected ErrInUse", err)
	}
	testutil.RequireNoError(t, directory.JoinCluster(7, 1))
	if err := directory.JoinCluster(8, 2); !errors.Is(err, ErrMismatch) {
		t.Errorf("other cluster: error %v, expected ErrMismatch", err)
	}
	testutil.RequireNoError(t, directory.Close())
	if _, err := Open(path, RoleNode, "node-1"); !errors.Is(err, ErrMismatch) {
		t.Errorf("other name: error %v, expected ErrMismatch", err)
	}
	if _, err := Open(path, RoleManager, "node-0"); !errors.Is(err, ErrMismatch) {
		t.Errorf("other role: error %v, expected ErrMismatch", err)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	path := t.TempDir()
	testutil.RequireNoError(t, WriteFileAtomically(filepath.Join(path, identityName), []byte(`{"format_version": 9, "name": []}`)))
	if _, err := Open(path, RoleNode, "node-0"); !errors.Is(err, ErrUnsupportedFormat) || !strings.Contains(err.Error(), "version 9") {
		t.Fatalf("error %v, expected ErrUnsupportedFormat that names version 9", err)
	}
}

func TestQuarantinedStoreIsKeptUntilDeleted(t *testing.T) {
	directory := openNodeDirectory(t, t.TempDir())
	previous := directory.GetIdentity().StoreID
	testutil.RequireNoError(t, directory.QuarantineStore())
	requireQuarantinedStores(t, directory, previous)
	if directory.DeleteQuarantinedStore(directory.GetIdentity().StoreID) == nil {
		t.Fatal("the current store was deleted")
	}
	testutil.RequireNoError(t, directory.DeleteQuarantinedStore(previous))
	testutil.RequireNoError(t, directory.DeleteQuarantinedStore(previous))
	requireQuarantinedStores(t, directory)
}

func damageIdentity(t *testing.T, path string) {
	t.Helper()
	data, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, WriteFileAtomically(path, bytes.Replace(data, []byte(`"generation": "0"`), []byte(`"generation": "1"`), 1)))
}

func TestOneDamagedIdentityFileIsRepaired(t *testing.T) {
	path := t.TempDir()
	directory := openNodeDirectory(t, path)
	expected := directory.GetIdentity()
	for _, fileName := range []string{identityName, identityCopyName, identityName} {
		testutil.RequireNoError(t, directory.Close())
		damageIdentity(t, filepath.Join(path, fileName))
		directory = openNodeDirectory(t, path)
		testutil.RequireEqual(t, directory.GetIdentity(), expected)
	}
}

func TestDamagedIdentityQuarantinesStore(t *testing.T) {
	path := t.TempDir()
	directory := openNodeDirectory(t, path)
	testutil.RequireNoError(t, directory.Close())
	damageIdentity(t, filepath.Join(path, identityName))
	damageIdentity(t, filepath.Join(path, identityCopyName))
	requireQuarantinedStores(t, openNodeDirectory(t, path), directory.GetIdentity().StoreID)
}

func TestIncarnationsBelongToOneStore(t *testing.T) {
	directory := openNodeDirectory(t, t.TempDir())
	testutil.RequireNoError(t, directory.SaveIncarnations([]uint64{3, 5}, "a:1"))
	incarnations, address, err := directory.LoadIncarnations(directory.GetIdentity().StoreID)
	if err != nil || !slices.Equal(incarnations, []uint64{3, 5}) || address != "a:1" {
		t.Fatalf("incarnations %v, address %q and error %v, expected [3 5] at a:1", incarnations, address, err)
	}
	testutil.RequireNoError(t, directory.QuarantineStore())
	incarnations, _, err = directory.LoadIncarnations(directory.GetIdentity().StoreID)
	if err != nil || len(incarnations) > 0 {
		t.Fatalf("incarnations %v and error %v, expected none in a new store", incarnations, err)
	}
}

func TestMissingStoreGetsNewID(t *testing.T) {
	path := t.TempDir()
	directory := openNodeDirectory(t, path)
	testutil.RequireNoError(t, directory.Close())
	testutil.RequireNoError(t, os.RemoveAll(directory.GetStorePath()))
	if store := openNodeDirectory(t, path).GetIdentity().StoreID; store == directory.GetIdentity().StoreID {
		t.Fatalf("an empty store kept the ID %x", store)
	}
}

type fixedDisk struct{ availableBytes uint64 }

func (d *fixedDisk) measureUsage(string) (medium.Usage, error) {
	return medium.Usage{AvailableBytes: d.availableBytes, TotalBytes: 100 << 20, AvailableInodes: medium.UnlimitedInodes}, nil
}

func TestSpaceMonitorHasHysteresisAndBallast(t *testing.T) {
	disk := &fixedDisk{}
	monitor := newSpaceMonitor(t.TempDir(), disk.measureUsage)
	for _, step := range []struct {
		availableMiB  uint64
		restart, full bool
		ballastCount  int
	}{
		{50, false, false, 4}, {17, false, false, 4}, {15, false, true, 4}, {1, false, true, 3}, {0, false, true, 3},
		{0, true, true, 2}, {0, false, true, 2}, {20, false, true, 2}, {30, false, false, 4},
	} {
		if step.restart {
			monitor = newSpaceMonitor(monitor.directory, disk.measureUsage)
		}
		disk.availableBytes = step.availableMiB << 20
		space, err := monitor.Check(0, false)
		testutil.RequireNoError(t, err)
		names, err := os.ReadDir(monitor.directory)
		testutil.RequireNoError(t, err)
		if space.Full != step.full || len(names) != step.ballastCount {
			t.Fatalf("full %v and %d ballast files, expected %+v", space.Full, len(names), step)
		}
	}
}

func TestReserveIsHeldUntilDiskStopsFilling(t *testing.T) {
	disk := &fixedDisk{}
	monitor := newSpaceMonitor(t.TempDir(), disk.measureUsage)
	// The reserve is 16 MiB.
	for _, step := range []struct {
		availableMiB, usedMiB, heldMiB uint64
		isFull                         bool
	}{
		{50, 3, 0, false}, {50, 9, 8, false}, {42, 100, 12, false}, {38, 9, 12, false}, {38, 5, 4, false}, {46, 100, 12, false},
		{8, 100, 12, false}, {3, 100, 12, true}, {3, 100, 0, true}, {30, 100, 12, false}, {0, 100, 0, true},
	} {
		disk.availableBytes = step.availableMiB << 20
		space, err := monitor.Check(step.usedMiB<<20, false)
		testutil.RequireNoError(t, err)
		if heldMiB := monitor.measureFile(reserveName) >> 20; heldMiB != step.heldMiB || space.Full != step.isFull || !space.AcceptsDeletes {
			t.Fatalf("%d MiB are held with %+v, expected %+v", heldMiB, space, step)
		}
	}
}

func TestStartRemovesProbeOfCrashedProcess(t *testing.T) {
	directory := t.TempDir()
	probePath := filepath.Join(directory, probeName)
	_, err := createEmptyFiles(probePath, 1)
	testutil.RequireNoError(t, err)
	// A disk below its reserve gets no further probe.
	disk := &fixedDisk{availableBytes: 8 << 20}
	_, err = newSpaceMonitor(directory, disk.measureUsage).Check(0, false)
	testutil.RequireNoError(t, err)
	if _, err := os.Stat(probePath); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("the result of stat for %s is %v, expected no such directory", probePath, err)
	}
}

func TestLargeReserveShrinksInSteps(t *testing.T) {
	const heldBytes, reserveBytes = 512 << 20, 1 << 30
	var monitor SpaceMonitor
	if targetBytes := monitor.computeHeldBytes(heldBytes, 8*reserveBytes, reserveBytes, 0); targetBytes != heldBytes-maxReleaseBytes {
		t.Errorf("the reserve file shrinks from %d to %d bytes, expected by %d", heldBytes, targetBytes, maxReleaseBytes)
	}
}
