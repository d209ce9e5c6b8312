package wire

import "github.com/dilworth-freight/keelson/internal/base/keys"

// EncodeKeyRanges returns ranges as messages, which share its bounds.
func EncodeKeyRanges(ranges keys.RangeSet) (encoded []*KeyRange) {
	for _, keyRange := range ranges {
		encoded = append(encoded, &KeyRange{StartKey: keyRange.Start, EndKey: keyRange.End})
	}
	return encoded
}

// DecodeKeyRanges returns the union of encoded.
func DecodeKeyRanges(encoded []*KeyRange) (ranges keys.RangeSet) {
	for _, keyRange := range encoded {
		ranges = ranges.Add(keys.Range{Start: keyRange.GetStartKey(), End: keyRange.GetEndKey()})
	}
	return ranges
}
