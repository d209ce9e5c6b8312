package replica

import (
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A restore logs its base as extents, which the primary has encoded and each replica stores as they are. Such an entry
// means a range deletion and puts. It holds none of the partition's own records, and the primary serves no request, so
// no service reads its rows while it is unapplied.

// ProposeExtent is Propose for an encoded wire.Chunk that has a range and an extent. The table must be restoring.
func (p *Primary) ProposeExtent(payload []byte, done partition.Completion) {
	p.completions = append(p.completions, indexedCompletion{p.appendEntry(wire.EntryKind_ENTRY_KIND_EXTENT, payload), done})
}
