package shardlock_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/trace"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// lockFrames identify the code that runs under a shard's lock. The handlers would show an entry that bypasses runLocked.
var lockFrames = []string{"(*shardRunner).runLocked", "shard.(*Shard).Handle", "shard.(*Shard).Tick", "replica.(*Host).Handle"}

// blockingReasons are the reasons for a wait, other than a mutex and the garbage collector, in an execution trace.
var blockingReasons = []string{"chan receive", "chan send", "select", "sleep", "network", "sync.(*Cond).Wait", "forever"}

// slowMutexFrames identify the users of mutexes that are held during I/O. Any other mutex guards only memory.
var slowMutexFrames = []string{
	"runengine.(*Engine).Sync", "store.(*DB).commitBatch",
	"log/slog.", "internal/poll.", "sync.(*RWMutex)", "sync.(*WaitGroup).Wait",
}

// waitEvent is a system call or a wait of one goroutine, or its wake-up of another.
type waitEvent struct {
	// reason is "system call", "wake-up" or the trace's reason.
	reason string
	// frames holds function names, the innermost first.
	frames []string
}

func (e *waitEvent) hasFrame(names ...string) bool {
	return slices.ContainsFunc(e.frames, func(frame string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(frame, name) })
	})
}

func (e *waitEvent) isViolation() bool {
	isBlocking := e.reason == "system call" || slices.Contains(blockingReasons, e.reason) || e.reason == "sync" && e.hasFrame(slowMutexFrames...)
	return isBlocking && e.hasFrame(lockFrames...)
}

func (e *waitEvent) String() string { return e.reason + " in\n\t" + strings.Join(e.frames, "\n\t") }

// visitWaitEvents decodes an execution trace with the toolchain's own parser.
func visitWaitEvents(directory string, executionTrace []byte, visit func(*waitEvent)) error {
	file, err := os.CreateTemp(directory, "trace-")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	_, err = file.Write(executionTrace)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	command := exec.Command(traceTool, "-d=parsed", file.Name())
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	if err := errors.Join(parseWaitEvents(output, visit), command.Wait()); err != nil {
		return fmt.Errorf("go tool trace: %w: %s", err, standardError.Bytes())
	}
	return nil
}

// parseWaitEvents reads events that consist of a header line, "TransitionStack=", two lines for each frame, and an empty line.
// The start of a goroutine also takes the stack that follows, which is that of its creator.
func parseWaitEvents(text io.Reader, visit func(*waitEvent)) error {
	var event *waitEvent
	needsCreatorStack := false
	lines := bufio.NewScanner(text)
	for lines.Scan() {
		line := lines.Bytes()
		switch {
		case bytes.HasPrefix(line, []byte("M=")):
			event, needsCreatorStack = nil, bytes.Contains(line, []byte("NotExist->Runnable"))
			if bytes.Contains(line, []byte("Running->Syscall")) {
				event = &waitEvent{reason: "system call"}
			} else if needsCreatorStack || bytes.Contains(line, []byte("Waiting->Runnable")) {
				event = &waitEvent{reason: "wake-up"}
			} else if _, reason, found := bytes.Cut(line, []byte("Running->Waiting Reason=")); found {
				event = &waitEvent{reason: strings.Trim(string(reason), `"`)}
			}
		case event == nil:
		case len(line) == 0 && needsCreatorStack:
			needsCreatorStack = false
		case len(line) == 0:
			visit(event)
			event = nil
		case line[0] == '\t' && line[1] != '\t':
			function, _, _ := bytes.Cut(line[1:], []byte(" @ "))
			event.frames = append(event.frames, string(function))
		}
	}
	return lines.Err()
}

// shardRunner has the frame that marks a shard's lock.
type shardRunner struct{}

//go:noinline
func (*shardRunner) runLocked(event func()) { event() }

func TestTraceShowsEachKindOfViolation(t *testing.T) {
	directory := t.TempDir()
	file, err := os.Create(filepath.Join(directory, "file"))
	testutil.RequireNoError(t, err)
	defer file.Close()
	logger := slog.New(slog.NewTextHandler(file, nil))
	for name, event := range map[string]func(){
		"os.(*File).ReadAt":   func() { _, _ = file.ReadAt(make([]byte, 1), 0) },
		"slog.(*Logger).Info": func() { logger.Info("a line") },
		"time.Sleep":          func() { time.Sleep(time.Millisecond) },
		// A preempted goroutine may find the channel ready, but not every time.
		"runtime.chanrecv": func() {
			for range 20 {
				<-time.After(5 * time.Millisecond)
			}
		},
	} {
		for _, isLocked := range []bool{false, true} {
			var executionTrace bytes.Buffer
			testutil.RequireNoError(t, trace.Start(&executionTrace))
			if isLocked {
				new(shardRunner).runLocked(event)
			} else {
				event()
			}
			trace.Stop()
			isFound := false
			testutil.RequireNoError(t, visitWaitEvents(directory, executionTrace.Bytes(), func(event *waitEvent) {
				isFound = isFound || event.isViolation() && event.hasFrame(name)
			}))
			if isFound != isLocked {
				t.Errorf("%s: violation found = %v with isLocked = %v", name, isFound, isLocked)
			}
		}
	}
}
