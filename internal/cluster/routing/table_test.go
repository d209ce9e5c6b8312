package routing

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func makeRoute(random *rand.Rand, table id.Table, index uint32, nodeCount uint64) *wire.PartitionRoute {
	route := &wire.PartitionRoute{Partition: uint64(id.MakePartition(table, index)), Number: uint64(id.MakeNumber(1<<30, random.Uint32N(20)))}
	for range 3 + random.IntN(3) {
		route.Voters = append(route.Voters, 1+random.Uint64N(nodeCount))
	}
	if random.IntN(10) != 0 {
		route.Primary = route.Voters[0]
	}
	return route
}

func applyNext(t testing.TB, table *Table, update *wire.RoutingUpdate) {
	t.Helper()
	update.Generation, update.BaseVersion, update.Version = 1, table.GetVersion(), table.GetVersion()+1
	if err := table.Apply(update); err != nil {
		t.Fatal(err)
	}
}

// synchronizeTable passes an update through its wire form, and returns it.
func synchronizeTable(t testing.TB, receiver, source *Table) *wire.RoutingUpdate {
	t.Helper()
	encoded, err := source.MakeUpdate(receiver.GetGeneration(), receiver.GetVersion()).MarshalVT()
	update := &wire.RoutingUpdate{}
	if err := errors.Join(err, update.UnmarshalVT(encoded), receiver.Apply(update)); err != nil {
		t.Fatal(err)
	}
	return update
}

func formatTable(table *Table) string {
	var text strings.Builder
	fmt.Fprintln(&text, table.GetGeneration(), table.GetVersion(), table.CountPartitions(), table.ListNodes())
	for _, listed := range table.ListTables() {
		fmt.Fprintln(&text, listed, table.FindTable(listed.Name).Id)
		for index := range table.GetLeaves(id.Table(listed.Id)).Iterate() {
			route, _ := table.GetRoute(id.MakePartition(id.Table(listed.Id), index))
			fmt.Fprintln(&text, index, route.Number, route.Primary, route.ListVoters())
		}
	}
	return text.String()
}

func makeRandomChange(random *rand.Rand, source *Table) *wire.RoutingUpdate {
	const nodeCount, partitionCount = 20, 50
	update := &wire.RoutingUpdate{}
	name := fmt.Sprint("table-", random.IntN(3))
	table := source.FindTable(name)
	switch kind := random.IntN(10); {
	case kind == 0 || table == nil:
		if table != nil {
			update.DroppedTables = []uint64{table.Id}
		}
		if random.IntN(3) != 0 {
			update.Tables = []*wire.Table{{Id: 1 + random.Uint64N(1<<39), Name: name, PartitionCount: partitionCount}}
		}
	case kind == 1:
		update.Tables = []*wire.Table{{Id: table.Id, Name: name, PartitionCount: partitionCount, ReplicaCount: random.Uint32N(5)}}
	case kind == 2:
		update.RemovedNodes = []uint64{1 + random.Uint64N(nodeCount)}
	case kind < 5:
		update.Nodes = []*wire.NodeRoute{{Id: 1 + random.Uint64N(nodeCount), Address: fmt.Sprint(random.Uint32())}}
	case kind == 5:
		for range random.IntN(20) {
			parent := source.GetLeaves(id.Table(table.Id)).FindHash(random.Uint64())
			for _, child := range table.GetLayout().GetChildren(parent) {
				update.Partitions = append(update.Partitions, makeRoute(random, id.Table(table.Id), child, nodeCount))
			}
		}
	default:
		for range random.IntN(400) {
			index := source.GetLeaves(id.Table(table.Id)).FindHash(random.Uint64())
			update.Partitions = append(update.Partitions, makeRoute(random, id.Table(table.Id), index, nodeCount))
		}
	}
	return update
}

func TestReceiversConvergeThroughRelays(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, receivers := New(), []*Table{New(), New(), New(), New()}
		history := map[uint64]string{0: formatTable(source)}
		for range 300 {
			applyNext(t, source, makeRandomChange(random, source))
			history[source.GetVersion()] = formatTable(source)
			// Receivers with a higher index synchronize less often, and any other table may be their source.
			for index, receiver := range receivers {
				if random.IntN(1+index*index*8) != 0 {
					continue
				}
				synchronizeTable(t, receiver, append(receivers[:len(receivers):len(receivers)], source, source)[random.IntN(len(receivers)+2)])
				if formatTable(receiver) != history[receiver.GetVersion()] {
					t.Fatalf("seed %d: receiver %d differs from the source at version %d", seed, index, receiver.GetVersion())
				}
			}
			if len(source.changes.records) > minChangeLogLength {
				t.Fatalf("seed %d: change log has %d records", seed, len(source.changes.records))
			}
		}
	}
}

