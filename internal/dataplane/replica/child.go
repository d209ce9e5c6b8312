package replica

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The log of a split's child starts at the parent's SPLIT entry, so its indexes, numbers and ages continue the parent's. Its
// rows are a clone of the parent's replica on the same node (transfer/clone.go). No step changes both replicas atomically.

// maxSealDelay bounds the time for which a replica that is cloning delays SEALED.
const maxSealDelay = time.Second

// cloneWait delays SEALED until the data is consistent, because the manager can promote no replica before that.
type cloneWait struct {
	replica *replica
	// number is that of the SEAL that is answered at the end of the clone, or 0. deadline is 0 before the first one.
	number   id.ConfigurationNumber
	deadline time.Duration
}

// makeInitialBase returns the base of an initial member's first log.
func makeInitialBase(configuration *wire.Configuration) *wire.LogBase {
	if origin := configuration.Origin; origin != nil {
		return &wire.LogBase{Index: origin.Index, Number: origin.Number, Time: origin.Time, Configuration: configuration}
	}
	return &wire.LogBase{Index: 1, Number: uint64(id.InitialNumber), Configuration: configuration}
}

// answerSeal follows a SEAL of the promised number.
func (w *cloneWait) answerSeal() {
	r := w.replica
	if r.data.IsCloning() {
		if w.number = r.promised; w.deadline == 0 {
			w.deadline = r.host.now + maxSealDelay
		}
		if r.host.now < w.deadline {
			r.scheduleTick(w.deadline)
			return
		}
	}
	r.responder.respondWhenDurable(wire.ResponseType_RESPONSE_TYPE_SEALED, r.promised)
}

// continueWait follows a tick or the end of a clone. A SEAL that was answered at the deadline is answered again at the end.
func (w *cloneWait) continueWait() {
	if w.number != 0 {
		w.number = 0
		w.answerSeal()
	}
}

// IsSplit reports whether the node knows that the children of a partition exist.
func (h *Host) IsSplit(partitionID id.Partition) bool {
	r := h.replicas[partitionID]
	return r != nil && (r.role == roleSecondary && r.data.IsRetired() || r.role == roleTombstone && r.getConfiguration().GetSplit() != nil)
}

// OfferClone runs in the shard of request.Parent. It returns nil unless that replica has the data before the SPLIT entry.
func (h *Host) OfferClone(request transfer.CloneRequest) *transfer.CloneSource {
	r, origin := h.replicas[request.Parent], request.Origin
	if r == nil || r.role == roleTombstone || r.role == roleQuarantined || h.isStopped || r.data.IsCopying() {
		return nil
	}
	lastIndex := id.Index(origin.Index - 1)
	// No entry after SPLIT changes a row. Any other entry at its index belongs to a history that has lost the split.
	holdsLastEntry := r.log.ContainsEntry(id.ConfigurationNumber(origin.PreviousNumber), lastIndex) && r.getApplied() <= lastIndex
	if !holdsLastEntry && !proto.Equal(r.getConfiguration().GetSplit(), origin) {
		return nil
	}
	r.leaveTerm()
	r.commit = max(r.commit, lastIndex)
	r.applyCommitted()
	if r.getApplied() < lastIndex {
		return nil
	}
	return r.data.Retire()
}

// FinishClone runs in the shard of request.Child, and takes the result of OfferClone.
func (h *Host) FinishClone(request transfer.CloneRequest, source *transfer.CloneSource) {
	if r := h.replicas[request.Child]; r != nil && !h.isStopped {
		r.data.FinishClone(request, source)
		r.cloneWait.continueWait()
	} else if source != nil {
		source.Rows.Release()
	}
}

// hasOtherOrigin reports whether the replica descends from another split than originNumber, which may be 0 for unknown.
func (r *replica) hasOtherOrigin(originNumber uint64) bool {
	own := r.getConfiguration().GetOrigin().GetNumber()
	return own != 0 && originNumber != 0 && own != originNumber
}

// omitSplits returns the configuration of a tombstone that the manager has not ordered. It must prove no split, because the
// replica's SPLIT entry may not have committed, and its origin may have been lost.
func omitSplits(configuration *wire.Configuration) *wire.Configuration {
	if configuration.GetSplit() == nil && configuration.GetOrigin() == nil {
		return configuration
	}
	configuration = proto.CloneOf(configuration)
	configuration.Split, configuration.Origin = nil, nil
	return configuration
}
