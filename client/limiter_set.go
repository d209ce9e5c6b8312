package client

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxSmallRequestBytes is the size above which receiving a request costs a node much more than refusing it.
	maxSmallRequestBytes = 16 << 10
	// A large request that was shed keeps its permit for shedDelayPerByte times its size, which is 2 MB/s.
	shedDelayPerByte = 500 * time.Nanosecond
	maxShedDelay     = 500 * time.Millisecond
)

// limiterKey separates the calls that a node sheds separately, so that one table's overload limits no other table.
type limiterKey struct {
	table                id.Table
	isLarge              bool
	workflowType, method string
}

// limiterSet holds a connection's callLimiter for each limiterKey with a recently shed call.
type limiterSet struct {
	byKey sync.Map
	count atomic.Int32
}

// getLimiterKey returns false if no limiter applies to the operation.
func (o *operation) getLimiterKey() (_ limiterKey, isLimited bool) {
	call, isLarge := o.request.Call, o.request.SizeVT() > maxSmallRequestBytes
	return limiterKey{o.partition.GetTable(), isLarge, call.GetType(), call.GetMethod()}, o.isLimited() || call != nil && isLarge
}

// findLimiter returns the operation's limiter, or nil.
func (s *limiterSet) findLimiter(o *operation) *callLimiter {
	if s.count.Load() == 0 {
		return nil
	}
	key, isLimited := o.getLimiterKey()
	if stored, found := s.byKey.Load(key); found && isLimited {
		return stored.(*callLimiter)
	}
	return nil
}

// finishCall passes the result of an attempt to its limiter. If the attempt has a permit, held is that limiter.
func (s *limiterSet) finishCall(o *operation, held *callLimiter, result callResult) {
	limiter := held
	if limiter == nil {
		limiter = s.findLimiter(o)
	}
	if result == resultShed {
		limiter = s.recordShedReason(o, limiter)
	}
	if held != nil && held.isForLargeCalls && result == resultShed {
		time.AfterFunc(min(time.Duration(o.request.SizeVT())*shedDelayPerByte, maxShedDelay), func() { held.finishCall(true, result) })
	} else if limiter != nil {
		limiter.finishCall(held != nil, result)
	}
}

// recordShedReason creates the operation's limiter if limiter is nil.
func (s *limiterSet) recordShedReason(o *operation, limiter *callLimiter) *callLimiter {
	cause := &shedCause{o.response.Message, o.response.ResolveReason()}
	if limiter != nil {
		// While the quota is exceeded, it is why calls wait, whatever else the node sheds now and then.
		if limiter.shedCause.Load().reason != wire.Reason_REASON_QUOTA {
			limiter.shedCause.Store(cause)
		}
		return limiter
	}
	key, isLimited := o.getLimiterKey()
	if !isLimited {
		return nil
	}
	created := &callLimiter{isForLargeCalls: key.isLarge}
	created.shedCause.Store(cause)
	stored, wasPresent := s.byKey.LoadOrStore(key, created)
	if !wasPresent {
		s.count.Add(1)
	}
	return stored.(*callLimiter)
}

// advanceTick is callLimiter.advanceTick for each limiter, and forgets those that are no longer active.
func (s *limiterSet) advanceTick(isSilent bool) {
	if s.count.Load() == 0 {
		return
	}
	for key, stored := range s.byKey.Range {
		limiter := stored.(*callLimiter)
		if limiter.advanceTick(isSilent); !limiter.isActive.Load() {
			s.byKey.Delete(key)
			s.count.Add(-1)
		}
	}
}
