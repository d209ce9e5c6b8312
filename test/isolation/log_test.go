package isolation

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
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

// startWithFullLog starts a cluster whose processes log to a full pipe, and returns the pipe's reader.
func startWithFullLog(t *testing.T) (*harness.Cluster, *os.File) {
	path, reader := createFullPipe(t)
	return harness.Start(t, harness.Options{
		Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, RackCount: 3},
		Configure: func(spec *devcluster.Spec) {
			spec.Prefix = []string{"sh", "-c", `exec "$@" 2>"$0"`, path}
		},
	}), reader
}

func TestFatalErrorEndsProcessWithFullLogPipe(t *testing.T) {
	cluster, _ := startWithFullLog(t)
	for _, process := range []*harness.Process{cluster.ListNodes()[0], cluster.ListManagers()[0]} {
		process.AllowExit()
		// Like a panic, SIGABRT makes the runtime write a trace before it exits.
		testutil.RequireNoError(t, syscall.Kill(process.GetPID(), syscall.SIGABRT))
		testutil.WaitUntil(t, harness.RecoveryTimeout, process.Name+" has exited", func() bool { return !process.IsRunning() })
	}
}

func TestServerLeavesSharedLogPipeBlocking(t *testing.T) {
	// The server exits after the start of its log, because its directory is a file. The reader begins a second later.
	const script = `{ "$0" manager --data-dir /dev/null --managers 127.0.0.1:7400; seq 100000; } 2>&1 | { sleep 1; tail -n 1; }`
	output, err := exec.CommandContext(t.Context(), "sh", "-c", script, harness.GetBinary()).Output()
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the last line of the next program", string(output), "100000\n")
}

func TestNoPurgeRunsWithoutAuditRecordWhileLogIsStalled(t *testing.T) {
	cluster, reader := startWithFullLog(t)
	store := cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout))
	// The escaped key makes a record of 5 KiB.
	request := &keelsonv1.PurgeRequest{PartitionKey: strings.Repeat("\x01", 1024)}
	const maxPurgeCount = 2000
	purgeCount := 0
	for ; purgeCount < maxPurgeCount; purgeCount++ {
		_, err := store.Purge(t.Context(), request)
		if errors.Is(err, client.ErrResourceExhausted) && strings.Contains(err.Error(), "audit") {
			break
		}
		testutil.RequireNoError(t, err)
	}
	writeKeys(t, store, 32, 1)
	_, refusal := store.Purge(t.Context(), &keelsonv1.PurgeRequest{PartitionKey: request.PartitionKey, RequestId: "r1"})
	testutil.RequireValue(t, "whether a request ID that was not looked up is unknown", client.IsOutcomeUnknown(refusal), true)

	testutil.RequireNoError(t, reader.SetReadDeadline(time.Now().Add(harness.RecoveryTimeout)))
	lines := bufio.NewReader(reader)
	for recordCount := 0; recordCount < purgeCount; {
		line, err := lines.ReadString('\n')
		if err != nil {
			t.Fatalf("%d of %d purges have an audit record: %v", recordCount, purgeCount, err)
		}
		recordCount += strings.Count(line, `"method":"Purge"`)
	}
	_, err := store.Purge(t.Context(), request)
	testutil.RequireNoError(t, err)
}

func TestClusterFailsOverWithFullAndClosedLogPipes(t *testing.T) {
	cluster, reader := startWithFullLog(t)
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
