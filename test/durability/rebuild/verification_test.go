package rebuild_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestObsoleteReplicaOutlivesMissingManifests(t *testing.T) {
	f, replaced := startWithReplacedVoter(t)
	voters, removedCount := f.ListVoters(0), 0
	// A new node creates its manifests at its first flush or its next start.
	f.Kill(voters...)
	f.StartProcesses(voters...)
	for _, voter := range voters {
		f.WaitUntil(harness.RecoveryTimeout, "the engine is created", func() error {
			if paths, err := filepath.Glob(filepath.Join(voter.DataDirectory, "store-*", "runs.created")); len(paths) == 0 {
				return errors.Join(err, fs.ErrNotExist)
			}
			return nil
		})
		testutil.RequireNoError(t, filepath.WalkDir(voter.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !strings.HasPrefix(entry.Name(), "MANIFEST-") || filepath.Ext(path) != "" {
				return err
			}
			removedCount++
			return os.Remove(path)
		}))
	}
	testutil.RequireValue(t, "the number of removed manifests", removedCount, 2*len(voters))
	f.StartProcesses(replaced)
	f.WaitUntil(harness.RecoveryTimeout, "the obsolete replica is deleted", func() error {
		if count, err := replaced.ReadMetric("keelson_replicas"); err != nil || count != 0 || f.GetStatus().NodesDown != 0 {
			return errors.Join(err, fmt.Errorf("the replica count is %v", count))
		}
		return nil
	})
	// A restart would prove nothing, because the WAL still has the item.
	primary := f.ListVoters(0)[0]
	paths, err := filepath.Glob(filepath.Join(primary.DataDirectory, "store-*", "runs", "MANIFEST-A"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("the replica of %s is deleted although the primary has no manifest: %v", replaced.Name, err)
	}
	info, err := os.Stat(paths[0])
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "whether the manifest is empty", info.Size() == 0, false)
}
