package replica

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// minFetchTimeout is the first timeout of a FETCH. It doubles with each resend, up to maxProbeInterval, and stays there:
// a duplicate costs the source as many WAL reads as the original, so a fixed interval would overload a slow source.
const minFetchTimeout = 100 * time.Millisecond

// fetch is the state of a promoted or prefetching replica that lacks a suffix of the source's log.
type fetch struct {
	command *wire.ReplicaCommand
	// cursor is the highest index known to match the source's log.
	cursor id.Index
	// deadline is the time at which the last FETCH is resent.
	deadline    time.Duration
	resendCount int
	// excessBytes is the size of the committed entries that have arrived beyond the spare bytes of a full disk.
	excessBytes uint64
}

func (r *replica) continueFetch() {
	command := r.fetch.command
	if r.log.ContainsEntry(id.ConfigurationNumber(command.LastNumber), id.Index(command.LastIndex)) {
		r.fetch = nil
		r.startPrimary(command)
	} else {
		r.sendFetch(r.fetch)
	}
}

func (r *replica) sendFetch(f *fetch) {
	source := partition.GetAddress(f.command.Source)
	last := r.log.GetLastIndex()
	message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_FETCH, source, r.promised)
	message.Index = uint64(f.cursor)
	message.HintIndex = uint64(last)
	message.IndexNumber = uint64(r.log.GetLastNumber())
	r.sendMessage(source, message)
	f.deadline = r.host.now + retry.DoubleDelay(minFetchTimeout, f.resendCount, maxProbeInterval)
	r.scheduleTick(f.deadline)
}

func (r *replica) tickFetch(f *fetch) {
	if r.host.now < f.deadline {
		r.scheduleTick(f.deadline)
		return
	}
	f.resendCount++
	r.sendFetch(f)
}

func (r *replica) abortFetch() {
	r.fetch = nil
	r.sendResponse(wire.ResponseType_RESPONSE_TYPE_REFUSED, r.promised)
}

// handleFetch serves the log that this replica reported for the promised number. Only the primary of that number can
// remove an entry of it.
func (r *replica) handleFetch(from partition.Address, request *wire.PeerMessage) {
	if id.ConfigurationNumber(request.Number) != r.promised {
		return
	}
	previous := min(max(id.Index(request.Index), r.log.GetBaseIndex()), r.log.GetLastIndex())
	// Logs that share an entry are equal up to it. This keeps the progress of an earlier attempt that timed out.
	if last := id.Index(request.HintIndex); last > previous && r.log.ContainsEntry(id.ConfigurationNumber(request.IndexNumber), last) {
		previous = last
	}
	if previous+1 >= r.log.GetFirstCachedIndex() {
		entries, byteCount := r.log.GetCachedEntries(previous+1, maxAppendBytes)
		r.sendFetched(from, previous, entries, byteCount)
		return
	}
	// A request that gets no answer is resent.
	if r.isLoadingFetch {
		return
	}
	r.isLoadingFetch = true
	replicaID := r.id
	number := r.promised
	r.loadMessageEntries(previous+1, partition.LoadForeground, func(entries []*wire.Entry, byteCount int) {
		r.isLoadingFetch = false
		if len(entries) > 0 && r.canAnswerAs(replicaID) && r.promised == number {
			r.sendFetched(from, previous, entries, byteCount)
		}
	})
}

func (r *replica) sendFetched(from partition.Address, previous id.Index, entries []*wire.Entry, byteCount int) {
	message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_FETCHED, from, r.promised)
	message.Index = uint64(previous)
	message.IndexNumber = uint64(r.log.FindNumber(previous))
	message.Entries = entries
	message.CommitIndex = uint64(r.commit)
	r.host.environment.Send(from.Node, selectTrafficClass(byteCount), message)
}

func (r *replica) handleFetched(message *wire.PeerMessage) {
	previous := id.Index(message.Index)
	end := previous + id.Index(len(message.Entries))
	if end <= r.fetch.cursor {
		return
	}
	if previous > r.fetch.cursor && !r.log.ContainsEntry(id.ConfigurationNumber(message.IndexNumber), previous) {
		// The source no longer has the entries that this replica lacks.
		r.abortFetch()
		return
	}
	if r.conflictsWithMessage(message) {
		r.quarantineForConflict(r.fetch.command.Lineage)
		return
	}
	if r.host.environment.GetDiskState() == partition.DiskBacklogged {
		return // tickFetch repeats the request.
	}
	if r.exceedsFetchSpace(message.Entries, id.Index(message.CommitIndex)) {
		r.abortFetch()
		return
	}
	r.mergeEntries(message.Entries)
	r.fetch.cursor = end
	// The log matches the source's up to end. handleDurable applies the committed entries and evicts them from the cache.
	r.commit = max(r.commit, min(id.Index(message.CommitIndex), end))
	r.continueFetch()
}
