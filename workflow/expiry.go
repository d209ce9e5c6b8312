package workflow

import (
	"bytes"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// PutItemWithTTL is PutItem for an item that expires ttl after the commit. ttl must be positive.
func (s *StepContext) PutItemWithTTL(sortKey string, value []byte, ttl time.Duration) {
	put := &keelsonv1.Put{SortKey: sortKey, Value: bytes.Clone(value), Ttl: durationpb.New(ttl)}
	s.addMutation(&keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: put}})
}

// PutItemWithExpireTime is PutItem for an item that expires at expireTime. With the zero time it never expires, whatever
// the table's default is.
func (s *StepContext) PutItemWithExpireTime(sortKey string, value []byte, expireTime time.Time) {
	put := &keelsonv1.Put{SortKey: sortKey, Value: bytes.Clone(value), NeverExpires: expireTime.IsZero()}
	if !put.NeverExpires {
		put.ExpireTime = timestamppb.New(expireTime)
	}
	s.addMutation(&keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: put}})
}

// IncrementItemWithTTL is IncrementItem that also makes the counter expire ttl after the commit. ttl must be positive.
func (s *StepContext) IncrementItemWithTTL(sortKey string, delta int64, ttl time.Duration) {
	increment := &keelsonv1.Increment{SortKey: sortKey, Delta: delta, Ttl: durationpb.New(ttl)}
	s.addMutation(&keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Increment{Increment: increment}})
}
