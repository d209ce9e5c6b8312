package kv

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"unsafe"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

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

	// Scratch space of readPage. visit is the method addRow.
	prefix, token []byte
	limit         int
	// If maxHeldBytes is not 0, a page that exceeds it is abandoned, and isOversized is set.
	maxHeldBytes int
	isOversized  bool
	// expiry selects the items that the page omits. A reader of committed state stops at the first.
	expiry *expiryCheck
	// spare may be nil.
	spare *partition.SpareBuffer
	visit func(key, stored []byte) bool
}

type itemEnd struct{ sortKey, value int }

// readPage fails only if the page token is malformed.
func (p *pageBuffer) readPage(reader partition.Reader, table id.Table, request *keelsonv1.ScanRequest) (isLoaded bool, err error) {
	p.prefix = keys.AppendKeyPrefix(p.prefix[:0], table, request.PartitionKey, keys.KindItem)
	p.nextKey = p.nextKey[:0]
	p.response = keelsonv1.ScanResponse{Items: p.response.Items[:0]}
	p.items = p.items[:0]
	p.sortKeys = p.sortKeys[:0]
	p.values = p.values[:0]
	p.ends = p.ends[:0]
	p.isOversized = false
	if err := p.setBounds(request); err != nil {
		return false, err
	}
	p.limit = cmp.Or(int(request.Limit), limits.DefaultScanItems)
	if p.visit == nil {
		p.visit = p.addRow
	}
	// A page looks at one more item for its token.
	if !reader.TryScan(partition.Query{Range: p.bounds, Reverse: request.Reverse, RowLimit: p.limit + 1}, p.visit) {
		return false, nil
	}
	// One string holds the sort keys and the token. Like the values, it is valid until the next page.
	tokenStart := len(p.sortKeys)
	if len(p.nextKey) > 0 {
		p.token = append(append(p.token[:0], pageTokenPrefix), p.nextKey[len(p.prefix):]...)
		p.sortKeys = base64.RawURLEncoding.AppendEncode(p.sortKeys, p.token)
	}
	sortKeys := unsafe.String(unsafe.SliceData(p.sortKeys), len(p.sortKeys))
	p.response.NextPageToken = sortKeys[tokenStart:]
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

func (p *pageBuffer) addRow(key, stored []byte) (hasRoom bool) {
	sortKey := key[len(p.prefix):]
	header, value := partition.DecodeItem(stored)
	if p.expiry.expireItem(header) {
		return !p.expiry.readsCommitted
	}
	if len(p.items) == p.limit || !limits.FitsPage(len(p.items)+1, len(p.sortKeys)+len(p.values)+len(sortKey)+len(value)) {
		p.nextKey = append(p.nextKey, key...)
		return false
	}
	if p.maxHeldBytes != 0 && len(p.sortKeys)+len(p.values)+len(value) > p.maxHeldBytes {
		p.isOversized = true
		return false
	}
	p.sortKeys = append(p.sortKeys, sortKey...)
	p.values = append(partition.GrowBuffer(p.values, len(value), limits.MaxScanBytes, p.spare), value...)
	p.items = append(p.items, keelsonv1.Item{Version: header.Version, ExpireTime: EncodeExpireTime(header)})
	p.ends = append(p.ends, itemEnd{len(p.sortKeys), len(p.values)})
	return true
}

// setBounds intersects the request's bounds with its page token, which names the first sort key of the page.
func (p *pageBuffer) setBounds(request *keelsonv1.ScanRequest) error {
	startKey := request.StartKey
	endKey := request.EndKey
	if request.PageToken != "" {
		token, err := base64.RawURLEncoding.DecodeString(request.PageToken)
		if err != nil || len(token) == 0 || len(token) > 1+limits.MaxKeyBytes || token[0] != pageTokenPrefix {
			return fmt.Errorf("page token %.64q did not come from a scan response", request.PageToken)
		}
		firstKey := string(token[1:])
		if !request.Reverse {
			startKey = max(startKey, firstKey)
		} else if endKey == "" || firstKey < endKey {
			endKey = firstKey + "\x00"
		}
	}
	p.bounds.Start = append(append(p.bounds.Start[:0], p.prefix...), startKey...)
	p.bounds.End = append(append(p.bounds.End[:0], p.prefix...), endKey...)
	if endKey == "" {
		p.bounds.End[len(p.prefix)-1]++ // The prefix ends with keys.KindItem, which is below 0xff.
	}
	return nil
}
