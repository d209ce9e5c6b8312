package transport

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/rpc/security"
)

// InputProgress tells a silent remote from one whose message is incomplete. It is goroutine-safe.
type InputProgress struct {
	hasInput, isWaitingForMemory atomic.Bool
	// inputTime is that of the latest bytes, since clockOrigin.
	inputTime atomic.Int64
}

var clockOrigin = time.Now()

// GetSilence returns the time since bytes last arrived.
func (p *InputProgress) GetSilence() time.Duration {
	return time.Since(clockOrigin) - time.Duration(p.inputTime.Load())
}

// TakeProgress reports whether bytes have arrived since the last call, or the reader waits for memory for them.
func (p *InputProgress) TakeProgress() bool {
	return p.hasInput.Swap(false) || p.isWaitingForMemory.Load()
}

// WaitForMemory acquires byteCount of budget. The wait counts as progress.
func (p *InputProgress) WaitForMemory(ctx context.Context, budget security.Memory, byteCount int64) error {
	p.isWaitingForMemory.Store(true)
	defer p.isWaitingForMemory.Store(false)
	return budget.Acquire(ctx, byteCount)
}

func (p *InputProgress) recordInput(byteCount int) {
	if byteCount == 0 {
		return
	}
	p.inputTime.Store(int64(time.Since(clockOrigin)))
	if !p.hasInput.Load() {
		p.hasInput.Store(true)
	}
}

// TrackReader returns a reader of source that records its progress.
func (p *InputProgress) TrackReader(source io.Reader) io.Reader { return trackedReader{source, p} }

type trackedReader struct {
	source   io.Reader
	progress *InputProgress
}

func (r trackedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	r.progress.recordInput(byteCount)
	return byteCount, err
}

// GetInputProgress returns the progress of ReadFrames.
func (c *Conn) GetInputProgress() *InputProgress { return &c.inputProgress }

type inputProgressKey struct{}

// WithInputProgress passes the progress of a request's body to its handler.
func WithInputProgress(ctx context.Context, progress *InputProgress) context.Context {
	return context.WithValue(ctx, inputProgressKey{}, progress)
}

// GetInputProgress returns the value of WithInputProgress, or one that reports no progress.
func GetInputProgress(ctx context.Context) *InputProgress {
	if progress, found := ctx.Value(inputProgressKey{}).(*InputProgress); found {
		return progress
	}
	return &InputProgress{}
}
