package upgrade_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	"github.com/dilworth-freight/keelson/test/harness"
)

// requireDoubt starts a stopped node with the new release, and compares the level that it logs with expected.
func (f *fixture) requireDoubt(node *harness.Process, expected string) {
	f.t.Helper()
	const marker = `"msg":"restart judged","doubt":"DOUBT_LEVEL_`
	logSize := len(node.ReadLog())
	node.InstallBinary(f.newBinary)
	f.StartProcesses(node)
	f.WaitUntil(timeout, node.Name+" has judged its restart", func() error {
		_, rest, found := bytes.Cut(node.ReadLog()[logSize:], []byte(marker))
		if !found {
			return errors.New("it is starting")
		}
		if !bytes.HasPrefix(rest, []byte(expected)) {
			f.t.Fatalf("%s has not logged the doubt %s:\n%s", node, expected, node.ReadLog()[logSize:])
		}
		return nil
	})
	f.WaitUntil(timeout, node.Name+" has recorded its evidence", func() error {
		if !bytes.Contains(node.ReadLog()[logSize:], []byte("restart evidence recorded")) {
			return fmt.Errorf("its log ends with:\n%s", node.ReadLogTail(3))
		}
		return nil
	})
	f.WaitUntilHealthy()
}

// Release 0.4.0 maintains no memory mark, so the mark from before its process proves nothing.
func TestRestartEvidenceDuringUpgrade(t *testing.T) {
	t.Parallel()
	f := startReleasedCluster(t, 4, 0)
	load := f.StartLoad(verify.Options{Rate: 300})
	node := f.ListNodes()[0]
	restartNode := func(expected string) {
		f.Kill(node)
		f.requireDoubt(node, expected)
	}
	restartNode("UNPROVEN")
	restartNode("UNPROVEN") // The earlier release's manager cannot confirm the mark.
	f.rollBinary(load, f.newBinary, f.ListManagers()...)
	restartNode("NONE")
	f.Reboot(node)
	testutil.RequireNoError(t, os.Remove(node.ListStoreFiles("synced-bounds")[0]))
	restartNode("SUSPECTED")
	restartNode("NONE")
	f.Kill(node)
	node.InstallBinary(f.oldBinary)
	activationCount := bytes.Count(node.ReadLog(), []byte("node is active"))
	f.StartProcesses(node)
	testutil.WaitUntil(t, timeout, "the earlier release is active", func() bool {
		return bytes.Count(node.ReadLog(), []byte("node is active")) > activationCount
	})
	restartNode("UNPROVEN")
	restartNode("NONE")

	f.rollBinary(load, f.newBinary, f.ListNodes()[1:]...)
	testutil.RequireNoError(t, f.finalizeUpgrade())
	f.RequireFileIdentity()
	f.WaitForLogText(timeout, node, `"msg":"restart evidence recorded","is_final":true`)
	f.Reboot(node)
	f.RollBackData(node, f.SnapshotData(node))
	f.requireDoubt(node, "SUSPECTED")
	load.WaitForProgress()
	load.Check()
}
