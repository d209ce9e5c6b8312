package isolation

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

// createFullPipe returns the path of a FIFO that accepts no byte, and the descriptor of its only reader.
func createFullPipe(t *testing.T) (string, *os.File) {
	path := filepath.Join(t.TempDir(), "log")
	testutil.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	descriptor, err := syscall.Open(path, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	testutil.RequireNoError(t, err)
	for err == nil {
		_, err = syscall.Write(descriptor, make([]byte, os.Getpagesize()))
	}
	reader := os.NewFile(uintptr(descriptor), path)
	t.Cleanup(func() { _ = reader.Close() })
	return path, reader
}

func TestClusterFailsOverWithFullAndClosedLogPipes(t *testing.T) {
	path, reader := createFullPipe(t)
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, RackCount: 3},
		Configure: func(spec *devcluster.Spec) {
			spec.Prefix = []string{"sh", "-c", `exec "$@" 2>"$0"`, path}
		},
	})
	store := cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout))
	failed := cluster.FindPrimary(0)
	cluster.Kill(failed)
	writeKeys(t, store, 32, 1)
	cluster.StartProcesses(failed)
	cluster.WaitUntilHealthy()
	cluster.Terminate(failed)
	cluster.StartProcesses(failed)
	cluster.WaitUntilHealthy()

	testutil.RequireNoError(t, reader.Close())
	cluster.Kill(cluster.FindPrimary(0))
	writeKeys(t, store, 32, 1)
}
