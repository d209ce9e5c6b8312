package runengine

import (
	"math/bits"
	"sync"

	"github.com/dilworth-freight/keelson/internal/base/invariants"
	"github.com/dilworth-freight/keelson/internal/base/offheap"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

// bufferClassCount is the number of pooled sizes, which are powers of two from wal.PageSize on. The free buffers of one
// size have at most maxFreeClassBytes.
const bufferClassCount, maxFreeClassBytes = 7, 512 << 10

// bufferPool provides the targets of direct reads. It is safe for concurrent use, and ten times faster than its arena.
type bufferPool struct {
	arena *offheap.Arena
	mutex sync.Mutex
	free  [bufferClassCount][][]byte
}

func getBufferClass(size int) int { return bits.Len(uint((size - 1) / wal.PageSize)) }

// resizeBuffer returns a buffer of size bytes with arbitrary content. buffer may be nil, and must not be used afterwards.
func (p *bufferPool) resizeBuffer(buffer []byte, size int) []byte {
	if cap(buffer) >= size {
		return buffer[:size]
	}
	p.releaseBuffer(buffer)
	class := getBufferClass(size)
	if class >= bufferClassCount {
		return p.arena.AllocateAligned(size)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(p.free[class]) - 1
	if last < 0 {
		return p.arena.AllocateAligned(wal.PageSize << class)[:size]
	}
	buffer, p.free[class] = p.free[class][last], p.free[class][:last]
	return buffer[:size]
}

// releaseBuffer accepts nil.
func (p *bufferPool) releaseBuffer(buffer []byte) {
	if buffer == nil {
		return
	}
	class := getBufferClass(cap(buffer))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// Only the arena detects a use after the release.
	if invariants.Enabled || class >= bufferClassCount || len(p.free[class])*cap(buffer) >= maxFreeClassBytes {
		p.arena.Free(buffer)
	} else {
		p.free[class] = append(p.free[class], buffer)
	}
}

// freeBuffers returns the free buffers to the arena.
func (p *bufferPool) freeBuffers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for class, buffers := range p.free {
		for _, buffer := range buffers {
			p.arena.Free(buffer)
		}
		p.free[class] = nil
	}
}
