package store

import "sync"

// extentPool keeps the memory of fetched extents, which would otherwise be most of a node's garbage during a repair.
var extentPool sync.Pool

// AcquireExtentBuffer returns an empty buffer for an argument of Shard.InstallExtent with up to sizeBytes.
func AcquireExtentBuffer(sizeBytes int) []byte {
	if pooled, isPooled := extentPool.Get().(*[]byte); isPooled && cap(*pooled) >= sizeBytes {
		return (*pooled)[:0]
	}
	return make([]byte, 0, sizeBytes+sizeBytes/8)
}

func releaseExtentBuffer(extent []byte) { extentPool.Put(&extent) }
