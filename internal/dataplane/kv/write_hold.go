package kv

import (
	"fmt"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/intrusive"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// MaxHeldBytes is the size of a shard's held writes from which further ones are refused.
	MaxHeldBytes = 8 << 20
	// heldWriteOverheadBytes is added to the size of each held write, so that MaxHeldBytes also bounds their number.
	heldWriteOverheadBytes = 1 << 10
)

// WriteHold delays the writes that would make a ReadSet stale.
type WriteHold struct {
	service *Service
	primary partition.Primary
	// link is in Service.writeHolds until the hold ends.
	link      intrusive.Link[*WriteHold]
	writes    []heldWrite
	byteCount int
}

type heldWrite struct {
	request *wire.Request
	respond partition.Responder
}

// HoldWrites makes HandleWrite delay each write to a key that set covers, while set is open and not stale. The caller must call
// ReleaseWrites unless the primary stops.
func (s *Service) HoldWrites(primary partition.Primary, set *ReadSet) *WriteHold {
	set.hold = &WriteHold{service: s, primary: primary}
	s.writeHolds.PushLink(&set.hold.link, set.hold)
	return set.hold
}

// ReleaseWrites ends the hold, and executes its writes in the order of their arrival. It may be repeated.
func (h *WriteHold) ReleaseWrites() {
	for _, held := range h.takeWrites() {
		h.service.HandleWrite(h.primary, held.request, held.respond)
	}
}

func (h *WriteHold) takeWrites() []heldWrite {
	writes := h.writes
	h.link.Unlink()
	h.service.heldBytes -= h.byteCount
	h.writes, h.byteCount = nil, 0
	return writes
}

// refuseHeldWrites ends the holds of a primary that has stopped.
func (s *Service) refuseHeldWrites(primary partition.Primary) {
	for hold := range s.writeHolds.IterateValues() {
		if hold.primary.GetID() != primary.GetID() {
			continue
		}
		for _, held := range hold.takeWrites() {
			held.respond(MakeError(wire.Code_CODE_NOT_PRIMARY, ""))
		}
	}
}

// IsWriteHeld reports whether mutations, which need not be valid, must wait for a WriteHold.
func (s *Service) IsWriteHeld(primary partition.Primary, partitionKey string, mutations []*keelsonv1.Mutation) bool {
	return s.findWriteHold(primary, partitionKey, mutations) != nil
}

func (s *Service) findWriteHold(primary partition.Primary, partitionKey string, mutations []*keelsonv1.Mutation) *WriteHold {
	if s.writeHolds.GetLength() == 0 || len(mutations) > limits.MaxMutations {
		return nil
	}
	table := primary.GetID().GetTable()
	for _, set := range s.readSets[readSetOwner{table, partitionKey}] {
		if set.hold == nil || !set.hold.link.IsLinked() || set.isStale {
			continue
		}
		if slices.ContainsFunc(mutations, func(mutation *keelsonv1.Mutation) bool {
			return set.coversKey(s.makeItemKey(table, partitionKey, limits.GetSortKey(mutation)))
		}) {
			return set.hold
		}
	}
	return nil
}

// addWrite retains request until the end of the hold, or refuses it.
func (h *WriteHold) addWrite(request *wire.Request, respond partition.Responder) {
	s := h.service
	if s.heldBytes >= MaxHeldBytes {
		respond(MakeError(wire.Code_CODE_OVERLOADED, fmt.Sprintf("%d bytes of writes wait for steps that have read their items", s.heldBytes)))
		return
	}
	byteCount := request.SizeVT() + heldWriteOverheadBytes
	h.writes, h.byteCount, s.heldBytes = append(h.writes, heldWrite{request, respond}), h.byteCount+byteCount, s.heldBytes+byteCount
}
