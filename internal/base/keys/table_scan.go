package keys

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
)

// maxTableTokenBytes is above the encoding of any storage key.
const maxTableTokenBytes = 16 << 10

// TablePosition is where a page of a table scan starts. A segment is a range of hashes and a page token is a storage key,
// so neither depends on a primary or on the partitions.
type TablePosition struct {
	segment, segmentCount uint32
	// key is nil on the first page.
	key []byte
}

// EncodeTableToken returns the token of the page that starts at key.
func EncodeTableToken(key []byte) string { return base64.RawURLEncoding.EncodeToString(key) }

// ParseTablePosition validates the fields of a request. A segmentCount of 0 means 1.
func ParseTablePosition(segment, segmentCount uint32, pageToken string) (TablePosition, error) {
	position := TablePosition{segment: segment, segmentCount: max(segmentCount, 1)}
	if segment >= position.segmentCount {
		return position, fmt.Errorf("segment is %d; it must be below the segment count %d", segment, position.segmentCount)
	}
	if pageToken == "" {
		return position, nil
	}
	var err error
	if len(pageToken) <= maxTableTokenBytes {
		position.key, err = base64.RawURLEncoding.DecodeString(pageToken)
	}
	if err != nil || len(position.key) < rangePrefixLength || position.getSegments().FindHash(position.GetHash()) != segment {
		return position, fmt.Errorf("page token %.64q did not come from a table scan of segment %d of %d",
			pageToken, segment, position.segmentCount)
	}
	return position, nil
}

// GetHash returns the hash at which the page starts.
func (p TablePosition) GetHash() uint64 {
	if p.key != nil {
		return GetHash(p.key)
	}
	return p.getSegments().GetRange(p.segment).First
}

// getSegments divides the hashes into segments, as a new table divides them into partitions.
func (p TablePosition) getSegments() layout.Layout { return layout.New(p.segmentCount) }

// MakeRemainingRange returns the keys from the position to the end of its segment.
func (p TablePosition) MakeRemainingRange(table id.Table) (Range, error) {
	remaining := MakeHashRange(table, p.getSegments().GetRange(p.segment))
	if p.key == nil {
		return remaining, nil
	}
	if !remaining.Contains(p.key) {
		return Range{}, fmt.Errorf("the page token is of table ID %010x, but the table has ID %010x",
			binary.BigEndian.Uint64(p.key), uint64(table))
	}
	return Range{p.key, remaining.End}, nil
}
