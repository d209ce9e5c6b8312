package replica

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A sealed replica prefetches a longer log while the manager cannot promote, so that its catch-up overlaps that wait.
// The promotion may still choose another log, so a prefetch only appends: it ends if the source lacks the replica's last
// entry. Every entry that a response to SEAL has named therefore stays in the log until the primary changes it.

// startPrefetch follows handleSeal for a SEAL that names a source.
func (r *replica) startPrefetch(command *wire.ReplicaCommand) {
	isRunning := r.prefetch != nil && partition.GetAddress(r.prefetch.command.Source) == partition.GetAddress(command.Source)
	if id.ConfigurationNumber(command.Number) == r.promised && !isRunning {
		r.prefetch = &fetch{replica: r, command: command, cursor: r.commit}
		if r.updatePrefetch() {
			r.prefetch.sendRequest()
		}
	}
}

// updatePrefetch ends the prefetch once the log is complete or belongs to a primary, and reports whether it continues.
func (r *replica) updatePrefetch() bool {
	if r.prefetch != nil && (r.hasTerm() || r.data.IsCopying() || r.secondary.primaryAddress.Replica != 0 ||
		r.log.GetLastIndex() >= id.Index(r.prefetch.command.LastIndex)) {
		r.prefetch = nil
	}
	return r.prefetch != nil
}

func (f *fetch) handlePrefetchResponse(message *wire.PeerMessage) {
	r := f.replica
	previous := id.Index(message.Index)
	last := r.log.GetLastIndex()
	switch {
	case message.Type != wire.PeerMessageType_PEER_MESSAGE_TYPE_FETCHED,
		previous >= r.log.GetBaseIndex() && !r.log.ContainsEntry(id.ConfigurationNumber(message.IndexNumber), previous):
		r.prefetch = nil
		return
	case previous != last:
		// The response is a duplicate, or the logs have diverged. A new SEAL restarts the prefetch.
		if len(message.Entries) == 0 || !r.log.ContainsEntry(id.ConfigurationNumber(message.Entries[0].Number), previous+1) {
			r.prefetch = nil
		}
		return
	case len(message.Entries) == 0 || r.host.environment.GetDiskState() >= partition.DiskBacklogged:
		return // handleTick repeats the request.
	}
	// Later entries belong to the primary of the promised number.
	count := min(len(message.Entries), int(id.Index(f.command.LastIndex)-last))
	r.mergeEntries(message.Entries[:count])
	f.cursor = r.log.GetLastIndex()
	r.commit = max(r.commit, min(id.Index(message.CommitIndex), f.cursor))
	// If the source fails now, this log is the best substitute.
	r.responder.respondWhenDurable(wire.ResponseType_RESPONSE_TYPE_SEALED, r.promised)
	if r.updatePrefetch() {
		f.sendRequest()
	}
}
