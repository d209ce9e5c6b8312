// Package routing holds the map from partitions to nodes. It is pure: it applies versioned updates, serves the changes
// after a version, and answers lookups. Routing is a hint, and no guarantee depends on it.
package routing

import (
	"cmp"
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// MaxVoters is the number of voters that a Route holds. Further voters are omitted.
const MaxVoters = 5

// DefaultTableName is the table that an empty table name selects.
const DefaultTableName = "default"

// ResolveTableName returns DefaultTableName if name is empty, and otherwise name.
func ResolveTableName(name string) string { return cmp.Or(name, DefaultTableName) }

// Route is the location of one partition.
type Route struct {
	Number id.ConfigurationNumber
	// Primary is 0 if the partition has no primary.
	Primary    id.Node
	voters     [MaxVoters]id.Node
	voterCount int
}

// ListVoters returns the nodes of the partition's voters.
func (r *Route) ListVoters() []id.Node { return r.voters[:r.voterCount] }

// nodeReference is an index into Table.nodeIDs. 0 is no node.
type nodeReference uint32

// storedRoute is the 32-byte form of a Route.
type storedRoute struct {
	number  id.ConfigurationNumber
	primary nodeReference
	voters  [MaxVoters]nodeReference
}

// Table is the routing state of a cluster at one version. Apply and MakeUpdate need exclusive access; the other
// methods only read. Messages passed in or returned are shared and must not be modified.
type Table struct {
	generation uint64
	version    uint64

	nodes          map[id.Node]*wire.NodeRoute
	nodeIDs        []id.Node
	nodeReferences map[id.Node]nodeReference
	tables         map[id.Table]*tableRoutes
	tablesByName   map[string]*wire.Table
	partitionCount int

	changes changeLog
	// fullUpdate caches the full update of this version, so that many starting clients share one encoding.
	fullUpdate *wire.RoutingUpdate
}

// New returns an empty table at version 0.
func New() *Table {
	return &Table{
		nodes:          map[id.Node]*wire.NodeRoute{},
		nodeIDs:        []id.Node{0},
		nodeReferences: map[id.Node]nodeReference{0: 0},
		tables:         map[id.Table]*tableRoutes{},
		tablesByName:   map[string]*wire.Table{},
	}
}

// GetGeneration returns the generation of the manager that issued Version.
func (t *Table) GetGeneration() uint64 { return t.generation }

// GetVersion returns the version of the last applied update, or 0.
func (t *Table) GetVersion() uint64 { return t.version }

// IsNewerThan reports whether t is ahead of a table with the given generation and version.
func (t *Table) IsNewerThan(generation, version uint64) bool {
	return t.generation > generation || t.generation == generation && t.version > version
}

// FindTable returns the table with the given name, or nil. An empty name selects DefaultTableName.
func (t *Table) FindTable(name string) *wire.Table { return t.tablesByName[ResolveTableName(name)] }

// GetTable returns the table with the given ID, or nil.
func (t *Table) GetTable(table id.Table) *wire.Table {
	if entry := t.tables[table]; entry != nil {
		return entry.table
	}
	return nil
}

// ListTables returns all tables in name order.
func (t *Table) ListTables() []*wire.Table {
	return slices.SortedFunc(maps.Values(t.tablesByName), func(a, b *wire.Table) int { return cmp.Compare(a.Name, b.Name) })
}

// GetNode returns the node with the given ID, or nil.
func (t *Table) GetNode(node id.Node) *wire.NodeRoute { return t.nodes[node] }

// CountNodes returns the number of nodes.
func (t *Table) CountNodes() int { return len(t.nodes) }

// CountPartitions returns the number of leaves in all tables.
func (t *Table) CountPartitions() int { return t.partitionCount }

// ListNodes returns all nodes in ID order.
func (t *Table) ListNodes() []*wire.NodeRoute {
	return slices.SortedFunc(maps.Values(t.nodes), func(a, b *wire.NodeRoute) int { return cmp.Compare(a.Id, b.Id) })
}

// GetLeaves returns the leaves of a table, or none if it does not exist. The next Apply invalidates the result.
func (t *Table) GetLeaves(table id.Table) layout.Leaves {
	if entry := t.tables[table]; entry != nil {
		return entry.leaves
	}
	return layout.Leaves{}
}

// GetRoute returns the route of partition. found is false unless it is a leaf of a table.
func (t *Table) GetRoute(partition id.Partition) (route Route, found bool) {
	entry := t.tables[partition.GetTable()]
	if entry == nil {
		return Route{}, false
	}
	slot, isLeaf := entry.leaves.FindSlot(partition.GetIndex())
	if !isLeaf {
		return Route{}, false
	}
	stored := entry.readRoute(slot, len(t.nodeIDs))
	route = Route{Number: stored.number, Primary: t.nodeIDs[stored.primary]}
	for _, voter := range stored.listVoters() {
		route.voters[route.voterCount] = t.nodeIDs[voter]
		route.voterCount++
	}
	return route, true
}

func (r *storedRoute) listVoters() []nodeReference {
	if count := slices.Index(r.voters[:], 0); count >= 0 {
		return r.voters[:count]
	}
	return r.voters[:]
}

// internNode returns the reference of node. References stay valid until the next full update.
func (t *Table) internNode(node id.Node) nodeReference {
	reference, found := t.nodeReferences[node]
	if !found {
		reference = nodeReference(len(t.nodeIDs))
		t.nodeIDs = append(t.nodeIDs, node)
		t.nodeReferences[node] = reference
	}
	return reference
}
