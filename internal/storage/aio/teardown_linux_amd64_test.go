package aio_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/dilworth-freight/keelson/internal/storage/aio"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const queueOwnerVariable = "KEELSON_TEST_QUEUE_OWNER"

func TestMain(m *testing.M) {
	if os.Getenv(queueOwnerVariable) == "" {
		os.Exit(m.Run())
	}
	_, startError := aio.StartTeardownProcess()
	_, openError := aio.Open()
	fmt.Println(errors.Join(startError, openError))
	_, _ = io.Copy(io.Discard, os.Stdin)
}

// startQueueOwner starts a process that has an open Queue, and returns its standard output.
func startQueueOwner(tb testing.TB) (*os.Process, io.Reader) {
	command := exec.CommandContext(tb.Context(), os.Args[0])
	command.Env = append(os.Environ(), queueOwnerVariable+"=1")
	_, err := command.StdinPipe()
	testutil.RequireNoError(tb, err)
	output, err := command.StdoutPipe()
	testutil.RequireNoError(tb, err)
	testutil.RequireNoError(tb, command.Start())
	tb.Cleanup(func() { _ = command.Wait() })
	if line, err := bufio.NewReader(output).ReadString('\n'); line != "<nil>\n" {
		tb.Fatalf("Open in the child process printed %q: %v", line, err)
	}
	return command.Process, output
}

// findChildProcess includes a zombie.
func findChildProcess(t *testing.T, parentID int) (_ procfs.Proc, isFound bool) {
	processes, err := procfs.AllProcs()
	testutil.RequireNoError(t, err)
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == parentID {
			return process, true
		}
	}
	return procfs.Proc{}, false
}

func TestTeardownProcessHoldsTheContextButNoDescriptorAndExitsWithItsParent(t *testing.T) {
	owner, _ := startQueueOwner(t)
	child, isFound := findChildProcess(t, owner.Pid)
	testutil.RequireValue(t, "the existence of the teardown process", isFound, true)
	// A service manager sends this signal to every process of the unit.
	testutil.RequireNoError(t, syscall.Kill(child.PID, syscall.SIGTERM))
	testutil.WaitUntil(t, time.Minute, "the teardown process has only its pipe", func() bool {
		descriptors, err := child.FileDescriptors()
		return err == nil && len(descriptors) == 1
	})
	mappings, err := child.ProcMaps()
	testutil.RequireNoError(t, err)
	hasRing := slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool { return mapping.Pathname == "/[aio] (deleted)" })
	testutil.RequireValue(t, "the existence of the AIO ring in the teardown process", hasRing, true)

	testutil.RequireNoError(t, owner.Kill())
	testutil.WaitUntil(t, time.Minute, "the teardown process exits", func() bool {
		stat, err := child.Stat()
		return err != nil || stat.State == "Z"
	})
}

func TestStopLeavesNoProcess(t *testing.T) {
	stop, err := aio.StartTeardownProcess()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, stop())
	_, isFound := findChildProcess(t, os.Getpid())
	testutil.RequireValue(t, "the existence of a child process", isFound, false)
}

// BenchmarkDescriptorCloseAfterKill measures the time from SIGKILL until another process sees the end of a pipe.
func BenchmarkDescriptorCloseAfterKill(b *testing.B) {
	for range b.N {
		b.StopTimer()
		owner, output := startQueueOwner(b)
		b.StartTimer()
		testutil.RequireNoError(b, owner.Kill())
		_, err := io.Copy(io.Discard, output)
		testutil.RequireNoError(b, err)
	}
}
