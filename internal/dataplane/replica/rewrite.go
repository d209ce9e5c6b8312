package replica

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxRewriteBytes is the largest log that is rewritten to free old segments. A larger one pins them.
	maxRewriteBytes = 256 << 10
	// maxForcedRewriteBytes replaces maxRewriteBytes when the WAL has reached its retention limit.
	maxForcedRewriteBytes = 64 << 20
	// maxRewriteReadCount bounds the entries that one checkpoint reads from the WAL for rewrites that are not forced.
	// While a voter is down, every replica has entries to rewrite.
	maxRewriteReadCount = 1024
	// maxRewriteRounds bounds the reads for one log. A further one is needed if entries left the cache during the last.
	maxRewriteRounds = 4
)

// LogRewriter moves the logs that still have entries in old WAL segments to the WAL's end, one at a time. The driver
// alternates between Continue in the shard and ReadEntries outside it.
type LogRewriter struct {
	host          *Host
	limitPosition id.Position
	readBudget    int
	forcedBytes   int
	// pending starts with the replica whose log is being read.
	pending []*replica

	// entries is the beginning of that log, read in roundCount reads, of which read is the latest.
	entries    []*wire.Entry
	byteCount  int
	roundCount int
	read       *entrylog.Read
}

// LimitForcedBytes lowers maxForcedRewriteBytes to byteCount, unless that is 0. A rewrite holds its log in memory, and again in
// the WAL's buffer.
func (w *LogRewriter) LimitForcedBytes(byteCount int) {
	if byteCount != 0 {
		w.forcedBytes = min(max(byteCount, maxRewriteBytes), maxForcedRewriteBytes)
	}
}

// Continue rewrites at most one log. It returns false if none is left.
func (w *LogRewriter) Continue() bool {
	if len(w.pending) == 0 || w.host.isStopped {
		return false
	}
	if w.read != nil {
		w.entries = append(w.entries, w.read.Entries...)
		w.byteCount += w.read.ByteCount
		w.read = nil
	}
	if !w.continueLog(w.pending[0]) {
		w.pending, w.entries, w.byteCount, w.roundCount = w.pending[1:], nil, 0, 0
	}
	return true
}

// ReadEntries blocks.
func (w *LogRewriter) ReadEntries() {
	if w.read != nil {
		w.read.Execute()
	}
}

// continueLog reports whether it has prepared a read. Otherwise it has rewritten the log or given up.
func (w *LogRewriter) continueLog(r *replica) (needsRead bool) {
	l := &r.log
	// A new primary may have replaced the entries, or the whole log, during the read.
	if l.CountEntries() == 0 || w.roundCount > 0 &&
		(!l.ContainsEntries(w.entries) || id.Index(w.entries[0].Index) != l.GetBaseIndex()+1) {
		return false
	}
	isForced := l.StartsBefore(w.limitPosition)
	maxBytes := maxRewriteBytes
	if isForced {
		maxBytes = w.forcedBytes
	}
	// A real entry is several times the overhead. The bound avoids reading a log that cannot fit.
	if l.CountEntries() > maxBytes/(8*entrylog.OverheadBytes) || isForced && l.EstimateBytes(l.GetBaseIndex()+1, l.GetLastIndex()) > uint64(maxBytes) {
		return false
	}
	next := l.GetBaseIndex() + 1 + id.Index(len(w.entries))
	if next >= l.GetFirstCachedIndex() {
		cached, _ := l.GetCachedEntries(next, maxBytes-w.byteCount)
		if len(w.entries)+len(cached) == l.CountEntries() {
			r.rewriteLog(append(w.entries, cached...))
		}
		return false
	}
	readCount := int(l.GetFirstCachedIndex() - next)
	if w.byteCount >= maxBytes || w.roundCount == maxRewriteRounds || !isForced && readCount > w.readBudget {
		return false
	}
	w.readBudget -= readCount
	w.roundCount++
	w.read = l.PrepareRead(r.host.environment, r.partition, next, readCount, maxBytes-w.byteCount)
	return true
}

// rewriteLog appends the state and all entries to the WAL again.
func (r *replica) rewriteLog(entries []*wire.Entry) {
	r.writeState(false)
	for _, entry := range entries {
		r.log.MoveEntry(id.Index(entry.Index), r.writeRecord(entry, nil, false, r.log.GetLastIndex()))
	}
}
