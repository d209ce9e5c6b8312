package kv

import (
	"github.com/dilworth-freight/keelson/internal/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Bounds of the replies that a Service keeps for reuse.
const (
	maxFreeReplies      = 512
	maxReusedValueBytes = 4 << 10
)

// reply is a response that waits for a quorum. It is reused, so that a get allocates nothing.
type reply struct {
	service *Service
	respond partition.Responder
	// failureCode replaces the response if the primary stops first.
	failureCode wire.Code
	// done is the method complete.
	done partition.Completion

	response wire.Response
	get      keelsonv1.GetResponse
	item     keelsonv1.Item
	write    keelsonv1.WriteResponse
}

func (s *Service) takeReply(respond partition.Responder, failureCode wire.Code) (r *reply) {
	if last := len(s.freeReplies) - 1; last >= 0 {
		r, s.freeReplies = s.freeReplies[last], s.freeReplies[:last]
	} else {
		r = &reply{service: s}
		r.done = r.complete
	}
	r.respond, r.failureCode = respond, failureCode
	return r
}

func (r *reply) complete(succeeded bool) {
	if !succeeded {
		r.response = wire.Response{Code: r.failureCode}
	}
	r.respond(&r.response)
	if s := r.service; len(s.freeReplies) < maxFreeReplies && cap(r.item.Value) <= maxReusedValueBytes {
		*r = reply{service: s, done: r.done, item: keelsonv1.Item{Value: r.item.Value[:0]}}
		s.freeReplies = append(s.freeReplies, r)
	}
}
