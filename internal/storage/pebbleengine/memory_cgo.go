//go:build cgo

package pebbleengine

// ManualMemoryPercent is the largest part of Options.MemoryBytes outside the Go heap. With cgo, Pebble allocates its
// block cache and memtables with malloc.
const ManualMemoryPercent = memoryPercent
