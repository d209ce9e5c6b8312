package retry

import (
	"maps"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A client starts to ask a partition's replicas for the primary when an attempt is unanswered for SilenceTimeout on a
// connection that delivers nothing, or for SlowTimeout on one that delivers other responses. The first bound is just
// below the time in which the manager detects a silent node; earlier requests could only add load. The second is higher
// so that an overloaded node attracts no extra requests.
const (
	SilenceTimeout = 200 * time.Millisecond
	SlowTimeout    = 400 * time.Millisecond
)

const (
	// MaxPollingSearches bounds the partitions of one failed node that a client asks about after ComputeLocateDelay.
	// It asks about the others at MaxLocateInterval.
	MaxPollingSearches = 4
	MaxLocateInterval  = 250 * time.Millisecond
	minLocateInterval  = 2 * time.Millisecond
	// locateIntervalDivisor makes polling add at most an eighth to the duration of a failover.
	locateIntervalDivisor = 8
	// A locate request that takes longer than normalLocateLatency has waited for a saturated process, and polling adds
	// to that load. The excess times congestionFactor, up to maxCongestionDelay, delays the next round.
	normalLocateLatency = 10 * time.Millisecond
	congestionFactor    = 8
	maxCongestionDelay  = time.Second
)

// ComputeLocateDelay returns the time from the first answer of a round of locate requests to the next round. The round
// began when the primary had failed to answer for elapsed, and that answer took latency.
func ComputeLocateDelay(elapsed, latency time.Duration) time.Duration {
	interval := min(max(minLocateInterval, elapsed/locateIntervalDivisor), MaxLocateInterval)
	return max(interval-latency, min((latency-normalLocateLatency)*congestionFactor, maxCongestionDelay), 0)
}

type primaryHint struct {
	number id.ConfigurationNumber
	node   id.Node
}

// Router combines a routing table with the hints that replicas return, which are often ahead of it.
type Router struct {
	table *routing.Table
	// hints holds only hints that supersede the table.
	hints map[id.Partition]primaryHint
	// splitHints holds the partitions that are split according to a replica but not to the table. The value is the number
	// of the table's route that covers the partition, and the hint ends when that changes.
	splitHints map[id.Partition]id.ConfigurationNumber
	// hintedLeaves has the leaves of each table with splitHints.
	hintedLeaves map[id.Table]layout.Leaves
}

// NewRouter returns a Router with an empty table.
func NewRouter() *Router {
	return &Router{
		table: routing.New(), hints: map[id.Partition]primaryHint{},
		splitHints: map[id.Partition]id.ConfigurationNumber{}, hintedLeaves: map[id.Table]layout.Leaves{},
	}
}

// GetTable returns the routing table, for lookups.
func (r *Router) GetTable() *routing.Table { return r.table }

// ApplyUpdate applies update to the table, and discards the hints that it makes obsolete.
func (r *Router) ApplyUpdate(update *wire.RoutingUpdate) error {
	if err := r.table.Apply(update); err != nil {
		return err
	}
	clear(r.hintedLeaves)
	for _, partition := range slices.Sorted(maps.Keys(r.splitHints)) {
		if route, found := r.findCoveringRoute(partition); found && route.Number == r.splitHints[partition] {
			r.markSplit(partition)
		} else {
			delete(r.splitHints, partition)
		}
	}
	maps.DeleteFunc(r.hints, func(partition id.Partition, hint primaryHint) bool {
		route, _ := r.table.GetRoute(partition)
		return !r.isLeaf(partition) || !hint.supersedesPrimary(primaryHint{route.Number, route.Primary})
	})
	return nil
}

// GetLeaves returns the leaves of a table, with the splits that replicas have reported. A later update or hint
// invalidates the result.
func (r *Router) GetLeaves(table id.Table) layout.Leaves {
	if leaves, found := r.hintedLeaves[table]; found {
		return leaves
	}
	return r.table.GetLeaves(table)
}

// isLeaf reports whether GetLeaves has partition.
func (r *Router) isLeaf(partition id.Partition) bool {
	return r.GetLeaves(partition.GetTable()).Has(partition.GetIndex())
}

// IsSplit reports whether GetLeaves has descendants of partition.
func (r *Router) IsSplit(partition id.Partition) bool {
	return r.GetLeaves(partition.GetTable()).IsSplit(partition.GetIndex())
}

// HasSplitHints reports whether GetLeaves differs from the table for any table.
func (r *Router) HasSplitHints() bool { return len(r.splitHints) > 0 }

// ApplySplitHint takes a response with is_split, and reports whether it has changed the leaves.
func (r *Router) ApplySplitHint(partition id.Partition) bool {
	if !r.isLeaf(partition) || !r.GetLeaves(partition.GetTable()).GetLayout().CanSplit(partition.GetIndex()) {
		return false
	}
	route, _ := r.findCoveringRoute(partition)
	r.splitHints[partition] = route.Number
	r.markSplit(partition)
	return true
}

func (r *Router) markSplit(partition id.Partition) {
	leaves, found := r.hintedLeaves[partition.GetTable()]
	if !found {
		leaves = r.table.GetLeaves(partition.GetTable()).Clone()
	}
	leaves.MarkSplit(partition.GetIndex())
	r.hintedLeaves[partition.GetTable()] = leaves
}

// findCoveringRoute returns the table's route of partition or of an ancestor, on whose nodes the children start.
func (r *Router) findCoveringRoute(partition id.Partition) (route routing.Route, found bool) {
	leaf, _, exists := r.table.GetLeaves(partition.GetTable()).FindCover(partition.GetIndex())
	if !exists {
		return routing.Route{}, false
	}
	return r.table.GetRoute(id.MakePartition(partition.GetTable(), leaf))
}

// ApplyHint reports whether hint, which may be nil, replaced the known primary of partition.
func (r *Router) ApplyHint(partition id.Partition, hint *wire.PrimaryHint) bool {
	candidate := primaryHint{id.ConfigurationNumber(hint.GetNumber()), id.Node(hint.GetNodeId())}
	number, node := r.FindPrimary(partition)
	if candidate.node == 0 || !candidate.supersedesPrimary(primaryHint{number, node}) {
		return false
	}
	r.hints[partition] = candidate
	return true
}

func (h primaryHint) supersedesPrimary(known primaryHint) bool {
	return h.number > known.number || h.number == known.number && known.node == 0
}

// FindPrimary returns the highest known configuration number of partition and its primary. If the primary is 0, the
// caller tries the nodes of ListReplicas in turn.
func (r *Router) FindPrimary(partition id.Partition) (id.ConfigurationNumber, id.Node) {
	if hint, found := r.hints[partition]; found {
		return hint.number, hint.node
	}
	route, _ := r.table.GetRoute(partition)
	return route.Number, route.Primary
}

// ListReplicas returns the nodes that may know the primary of partition.
func (r *Router) ListReplicas(partition id.Partition) []id.Node {
	route, _ := r.findCoveringRoute(partition)
	nodes := route.ListVoters()
	if _, primary := r.FindPrimary(partition); primary != 0 && !slices.Contains(nodes, primary) {
		nodes = append(nodes, primary)
	}
	return nodes
}
