package replica

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// HandleMessage processes a message from another replica. It takes ownership of the message's entries, base and
// chunk, but not of the message or of its Entries slice.
func (h *Host) HandleMessage(peer partition.Peer, message *wire.PeerMessage) {
	if id.Store(message.ToStore) != h.config.StoreID || h.isStopped {
		return
	}
	// The high-water mark is volatile and independent of the payload format, so a message that is dropped below raises it too.
	if message.DurablePosition != 0 {
		h.environment.RaisePeerHighWaterMark(peer.Store, id.Position(message.DurablePosition))
	}
	// An earlier release can still open this directory, so it must not get newer data. The sender repeats the message.
	if id.ClusterVersion(message.ClusterVersion) > h.environment.GetClusterVersion() {
		return
	}
	if err := validateMessage(message); err != nil {
		h.unreadableMessageCount++
		return
	}
	from := partition.Address{Peer: peer, Replica: id.Replica(message.FromReplica)}
	r := h.findReplica(id.Partition(message.Partition))
	if r == nil || r.role == roleTombstone || r.role == roleQuarantined || r.id != id.Replica(message.ToReplica) {
		h.handleMisaddressed(r, from, message)
		return
	}
	switch message.Type {
	case wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND, wire.PeerMessageType_PEER_MESSAGE_TYPE_CONFIRM,
		wire.PeerMessageType_PEER_MESSAGE_TYPE_RESET, wire.PeerMessageType_PEER_MESSAGE_TYPE_FETCH,
		wire.PeerMessageType_PEER_MESSAGE_TYPE_DIVERGED:
		r.handlePrimaryMessage(from, message)
	case wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REQUEST:
		r.data.Source.HandleRequest(from, message)
	case wire.PeerMessageType_PEER_MESSAGE_TYPE_GAP_REQUEST:
		r.logSource.handleGapRequest(from, message)
	case wire.PeerMessageType_PEER_MESSAGE_TYPE_GAP_ENTRIES:
		r.backfill.handleResponse(from, message)
	default:
		r.handleResponse(from, message)
	}
}

func (r *replica) handlePrimaryMessage(from partition.Address, message *wire.PeerMessage) {
	number := id.ConfigurationNumber(message.Number)
	switch {
	case number < max(r.promised, r.restart.minimumNumber):
		r.sendMessage(from, r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_SUPERSEDED, from, number))
	case number > r.promised && message.Type != wire.PeerMessageType_PEER_MESSAGE_TYPE_FETCH && r.history.lacksCommittedFork(message):
		// A primary from before a rollback of the manager can have a higher number. The present manager answers SUPERSEDED
		// with a SEAL. A CONFIRM has no lineage, so it counts only after an APPEND.
		if message.Type != wire.PeerMessageType_PEER_MESSAGE_TYPE_CONFIRM {
			r.sendMessage(from, r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_SUPERSEDED, from, number))
		}
	case message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CONFIRM:
		response := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_CONFIRMED, from, number)
		response.Round = message.Round
		r.sendMessage(from, response)
	case message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND, message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_RESET:
		r.secondary.followPrimary(from, message)
	case message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_FETCH:
		r.logSource.handleFetch(from, message)
	default:
		r.data.Scrubber.HandleDivergence(id.Index(message.Index))
	}
}

func (r *replica) handleResponse(from partition.Address, message *wire.PeerMessage) {
	switch {
	case r.data.HandleResponse(from, message):
	case r.data.IsCopying() || id.ConfigurationNumber(message.Number) != r.promised:
	case r.role == rolePrimary:
		r.primary.handleResponse(from, message)
	case r.updatePrefetch() && from == partition.GetAddress(r.prefetch.command.Source):
		r.prefetch.handlePrefetchResponse(message)
	case r.role != rolePromoted || from != partition.GetAddress(r.fetch.command.Source):
	case message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_FETCHED:
		r.fetch.handleFetched(message)
	case message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_SUPERSEDED, message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_MISSING:
		r.fetch.abortPromotion()
	}
}

// handleMisaddressed handles a message for a replica that is not here. existing is another replica of the partition,
// a tombstone or nil.
func (h *Host) handleMisaddressed(existing *replica, from partition.Address, message *wire.PeerMessage) {
	switch message.Type {
	case wire.PeerMessageType_PEER_MESSAGE_TYPE_RESET:
		if canCreate(existing, message) && id.ConfigurationNumber(message.Number) >= h.absent.getMinimumNumber(id.Partition(message.Partition)) {
			h.createFollower(existing, from, message)
		}
	case wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND, wire.PeerMessageType_PEER_MESSAGE_TYPE_FETCH,
		wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REQUEST:
		h.environment.Send(from.Node, wire.TrafficClass_TRAFFIC_CLASS_DEFAULT, &wire.PeerMessage{
			Type: wire.PeerMessageType_PEER_MESSAGE_TYPE_MISSING, Partition: message.Partition, Number: message.Number,
			Round:       message.Round,
			FromReplica: message.ToReplica, ToReplica: message.FromReplica, ToStore: uint64(from.Store),
		})
	default:
	}
}

// canCreate reports whether a RESET may create its addressee. A voter that was once a learner is never created, since
// it would have forgotten its promise. A learner's base is a committed ConfigFinal without any earlier replica of this
// store, so it may replace one.
func canCreate(existing *replica, reset *wire.PeerMessage) bool {
	replicaID := id.Replica(reset.ToReplica)
	if existing == nil {
		return reset.Learner || replicaID.IsInitial()
	}
	// A replica that was imported from a quarantined store has the ID of a member of that store.
	isExisting := func(voter *wire.Member) bool {
		return id.Replica(voter.ReplicaId) == existing.id && voter.StoreId == reset.ToStore
	}
	return reset.Learner && !existing.isTableDropped && existing.role != roleQuarantined && replicaID > existing.id &&
		id.ConfigurationNumber(reset.Number) >= existing.promised &&
		!slices.ContainsFunc(reset.Base.Configuration.NewVoters, isExisting)
}
