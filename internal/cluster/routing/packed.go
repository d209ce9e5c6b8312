package routing

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// blockLength is part of the wire format of wire.PackedRoutes.
	blockLength             = 16
	typicalPackedRouteBytes = 11
)

type routeBlock [blockLength]storedRoute

// tableRoutes keeps the routes of a full update in their packed form, and decodes a block only to read or change it. A
// client that has just started uses few of them, and decoding all took half of its CPU time (journal/client-retries.md).
type tableRoutes struct {
	table *wire.Table
	// leaves gives the slot of each route.
	leaves layout.Leaves
	// blocks[i] is nil until one of its routes changes.
	blocks []*routeBlock
	// Block i of the last full update is packed[offsets[i]:offsets[i+1]]. Without one, offsets is nil.
	packed  []byte
	offsets []uint32
}

func newTableRoutes(table *wire.Table, leaves layout.Leaves) *tableRoutes {
	return &tableRoutes{table: table, leaves: leaves, blocks: make([]*routeBlock, countBlocks(leaves.Count()))}
}

func countBlocks(routeCount int) int { return (routeCount + blockLength - 1) / blockLength }

// markSplit replaces a leaf by descendants without routes. parent is that leaf or a descendant of it.
func (r *tableRoutes) markSplit(parent uint32, nodeCount int) {
	if _, slot, exists := r.leaves.FindCover(parent); exists {
		r.leaves.MarkSplit(parent)
		r.blocks = append(r.blocks, make([]*routeBlock, countBlocks(r.leaves.Count())-len(r.blocks))...)
		r.writeRoute(slot, nodeCount, storedRoute{})
	}
}

func (r *tableRoutes) getPackedBlock(blockIndex int) []byte {
	if blockIndex+1 >= len(r.offsets) {
		return nil
	}
	return r.packed[r.offsets[blockIndex]:r.offsets[blockIndex+1]]
}

// readRoute does not modify r. nodeCount bounds the references.
func (r *tableRoutes) readRoute(slot, nodeCount int) (route storedRoute) {
	if block := r.blocks[slot/blockLength]; block != nil {
		return block[slot%blockLength]
	}
	decoder := routeDecoder{remaining: r.getPackedBlock(slot / blockLength), nodeCount: nodeCount}
	for range slot%blockLength + 1 {
		route = decoder.readRoute()
	}
	return route
}

func (r *tableRoutes) writeRoute(slot, nodeCount int, route storedRoute) {
	block := r.blocks[slot/blockLength]
	if block == nil {
		block = new(routeBlock)
		r.readBlock(slot/blockLength, nodeCount, block)
		r.blocks[slot/blockLength] = block
	}
	block[slot%blockLength] = route
}

func (r *tableRoutes) readBlock(blockIndex, nodeCount int, block *routeBlock) {
	if r.blocks[blockIndex] != nil {
		*block = *r.blocks[blockIndex]
		return
	}
	decoder := routeDecoder{remaining: r.getPackedBlock(blockIndex), nodeCount: nodeCount}
	for offset := range block {
		block[offset] = decoder.readRoute()
	}
}

func (t *Table) makeFullUpdate() *wire.RoutingUpdate {
	update := &wire.RoutingUpdate{Generation: t.generation, Version: t.version, Nodes: t.ListNodes(), Tables: t.ListTables()}
	for _, node := range t.nodeIDs[1:] {
		update.PackedNodes = append(update.PackedNodes, uint64(node))
	}
	for _, table := range update.Tables {
		update.PackedRoutes = append(update.PackedRoutes, t.tables[id.Table(table.Id)].packRoutes(len(t.nodeIDs)))
	}
	return update
}

// reorderRoutes returns the routes in the slots that a receiver of shape assigns.
func (r *tableRoutes) reorderRoutes(shape []byte, nodeCount int) *tableRoutes {
	leaves, err := layout.DecodeShape(r.table.GetLayout(), shape)
	if err != nil {
		panic("decode a table's own shape: " + err.Error())
	}
	decoded := make([]routeBlock, len(r.blocks))
	for blockIndex := range decoded {
		r.readBlock(blockIndex, nodeCount, &decoded[blockIndex])
	}
	reordered := newTableRoutes(r.table, leaves)
	for index, slot := range r.leaves.IterateSlots() {
		receiverSlot, _ := leaves.FindSlot(index)
		reordered.writeRoute(receiverSlot, nodeCount, decoded[slot/blockLength][slot%blockLength])
	}
	return reordered
}

