package quarantinedstore

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/staging"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// mapSource is a Source in a table with one root.
type mapSource map[string]string

func (mapSource) GetBase() *wire.LogBase {
	return &wire.LogBase{Configuration: &wire.Configuration{Table: &wire.Table{PartitionCount: 1}, Origin: &wire.Split{Number: 3}}}
}

func (s mapSource) ReadRange(keyRange keys.Range, maxBytes int) (keys.Range, partition.Batch, error) {
	chunk := chunkBuilder{keyRange: keyRange, maxBytes: maxBytes}
	for _, key := range slices.Sorted(maps.Keys(s)) {
		if keyRange.Contains([]byte(key)) && !chunk.addRow([]byte(key), []byte(s[key])) {
			break
		}
	}
	return chunk.keyRange, chunk.batch, nil
}

// makeRows returns the rows that the partition index has, of 64 keys with an item and a request ID each.
func makeRows(index uint32) mapSource {
	tree := layout.New(1)
	area := keys.MakeOwnArea(id.MakePartition(1, index), tree)
	rows := mapSource{string(keys.AppendPartitionPrefix(nil, area, keys.KindSession)) + "session": "result"}
	if index > 0 {
		rows[string(area[:])+staging.SessionJobName] = ""
	}
	for sequence := range uint64(64) {
		if key := fmt.Sprint("key-", sequence); tree.HoldsHash(index, layout.HashKey(key)) {
			rows[string(keys.AppendKeyPrefix(nil, 1, key, keys.KindItem))] = "item"
			expiry := binary.BigEndian.AppendUint64(keys.AppendPartitionPrefix(nil, area, keys.KindRequestExpiry), sequence)
			rows[string(keys.AppendKeyPrefix(expiry, 1, key, keys.KindRequest))] = "expiry"
		}
	}
	return rows
}

func TestDescendantGetsItsShareOfTheAncestor(t *testing.T) {
	tree := layout.New(1)
	for _, pair := range [][2]uint32{{0, 1}, {0, 2}, {0, 3}, {0, 12}, {1, 3}, {1, 7}, {2, 6}} {
		ancestor, descendant := id.MakePartition(1, pair[0]), id.MakePartition(1, pair[1])
		source := makeRows(pair[0])
		for _, child := range tree.GetChildren(pair[0]) {
			staged := keys.AppendPartitionPrefix(nil, keys.MakeOwnArea(id.MakePartition(1, child), tree), keys.KindSession)
			source[string(staged)+"abandoned"] = "staged"
		}
		extractor := NewExtractor(source, ancestor, descendant)
		rows := extractRows(t, extractor, keys.MakePartitionRange(descendant, tree).Start)
		if expected := makeRows(pair[1]); !maps.Equal(rows, expected) || extractor.GetBase().Configuration.Origin != nil {
			t.Errorf("partition %d has %d rows from ancestor %d, expected other ones (%d), and no origin", pair[1], len(rows), pair[0], len(expected))
		}
	}
}
