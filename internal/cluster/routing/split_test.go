package routing

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// makeGrownTable returns a table that has grown from rootCount to leafCount partitions, in random order.
func makeGrownTable(t *testing.T, rootCount uint32, leafCount int) *Table {
	t.Helper()
	const nodeCount = 1000
	random, table := rand.New(rand.NewPCG(1, 0)), New()
	info := &wire.Table{Id: 1, Name: "grown", PartitionCount: rootCount}
	update := &wire.RoutingUpdate{Tables: []*wire.Table{info}}
	for index := range rootCount {
		update.Partitions = append(update.Partitions, makeRoute(random, 1, index, nodeCount))
	}
	applyNext(t, table, update)
	for table.CountPartitions() < leafCount {
		update = &wire.RoutingUpdate{}
		for _, child := range info.GetLayout().GetChildren(table.GetLeaves(1).FindHash(random.Uint64())) {
			update.Partitions = append(update.Partitions, makeRoute(random, 1, child, nodeCount))
		}
		applyNext(t, table, update)
	}
	return table
}

func TestFullUpdateOfLeavesExceedsThatOfRootsOnlyByTheShape(t *testing.T) {
	const leafCount = 100_000
	rootBytes := makeGrownTable(t, leafCount, leafCount).MakeUpdate(0, 0).SizeVT()
	for _, rootCount := range []uint32{4, 40_000} {
		source, receiver := makeGrownTable(t, rootCount, leafCount), New()
		update := synchronizeTable(t, receiver, source)
		t.Logf("%d roots: %d bytes, against %d without splits", rootCount, update.SizeVT(), rootBytes)
		// The shape has at most two bits for each leaf. The random voter counts vary the rest by less than 0.2%.
		if limit := rootBytes + leafCount/4 + rootBytes/500; update.SizeVT() > limit {
			t.Errorf("the full update with %d roots has %d bytes, expected at most %d", rootCount, update.SizeVT(), limit)
		}
		if formatTable(receiver) != formatTable(source) {
			t.Errorf("the receiver of a table with %d roots differs from its source", rootCount)
		}
	}
}

// A client of release 0.4.0 refuses the whole update unless routes and block_sizes fit Table.partition_count.
func TestPackedRoutesOfSplitTableKeepTheBlockCountOfItsRoots(t *testing.T) {
	packed := makeGrownTable(t, 20, 200).MakeUpdate(0, 0).PackedRoutes[0]
	if len(packed.BlockSizes) != 2 || int(packed.BlockSizes[0]+packed.BlockSizes[1]) != len(packed.Routes) {
		t.Errorf("block_sizes is %v for %d bytes of routes, expected two blocks", packed.BlockSizes, len(packed.Routes))
	}
}

func TestRouteOfDescendantImpliesTheSplitsOfItsAncestors(t *testing.T) {
	table := makeGrownTable(t, 1, 1)
	applyNext(t, table, &wire.RoutingUpdate{Partitions: []*wire.PartitionRoute{{Partition: uint64(id.MakePartition(1, 4)), Number: 5}}})
	if leaves := slices.Collect(table.GetLeaves(1).Iterate()); !slices.Equal(leaves, []uint32{3, 4, 2}) {
		t.Fatalf("the leaves are %v, expected 3, 4 and 2", leaves)
	}
	if route, found := table.GetRoute(id.MakePartition(1, 3)); !found || route != (Route{}) {
		t.Errorf("the sibling has the route %v, expected an empty one", route)
	}
	if _, found := table.GetRoute(id.MakePartition(1, 0)); found {
		t.Error("the split root has a route")
	}
}
