package nodeserver

import (
	"context"
	"sync"

	"github.com/dilworth-freight/keelson/internal/base/wait"
)

// taskQueue runs the tasks of one nodecore.Queue on one goroutine. The core bounds their number.
type taskQueue struct {
	signal wait.Signal
	mutex  sync.Mutex
	tasks  []func() error
}

func (q *taskQueue) addTask(task func() error) {
	q.mutex.Lock()
	q.tasks = append(q.tasks, task)
	q.mutex.Unlock()
	q.signal.Notify()
}

// runTasks returns the first error of a task.
func (q *taskQueue) runTasks(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-q.signal:
		}
		q.mutex.Lock()
		tasks := q.tasks
		q.tasks = nil
		q.mutex.Unlock()
		for _, task := range tasks {
			if err := task(); err != nil {
				return err
			}
		}
	}
}
