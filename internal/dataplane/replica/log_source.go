package replica

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// logSource reads a replica's log for other replicas.
type logSource struct {
	replica *replica
	// isLoading is true while entries for a FETCH are read from the WAL.
	isLoading bool
}

// handleFetch serves the log that this replica reported for the promised number. Only the primary of that number can
// remove an entry of it.
func (s *logSource) handleFetch(from partition.Address, request *wire.PeerMessage) {
	r := s.replica
	if id.ConfigurationNumber(request.Number) != r.promised {
		return
	}
	previous := min(max(id.Index(request.Index), r.log.GetBaseIndex()), r.log.GetLastIndex())
	// Logs that share an entry are equal up to it. This keeps the progress of an earlier attempt that timed out.
	if last := id.Index(request.HintIndex); last > previous &&
		r.log.ContainsEntry(id.ConfigurationNumber(request.IndexNumber), last) {
		previous = last
	}
	if previous+1 >= r.log.GetFirstCachedIndex() {
		entries, byteCount := r.log.GetCachedEntries(previous+1, maxAppendBytes)
		s.sendFetched(from, previous, entries, byteCount)
		return
	}
	// A request that gets no answer is resent.
	if s.isLoading {
		return
	}
	s.isLoading = true
	replicaID := r.id
	number := r.promised
	s.loadEntries(previous+1, maxLoadedEntries, maxAppendBytes, partition.LoadForeground, func(entries []*wire.Entry, byteCount int) {
		s.isLoading = false
		if len(entries) > 0 && r.canAnswerAs(replicaID) && r.promised == number {
			s.sendFetched(from, previous, entries, byteCount)
		}
	})
}

func (s *logSource) sendFetched(from partition.Address, previous id.Index, entries []*wire.Entry, byteCount int) {
	r := s.replica
	message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_FETCHED, from, r.promised)
	message.Index = uint64(previous)
	message.IndexNumber = uint64(r.log.FindNumber(previous))
	message.Entries = entries
	message.CommitIndex = uint64(r.commit)
	r.host.environment.Send(from.Node, selectTrafficClass(byteCount), message)
}

// loadEntries reads at most maxCount entries from the WAL. done receives none if the log no longer has them.
func (s *logSource) loadEntries(
	first id.Index, maxCount, maxBytes int, class partition.LoadClass, done func(entries []*wire.Entry, byteCount int),
) {
	r := s.replica
	count := min(int(r.log.GetFirstCachedIndex()-first), maxCount)
	read := r.log.PrepareRead(r.host.environment, r.partition, first, count, maxBytes)
	r.host.environment.StartLoad(partition.FunctionLoad{Class: class, OnRead: read.Execute, OnFinish: func() {
		r.log.AssertNotReleased(read)
		if r.log.ContainsEntries(read.Entries) {
			done(read.Entries, read.ByteCount)
		} else {
			done(nil, 0)
		}
	}})
}

// handleGapRequest sends entries only if the log has the requester's base, because equal entries have equal predecessors.
func (s *logSource) handleGapRequest(from partition.Address, request *wire.PeerMessage) {
	r := s.replica
	replicaID, previous := r.id, id.Index(request.Index)
	baseNumber, baseIndex := id.ConfigurationNumber(request.IndexNumber), id.Index(request.HintIndex)
	sendEntries := func(entries []*wire.Entry, _ int) {
		response := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_GAP_ENTRIES, from, 0)
		response.Index, response.HintIndex, response.IndexNumber = uint64(previous), uint64(baseIndex), uint64(baseNumber)
		response.Entries = entries
		r.host.environment.Send(from.Node, wire.TrafficClass_TRAFFIC_CLASS_BULK, response)
	}
	switch {
	case previous < r.log.GetBaseIndex() || previous >= baseIndex || !r.log.ContainsEntry(baseNumber, baseIndex):
		sendEntries(nil, 0)
	case previous+1 >= r.log.GetFirstCachedIndex():
		sendEntries(r.log.GetCachedEntries(previous+1, maxAppendBytes))
	default:
		s.loadEntries(previous+1, maxBackfillEntries, maxAppendBytes, partition.LoadBackground, func(entries []*wire.Entry, byteCount int) {
			// A request that gets no answer is resent.
			if len(entries) > 0 && r.canAnswerAs(replicaID) && r.log.ContainsEntry(baseNumber, baseIndex) {
				sendEntries(entries, byteCount)
			}
		})
	}
}
