//go:build python

package conformance

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// TestPythonSDK needs a python3 in which the SDK is installed. sdk/python/check.sh runs it.
func TestPythonSDK(t *testing.T) { runSuite(t, findPythonWorker(t)) }

func TestPythonBacklog(t *testing.T) { runBacklog(t, findPythonWorker(t)) }

func findPythonWorker(t *testing.T) (command []string) {
	script, err := filepath.Abs("../../sdk/python/tests/conformance_worker.py")
	if err != nil {
		t.Fatal(err)
	}
	if output, err := exec.CommandContext(t.Context(), "python3", "-c", "import keelson").CombinedOutput(); err != nil {
		t.Fatalf("install sdk/python first: %v\n%s", err, output)
	}
	return []string{"python3", script}
}
