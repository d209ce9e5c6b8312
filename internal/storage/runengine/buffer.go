package runengine

import (
	"math/bits"
	"sync"

	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

// bufferClassCount is the number of pooled sizes, which are powers of two from wal.PageSize on.
const bufferClassCount = 7

// alignedBuffer is the target of a direct read.
type alignedBuffer struct{ data []byte }

var bufferPools [bufferClassCount]sync.Pool

func getBufferClass(size int) int { return bits.Len(uint((size - 1) / wal.PageSize)) }

// resize returns a buffer of size bytes with arbitrary content. b may be nil, and must not be used afterwards.
func (b *alignedBuffer) resize(size int) *alignedBuffer {
	if b == nil || cap(b.data) < size {
		b.release()
		class := getBufferClass(size)
		if class >= bufferClassCount {
			return &alignedBuffer{wal.AllocateAligned(size)}
		}
		if b, _ = bufferPools[class].Get().(*alignedBuffer); b == nil {
			b = &alignedBuffer{wal.AllocateAligned(wal.PageSize << class)}
		}
	}
	b.data = b.data[:size]
	return b
}

// release accepts nil.
func (b *alignedBuffer) release() {
	if b == nil {
		return
	}
	if class := getBufferClass(cap(b.data)); class < bufferClassCount {
		bufferPools[class].Put(b)
	}
}
