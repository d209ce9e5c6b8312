package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestStoreAtMountPointSurvivesStartWithoutItsVolume(t *testing.T) {
	path, volume := t.TempDir(), filepath.Join(t.TempDir(), "volume")
	directory := openNodeDirectory(t, path)
	testutil.RequireNoError(t, createDirectory(directory.GetWALPath()))
	testutil.RequireNoError(t, WriteFileAtomically(filepath.Join(directory.GetWALPath(), "segment"), nil))
	testutil.RequireNoError(t, errors.Join(directory.JoinCluster(1, 1), directory.Close()))
	mountPoint, expectedID := directory.GetStorePath(), directory.GetIdentity().StoreID

	testutil.RequireNoError(t, errors.Join(os.Rename(mountPoint, volume), createDirectory(mountPoint)))
	if unmounted, err := Open(path, RoleNode, "node-0"); !errors.Is(err, ErrUnmounted) {
		testutil.RequireNoError(t, err)
		// The empty WAL ends before the store's high-water mark, so the manager orders a quarantine.
		testutil.RequireNoError(t, errors.Join(unmounted.QuarantineStore(), unmounted.Close()))
	}

	testutil.RequireNoError(t, errors.Join(os.RemoveAll(mountPoint), os.Rename(volume, mountPoint)))
	var violation error
	if actualID := openNodeDirectory(t, path).GetIdentity().StoreID; actualID != expectedID {
		violation = fmt.Errorf("the store ID is %v with the volume mounted again, expected %v", actualID, expectedID)
	}
	knownbug.ExpectFailure(t, violation)
}
