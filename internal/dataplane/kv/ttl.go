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

// replaceDuePuts returns mutations with a delete in place of each put that is due at evaluationTime.
func replaceDuePuts(mutations []*keelsonv1.Mutation, evaluationTime id.Time) []*keelsonv1.Mutation {
	isCopied := false
	for index, mutation := range mutations {
		put := mutation.GetPut()
		if !(partition.ItemHeader{ExpireTime: decodeExpireTime(put.GetExpireTime())}).IsDue(evaluationTime) {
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

// computePutExpiry returns the ExpireTime of a validated put.
func (c *expiryCheck) computePutExpiry(put *keelsonv1.Put) id.Time {
	switch {
	case put.GetNeverExpires():
		return 0
	case put.GetExpireTime() != nil:
		return decodeExpireTime(put.ExpireTime)
	default:
		return c.computeExpiry(put.GetTtl())
	}
}

// computeExpiry returns the end of ttl, or of the table's default if that is nil, or 0.
func (c *expiryCheck) computeExpiry(ttl *durationpb.Duration) id.Time {
	if ttl == nil {
		if ttl = c.primary.GetTable().GetSettings().GetDefaultTtl(); ttl == nil {
			return 0
		}
	}
	clock := c.primary.ReadClock()
	if !clock.IsKnown {
		c.refusal = ErrTimeUnknown
	}
	return clock.LifetimeStart + clustertime.ConvertDuration(ttl.AsDuration()+time.Microsecond-1)
}

// computeCounterExpiry is computePutExpiry for the last of mutations, which increments the item stored.
func (c *expiryCheck) computeCounterExpiry(stored partition.ItemHeader, mutations []*keelsonv1.Mutation) id.Time {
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
	return stored.ExpireTime
}
