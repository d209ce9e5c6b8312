//go:build !cgo

package pebbleengine

// ManualMemoryPercent is the part of Options.MemoryBytes outside the Go heap.
const ManualMemoryPercent = 0
