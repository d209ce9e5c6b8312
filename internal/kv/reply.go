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
	maxFreePages        = 32
	maxReusedPageBytes  = 64 << 10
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
	page     *pageBuffer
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

func (s *Service) takeReply(respond partition.Responder, failureCode wire.Code) *reply {
	r := takeOrCreate(&s.freeReplies)
	if r.done == nil {
		r.service, r.done = s, r.completeRequest
	}
	r.respond, r.failureCode = respond, failureCode
	return r
}

func (r *reply) completeRequest(succeeded bool) {
	if !succeeded {
		r.response = wire.Response{Code: r.failureCode}
	}
	r.respond(&r.response)
	s := r.service
	if r.page != nil && len(s.freePages) < maxFreePages && cap(r.page.values)+cap(r.page.sortKeys) <= maxReusedPageBytes && cap(r.page.items) <= DefaultScanItems {
		s.freePages = append(s.freePages, r.page)
	}
	if len(s.freeReplies) < maxFreeReplies && cap(r.item.Value) <= maxReusedValueBytes {
		*r = reply{service: s, done: r.done, item: keelsonv1.Item{Value: r.item.Value[:0]}}
		s.freeReplies = append(s.freeReplies, r)
	}
}
