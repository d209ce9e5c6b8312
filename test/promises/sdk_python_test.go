//go:build python

package promises

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func init() { sdkPrograms["Python"] = findPythonProgram }

func findPythonProgram(t *testing.T) *sdkProgram {
	script, err := filepath.Abs("../../sdk/python/tests/promise_check.py")
	if err != nil {
		t.Fatal(err)
	}
	if output, err := exec.CommandContext(t.Context(), "python3", "-c", "import keelson").CombinedOutput(); err != nil {
		t.Fatalf("install sdk/python first: %v\n%s", err, output)
	}
	return &sdkProgram{command: []string{"python3", script}}
}
