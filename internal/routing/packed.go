package routing

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dilworth-freight/keelson/internal/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const typicalPackedRouteBytes = 10

func (t *Table) makeFullUpdate() *wire.RoutingUpdate {
	update := &wire.RoutingUpdate{Generation: t.generation, Version: t.version, Nodes: t.ListNodes(), Tables: t.ListTables()}
	for _, node := range t.nodeIDs[1:] {
		update.PackedNodes = append(update.PackedNodes, uint64(node))
	}
	for _, table := range update.Tables {
		routes := packRoutes(t.tables[id.Table(table.Id)].routes)
		update.PackedRoutes = append(update.PackedRoutes, &wire.PackedRoutes{Table: table.Id, Routes: routes})
	}
	return update
}

func packRoutes(routes []storedRoute) []byte {
	packed := make([]byte, 0, len(routes)*typicalPackedRouteBytes)
	var previousNumber id.Number
	for index := range routes {
		route := &routes[index]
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

func (t *Table) unpackRoutes(update *wire.RoutingUpdate) error {
	references := make([]nodeReference, 1, 1+len(update.PackedNodes))
	for _, node := range update.PackedNodes {
		references = append(references, t.internNode(id.Node(node)))
	}
	for _, packed := range update.PackedRoutes {
		entry := t.tables[id.Table(packed.Table)]
		if entry == nil {
			return fmt.Errorf("routing update has packed routes for unknown table %x", packed.Table)
		}
		decoder := routeDecoder{remaining: packed.Routes, references: references}
		for index := range entry.routes {
			entry.routes[index] = decoder.readRoute()
		}
		if decoder.failed || len(decoder.remaining) != 0 {
			return fmt.Errorf("routing update has malformed packed routes for table %q", entry.table.Name)
		}
	}
	return nil
}

// routeDecoder reads wire.PackedRoutes.Routes. After malformed input it sets failed and returns zero values.
type routeDecoder struct {
	remaining  []byte
	references []nodeReference
	number     id.Number
	failed     bool
}

func (d *routeDecoder) readRoute() storedRoute {
	d.number += id.Number(protowire.DecodeZigZag(d.readVarint(1<<64 - 1)))
	route := storedRoute{number: d.number, primary: d.readReference()}
	for index := range d.readVarint(MaxVoters) {
		route.voters[index] = d.readReference()
	}
	return route
}

func (d *routeDecoder) readReference() nodeReference {
	return d.references[d.readVarint(uint64(len(d.references)-1))]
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
