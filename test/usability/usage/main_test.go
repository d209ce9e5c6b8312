// Package usage_test uses Keelson as its documentation tells a new user to: through the installed binary, curl and the
// public Go packages.
package usage_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	repositoryRoot = "../../.."
	waitTimeout    = time.Minute
	programTimeout = 5 * time.Minute
)

func TestMain(m *testing.M) { harness.Main(m) }

type result struct {
	exitCode       int
	stdout, stderr string
}

// runProgram runs argv in directory. configure, if not nil, changes the command first.
func runProgram(t *testing.T, directory string, configure func(*exec.Cmd), argv ...string) result {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), programTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	var stdout, stderr bytes.Buffer
	command.Dir, command.Env, command.Stdout, command.Stderr = directory, os.Environ(), &stdout, &stderr
	if configure != nil {
		configure(command)
	}
	if err := command.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		t.Fatalf("%q: %v", argv, err)
	}
	return result{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// requireSuccess returns the standard output without surrounding white space.
func (r result) requireSuccess(t *testing.T) string {
	t.Helper()
	if r.exitCode != 0 {
		t.Fatalf("exit code %d, expected 0\nstdout: %s\nstderr: %s", r.exitCode, r.stdout, r.stderr)
	}
	return strings.TrimSpace(r.stdout)
}

func (r result) requireFailure(t *testing.T, exitCode int, message string) {
	t.Helper()
	if r.exitCode != exitCode || !strings.Contains(r.stderr, message) {
		t.Fatalf("exit code %d and stderr %q, expected exit code %d and %q", r.exitCode, r.stderr, exitCode, message)
	}
}

func requireContains(t *testing.T, text string, expected ...string) {
	t.Helper()
	for _, part := range expected {
		if !strings.Contains(text, part) {
			t.Fatalf("%q is missing from:\n%s", part, text)
		}
	}
}

func decodeJSON[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("decode %q: %v", text, err)
	}
	return value
}

func readFile(t *testing.T, path ...string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(path...))
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// backgroundProcess ends with the test.
type backgroundProcess struct {
	*exec.Cmd
	logPath string
	exited  chan struct{}
}

func startProcess(t *testing.T, directory string, argv ...string) *backgroundProcess {
	t.Helper()
	return startCommand(t, directory, exec.Command(argv[0], argv[1:]...))
}

func startCommand(t *testing.T, directory string, command *exec.Cmd) *backgroundProcess {
	t.Helper()
	log, err := os.Create(filepath.Join(t.TempDir(), "output.log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	process := &backgroundProcess{Cmd: command, logPath: log.Name(), exited: make(chan struct{})}
	process.Dir, process.Stdout, process.Stderr = directory, log, log
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = process.Wait() // The tests read ProcessState.
		close(process.exited)
	}()
	t.Cleanup(func() { process.stopWithSignal(syscall.SIGTERM) })
	return process
}

// stopWithSignal returns the exit code. It kills a process that outlasts waitTimeout.
func (p *backgroundProcess) stopWithSignal(signal os.Signal) int {
	_ = p.Process.Signal(signal) // It may have exited.
	defer time.AfterFunc(waitTimeout, func() { _ = p.Process.Kill() }).Stop()
	<-p.exited
	return p.ProcessState.ExitCode()
}

// devCluster is a running "keelson dev".
type devCluster struct {
	*backgroundProcess
	binary, directory string
	processes         map[devcluster.Role][]devcluster.Description
}

// startDevCluster runs "keelson dev" on free ports, and waits for cluster.json.
func startDevCluster(t *testing.T, binary, directory string, flags ...string) *devCluster {
	t.Helper()
	process := startProcess(t, t.TempDir(), append([]string{binary, "dev", "--base-port", "0", "--data-dir", directory}, flags...)...)
	return waitForDevCluster(t, process, binary, directory)
}

func waitForDevCluster(t *testing.T, process *backgroundProcess, binary, directory string) *devCluster {
	t.Helper()
	cluster := &devCluster{process, binary, directory, map[devcluster.Role][]devcluster.Description{}}
	testutil.WaitUntil(t, waitTimeout, "keelson dev reports that it is ready", func() bool {
		select {
		case <-process.exited:
			t.Fatalf("keelson dev exited:\n%s", readFile(t, process.logPath))
		default:
		}
		return strings.Contains(readFile(t, process.logPath), devcluster.ClusterFileName)
	})
	file, err := devcluster.ReadClusterFile(directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, described := range file.Processes {
		cluster.processes[described.Role] = append(cluster.processes[described.Role], described)
	}
	return cluster
}

func (c *devCluster) getEndpoints() string {
	var addresses []string
	for _, node := range c.processes[devcluster.RoleNode] {
		addresses = append(addresses, node.Address)
	}
	return strings.Join(addresses, ",")
}

func (c *devCluster) getURL(path string) string {
	return "http://" + c.processes[devcluster.RoleNode][0].HTTPAddress + path
}

func (c *devCluster) runWithInput(t *testing.T, input string, arguments ...string) result {
	t.Helper()
	return runProgram(t, "", func(command *exec.Cmd) {
		command.Env = append(command.Env, "KEELSON_ENDPOINTS="+c.getEndpoints())
		command.Stdin = strings.NewReader(input)
	}, append([]string{c.binary}, arguments...)...)
}

func (c *devCluster) runCommand(t *testing.T, arguments ...string) result {
	t.Helper()
	return c.runWithInput(t, "", arguments...)
}

// getOutput runs a command that must succeed.
func (c *devCluster) getOutput(t *testing.T, arguments ...string) string {
	t.Helper()
	return c.runCommand(t, arguments...).requireSuccess(t)
}
