package store

import (
	"math/bits"
	"sync"

	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

// extentPools keep the memory of fetched extents, which would otherwise be most of a node's garbage during a repair. The
// buffers of index n have a capacity of 1<<n bytes, and are aligned, so that the engine writes them without a copy.
var extentPools [bits.UintSize]sync.Pool

// AcquireExtentBuffer returns an empty buffer for an argument of Shard.InstallExtent with up to sizeBytes.
func AcquireExtentBuffer(sizeBytes int) []byte {
	class := bits.Len(uint(max(sizeBytes, 1) - 1))
	if pooled, isPooled := extentPools[class].Get().(*[]byte); isPooled {
		return (*pooled)[:0]
	}
	return wal.AllocateAligned(1 << class)[:0]
}

func releaseExtentBuffer(extent []byte) {
	if class := bits.Len(uint(cap(extent))) - 1; class >= 0 && cap(extent) == 1<<class {
		extentPools[class].Put(&extent)
	}
}
