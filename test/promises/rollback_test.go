package promises

import (
	"os"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

// The only holder of the primary's lost suffix is a secondary, which has never received an acknowledgement from it.
func checkSecondaryDetectsRollbackOfPrimary(t *testing.T) {
	f := startFixture(t, harness.Options{Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 1}, DiskFaults: true}, 0)
	_, err := f.client.Put(t.Context(), "key", "", []byte("old"))
	f.requireNoError(err)
	voters := f.ListVoters(0)
	primary, holder, lagging := voters[0], voters[1], voters[2]
	f.Kill(lagging)
	f.Pause(primary)
	snapshot := t.TempDir()
	f.requireNoError(os.CopyFS(snapshot, os.DirFS(primary.BackingDirectory)))
	f.Resume(primary)
	// Each put begins after the previous one is on the primary's disk.
	var version uint64
	for range 10 {
		version, err = f.client.Put(t.Context(), "key", "", []byte("acknowledged"))
		f.requireNoError(err)
	}
	f.Kill(append(f.ListManagers(), primary)...)
	f.RollBackData(primary, snapshot)

	// The holder answers its peers at once, but a seal only after the others.
	holder.Disk.SetSyncDelay(300 * time.Millisecond)
	f.StartProcesses(append(f.ListManagers(), primary, lagging)...)
	found, err := f.client.Get(t.Context(), "key", "")
	f.requireNoError(err)
	if found.Version != version {
		t.Fatalf("read %q with version %d, expected the acknowledged version %d", found.Value, found.Version, version)
	}
}
