package heal

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/cli"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	// breakpointVariable makes the test executable run as keelson, with breakpoints in the given directory.
	breakpointVariable = "HEAL_BREAKPOINT_DIRECTORY"
	// The armed file holds a text. The first process to log that text renames the file to the hit file, and waits
	// until that is removed.
	armedFileName = "armed"
	hitFileName   = "hit"
)

// breakpoints stops a server inside a chosen log call, so the product needs no failpoints.
type breakpoints struct {
	t         *testing.T
	directory string
}

func newBreakpoints(t *testing.T) *breakpoints { return &breakpoints{t, t.TempDir()} }

func runServer(directory string) int {
	return cli.Run(context.Background(), os.Args[1:], os.Stdin, os.Stdout, breakpointWriter(directory))
}

// breakpointWriter is the standard error of a server.
type breakpointWriter string

var _ cli.LineObserver = breakpointWriter("")

func (breakpointWriter) Write(line []byte) (int, error) { return os.Stderr.Write(line) }

func (w breakpointWriter) ObserveLine(line []byte) {
	armedPath, hitPath := filepath.Join(string(w), armedFileName), filepath.Join(string(w), hitFileName)
	if text, _ := os.ReadFile(armedPath); len(text) > 0 && bytes.Contains(line, text) && os.Rename(armedPath, hitPath) == nil {
		_ = os.WriteFile(hitPath, []byte(strconv.Itoa(os.Getpid())), 0o600)
		for _, statErr := os.Stat(hitPath); statErr == nil; _, statErr = os.Stat(hitPath) {
			time.Sleep(time.Millisecond)
		}
	}
}

// configureSpec is a harness.Options.Configure.
func (b *breakpoints) configureSpec(spec *devcluster.Spec) {
	executable, err := os.Executable()
	testutil.RequireNoError(b.t, err)
	if spec.Role != devcluster.RoleWorker {
		spec.Binary, spec.Environment = executable, append(spec.Environment, breakpointVariable+"="+b.directory)
	}
}

// setBreakpoint makes the next process that logs message stop there.
func (b *breakpoints) setBreakpoint(message string) {
	testutil.RequireNoError(b.t, os.WriteFile(filepath.Join(b.directory, armedFileName), []byte(strconv.Quote(message)), 0o600))
}

// waitForHit returns the process that has stopped.
func (b *breakpoints) waitForHit(cluster *harness.Cluster) (stopped *harness.Process) {
	b.t.Helper()
	cluster.WaitUntil(harness.RecoveryTimeout, "a process reaches the breakpoint", func() error {
		pid, err := os.ReadFile(filepath.Join(b.directory, hitFileName))
		for _, process := range cluster.ListProcesses() {
			if process.IsRunning() && strconv.Itoa(process.GetPID()) == string(pid) {
				stopped = process
				return nil
			}
		}
		return errors.Join(err, errors.New("no process has stopped"))
	})
	cluster.Logf("%s is at the breakpoint", stopped)
	return stopped
}

func (b *breakpoints) releaseBreakpoint() {
	testutil.RequireNoError(b.t, os.Remove(filepath.Join(b.directory, hitFileName)))
}
