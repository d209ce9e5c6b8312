package client

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// mutationExpiry has exactly one field set.
type mutationExpiry struct {
	ttl          *durationpb.Duration
	expireTime   *timestamppb.Timestamp
	neverExpires bool
}

// PutWithTTL is Put for an item that expires after ttl, which must be positive.
func PutWithTTL(sortKey string, value []byte, ttl time.Duration) Mutation {
	return Mutation{kind: putMutation, sortKey: sortKey, value: value, expiry: &mutationExpiry{ttl: durationpb.New(ttl)}}
}

// PutWithExpireTime is Put for an item that expires at expireTime. With the zero time it never expires, whatever the
// table's default is. Item.ExpireTime therefore keeps the expiry of an item that is rewritten.
func PutWithExpireTime(sortKey string, value []byte, expireTime time.Time) Mutation {
	expiry := &mutationExpiry{neverExpires: expireTime.IsZero()}
	if !expiry.neverExpires {
		expiry.expireTime = timestamppb.New(expireTime)
	}
	return Mutation{kind: putMutation, sortKey: sortKey, value: value, expiry: expiry}
}

// IncrementWithTTL is Increment that also makes the counter expire after ttl, which must be positive.
func IncrementWithTTL(sortKey string, delta int64, ttl time.Duration) Mutation {
	return Mutation{kind: incrementMutation, sortKey: sortKey, delta: delta, expiry: &mutationExpiry{ttl: durationpb.New(ttl)}}
}

func (e *mutationExpiry) addToMessage(message *keelsonv1.Mutation) {
	if put := message.GetPut(); put != nil {
		put.Ttl, put.ExpireTime, put.NeverExpires = e.ttl, e.expireTime, e.neverExpires
	} else {
		message.GetIncrement().Ttl = e.ttl
	}
}

// ConvertItem returns the Item of a protobuf message, which may be nil. It shares the message's value.
func ConvertItem(message *keelsonv1.Item) Item {
	item := Item{SortKey: message.GetSortKey(), Value: slices.Clip(message.GetValue()), Version: message.GetVersion()}
	if expireTime := message.GetExpireTime(); expireTime != nil {
		item.ExpireTime = expireTime.AsTime()
	}
	return item
}
