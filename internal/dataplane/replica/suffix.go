package replica

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/forks"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The entries beyond a fork may be the last copy of acknowledged writes. A message or command that could truncate, reset
// or delete them is deferred until they are in a file, and is then handled again like one that the network has delayed.

// suffixState tracks the saving of a replica's suffix in this process.
type suffixState struct {
	// The latest saved suffix starts at firstIndex and ends with the entry (lastNumber, lastIndex).
	firstIndex, lastIndex, lastNumber uint64
	// resume handles the latest deferred message or command. It is nil unless a file is being written.
	resume func()
}

// findSuffix returns the entries that the history of lineage may lack although they were committed, or nil if those
// hold no write. The slice is valid until the log changes. lineage may be nil.
func (g *historyGuard) findSuffix(lineage *wire.Lineage) []*wire.Entry {
	r := g.replica
	list := lineage.GetForks()
	last := r.log.GetLastIndex()
	commonIndex := last
	for _, fork := range forks.ListExact(list) {
		switch {
		case !g.endsBeyond(fork):
		case r.log.ContainsEntry(id.ConfigurationNumber(fork.LastNumber), id.Index(fork.LastIndex)):
			commonIndex = min(commonIndex, id.Index(fork.LastIndex))
		default:
			commonIndex = 0
		}
	}
	if forks.MayOmitForkAfter(list, uint64(r.log.GetLastNumber())) {
		// The log may go beyond a fork that has been dropped.
		commonIndex = 0
	}
	if len(list) > 0 && uint64(r.promised) >= list[len(list)-1].Number {
		// The match is with a primary of the winning history.
		commonIndex = max(commonIndex, r.secondary.matched)
	}
	// The log caches every entry after the commit index.
	entries := r.log.ListCachedEntries(min(max(commonIndex, r.commit), last) + 1)
	if !slices.ContainsFunc(entries, entrylog.ChangesRows) {
		return nil
	}
	return entries
}

// findUnsavedSuffix is findSuffix, except that it returns nil for a suffix that has been saved.
func (g *historyGuard) findUnsavedSuffix(lineage *wire.Lineage) []*wire.Entry {
	if lineage == nil {
		return nil
	}
	entries := g.findSuffix(lineage)
	if len(entries) == 0 {
		return nil
	}
	last := entries[len(entries)-1]
	if g.suffix.firstIndex <= entries[0].Index && g.suffix.lastIndex == last.Index && g.suffix.lastNumber == last.Number {
		return nil
	}
	return entries
}

// deferMessage reports whether an APPEND or a RESET has to wait until the suffix is saved.
func (g *historyGuard) deferMessage(peer partition.Peer, message *wire.PeerMessage) bool {
	entries := g.findUnsavedSuffix(message.Lineage)
	if entries != nil {
		deferred := proto.CloneOf(message)
		g.saveSuffix(entries, func() { g.replica.host.HandleMessage(peer, deferred) })
	}
	return entries != nil
}

// deferCommand reports whether a PROMOTE or a DELETE has to wait until the suffix is saved.
func (g *historyGuard) deferCommand(command *wire.ReplicaCommand) bool {
	entries := g.findUnsavedSuffix(command.Lineage)
	if entries != nil {
		g.saveSuffix(entries, func() { g.replica.host.HandleCommand(command) })
	}
	return entries != nil
}

// saveSuffix writes entries outside the shard and then calls resume. After a failure it leaves the retry to the sender.
func (g *historyGuard) saveSuffix(entries []*wire.Entry, resume func()) {
	r := g.replica
	isSaving := g.suffix.resume != nil
	g.suffix.resume = resume
	if isSaving {
		return
	}
	environment := r.host.environment
	suffix := proto.CloneOf(&wire.Suffix{Partition: uint64(r.partition), Entries: entries})
	var isSaved bool
	environment.StartLoad(partition.FunctionLoad{
		Class:  partition.LoadBackground,
		OnRead: func() { isSaved = environment.SaveSuffix(suffix) },
		OnFinish: func() {
			resumeLatest := g.suffix.resume
			g.suffix.resume = nil
			if isSaved {
				last := suffix.Entries[len(suffix.Entries)-1]
				g.suffix = suffixState{firstIndex: suffix.Entries[0].Index, lastIndex: last.Index, lastNumber: last.Number}
				resumeLatest()
			}
		},
	})
}
