package kv

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/dilworth-freight/keelson/internal/id"
	"github.com/dilworth-freight/keelson/internal/keys"
	"github.com/dilworth-freight/keelson/internal/partition"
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

// ReadItem returns a copy of an item, or nil if it is absent.
func (s *Service) ReadItem(reader partition.Reader, table id.Table, partitionKey, sortKey string) *keelsonv1.Item {
	if item := (&keelsonv1.Item{}); s.readItemInto(item, reader, table, partitionKey, sortKey) {
		return item
	}
	return nil
}

// readItemInto reuses the array of item.Value.
func (s *Service) readItemInto(item *keelsonv1.Item, reader partition.Reader, table id.Table, partitionKey, sortKey string) bool {
	stored, found := reader.Get(s.makeItemKey(table, partitionKey, sortKey))
	if found {
		value, version := decodeItem(stored)
		item.SortKey, item.Value, item.Version = sortKey, append(item.Value[:0], value...), version
	}
	return found
}

// pageTokenPrefix keeps the token of an empty sort key distinct from the absence of a token.
const pageTokenPrefix = 'k'

// ScanItems returns one page for a validated request. It fails only if the page token is malformed.
func (s *Service) ScanItems(reader partition.Reader, table id.Table, request *keelsonv1.ScanRequest) (*keelsonv1.ScanResponse, error) {
	prefix := keys.AppendKeyPrefix(nil, table, request.PartitionKey, keys.KindItem)
	bounds, err := makeScanRange(prefix, request)
	if err != nil {
		return nil, err
	}
	limit := int(request.Limit)
	if limit == 0 {
		limit = DefaultScanItems
	}
	page := &keelsonv1.ScanResponse{}
	if bytes.Compare(bounds.Start, bounds.End) >= 0 {
		return page, nil
	}
	s.pageData, s.pageItems = s.pageData[:0], s.pageItems[:0]
	reader.Scan(bounds.Start, bounds.End, request.Reverse, func(key, stored []byte) bool {
		sortKey := key[len(prefix):]
		value, version := decodeItem(stored)
		if len(s.pageItems) == limit || len(s.pageData)+len(sortKey)+len(value) > MaxScanBytes {
			page.NextPageToken = base64.RawURLEncoding.EncodeToString(append([]byte{pageTokenPrefix}, sortKey...))
			return false
		}
		s.pageData = append(append(s.pageData, sortKey...), value...)
		s.pageItems = append(s.pageItems, pageItem{len(sortKey), len(value), version})
		return true
	})
	page.Items = s.copyPage()
	return page, nil
}

// pageItem describes an item whose sort key and value follow each other in Service.pageData.
type pageItem struct {
	keyLength, valueLength int
	version                uint64
}

// copyPage turns the scratch page into items, with four allocations for all of them.
func (s *Service) copyPage() []*keelsonv1.Item {
	data, items, pointers := bytes.Clone(s.pageData), make([]keelsonv1.Item, len(s.pageItems)), make([]*keelsonv1.Item, len(s.pageItems))
	var sortKeys strings.Builder
	keyBytes := 0
	for _, item := range s.pageItems {
		keyBytes += item.keyLength
	}
	sortKeys.Grow(keyBytes)
	for index, item := range s.pageItems {
		sortKeys.Write(data[:item.keyLength])
		end := item.keyLength + item.valueLength
		items[index].SortKey = sortKeys.String()[sortKeys.Len()-item.keyLength:]
		items[index].Value, items[index].Version = data[item.keyLength:end:end], item.version
		pointers[index], data = &items[index], data[end:]
	}
	return pointers
}

// makeScanRange intersects the request's bounds with its page token, which names the first sort key of the page.
func makeScanRange(prefix []byte, request *keelsonv1.ScanRequest) (keys.Range, error) {
	startKey, endKey := request.StartKey, request.EndKey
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
