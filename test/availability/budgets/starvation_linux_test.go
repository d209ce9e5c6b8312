package budgets

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/workflow"
)

// listRunningThreads returns the threads of the node that run or wait for a core.
func (f *fixture) listRunningThreads() (threadIDs []int) {
	directory := fmt.Sprintf("/proc/%d/task/", f.node.GetPID())
	entries, _ := os.ReadDir(directory) // A process that has exited has no thread.
	for _, entry := range entries {
		if status, err := os.ReadFile(directory + entry.Name() + "/stat"); err == nil && strings.Contains(string(status), ") R ") {
			threadID, _ := strconv.Atoi(entry.Name()) // Every name is a number.
			threadIDs = append(threadIDs, threadID)
		}
	}
	return threadIDs
}

func suspendThread(threadID int, duration time.Duration) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.PtraceSeize(threadID); err != nil {
		return err
	}
	if err := unix.PtraceInterrupt(threadID); err != nil {
		return err
	}
	var status unix.WaitStatus
	if _, err := unix.Wait4(threadID, &status, unix.WALL, nil); err != nil {
		return err
	}
	time.Sleep(duration)
	// The thread may have stopped for a signal instead, which the runtime needs for preemption.
	var signal uintptr
	if status>>16 == 0 {
		signal = uintptr(status.StopSignal())
	}
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_DETACH, uintptr(threadID), 0, signal, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// starveThreads suspends one running thread of the node at a time, as a busy machine does, until stop is called.
func (f *fixture) starveThreads() (stop func()) {
	const suspension = 60 * time.Millisecond
	result := make(chan error)
	go func() {
		// The result is nil once any suspension has succeeded.
		for err := os.ErrNotExist; ; {
			select {
			case result <- err:
				return
			case <-time.After(3 * time.Millisecond):
			}
			threadIDs := f.listRunningThreads()
			if len(threadIDs) == 0 {
				continue
			}
			// The harness waits for the main thread, and would take its stop.
			if threadID := threadIDs[rand.N(len(threadIDs))]; threadID != f.node.GetPID() {
				if latest := suspendThread(threadID, suspension); err != nil {
					err = latest
				}
			}
		}
	}()
	return func() { harness.RequireFeature(f.t, "ptrace", <-result) }
}

func TestLargeItemsStayWithinMemoryWhileThreadsLackCPUTime(t *testing.T) {
	const keyCount, roundCount, callerCount = 200, 3, 32
	f := startFixture(t)
	f.writeItems(keyCount, 1, 1<<20)
	definition, method := workflow.NewType[int]("reader"), workflow.NewMethod[struct{}, int]("reader", "get")
	workflow.Handle(definition, method, func(step *workflow.Step[int], _ struct{}) (int, error) {
		item, err := step.GetItem("0000")
		return len(item.Value), err
	})
	f.startWorker(func(worker *workflow.Worker) { worker.Register(definition) })
	defer f.starveThreads()()
	f.runConcurrently(roundCount*keyCount, callerCount, func(index int) error {
		_, err := method.Call(t.Context(), f.client, strconv.Itoa(index%keyCount), struct{}{})
		return err
	})
	f.requireMemoryWithinBudget()
}
