// Package harness runs clusters of real keelson processes for tests, and injects process, network, disk and clock
// faults into them from outside. A test package calls Main from its TestMain, and each test calls Start:
//
//	cluster := harness.Start(t, harness.Options{NetworkFaults: true})
//	load := cluster.StartLoad(verify.Options{})
//	cluster.Isolate(cluster.FindPrimary(0))
//	load.WaitForProgress()
//	cluster.HealNetwork()
//	load.Check()
//
// Methods fail the test instead of returning an error, so only the test's goroutine may call them. A test also fails
// if a process panics or exits unexpectedly. A failed test keeps its logs, history and pictures, and prints their path.
//
// Environment variables:
//
//	HARNESS_BINARY  the keelson executable to test, instead of a new build
//	HARNESS_KEEP    if set, every test keeps its logs and data directories
//	CI              if "true", a test fails instead of skipping when the kernel lacks a feature
package harness

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

const (
	binaryVariable = "HARNESS_BINARY"
	keepVariable   = "HARNESS_KEEP"
)

// errNoSandbox is nil if the tests run in the sandbox, and otherwise tells why they do not.
var errNoSandbox = errors.New("TestMain does not call harness.Main")

// Main builds the keelson executable, runs the tests in private namespaces if the kernel allows it, and exits. With
// -short it runs no test.
func Main(m *testing.M) {
	sandbox.RunSubcommand()
	if flag.Parse(); testing.Short() {
		fmt.Println("-short skips the tests of real processes")
		os.Exit(0)
	}
	exitCode, err := runTests(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, "harness:", err)
		os.Exit(1)
	}
	os.Exit(exitCode)
}

func runTests(m *testing.M) (int, error) {
	if sandbox.IsInside() {
		errNoSandbox = sandbox.InitializeRouter()
		if errNoSandbox != nil {
			return 0, errNoSandbox
		}
		return m.Run(), nil
	}
	// The build precedes the sandbox, which cannot download modules.
	if GetBinary() == "" {
		directory, err := os.MkdirTemp("", "keelson-binary-")
		if err != nil {
			return 0, err
		}
		defer func() { _ = os.RemoveAll(directory) }()
		binary, err := devcluster.BuildBinary(context.Background(), directory, listBuildFlags()...)
		if err != nil {
			return 0, err
		}
		if err := os.Setenv(binaryVariable, binary); err != nil {
			return 0, err
		}
	}
	var exitCode int
	exitCode, errNoSandbox = sandbox.Reexecute()
	if errNoSandbox != nil {
		return m.Run(), nil
	}
	return exitCode, nil
}

// listBuildFlags gives the servers the race detector if the tests have it.
func listBuildFlags() []string {
	if info, found := debug.ReadBuildInfo(); found && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return []string{"-race"}
	}
	return nil
}

// GetBinary returns the path of the keelson executable.
func GetBinary() string { return os.Getenv(binaryVariable) }

// RequireFeature skips the test if err, the result of probing for a kernel feature, is not nil. In CI it fails.
func RequireFeature(t testing.TB, feature string, err error) {
	t.Helper()
	if err == nil {
		return
	}
	if os.Getenv("CI") == "true" {
		t.Fatalf("CI requires %s: %v", feature, err)
	}
	t.Skipf("this test requires %s: %v", feature, err)
}

// registerSources reads the metadata of the module's Go files. "go test" records that access, and so does not reuse
// a cached result after a change to the executable's source.
var registerSources = sync.OnceFunc(func() {
	root, _ := os.Getwd()
	for ; root != filepath.Dir(root); root = filepath.Dir(root) {
		if _, err := os.Stat(filepath.Join(root, "go.mod")); err != nil {
			continue
		}
		for _, directory := range []string{"client", "cmd", "examples", "internal", "proto", "tools/migrate", "workflow"} {
			_ = filepath.WalkDir(filepath.Join(root, directory), func(path string, _ fs.DirEntry, _ error) error {
				if strings.HasSuffix(path, ".go") {
					_, _ = os.Stat(path)
				}
				return nil
			})
		}
		return
	}
})

// listSlots returns the locks that limit the clusters of all test processes of this user to one for two cores, and at
// least two.
func listSlots(t testing.TB) []*flock.Flock {
	directory := filepath.Join(os.TempDir(), "keelson-harness-"+os.Getenv("USER"))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		t.Fatal(err)
	}
	slots := make([]*flock.Flock, max(2, runtime.NumCPU()/2))
	for index := range slots {
		slots[index] = flock.New(filepath.Join(directory, fmt.Sprintf("slot-%d", index)))
		t.Cleanup(func() { _ = slots[index].Close() })
	}
	return slots
}

// slotHolders has the name of each test of this process that holds a slot.
var slotHolders sync.Map

func markSlotHolder(t testing.TB) {
	slotHolders.Store(t.Name(), true)
	t.Cleanup(func() { slotHolders.Delete(t.Name()) })
}

// acquireSlot holds one slot until the test ends. Further clusters of the test and its subtests share it: a wait for a
// second slot would deadlock with RunExclusively.
func acquireSlot(t testing.TB) {
	const pollInterval = 50 * time.Millisecond
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if _, isHeld := slotHolders.Load(name); isHeld {
			return
		}
	}
	markSlotHolder(t)
	for slots := listSlots(t); ; time.Sleep(pollInterval) {
		for _, slot := range slots {
			if isLocked, err := slot.TryLock(); err != nil {
				t.Fatalf("acquire a cluster slot: %v", err)
			} else if isLocked {
				return
			}
		}
	}
}

// RunExclusively is Options.Exclusive for all clusters of the test and its subtests, which may run beside each other. It
// takes every slot in order, so two callers cannot deadlock.
func RunExclusively(t testing.TB) {
	markSlotHolder(t)
	for _, slot := range listSlots(t) {
		if err := slot.Lock(); err != nil {
			t.Fatalf("acquire a cluster slot: %v", err)
		}
	}
}