func (r *tableRoutes) packRoutes(nodeCount int) *wire.PackedRoutes {
	shape := r.leaves.EncodeShape()
	if len(shape) > 0 {
		r = r.reorderRoutes(shape, nodeCount)
	}
	rootBlockCount, rootBytes := countBlocks(int(r.table.PartitionCount)), 0
	packed := make([]byte, 0, r.leaves.Count()*typicalPackedRouteBytes)
	sizes := make([]uint32, len(r.blocks))
	for index, block := range r.blocks {
		start := len(packed)
		if block == nil {
			packed = append(packed, r.getPackedBlock(index)...)
		} else {
			packed = appendBlock(packed, block)
		}
		sizes[index] = uint32(len(packed) - start)
		if index < rootBlockCount {
			rootBytes = len(packed)
		}
	}
	return &wire.PackedRoutes{
		Table: r.table.Id, Shape: shape, Routes: packed[:rootBytes], BlockSizes: sizes[:rootBlockCount],
		FurtherRoutes: packed[rootBytes:], FurtherBlockSizes: sizes[rootBlockCount:],
	}
}

func appendBlock(packed []byte, block *routeBlock) []byte {
	var previousNumber id.ConfigurationNumber
	for index := range block {
		route := &block[index]
		voters := route.listVoters()
		packed = binary.AppendUvarint(packed, protowire.EncodeZigZag(int64(route.number-previousNumber)))
		packed = binary.AppendUvarint(packed, uint64(route.primary))
		packed = binary.AppendUvarint(packed, uint64(len(voters)))
		for _, voter := range voters {
			packed = binary.AppendUvarint(packed, uint64(voter))
		}
		previousNumber = route.number
	}
	return packed
}

// adoptPackedRoutes requires a Table whose references are those of update.PackedNodes.
func (t *Table) adoptPackedRoutes(update *wire.RoutingUpdate) error {
	for _, packed := range update.PackedRoutes {
		entry := t.tables[id.Table(packed.Table)]
		if entry == nil {
			return fmt.Errorf("routing update has packed routes for unknown table %x", packed.Table)
		}
		leaves, err := layout.DecodeShape(entry.table.GetLayout(), packed.Shape)
		if err != nil {
			return fmt.Errorf("routing update has malformed partitions for table %q: %w", entry.table.Name, err)
		}
		t.partitionCount += leaves.Count() - entry.leaves.Count()
		*entry = *newTableRoutes(entry.table, leaves)
		entry.packed = append(slices.Clip(packed.Routes), packed.FurtherRoutes...)
		sizes := append(slices.Clip(packed.BlockSizes), packed.FurtherBlockSizes...)
		entry.offsets = make([]uint32, 1, len(sizes)+1)
		var end uint64
		for _, size := range sizes {
			end += uint64(size)
			entry.offsets = append(entry.offsets, uint32(end))
		}
		if len(sizes) != len(entry.blocks) || end != uint64(len(entry.packed)) {
			return fmt.Errorf("routing update has malformed packed routes for table %q", entry.table.Name)
		}
	}
	return nil
}

// routeDecoder reads one block of wire.PackedRoutes.Routes. From its end or a malformed route on, it returns empty routes.
type routeDecoder struct {
	remaining []byte
	nodeCount int
	number    id.ConfigurationNumber
	failed    bool
}

func (d *routeDecoder) readRoute() storedRoute {
	d.number += id.ConfigurationNumber(protowire.DecodeZigZag(d.readVarint(1<<64 - 1)))
	route := storedRoute{number: d.number, primary: d.readReference()}
	for index := range d.readVarint(MaxVoters) {
		route.voters[index] = d.readReference()
	}
	if d.failed {
		return storedRoute{}
	}
	return route
}

func (d *routeDecoder) readReference() nodeReference {
	return nodeReference(d.readVarint(uint64(d.nodeCount - 1)))
}

func (d *routeDecoder) readVarint(maxValue uint64) uint64 {
	value, length := binary.Uvarint(d.remaining)
	if length <= 0 || value > maxValue {
		d.failed = true
		return 0
	}
	d.remaining = d.remaining[length:]
	return value
}
