package routing

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dilworth-freight/keelson/internal/base/id"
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
	// blocks[i] is nil until one of its routes changes.
	blocks []*routeBlock
	// Block i of the last full update is packed[offsets[i]:offsets[i+1]]. Without one, offsets is nil.
	packed  []byte
	offsets []uint32
}

func newTableRoutes(table *wire.Table) *tableRoutes {
	blockCount := (table.GetLayout().GetIndexLimit() + blockLength - 1) / blockLength
	return &tableRoutes{table: table, blocks: make([]*routeBlock, blockCount)}
}

func (r *tableRoutes) getPackedBlock(blockIndex int) []byte {
	if r.offsets == nil {
		return nil
	}
	return r.packed[r.offsets[blockIndex]:r.offsets[blockIndex+1]]
}

// readRoute does not modify r. nodeCount bounds the references.
func (r *tableRoutes) readRoute(index, nodeCount int) (route storedRoute) {
	if block := r.blocks[index/blockLength]; block != nil {
		return block[index%blockLength]
	}
	decoder := routeDecoder{remaining: r.getPackedBlock(index / blockLength), nodeCount: nodeCount}
	for range index%blockLength + 1 {
		route = decoder.readRoute()
	}
	return route
}

func (r *tableRoutes) writeRoute(index, nodeCount int, route storedRoute) {
	block := r.blocks[index/blockLength]
	if block == nil {
		block = new(routeBlock)
		decoder := routeDecoder{remaining: r.getPackedBlock(index / blockLength), nodeCount: nodeCount}
		for offset := range block {
			block[offset] = decoder.readRoute()
		}
		r.blocks[index/blockLength] = block
	}
	block[index%blockLength] = route
}

func (t *Table) makeFullUpdate() *wire.RoutingUpdate {
	update := &wire.RoutingUpdate{Generation: t.generation, Version: t.version, Nodes: t.ListNodes(), Tables: t.ListTables()}
	for _, node := range t.nodeIDs[1:] {
		update.PackedNodes = append(update.PackedNodes, uint64(node))
	}
	for _, table := range update.Tables {
		update.PackedRoutes = append(update.PackedRoutes, t.tables[id.Table(table.Id)].packRoutes())
	}
	return update
}

func (r *tableRoutes) packRoutes() *wire.PackedRoutes {
	packed := make([]byte, 0, r.table.GetLayout().CountLeaves()*typicalPackedRouteBytes)
	sizes := make([]uint32, len(r.blocks))
	for index, block := range r.blocks {
		start := len(packed)
		if block == nil {
			packed = append(packed, r.getPackedBlock(index)...)
		} else {
			packed = appendBlock(packed, block)
		}
		sizes[index] = uint32(len(packed) - start)
	}
	return &wire.PackedRoutes{Table: r.table.Id, Routes: packed, BlockSizes: sizes}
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
		entry.packed = packed.Routes
		entry.offsets = make([]uint32, 1, len(packed.BlockSizes)+1)
		var end uint64
		for _, size := range packed.BlockSizes {
			end += uint64(size)
			entry.offsets = append(entry.offsets, uint32(end))
		}
		if len(packed.BlockSizes) != len(entry.blocks) || end != uint64(len(packed.Routes)) {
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
