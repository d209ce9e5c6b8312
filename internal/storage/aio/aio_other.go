//go:build !linux

package aio

import "errors"

// Queue exists only on Linux.
type Queue struct{}

// Open fails.
func Open() (*Queue, error) { return nil, errors.ErrUnsupported }

// GetEventDescriptor is never called.
func (*Queue) GetEventDescriptor() int { return -1 }

// SubmitReads is never called.
func (*Queue) SubmitReads(requests, refused []*Request) []*Request {
	return append(refused, requests...)
}

// ReapReads is never called.
func (*Queue) ReapReads(finished []*Request) []*Request { return finished }

// Close is never called.
func (*Queue) Close() error { return nil }
