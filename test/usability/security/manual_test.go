package security_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

// TestManualSetsUpSecuredCluster runs the shell blocks of docs/operations/security.md. They use fixed ports, so the test requires
// the private network namespace of the harness.
func TestManualSetsUpSecuredCluster(t *testing.T) {
	t.Parallel()
	if !sandbox.IsInside() {
		harness.RequireFeature(t, "a private network namespace", os.ErrPermission)
	}
	_, err := exec.LookPath("curl")
	harness.RequireFeature(t, "curl", err)
	manual, err := os.ReadFile("../../../docs/operations/security.md")
	testutil.RequireNoError(t, err)
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(manual, -1)
	if len(blocks) != 4 {
		t.Fatalf("the manual has %d shell blocks, expected 4", len(blocks))
	}
	// The third block is the status command, which the manual tells the reader to repeat.
	script := fmt.Sprintf("set -e\ntrap 'kill -9 $(jobs -p); wait' EXIT\n%s%s"+
		"show_status() {\n%s}\nuntil show_status > status.txt; grep -qw 64 status.txt; do sleep 0.1; done\n%s",
		blocks[0][1], blocks[1][1], blocks[2][1], blocks[3][1])
	directory := t.TempDir()
	testutil.RequireNoError(t, os.Symlink(harness.GetBinary(), filepath.Join(directory, "keelson")))
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.RecoveryTimeout)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-c", script)
	shell.Dir, shell.Env = directory, []string{"PATH=" + directory + ":" + os.Getenv("PATH")}
	shell.Cancel, shell.WaitDelay = func() error { return shell.Process.Signal(syscall.SIGTERM) }, 15*time.Second
	output, err := shell.CombinedOutput()
	if err != nil || !strings.Contains(string(output), `"value":"bG9hZGVk"`) {
		t.Fatalf("the commands ended with %v and printed:\n%s", err, output)
	}
}
