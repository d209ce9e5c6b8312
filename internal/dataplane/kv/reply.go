package kv

import (
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxFreeReplies bounds the replies that a Service keeps for reuse.
const maxFreeReplies = 512

// reply is the response to a write that waits for a quorum. It is reused, so that it needs no allocation.
type reply struct {
	service *Service
	respond partition.Responder
	// done is the method completeRequest.
	done partition.Completion

	response wire.Response
	write    keelsonv1.WriteResponse
}

func takeOrCreate[T any](free *[]*T) *T {
	last := len(*free) - 1
	if last < 0 {
		return new(T)
	}
	taken := (*free)[last]
	*free = (*free)[:last]
	return taken
}

func (s *Service) takeReply(respond partition.Responder) *reply {
	r := takeOrCreate(&s.freeReplies)
	if r.done == nil {
		r.service = s
		r.done = r.completeRequest
	}
	r.respond = respond
	return r
}

func (r *reply) completeRequest(succeeded bool) {
	if !succeeded {
		r.response = wire.Response{Code: wire.Code_CODE_INTERRUPTED}
	}
	r.respond(&r.response)
	if s := r.service; len(s.freeReplies) < maxFreeReplies {
		*r = reply{service: s, done: r.done}
		s.freeReplies = append(s.freeReplies, r)
	}
}
