package kv

import (
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Bounds of the replies that a Service keeps for reuse.
const (
	maxFreeReplies     = 512
	maxFreePages       = 32
	maxReusedPageBytes = 64 << 10
)

// reply is a response that waits for a quorum. It is reused, so that it needs no allocation.
type reply struct {
	service *Service
	respond partition.Responder
	// failureCode replaces the response if the primary stops first.
	failureCode wire.Code
	// done is the method complete.
	done partition.Completion

	response wire.Response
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
		r.service = s
		r.done = r.completeRequest
	}
	r.respond = respond
	r.failureCode = failureCode
	return r
}

func (r *reply) completeRequest(succeeded bool) {
	if !succeeded {
		r.response = wire.Response{Code: r.failureCode}
	}
	r.respond(&r.response)
	r.releaseReply()
}

func (r *reply) releaseReply() {
	s := r.service
	if r.page != nil && len(s.freePages) < maxFreePages && cap(r.page.values)+cap(r.page.sortKeys) <= maxReusedPageBytes && cap(r.page.items) <= DefaultScanItems {
		s.freePages = append(s.freePages, r.page)
	}
	if len(s.freeReplies) < maxFreeReplies {
		*r = reply{service: s, done: r.done}
		s.freeReplies = append(s.freeReplies, r)
	}
}

// waitingGet reads its item only after the confirmation, when the value can go from the cache straight to the connection.
// That is linearizable: the applied state then is committed, and includes everything that the state at the arrival did.
type waitingGet struct {
	service *Service
	primary partition.Primary
	request *keelsonv1.GetRequest
	respond partition.Responder
	// done is the method readAndRespond.
	done partition.Completion
}

func (g *waitingGet) readAndRespond(isConfirmed bool) {
	s := g.service
	if isConfirmed {
		s.respondWithItem(g.primary, g.request, g.respond)
	} else {
		g.respond(MakeError(wire.Code_CODE_NOT_PRIMARY, ""))
	}
	*g = waitingGet{service: s, done: g.done}
	if len(s.freeGets) < maxFreeReplies {
		s.freeGets = append(s.freeGets, g)
	}
}

func (s *Service) respondWithItem(primary partition.Primary, request *keelsonv1.GetRequest, respond partition.Responder) {
	stored, found, isLoaded := primary.GetCommitted().TryGet(s.makeItemKey(primary.GetID().GetTable(), request.PartitionKey, request.SortKey), nil)
	if !isLoaded {
		LoadAndRetry(primary, respond, func() { s.respondWithItem(primary, request, respond) })
		return
	}
	s.response = wire.Response{Get: &s.getResponse}
	s.getResponse.Item = nil
	if found {
		s.item.SortKey = request.SortKey
		s.item.Value, s.item.Version = decodeItem(stored)
		s.getResponse.Item = &s.item
	}
	respond(&s.response)
}
