package architecture_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestPublicPackagesBuildForWindowsAndMacOS(t *testing.T) {
	testutil.SkipIfShort(t, "it compiles the standard library twice")
	for system, architecture := range map[string]string{"windows": "amd64", "darwin": "arm64"} {
		command := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false",
			modulePath+"/client", modulePath+"/workflow/...", modulePath+"/examples/freight")
		command.Env = append(os.Environ(), "GOOS="+system, "GOARCH="+architecture, "CGO_ENABLED=0")
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("build for %s/%s: %v\n%s", system, architecture, err, output)
		}
	}
}
