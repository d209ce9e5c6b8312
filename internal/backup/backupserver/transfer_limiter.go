package backupserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

const (
	// The permits count as stalled if none has been acquired for stallTimeout.
	stallTimeout      = 3 * sliceDuration
	stallPollInterval = 100 * time.Millisecond
	// These bound the reserve permits in use, in all and for one URL.
	maxReserveCount, maxReserveCountPerURL = 4, 2
)

// transferOwner names the objects that a transfer accesses.
type transferOwner struct {
	url   string
	table id.Table
}

// transferLimiter bounds a node's transfers, and thereby their memory. While all permits are stalled, an owner that has none
// of them gets one reserve permit.
type transferLimiter struct {
	semaphore chan struct{}

	mutex                                sync.Mutex
	acquireTime                          time.Time
	owners, reserveOwners, waitingOwners []transferOwner
}

func newTransferLimiter(permitCount int) *transferLimiter {
	return &transferLimiter{semaphore: make(chan struct{}, permitCount)}
}

func (s *transferLimiter) acquirePermit(ctx context.Context, owner transferOwner) (release func(), _ error) {
	s.mutex.Lock()
	s.waitingOwners = append(s.waitingOwners, owner)
	s.mutex.Unlock()
	defer s.removeOwner(&s.waitingOwners, owner)
	for semaphore := s.semaphore; ; {
		select {
		case semaphore <- struct{}{}:
			if !s.tryAddOwner(owner) {
				<-s.semaphore
				semaphore = nil // The next attempt follows after stallPollInterval.
				continue
			}
			return func() {
				s.removeOwner(&s.owners, owner)
				<-s.semaphore
			}, nil
		case <-time.After(stallPollInterval):
			semaphore = s.semaphore
			if s.tryAcquireReserve(owner) {
				return func() { s.removeOwner(&s.reserveOwners, owner) }, nil
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// tryAddOwner fails if owner has at least half of the permits while another owner waits.
func (s *transferLimiter) tryAddOwner(owner transferOwner) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isOther := func(other transferOwner) bool { return other != owner }
	if slices.ContainsFunc(s.waitingOwners, isOther) && 2*len(slices.DeleteFunc(slices.Clone(s.owners), isOther)) >= cap(s.semaphore) {
		return false
	}
	s.acquireTime, s.owners = time.Now(), append(s.owners, owner)
	return true
}

func (s *transferLimiter) tryAcquireReserve(owner transferOwner) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	countForURL := 0
	for _, other := range s.reserveOwners {
		if other.url == owner.url {
			countForURL++
		}
	}
	if time.Since(s.acquireTime) < stallTimeout || len(s.reserveOwners) == maxReserveCount ||
		countForURL == maxReserveCountPerURL || slices.Contains(s.owners, owner) || slices.Contains(s.reserveOwners, owner) {
		return false
	}
	s.reserveOwners = append(s.reserveOwners, owner)
	return true
}

func (s *transferLimiter) removeOwner(owners *[]transferOwner, owner transferOwner) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(*owners, owner)
	*owners = slices.Delete(*owners, index, index+1)
}
