package security

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Memory is a budget of bytes. *semaphore.Weighted implements it.
type Memory interface {
	Acquire(ctx context.Context, byteCount int64) error
	TryAcquire(byteCount int64) bool
	Release(byteCount int64)
}

// SharedMemory is a budget that a remote can hold by stalling its transfers. No single identity can exhaust it.
type SharedMemory struct {
	limitBytes int64
	total      *semaphore.Weighted
	// shares maps each Identity.Name to its *memoryShare.
	shares sync.Map
}

// NewSharedMemory returns a budget of limitBytes for each identity, and of reserveBytes more for all together.
func NewSharedMemory(limitBytes, reserveBytes int64) *SharedMemory {
	return &SharedMemory{limitBytes: limitBytes, total: semaphore.NewWeighted(limitBytes + reserveBytes)}
}

// GetShare returns the budget of identity. Without TLS all remotes have one.
func (m *SharedMemory) GetShare(identity *Identity) Memory {
	share, found := m.shares.Load(identity.GetName())
	if !found {
		share, _ = m.shares.LoadOrStore(identity.GetName(), &memoryShare{semaphore.NewWeighted(m.limitBytes), m.total})
	}
	return share.(*memoryShare)
}

// memoryShare charges own first, so the excess of an identity never waits in the queue of total.
type memoryShare struct{ own, total *semaphore.Weighted }

func (s *memoryShare) Acquire(ctx context.Context, byteCount int64) error {
	err := s.own.Acquire(ctx, byteCount)
	if err == nil {
		if err = s.total.Acquire(ctx, byteCount); err != nil {
			s.own.Release(byteCount)
		}
	}
	return err
}

func (s *memoryShare) TryAcquire(byteCount int64) bool {
	if !s.own.TryAcquire(byteCount) {
		return false
	}
	isAcquired := s.total.TryAcquire(byteCount)
	if !isAcquired {
		s.own.Release(byteCount)
	}
	return isAcquired
}

func (s *memoryShare) Release(byteCount int64) {
	s.total.Release(byteCount)
	s.own.Release(byteCount)
}
