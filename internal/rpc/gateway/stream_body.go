package gateway

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/rpc/security"
)

// envelopeHeaderBytes precede each message of a stream, in gRPC and in Connect: the flags, and the length in big endian.
const envelopeHeaderBytes = 5

// streamBody is the request body of a stream. It charges each message to a budget, from its header until the handler asks
// for the next message. A message that does not fit waits, and flow control stops its sender.
type streamBody struct {
	io.Closer
	source         io.Reader
	budget         security.Memory
	maxChargeBytes int64
	// acquireMemory waits for budget until the stream ends.
	acquireMemory func(byteCount int64) error
	cancelStream  context.CancelCauseFunc

	header      [envelopeHeaderBytes]byte
	headerBytes int
	// remainingBytes is the unread part of the message.
	remainingBytes int64
	// transferTimer cancels the stream if a charged message is incomplete after bodyTimeout.
	transferTimer *time.Timer

	// mutex guards the fields below, because a Read can outlast the handler.
	mutex        sync.Mutex
	chargedBytes int64
	hasEnded     bool
}

func (b *streamBody) Read(buffer []byte) (int, error) {
	if b.remainingBytes > 0 {
		count, err := b.source.Read(buffer[:min(int64(len(buffer)), b.remainingBytes)])
		if b.remainingBytes -= int64(count); (b.remainingBytes == 0 || err != nil) && b.transferTimer != nil {
			b.transferTimer.Stop()
			b.transferTimer = nil
		}
		return count, err
	}
	b.replaceCharge(0)
	count, err := b.source.Read(buffer[:min(len(buffer), envelopeHeaderBytes-b.headerBytes)])
	if b.headerBytes += copy(b.header[b.headerBytes:], buffer[:count]); b.headerBytes < envelopeHeaderBytes {
		return count, err
	}
	b.headerBytes, b.remainingBytes = 0, int64(binary.BigEndian.Uint32(b.header[1:]))
	// The handler refuses a message above maxBodyBytes without storing it.
	if err == nil && b.remainingBytes > freeBodyBytes && b.remainingBytes <= maxBodyBytes {
		if err := b.chargeMessage(b.remainingBytes); err != nil {
			return 0, err
		}
	}
	return count, err
}

func (b *streamBody) chargeMessage(byteCount int64) error {
	b.transferTimer = time.AfterFunc(bodyTimeout, func() {
		b.cancelStream(fmt.Errorf("a message of %d bytes was not received within %v", byteCount, bodyTimeout))
	})
	dueBytes := min(byteCount, b.maxChargeBytes)
	if err := b.acquireMemory(dueBytes); err != nil {
		b.transferTimer.Stop()
		return fmt.Errorf("wait for memory for a message of %d bytes: %w", byteCount, err)
	}
	b.replaceCharge(dueBytes)
	return nil
}

// replaceCharge releases the previous charge, and takes over acquiredBytes.
func (b *streamBody) replaceCharge(acquiredBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	releasedBytes := b.chargedBytes
	if b.chargedBytes = acquiredBytes; b.hasEnded {
		releasedBytes, b.chargedBytes = releasedBytes+acquiredBytes, 0
	}
	if releasedBytes > 0 {
		b.budget.Release(releasedBytes)
	}
}

// endStream follows the return of the handler.
func (b *streamBody) endStream() {
	b.mutex.Lock()
	b.hasEnded = true
	b.mutex.Unlock()
	b.replaceCharge(0)
}
