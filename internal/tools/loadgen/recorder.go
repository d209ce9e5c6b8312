package loadgen

import (
	"errors"
	"runtime"
	"sync"
	"time"
)

// sample is one ended operation. start is relative to Result.Start, and negative during the warmup.
type sample struct {
	class          Class
	start, latency time.Duration
	failed         bool
}

// sampleBuffer holds the samples of some goroutines until the next drain.
type sampleBuffer struct {
	mutex   sync.Mutex
	samples []sample
	_       [96]byte // Keeps adjacent buffers in different cache lines.
}

func (b *sampleBuffer) addSample(s sample) {
	b.mutex.Lock()
	b.samples = append(b.samples, s)
	b.mutex.Unlock()
}

// recorder builds a Result. Only the goroutine that drains the buffers touches its time series.
type recorder struct {
	result                   *Result
	buffers                  []sampleBuffer
	spare                    []sample
	successCount, errorCount int64

	// errorMutex guards the result's wrong answers and error examples.
	errorMutex sync.Mutex
}

func newRecorder(result *Result) *recorder {
	const buffersPerProcessor = 4
	return &recorder{result: result, buffers: make([]sampleBuffer, buffersPerProcessor*runtime.GOMAXPROCS(0))}
}

func (r *recorder) getBuffer(index int) *sampleBuffer {
	return &r.buffers[index%len(r.buffers)]
}

func (r *recorder) recordError(err error) {
	wrongAnswer, isWrongAnswer := errors.AsType[*wrongAnswerError](err)
	if isWrongAnswer {
		r.errorMutex.Lock()
	} else if !r.errorMutex.TryLock() {
		return // The message is only an example, and under overload every processor would wait for this mutex.
	}
	defer r.errorMutex.Unlock()
	if isWrongAnswer {
		r.result.WrongAnswerCount++
		r.result.countFailedCheck(wrongAnswer.format, 1)
		r.result.WrongAnswers = appendExamples(r.result.WrongAnswers, err.Error())
	} else if len(r.result.Errors) < maxExampleCount {
		r.result.Errors = appendExamples(r.result.Errors, err.Error())
	}
}

func (r *recorder) drainBuffers() {
	for index := range r.buffers {
		buffer := &r.buffers[index]
		buffer.mutex.Lock()
		samples := buffer.samples
		buffer.samples = r.spare[:0]
		buffer.mutex.Unlock()
		for _, s := range samples {
			r.recordSample(s)
		}
		r.spare = samples
	}
}

func (r *recorder) recordSample(s sample) {
	result := r.result
	if end := s.start + s.latency; !s.failed && end >= 0 && end < result.Duration {
		result.getInterval(s.class, int(end/result.Interval)).CompletedCount++
		r.successCount++
	}
	if s.start < 0 {
		return
	}
	interval := result.getInterval(s.class, int(s.start/result.Interval))
	if s.failed {
		interval.ErrorCount++
		r.errorCount++
	} else {
		interval.Latency.RecordLatency(s.latency)
	}
}
