package retry

import (
	"maps"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/id"
	"github.com/dilworth-freight/keelson/internal/routing"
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
	// MaxPollingSearches bounds the partitions of one failed node that a client asks about at ComputeLocateInterval.
	// It asks about the others at MaxLocateInterval.
	MaxPollingSearches = 4
	MaxLocateInterval  = 250 * time.Millisecond
	minLocateInterval  = 2 * time.Millisecond
	// locateIntervalDivisor makes polling add at most an eighth to the duration of a failover.
	locateIntervalDivisor = 8
)

// ComputeLocateInterval returns the time between two locate requests to one replica, when the primary has failed to
// answer for elapsed.
func ComputeLocateInterval(elapsed time.Duration) time.Duration {
	return min(max(minLocateInterval, elapsed/locateIntervalDivisor), MaxLocateInterval)
}

type primaryHint struct {
	number id.Number
	node   id.Node
}

// Router combines a routing table with the hints that replicas return, which are often ahead of it.
type Router struct {
	table *routing.Table
	// hints holds only hints that supersede the table.
	hints map[id.Partition]primaryHint
}

// NewRouter returns a Router with an empty table.
func NewRouter() *Router { return &Router{table: routing.New(), hints: map[id.Partition]primaryHint{}} }

// GetTable returns the routing table, for lookups.
func (r *Router) GetTable() *routing.Table { return r.table }

// ApplyUpdate applies update to the table, and discards the hints that it makes obsolete.
func (r *Router) ApplyUpdate(update *wire.RoutingUpdate) error {
	if err := r.table.Apply(update); err != nil {
		return err
	}
	maps.DeleteFunc(r.hints, func(partition id.Partition, hint primaryHint) bool {
		route, found := r.table.GetRoute(partition)
		return !found || !hint.supersedesPrimary(primaryHint{route.Number, route.Primary})
	})
	return nil
}

// ApplyHint reports whether hint, which may be nil, replaced the known primary of partition.
func (r *Router) ApplyHint(partition id.Partition, hint *wire.PrimaryHint) bool {
	candidate := primaryHint{id.Number(hint.GetNumber()), id.Node(hint.GetNodeId())}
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
func (r *Router) FindPrimary(partition id.Partition) (id.Number, id.Node) {
	if hint, found := r.hints[partition]; found {
		return hint.number, hint.node
	}
	route, _ := r.table.GetRoute(partition)
	return route.Number, route.Primary
}

// ListReplicas returns the nodes that may know the primary of partition.
func (r *Router) ListReplicas(partition id.Partition) []id.Node {
	route, _ := r.table.GetRoute(partition)
	nodes := route.ListVoters()
	if _, primary := r.FindPrimary(partition); primary != 0 && !slices.Contains(nodes, primary) {
		nodes = append(nodes, primary)
	}
	return nodes
}
