//go:build !cgo

package store

// ManualMemoryPercent is the part of Options.MemoryBytes outside the Go heap.
const ManualMemoryPercent = 0
