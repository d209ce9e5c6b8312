// Package aio reads files that are open for direct I/O through Linux AIO, so that one goroutine can have many reads in
// flight. journal/storage-engine.md compares it with blocking reads.
package aio

// Depth is the number of reads that a Queue can have in flight.
const Depth = 256

// Request is one read. The Queue refers to it, and the kernel to its buffer, until it is returned as finished.
type Request struct {
	Descriptor int
	Offset     int64
	Buffer     []byte
	// ByteCount is the result. It is negative if the read has failed, or if its submission would have had to wait.
	ByteCount int
	// Owner is for the caller.
	Owner any
}
