package kv

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// replaceDuePuts returns mutations with a delete in place of each put that is due at evaluationTime. A put that
// only unsettledOutage has made due stays, unless an increment follows, for which it must be absent.
func replaceDuePuts(mutations []*keelsonv1.Mutation, evaluationTime, unsettledOutage id.Time) []*keelsonv1.Mutation {
	isCopied := false
	for index, mutation := range mutations {
		put := mutation.GetPut()
		item := partition.ItemHeader{ExpireTime: decodeExpireTime(put.GetExpireTime())}
		if !item.IsDue(evaluationTime) || !item.IsDue(evaluationTime-unsettledOutage) && !hasIncrement(mutations[index+1:], put.SortKey) {
			continue
		}
		if !isCopied {
			mutations, isCopied = slices.Clone(mutations), true
		}
		deletion := &keelsonv1.Delete{SortKey: put.SortKey}
		mutations[index] = &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Delete{Delete: deletion}}
	}
	return mutations
}

func hasIncrement(mutations []*keelsonv1.Mutation, sortKey string) bool {
	return slices.ContainsFunc(mutations, func(mutation *keelsonv1.Mutation) bool {
		return mutation.GetIncrement() != nil && limits.GetSortKey(mutation) == sortKey
	})
}

// decodeExpireTime is the inverse of EncodeExpireTime.
func decodeExpireTime(expireTime *timestamppb.Timestamp) id.Time {
	if expireTime == nil {
		return 0
	}
	return id.Time(expireTime.AsTime().UnixMicro())
}

// EncodeExpireTime returns the value of Item.ExpireTime.
func EncodeExpireTime(item partition.ItemHeader) *timestamppb.Timestamp {
	const microsecondsPerSecond = 1_000_000
	if item.ExpireTime == 0 {
		return nil
	}
	seconds, microseconds := item.ExpireTime/microsecondsPerSecond, item.ExpireTime%microsecondsPerSecond
	return &timestamppb.Timestamp{Seconds: int64(seconds), Nanos: int32(microseconds) * 1000}
}

// computePutExpiry returns the ExpireTime and the ExpireAge of a validated put.
func (c *expiryCheck) computePutExpiry(put *keelsonv1.Put) (expireTime, expireAge id.Time) {
	switch {
	case put.GetNeverExpires():
		return 0, 0
	case put.GetExpireTime() != nil:
		return decodeExpireTime(put.ExpireTime), 0
	default:
		return c.computeExpiry(put.GetTtl())
	}
}

// computeExpiry returns the end of ttl, or of the table's default if that is nil, or 0.
func (c *expiryCheck) computeExpiry(ttl *durationpb.Duration) (expireTime, expireAge id.Time) {
	if ttl == nil {
		if ttl = c.primary.GetTable().GetSettings().GetDefaultTtl(); ttl == nil {
			return 0, 0
		}
	}
	clock := c.primary.ReadClock()
	if !clock.IsKnown {
		c.refusal = ErrTimeUnknown
	} else if clock.SuspectsLongPause() {
		c.refusal = ErrPauseSuspected
	}
	lifetime := clustertime.ConvertDuration(ttl.AsDuration() + time.Microsecond - 1)
	return clock.LifetimeStart + clock.SuspectedPause + lifetime, partition.ComputeExpireAge(c.primary, lifetime)
}

// computeCounterExpiry is computePutExpiry for the last of mutations, which increments the item stored.
func (c *expiryCheck) computeCounterExpiry(stored partition.ItemHeader, mutations []*keelsonv1.Mutation) (expireTime, expireAge id.Time) {
	sortKey := limits.GetSortKey(mutations[len(mutations)-1])
	for _, mutation := range slices.Backward(mutations) {
		switch ttl := mutation.GetIncrement().GetTtl(); {
		case limits.GetSortKey(mutation) != sortKey:
		case mutation.GetPut() != nil:
			return c.computePutExpiry(mutation.GetPut())
		case mutation.GetDelete() != nil || ttl != nil:
			return c.computeExpiry(ttl)
		}
	}
	if stored.Version == 0 {
		return c.computeExpiry(nil)
	}
	return stored.ExpireTime, stored.ExpireAge
}