func makeLargeTable(t testing.TB, random *rand.Rand) *Table {
	update := &wire.RoutingUpdate{Tables: []*wire.Table{{Id: 1, Name: DefaultTableName, PartitionCount: 100_000}}}
	for index := range uint32(100_000) {
		update.Partitions = append(update.Partitions, makeRoute(random, 1, index, 1000))
	}
	table := New()
	applyNext(t, table, update)
	return table
}

func measureHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestLargeTableIsCompactAndDeltasAreProportional(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	heapBefore := measureHeap()
	source, receiver := makeLargeTable(t, random), New()
	heapBytes := measureHeap() - heapBefore
	fullBytes := synchronizeTable(t, receiver, source).SizeVT()
	change := &wire.RoutingUpdate{}
	for index := range uint32(100) {
		change.Partitions = append(change.Partitions, makeRoute(random, 1, index, 1000))
	}
	applyNext(t, source, change)
	deltaBytes := synchronizeTable(t, receiver, source).SizeVT()
	t.Logf("heap %d bytes, full update %d bytes, delta of 100 partitions %d bytes", heapBytes, fullBytes, deltaBytes)
	if heapBytes > 4<<20 || fullBytes > 3<<19 || deltaBytes > 100*70 || receiver.FindTable("") == nil {
		t.Fatal("a size exceeds its bound, or the default table is missing")
	}
}

func TestApplyRefusesGapsAndMalformedUpdates(t *testing.T) {
	table, valid := New(), []*wire.Table{{Id: 1, Name: "a", PartitionCount: 1}}
	applyNext(t, table, &wire.RoutingUpdate{Tables: valid})
	before := formatTable(table)
	for expected, update := range map[string]*wire.RoutingUpdate{
		"delta base is 1.2":       {Generation: 1, BaseVersion: 2, Version: 3},
		"delta base is 2.1":       {Generation: 2, BaseVersion: 1, Version: 2},
		"invalid partition count": {Generation: 2, Version: 1, Tables: []*wire.Table{{Id: 2}}},
		"unknown table":           {Generation: 2, Version: 1, PackedRoutes: []*wire.PackedRoutes{{Table: 9}}},
		"malformed packed routes": {Generation: 2, Version: 1, Tables: valid, PackedRoutes: []*wire.PackedRoutes{{Table: 1, Routes: []byte{0, 7, 0}}}},
	} {
		if err := table.Apply(update); err == nil || !strings.Contains(err.Error(), expected) || formatTable(table) != before {
			t.Errorf("Apply = %v, expected the text %q and no change", err, expected)
		}
	}
}

func TestMalformedBlockHasNoRoutes(t *testing.T) {
	table := New()
	update := &wire.RoutingUpdate{
		Generation: 1, Version: 1, Tables: []*wire.Table{{Id: 1, Name: "a", PartitionCount: blockLength + 1}}, PackedNodes: []uint64{9},
		PackedRoutes: []*wire.PackedRoutes{{Table: 1, Routes: []byte{2, 7, 0, 2, 1, 0}, BlockSizes: []uint32{3, 3}}},
	}
	if err := table.Apply(update); err != nil {
		t.Fatal(err)
	}
	for index, expected := range map[uint32]Route{0: {}, 1: {}, blockLength: {Number: 1, Primary: 9}} {
		if route, found := table.GetRoute(id.MakePartition(1, index)); !found || route != expected {
			t.Errorf("partition %d has the route %v, expected %v", index, route, expected)
		}
	}
}

func TestHigherGenerationReplacesHigherVersion(t *testing.T) {
	table := New()
	for _, update := range []*wire.RoutingUpdate{{Generation: 1, Version: 9}, {Generation: 2, Version: 1}, {Generation: 1, Version: 10}} {
		if err := table.Apply(update); err != nil {
			t.Fatal(err)
		}
	}
	if table.GetGeneration() != 2 || table.GetVersion() != 1 {
		t.Fatalf("table is at %d.%d, expected 2.1", table.GetGeneration(), table.GetVersion())
	}
}

func BenchmarkFullUpdate(b *testing.B) {
	source := makeLargeTable(b, rand.New(rand.NewPCG(1, 0)))
	b.ReportAllocs()
	for b.Loop() {
		synchronizeTable(b, New(), source)
	}
}
