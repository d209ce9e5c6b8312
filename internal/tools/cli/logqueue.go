package cli

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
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
	// An audit record's write may take auditTickCount ticks. A pause of the process uses up only one.
	auditTickInterval, auditTickCount = 500 * time.Millisecond, 10
)

var (
	errLogBacklog = errors.New("the log's queue is full")
	errLogWrite   = errors.New("a write to the log has failed or stalled")
)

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
	// queuedCount and finishedCount are the lines that have entered the queue, and those whose write has returned.
	queuedCount, finishedCount int
	// lastFailedNumber is the finishedCount after the latest failed write.
	lastFailedNumber int
	// lineFinished has the channels that are closed when finishedCount reaches their key.
	lineFinished map[int]chan struct{}
	// isStalled is true from the timeout of confirmWrite until a write returns.
	isStalled bool
}

func newLogQueue(output io.Writer) *logQueue {
	return &logQueue{output: output, lineFinished: map[int]chan struct{}{}}
}

func (q *logQueue) Write(line []byte) (int, error) { return q.queueLine(line, maxQueuedLogBytes) }

// auditWriter is a logQueue for the audit records of allowed calls.
type auditWriter struct{ queue *logQueue }

func (w auditWriter) Write(line []byte) (int, error) {
	return w.queue.queueLine(line, maxQueuedAuditBytes)
}

func (q *logQueue) queueLine(line []byte, limitBytes int) (int, error) {
	if observer, isObserver := q.output.(LineObserver); isObserver {
		observer.ObserveLine(line)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byteCount >= limitBytes {
		q.droppedCount++
		return 0, errLogBacklog
	}
	q.lines = append(q.lines, bytes.Clone(line))
	q.byteCount += len(line)
	q.queuedCount++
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
			_, err := q.output.Write(line)
			q.finishLine(err)
		}
	}
}

func (q *logQueue) finishLine(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.finishedCount++
	q.isStalled = false
	if err != nil {
		q.lastFailedNumber = q.finishedCount
	}
	if finished := q.lineFinished[q.finishedCount]; finished != nil {
		close(finished)
		delete(q.lineFinished, q.finishedCount)
	}
}

// confirmWrite calls queueLine, and returns nil once output has accepted the line that it queued.
func (q *logQueue) confirmWrite(queueLine func() error) error {
	q.mutex.Lock()
	earlierCount, isStalled := q.queuedCount, q.isStalled
	q.mutex.Unlock()
	if isStalled {
		return errLogWrite
	}
	if err := queueLine(); err != nil {
		return err
	}
	lastNumber := q.waitForQueuedLines()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.finishedCount < lastNumber {
		q.isStalled = true
		return errLogWrite
	}
	if q.lastFailedNumber > earlierCount {
		return errLogWrite
	}
	return nil
}

// waitForQueuedLines returns the queuedCount of its start, when finishedCount has reached it or after the timeout.
func (q *logQueue) waitForQueuedLines() (lastNumber int) {
	q.mutex.Lock()
	lastNumber = q.queuedCount
	if q.finishedCount < lastNumber && q.lineFinished[lastNumber] == nil {
		q.lineFinished[lastNumber] = make(chan struct{})
	}
	finished := q.lineFinished[lastNumber]
	q.mutex.Unlock()
	for tickCount := 0; finished != nil && tickCount < auditTickCount; tickCount++ {
		select {
		case <-finished:
			return lastNumber
		case <-time.After(auditTickInterval):
		}
	}
	return lastNumber
}

// confirmingHandler is a security.ConfirmingHandler whose Handler writes to queue.
type confirmingHandler struct {
	slog.Handler
	// audit writes to an auditWriter.
	audit slog.Handler
	queue *logQueue
}

func (h confirmingHandler) HandleConfirmed(record slog.Record) error {
	return h.queue.confirmWrite(func() error { return h.audit.Handle(context.Background(), record) })
}

func (h confirmingHandler) IsFailing() bool {
	q := h.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isStalled || q.finishedCount > 0 && q.lastFailedNumber == q.finishedCount
}

func (h confirmingHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return confirmingHandler{h.Handler.WithAttrs(attributes), h.audit.WithAttrs(attributes), h.queue}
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
