package workflow

import (
	"sync"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// maxIdleRunners bounds the goroutines that wait for work.
const maxIdleRunners = 1024

// runnerPool runs each execution on a goroutine of its own, so that a handler may block. It reuses goroutines because
// a new one has to grow its stack several times.
type runnerPool struct {
	mutex sync.Mutex
	// idle is a stack, so the goroutine with the warmest cache runs next.
	idle []chan *execution
	// userCount counts the streams. Without one, no goroutine waits.
	userCount int
}

func (p *runnerPool) startTask(next *execution) {
	p.mutex.Lock()
	if len(p.idle) == 0 {
		p.mutex.Unlock()
		go p.runTasks(next)
		return
	}
	inbox := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	p.mutex.Unlock()
	inbox <- next
}

func (p *runnerPool) runTasks(next *execution) {
	inbox := make(chan *execution, 1)
	reply := &keelsonv1.WorkerBatch{}
	defer func() {
		if next != nil { // The handler has called runtime.Goexit.
			if next = next.session.worker.queue.finishExecution(next); next != nil {
				p.startTask(next)
			}
		}
	}()
	for ; next != nil; next = <-inbox {
		for ; next != nil; next = next.session.worker.queue.finishExecution(next) {
			next.runTask(reply)
		}
		p.mutex.Lock()
		if p.userCount == 0 || len(p.idle) == maxIdleRunners {
			p.mutex.Unlock()
			return
		}
		p.idle = append(p.idle, inbox)
		p.mutex.Unlock()
	}
}

func (p *runnerPool) addUsers(delta int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.userCount += delta
	if p.userCount == 0 {
		for _, inbox := range p.idle {
			close(inbox)
		}
		p.idle = nil
	}
}
