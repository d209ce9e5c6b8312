package usage_test

import (
	"debug/elf"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// cloneWorkingTree commits the working tree to a new repository, and clones that from its file URL.
func cloneWorkingTree(t *testing.T) string {
	t.Helper()
	origin, clone := t.TempDir(), filepath.Join(t.TempDir(), "keelson")
	names := runProgram(t, repositoryRoot, nil, "git", "ls-files", "-z", "--cached", "--others", "--exclude-standard").requireSuccess(t)
	for name := range strings.SplitSeq(strings.TrimSuffix(names, "\x00"), "\x00") {
		info, err := os.Stat(filepath.Join(repositoryRoot, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		testutil.RequireEqual(t, err, nil)
		testutil.RequireEqual(t, os.MkdirAll(filepath.Dir(filepath.Join(origin, name)), 0o700), nil)
		testutil.RequireEqual(t, os.WriteFile(filepath.Join(origin, name), []byte(readFile(t, repositoryRoot, name)), info.Mode()), nil)
	}
	runProgram(t, origin, nil, "sh", "-ec",
		"git init -q; git add -A; git -c user.name=test -c user.email=test@example.com -c commit.gpgsign=false commit -qm snapshot").requireSuccess(t)
	runProgram(t, "", nil, "git", "clone", "-q", "file://"+origin, clone).requireSuccess(t)
	return clone
}

func (c *devCluster) checkMainJob(t *testing.T) {
	t.Helper()
	c.getOutput(t, "put", "shipment-1", "status", "loaded")
	testutil.RequireEqual(t, c.getOutput(t, "get", "shipment-1", "status"), "loaded")
	output := c.getOutput(t, "workflow", "call", "shipment", "shipment-1", "charge", `{"cents": 500}`)
	testutil.RequireEqual(t, decodeJSON[shipmentOutput](t, output), shipmentOutput{Step: 1, BilledCents: 500})
	requireContains(t, runProgram(t, "", nil, "curl", "-sS", "--fail", c.getURL("/")).requireSuccess(t), "<title>Keelson</title>")
}

func TestInstallation(t *testing.T) {
	clone, prefix := cloneWorkingTree(t), t.TempDir()
	t.Run("README", func(t *testing.T) { checkReadmeCommands(t, clone) })
	runProgram(t, clone, func(command *exec.Cmd) { command.Env = append(command.Env, "GOBIN="+prefix) }, "go", "install", "./cmd/keelson").requireSuccess(t)
	archive := runProgram(t, "", nil, filepath.Join(clone, "deploy/build-archive.sh"), "v9.8.7", prefix).requireSuccess(t)
	consumer := buildConsumerModule(t, clone)
	// Nothing that is installed may depend on the source tree.
	testutil.RequireEqual(t, os.RemoveAll(clone), nil)

	t.Run("git URL", func(t *testing.T) {
		cluster := startDevCluster(t, filepath.Join(prefix, "keelson"), t.TempDir())
		cluster.checkMainJob(t)
		testutil.RequireEqual(t, runProgram(t, "", nil, consumer, cluster.getEndpoints()).requireSuccess(t), `loaded {"step":1,"billed_cents":500} 7`)
	})
	t.Run("archive", func(t *testing.T) {
		runProgram(t, prefix, nil, "sha256sum", "-c", archive+".sha256").requireSuccess(t)
		runProgram(t, prefix, nil, "tar", "-xzf", archive).requireSuccess(t)
		checkArchiveFiles(t, strings.TrimSuffix(archive, ".tar.gz"))
		binary := filepath.Join(strings.TrimSuffix(archive, ".tar.gz"), "keelson")
		testutil.RequireEqual(t, runProgram(t, "", nil, binary, "--version").requireSuccess(t), "keelson version v9.8.7")
		if runtime.GOOS == "linux" {
			executable, err := elf.Open(binary)
			testutil.RequireEqual(t, err, nil)
			defer executable.Close()
			testutil.RequireEqual(t, executable.Section(".interp"), nil)
		}
		cluster := startDevCluster(t, binary, t.TempDir())
		cluster.checkMainJob(t)
		requireContains(t, cluster.getOutput(t, "node", "list"), "v9.8.7")
	})
}

// buildModule builds source as the main package of a new module that requires the clone, and returns the executable.
func buildModule(t *testing.T, clone, source string) string {
	t.Helper()
	directory := t.TempDir()
	for name, content := range map[string]string{
		"main.go": source,
		"go.sum":  readFile(t, clone, "go.sum"),
		// The requirements are those of the clone, so that the build needs no network.
		"go.mod": readFile(t, clone, "go.mod"),
	} {
		testutil.RequireEqual(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600), nil)
	}
	const modulePath = "github.com/dilworth-freight/keelson"
	runProgram(t, directory, nil, "go", "mod", "edit", "-module", "example.com/consumer",
		"-require", modulePath+"@v0.0.0", "-replace", modulePath+"="+clone).requireSuccess(t)
	runProgram(t, directory, nil, "go", "build", "-buildvcs=false", "-o", "consumer").requireSuccess(t)
	return filepath.Join(directory, "consumer")
}

func buildConsumerModule(t *testing.T, clone string) string {
	t.Helper()
	executable := buildModule(t, clone, readFile(t, "testdata/consumer/main.go"))
	linkedModules := runProgram(t, "", nil, "go", "version", "-m", executable).requireSuccess(t)
	requireContains(t, linkedModules, "google.golang.org/protobuf")
	if strings.Contains(linkedModules, "etcd.io/raft") {
		t.Errorf("the public packages link a server dependency:\n%s", linkedModules)
	}
	return executable
}
