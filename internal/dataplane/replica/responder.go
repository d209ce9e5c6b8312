package replica

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// responder sends a replica's responses to the manager.
type responder struct {
	replica *replica
	// pending waits until pendingEnd is durable.
	pending    *wire.ReplicaResponse
	pendingEnd id.Position
	// nextRefusalTime is 0 unless the replica has ended its own term as the primary of its promised number.
	nextRefusalTime time.Duration
}

// reportEndedTerm sends REFUSED until the replica leaves its promised number. Nothing else tells the manager that a live node
// has stopped serving, and the response can be lost, or the leader that has received it.
func (s *responder) reportEndedTerm() {
	r := s.replica
	s.sendResponse(wire.ResponseType_RESPONSE_TYPE_REFUSED, r.promised)
	s.nextRefusalTime = r.host.now + stallResponseInterval
	r.scheduleTick(s.nextRefusalTime)
}

func (s *responder) handleTick() {
	switch r := s.replica; {
	case s.nextRefusalTime == 0:
	case r.host.now < s.nextRefusalTime:
		r.scheduleTick(s.nextRefusalTime)
	default:
		s.reportEndedTerm()
	}
}

func (s *responder) sendResponse(responseType wire.ResponseType, number id.ConfigurationNumber) {
	s.replica.host.environment.SendResponse(s.makeResponse(responseType, number))
}

// respondWhenDurable sends the replica's present state after every record written so far is durable.
func (s *responder) respondWhenDurable(responseType wire.ResponseType, number id.ConfigurationNumber) {
	s.pending = s.makeResponse(responseType, number)
	s.pendingEnd = s.replica.writtenEnd
	s.sendPendingResponse()
}

func (s *responder) sendPendingResponse() {
	r := s.replica
	if s.pending != nil && s.pendingEnd <= r.host.durable {
		s.pending.SyncMicros = uint64(r.host.environment.GetSyncDuration().Microseconds())
		r.host.environment.SendResponse(s.pending)
		s.pending = nil
	}
}

func (s *responder) makeResponse(responseType wire.ResponseType, number id.ConfigurationNumber) *wire.ReplicaResponse {
	r := s.replica
	last := r.log.GetLastIndex()
	response := &wire.ReplicaResponse{
		Type: responseType, Partition: uint64(r.partition), Number: uint64(number), ReplicaId: uint64(r.id),
		Promised:   uint64(r.promised),
		LastNumber: uint64(r.log.GetLastNumber()), LastIndex: uint64(last), BaseIndex: r.log.GetBase().Index,
		BaseNumber: r.log.GetBase().Number,
		Consistent: !r.data.IsCopying() && r.role != roleTombstone, Promotable: number != 0 && r.promotable == number,
		Tombstone: r.role == roleTombstone, TableDropped: r.isTableDropped, InDoubt: r.restart.doubt != nil,
		Quarantine: r.quarantine,
		Damaged:    r.data.Damage.IsReported(), DamagedRanges: wire.EncodeKeyRanges(r.data.Damage.GetRanges()),
		Suspected: r.restart.getDoubtLevel() == wire.DoubtLevel_DOUBT_LEVEL_SUSPECTED,
		Primary:   r.role == rolePrimary, Finalized: r.role == rolePrimary && r.primary.isFinalized(),
	}
	isStatus := responseType == wire.ResponseType_RESPONSE_TYPE_STATUS
	if isStatus || responseType == wire.ResponseType_RESPONSE_TYPE_SEALED || responseType == wire.ResponseType_RESPONSE_TYPE_REFUSED ||
		responseType == wire.ResponseType_RESPONSE_TYPE_ABSENT || responseType == wire.ResponseType_RESPONSE_TYPE_SPLIT_COMMITTED {
		response.Configuration = r.getConfiguration()
		served := r.history.findServedIndex()
		response.ServedNumber, response.ServedIndex = uint64(r.log.FindNumber(served)), uint64(served)
		response.RestsOnCleanStop = r.restart.restsOnCleanStop
	}
	if r.role == rolePrimary && (isStatus || responseType == wire.ResponseType_RESPONSE_TYPE_STALLED) {
		response.Followers = r.primary.members.describeFollowers()
		response.NeedsVerification = !r.primary.verification.IsVerified()
	}
	if isStatus && r.data.IsCopying() {
		response.IntactIndex = uint64(r.backfill.getIntactIndex())
		response.CopiedBytes, response.TotalBytes = r.data.GetCopyProgress()
		response.CopyFailureDuration = int64(r.data.GetCopyFailureDuration())
	} else if isStatus || r.role == roleQuarantined {
		response.TotalBytes = r.data.GetEstimatedBytes()
	}
	return response
}
