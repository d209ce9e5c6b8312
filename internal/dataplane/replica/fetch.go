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

// maxFetchBacklogBytes bounds the WAL records that a fetch leaves waiting for a sync. The next SEAL has to wait for them.
const maxFetchBacklogBytes = 2 << 20

// fetch is the state of a promoted or prefetching replica that lacks a suffix of the source's log.
type fetch struct {
	replica *replica
	command *wire.ReplicaCommand
	// cursor is the highest index known to match the source's log.
	cursor id.Index
	// deadline is the time at which the last FETCH is resent.
	deadline    time.Duration
	resendCount int
	// isPaused is true while the next FETCH waits for a sync.
	isPaused bool
	// excessBytes is the size of the committed entries that have arrived beyond the spare bytes of a full disk.
	excessBytes uint64
}

func (f *fetch) continueFetch() {
	r := f.replica
	command := f.command
	if r.log.ContainsEntry(id.ConfigurationNumber(command.LastNumber), id.Index(command.LastIndex)) {
		r.startPrimary(command)
	} else {
		f.sendRequest()
	}
}

func (f *fetch) sendRequest() {
	r := f.replica
	if f.isPaused = r.writtenEnd > r.host.durable+maxFetchBacklogBytes; f.isPaused {
		return
	}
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

// handleDurable accepts a nil f.
func (f *fetch) handleDurable() {
	if f != nil && f.isPaused {
		f.sendRequest()
	}
}

func (f *fetch) handleTick() {
	r := f.replica
	if r.host.now < f.deadline {
		r.scheduleTick(f.deadline)
		return
	}
	f.resendCount++
	f.sendRequest()
}

func (f *fetch) abortPromotion() {
	r := f.replica
	r.setRole(roleSecondary)
	r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_REFUSED, r.promised)
}

func (f *fetch) handleFetched(message *wire.PeerMessage) {
	r := f.replica
	previous := id.Index(message.Index)
	end := previous + id.Index(len(message.Entries))
	if end <= f.cursor {
		return
	}
	if previous > f.cursor && !r.log.ContainsEntry(id.ConfigurationNumber(message.IndexNumber), previous) {
		// The source no longer has the entries that this replica lacks.
		f.abortPromotion()
		return
	}
	if r.history.conflictsWithMessage(message) {
		r.quarantineForConflict(f.command.Lineage)
		return
	}
	if r.host.environment.GetDiskState() == partition.DiskBacklogged {
		return // handleTick repeats the request.
	}
	if f.exceedsSpace(message.Entries, id.Index(message.CommitIndex)) {
		f.abortPromotion()
		return
	}
	r.mergeEntries(message.Entries)
	f.cursor = end
	// The log matches the source's up to end. handleDurable applies the committed entries and evicts them from the cache.
	r.commit = max(r.commit, min(id.Index(message.CommitIndex), end))
	f.continueFetch()
}
