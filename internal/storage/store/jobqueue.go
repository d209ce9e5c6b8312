package store

import (
	"sync"

	"github.com/dilworth-freight/keelson/internal/base/wait"
)

// jobQueue passes jobs to a shard's committer. It never blocks the shard: admission control bounds their size.
type jobQueue struct {
	signal wait.Signal

	mutex    sync.Mutex
	jobs     []*commitJob
	isClosed bool
}

func (q *jobQueue) pushJob(job *commitJob) {
	q.mutex.Lock()
	q.jobs = append(q.jobs, job)
	q.mutex.Unlock()
	q.signal.Notify()
}

func (q *jobQueue) closeQueue() {
	q.mutex.Lock()
	q.isClosed = true
	q.mutex.Unlock()
	q.signal.Notify()
}

// takeJobs waits for jobs, and returns them in order. It returns nil once the queue is closed and empty.
func (q *jobQueue) takeJobs() []*commitJob {
	for {
		q.mutex.Lock()
		jobs := q.jobs
		isClosed := q.isClosed
		q.jobs = nil
		q.mutex.Unlock()
		if len(jobs) > 0 || isClosed {
			return jobs
		}
		<-q.signal
	}
}
