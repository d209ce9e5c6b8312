package record

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// A delta builds a target from a base. It is a sequence of edits, and each edit is
//
//	literal length | literal | offset in the base | length of the copy from the base
//
// Numbers are varints. journal/state-deltas.md has the measurements.

const (
	// anchorBytes is the length of the part of the target that findCopy searches for in the base.
	anchorBytes = 16
	// findCopy searches the base within minSearchBytes of the expected offset, and searchGrowth more for each byte of the literal.
	minSearchBytes, searchGrowth = 32, 8
	// maxCandidates bounds the occurrences of one anchor that are compared. The elements of a list repeat their field names.
	maxCandidates = 16
	// minCopyBytes is the length below which a copy saves less than a wrong alignment with the base costs.
	minCopyBytes = 32
	// Equal parts are compared in chunks, and their ends in words.
	chunkBytes, wordBytes = 128, 8
)

// deltaCopy is a part of the target that equals a part of the base.
type deltaCopy struct{ targetOffset, baseOffset, length int }

// deltaEncoder finds the edits of one delta.
type deltaEncoder struct {
	// target is the part without edits so far. It is expected at baseOffset.
	base, target []byte
	baseOffset   int
	// suffixLength is that of the common suffix of the base and the whole target.
	suffixLength int
	// searchBudget is the number of bytes that the searches may still pass. It bounds the cost of unrelated data.
	searchBudget int
}

// appendDelta appends the delta from base to target, unless it finds none of at most maxBytes.
func appendDelta(output, base, target []byte, maxBytes int) (_ []byte, isComplete bool) {
	outputLimit := len(output) + maxBytes
	e := deltaEncoder{base: base, target: target, suffixLength: measureCommonSuffix(base, target), searchBudget: len(target)}
	for len(e.target) > 0 {
		found := e.findCopy()
		if len(output)+found.targetOffset > outputLimit {
			return output, false
		}
		output = append(binary.AppendUvarint(output, uint64(found.targetOffset)), e.target[:found.targetOffset]...)
		output = binary.AppendUvarint(binary.AppendUvarint(output, uint64(found.baseOffset)), uint64(found.length))
		e.target, e.baseOffset = e.target[found.targetOffset+found.length:], found.baseOffset+found.length
	}
	return output, len(output) <= outputLimit
}

// findCopy returns a copy near the start of the target, or else the common suffix, which may be empty.
func (e *deltaEncoder) findCopy() deltaCopy {
	if length := measureCommonPrefix(e.base[e.baseOffset:], e.target); length >= minCopyBytes {
		return deltaCopy{0, e.baseOffset, length}
	}
	suffixLength := min(e.suffixLength, len(e.target))
	suffix := deltaCopy{len(e.target) - suffixLength, len(e.base) - suffixLength, suffixLength}
	// The distance between anchors grows with the literal, so a long one costs a logarithmic number of searches.
	for anchor := anchorBytes / 2; anchor+anchorBytes <= suffix.targetOffset && e.searchBudget > 0; anchor += max(anchorBytes/2, anchor/2) {
		distance := minSearchBytes + searchGrowth*anchor
		start, end := max(e.baseOffset-distance, 0), min(e.baseOffset+anchor+distance, len(e.base))
		e.searchBudget -= end - start
		if found := e.findLongestCopy(anchor, start, end); found.length >= minCopyBytes {
			return found
		}
	}
	return suffix
}

// findLongestCopy compares the occurrences in base[start:end] of the anchor that begins at target[anchor].
func (e *deltaEncoder) findLongestCopy(anchor, start, end int) (longest deltaCopy) {
	base, target := e.base, e.target
	for range maxCandidates {
		index := bytes.Index(base[start:end], target[anchor:anchor+anchorBytes])
		if index < 0 {
			break
		}
		found := deltaCopy{anchor, start + index, measureCommonPrefix(base[start+index:], target[anchor:])}
		for found.targetOffset > 0 && found.baseOffset > 0 && target[found.targetOffset-1] == base[found.baseOffset-1] {
			found = deltaCopy{found.targetOffset - 1, found.baseOffset - 1, found.length + 1}
		}
		if found.length > longest.length {
			longest = found
		}
		start += index + 1
	}
	return longest
}

func measureCommonPrefix(first, second []byte) (length int) {
	maxLength := min(len(first), len(second))
	for length+chunkBytes <= maxLength && bytes.Equal(first[length:length+chunkBytes], second[length:length+chunkBytes]) {
		length += chunkBytes
	}
	for ; length+wordBytes <= maxLength; length += wordBytes {
		if difference := binary.LittleEndian.Uint64(first[length:]) ^ binary.LittleEndian.Uint64(second[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < maxLength && first[length] == second[length] {
		length++
	}
	return length
}

func measureCommonSuffix(first, second []byte) (length int) {
	maxLength := min(len(first), len(second))
	first, second = first[len(first)-maxLength:], second[len(second)-maxLength:]
	start := maxLength
	for start >= chunkBytes && bytes.Equal(first[start-chunkBytes:start], second[start-chunkBytes:start]) {
		start -= chunkBytes
	}
	for start > 0 && first[start-1] == second[start-1] {
		start--
	}
	return maxLength - start
}

// appendDeltaTarget is the inverse of appendDelta.
func appendDeltaTarget(output, base, delta []byte) []byte {
	for len(delta) > 0 {
		literalLength, rest := splitVarint(delta)
		output = append(output, rest[:literalLength]...)
		var baseOffset, length uint64
		baseOffset, rest = splitVarint(rest[literalLength:])
		length, delta = splitVarint(rest)
		output = append(output, base[baseOffset:baseOffset+length]...)
	}
	return output
}

func splitVarint(data []byte) (value uint64, rest []byte) {
	value, length := binary.Uvarint(data)
	return value, data[length:]
}
