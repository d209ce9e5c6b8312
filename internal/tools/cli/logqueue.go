package cli

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"time"
)

const (
	// maxQueuedLogBytes bounds the lines that wait for the log's reader. Further lines are dropped.
	maxQueuedLogBytes = 1 << 20
	// maxQueuedAuditBytes is the bound for the audit record of an allowed call, which is refused if its record is.
	maxQueuedAuditBytes = 4 << 20
	// logFlushTimeout bounds the delay of an exit by a log that nobody reads.
	logFlushTimeout = time.Second
)

var errLogBacklog = errors.New("the log's queue is full")

// isAllowedCallRecord reports whether line is the audit record of an allowed call, in JSON or as text.
func isAllowedCallRecord(line []byte) bool {
	return bytes.Contains(line, []byte(`,"allowed":true,`)) || !bytes.HasPrefix(line, []byte("{")) &&
		bytes.Contains(line, []byte(" allowed=true "))
}

// LineObserver is a standard error for Run that also sees each log line of a server inside the logging call, before the
// line is queued. Tests of real processes stop a server at a chosen step that way.
type LineObserver interface {
	ObserveLine(line []byte)
}

// logQueue is an io.Writer of lines that never blocks, whatever happens to its output. It fails for a dropped line.
type logQueue struct {
	output io.Writer
	// onDrop runs when output accepts lines again, and may write to the queue.
	onDrop func(lineCount int)

	mutex        sync.Mutex
	lines        [][]byte
	byteCount    int
	droppedCount int
	// drained is nil unless writeLines runs, which closes it.
	drained chan struct{}
}

func (q *logQueue) Write(line []byte) (int, error) {
	if observer, isObserver := q.output.(LineObserver); isObserver {
		observer.ObserveLine(line)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byteCount >= maxQueuedLogBytes && (q.byteCount >= maxQueuedAuditBytes || !isAllowedCallRecord(line)) {
		q.droppedCount++
		return 0, errLogBacklog
	}
	q.lines = append(q.lines, bytes.Clone(line))
	q.byteCount += len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.writeLines()
	}
	return len(line), nil
}

// writeLines makes one write for each line, which is atomic on a pipe that other processes share.
func (q *logQueue) writeLines() {
	for {
		lines, droppedCount := q.takeLines()
		if len(lines) == 0 {
			return
		}
		if droppedCount > 0 {
			q.onDrop(droppedCount)
		}
		for _, line := range lines {
			_, _ = q.output.Write(line) // There is no other channel for this error.
		}
	}
}

func (q *logQueue) takeLines() (lines [][]byte, droppedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lines, droppedCount = q.lines, q.droppedCount
	q.lines, q.byteCount, q.droppedCount = nil, 0, 0
	if len(lines) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines, droppedCount
}

// flushLines waits until the queue is empty, for at most logFlushTimeout.
func (q *logQueue) flushLines() {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(logFlushTimeout):
		}
	}
}
