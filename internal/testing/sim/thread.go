package sim

import (
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"
)

// thread stands for a goroutine of a node that blocks in the store. It is a coroutine, so it runs only within an event.
type thread struct {
	resume  func() (delay time.Duration, isSuspended bool)
	suspend func(delay time.Duration) (isResumed bool)
	stop    func()
	body    func()
	onEnd   func()
	// isInMaintenance is true while the thread runs the engine's maintenance, so that its writes to runs are a merge's.
	isInMaintenance bool
}

// threadSet holds the threads of a process that have not ended.
type threadSet struct {
	threads []*thread
	// runningThread is nil outside a thread.
	runningThread *thread
	// idleThread, which may be nil, has ended. Its reuse saves the growth of a new stack.
	idleThread *thread
}

// threadStop is the panic value that unwinds a suspended thread.
type threadStop struct{}

// hasEnded is the delay with which a coroutine reports the end of its body.
const hasEnded time.Duration = -1

// startThread runs body until it ends or calls suspendThread. onEnd follows its end, outside the thread.
func (n *node) startThread(body, onEnd func()) {
	started := n.idleThread
	if n.idleThread = nil; started == nil {
		started = &thread{}
		started.resume, started.stop = iter.Pull(started.runBodies)
	}
	started.body, started.onEnd = body, onEnd
	n.threads = append(n.threads, started)
	n.resumeThread(started)
}

func (t *thread) runBodies(suspend func(time.Duration) bool) {
	defer func() {
		switch cause := recover().(type) {
		case nil, threadStop:
		case violation, processExit:
			panic(cause)
		default:
			panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
		}
	}()
	t.suspend = suspend
	for t.body(); suspend(hasEnded); {
		t.body()
	}
}

func (n *node) resumeThread(resumed *thread) {
	n.runningThread = resumed
	n.data.files.Full = n.device.drawAllocationFailure()
	delay, _ := resumed.resume()
	n.data.files.Full = false
	n.data.isLossOutdated = true
	n.runningThread = nil
	if delay != hasEnded {
		n.device.runAfterIO(delay/2+1, func() { n.resumeThread(resumed) })
		return
	}
	n.threads = slices.DeleteFunc(n.threads, func(listed *thread) bool { return listed == resumed })
	n.stopIdleThread()
	n.idleThread = resumed
	resumed.onEnd()
}

func (s *threadSet) stopIdleThread() {
	if s.idleThread != nil {
		s.idleThread.stop()
	}
}

// suspendThread lets other events run for up to delay. Outside a thread it returns at once.
func (s *threadSet) suspendThread(delay time.Duration) {
	if s.runningThread != nil && !s.runningThread.suspend(delay) {
		panic(threadStop{})
	}
}

// stopThreads ends the suspended threads. A running one is ending its process, and unwinds by itself.
func (s *threadSet) stopThreads() {
	for _, stopped := range s.threads {
		if stopped != s.runningThread {
			stopped.stop()
		}
	}
	s.stopIdleThread()
	*s = threadSet{}
}
