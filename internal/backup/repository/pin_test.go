package repository

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestTemporaryFileIsNoPin(t *testing.T) {
	directory := t.TempDir()
	source, err := Open(t.Context(), &keelsonv1.BackupLocation{Url: "file://" + directory}, true)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, source.PinBackup(t.Context(), MakePin(&keelsonv1.TableOrigin{BackupId: "pinned"}), nil))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, pinDirectory, "unpinned.192.1a2b.tmp"), nil, 0o600))
	pinnedIDs, err := source.ListPinnedBackups(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the pinned backups", strings.Join(pinnedIDs, " "), "pinned")
}

func TestCallUnpinsOnlyItsOtherAttempts(t *testing.T) {
	source, err := Open(t.Context(), &keelsonv1.BackupLocation{Url: "file://" + t.TempDir()}, true)
	testutil.RequireNoError(t, err)
	call := &wire.Session{Id: 7, Sequence: 1}
	for epoch, session := range map[uint32]*wire.Session{1: call, 2: call, 3: {Id: 7, Sequence: 10}, 4: {Id: 8, Sequence: 1}, 5: nil} {
		testutil.RequireNoError(t, source.PinBackup(t.Context(), MakePin(&keelsonv1.TableOrigin{BackupId: "id", VersionEpoch: epoch}), session))
	}
	// An earlier attempt may have selected another backup.
	testutil.RequireNoError(t, source.PinBackup(t.Context(), MakePin(&keelsonv1.TableOrigin{BackupId: "earlier", VersionEpoch: 6}), call))
	testutil.RequireNoError(t, source.UnpinOtherAttempts(t.Context(), &keelsonv1.TableOrigin{BackupId: "id", VersionEpoch: 2}, call))
	names, err := source.listPinNames(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the pins", strings.Join(names, " "), "id.2 id.3 id.4 id.5")
}
