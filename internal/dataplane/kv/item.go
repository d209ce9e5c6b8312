package kv

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// A stored item is its version, big-endian, followed by its value.
const versionBytes = 8

func decodeItem(stored []byte) (value []byte, version uint64) {
	return stored[versionBytes:], binary.BigEndian.Uint64(stored)
}

// makeItemKey returns the storage key of an item. It is valid until the next call.
func (s *Service) makeItemKey(table id.Table, partitionKey, sortKey string) []byte {
	s.keyBuffer = append(keys.AppendKeyPrefix(s.keyBuffer[:0], table, partitionKey, keys.KindItem), sortKey...)
	return s.keyBuffer
}

// pageTokenPrefix keeps the token of an empty sort key distinct from the absence of a token.
const pageTokenPrefix = 'k'

// pageBuffer holds a page of a scan in a few arrays that a later page can reuse.
type pageBuffer struct {
	response keelsonv1.ScanResponse
	items    []keelsonv1.Item
	// sortKeys and values are the concatenated fields of the items, which end at the offsets in ends.
	sortKeys, values []byte
	ends             []itemEnd
	// bounds is the scanned range. nextKey is the storage key that the page token names, if there is one.
	bounds  keys.Range
	nextKey []byte
}

type itemEnd struct{ sortKey, value int }

// readPage fails only if the page token is malformed.
func (p *pageBuffer) readPage(reader partition.Reader, table id.Table, request *keelsonv1.ScanRequest) (isLoaded bool, err error) {
	prefix := keys.AppendKeyPrefix(nil, table, request.PartitionKey, keys.KindItem)
	p.response = keelsonv1.ScanResponse{Items: p.response.Items[:0]}
	p.items = p.items[:0]
	p.sortKeys = p.sortKeys[:0]
	p.values = p.values[:0]
	p.ends = p.ends[:0]
	p.bounds, err = MakeScanRange(prefix, request)
	if err != nil {
		return false, err
	}
	limit := cmp.Or(int(request.Limit), DefaultScanItems)
	// A page looks at one more item for its token.
	isLoaded = reader.TryScan(partition.Query{Range: p.bounds, Reverse: request.Reverse, RowLimit: limit + 1}, func(key, stored []byte) bool {
		sortKey := key[len(prefix):]
		value, version := decodeItem(stored)
		if len(p.items) == limit || len(p.sortKeys)+len(p.values)+len(sortKey)+len(value) > MaxScanBytes {
			p.response.NextPageToken = base64.RawURLEncoding.EncodeToString(append([]byte{pageTokenPrefix}, sortKey...))
			p.nextKey = append(p.nextKey[:0], key...)
			return false
		}
		p.sortKeys = append(p.sortKeys, sortKey...)
		p.values = append(p.values, value...)
		p.items = append(p.items, keelsonv1.Item{Version: version})
		p.ends = append(p.ends, itemEnd{len(p.sortKeys), len(p.values)})
		return true
	})
	if !isLoaded {
		return false, nil
	}
	sortKeys := string(p.sortKeys)
	start := itemEnd{}
	for index, end := range p.ends {
		item := &p.items[index]
		item.SortKey = sortKeys[start.sortKey:end.sortKey]
		item.Value = p.values[start.value:end.value:end.value]
		p.response.Items = append(p.response.Items, item)
		start = end
	}
	return true, nil
}

// MakeScanRange intersects the request's bounds with its page token, which names the first sort key of the page.
func MakeScanRange(prefix []byte, request *keelsonv1.ScanRequest) (keys.Range, error) {
	startKey := request.StartKey
	endKey := request.EndKey
	if request.PageToken != "" {
		token, err := base64.RawURLEncoding.DecodeString(request.PageToken)
		if err != nil || len(token) == 0 || len(token) > 1+MaxKeyBytes || token[0] != pageTokenPrefix {
			return keys.Range{}, fmt.Errorf("page token %.64q did not come from a scan response", request.PageToken)
		}
		firstKey := string(token[1:])
		if !request.Reverse {
			startKey = max(startKey, firstKey)
		} else if endKey == "" || firstKey < endKey {
			endKey = firstKey + "\x00"
		}
	}
	prefix = prefix[:len(prefix):len(prefix)]
	if endKey == "" {
		return keys.Range{Start: append(prefix, startKey...), End: keys.MakePrefixEnd(prefix)}, nil
	}
	return keys.Range{Start: append(prefix, startKey...), End: append(prefix, endKey...)}, nil
}
