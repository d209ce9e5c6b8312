package wal

import (
	"encoding/binary"
	"fmt"
	"strings"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

const (
	// PageSize is the alignment of batches in files and in memory.
	PageSize = 4096

	segmentSuffix  = ".wal"
	spareSuffix    = ".spare"
	segmentPattern = "%016x-%016x.v%d" + segmentSuffix

	// Both headers are a 64-bit checksum and a 32-bit length, little-endian.
	checksumSize     = 8
	recordHeaderSize = checksumSize + 4
	batchHeaderSize  = checksumSize + 4

	// positionMultiplier is odd, so different positions give different checksums for the same bytes.
	positionMultiplier = 0x9e3779b97f4a7c15
	// batchDomain keeps a record from passing as a batch header.
	batchDomain = 0x6b65656c736f6e42
)

// segmentFormat is the version in a segment's name.
type segmentFormat int

const (
	formatPlain segmentFormat = iota + 1
	formatStamped
)

// getPageSize returns the number of positions in PageSize bytes of a file.
func (f segmentFormat) getPageSize() int {
	if f == formatStamped {
		return PageSize / sectorSize * sectorPayloadSize
	}
	return PageSize
}

// alignUp rounds a number of positions up to whole pages.
func (f segmentFormat) alignUp(size int) int {
	return (size + f.getPageSize() - 1) / f.getPageSize() * f.getPageSize()
}

// getFileSize takes the number of positions in whole pages.
func (f segmentFormat) getFileSize(size int) int64 { return int64(size/f.getPageSize()) * PageSize }

// identity is a random value for each log. It is part of every checksum, so that neither another log's file nor a
// client's value can pass as a record or a batch header.
type identity uint64

func (i identity) computeChecksum(data []byte, position id.Position) uint64 {
	return xxh3.Hash(data) ^ (uint64(i)+uint64(position))*positionMultiplier
}

// encodeRecordHeader fills in the header of frame, which already holds the payload.
func (i identity) encodeRecordHeader(frame []byte, position id.Position) {
	binary.LittleEndian.PutUint32(frame[checksumSize:], uint32(len(frame)-recordHeaderSize))
	binary.LittleEndian.PutUint64(frame, i.computeChecksum(frame[checksumSize:], position))
}

func decodeLength(header []byte) int { return int(binary.LittleEndian.Uint32(header[checksumSize:])) }

// decodeRecord returns the payload of the record at the start of data.
func (i identity) decodeRecord(data []byte, position id.Position) (payload []byte, valid bool) {
	if len(data) < recordHeaderSize || decodeLength(data) > len(data)-recordHeaderSize {
		return nil, false
	}
	end := recordHeaderSize + decodeLength(data)
	return data[recordHeaderSize:end:end], binary.LittleEndian.Uint64(data) == i.computeChecksum(data[checksumSize:end], position)
}

func (i identity) computeBatchChecksum(header []byte, position id.Position) uint64 {
	return i.computeChecksum(header[checksumSize:batchHeaderSize], position) ^ batchDomain
}

// decodeBatchHeader returns the size of the batch at the start of data, with its header and without its padding.
func (i identity) decodeBatchHeader(data []byte, position id.Position) (size int, valid bool) {
	if len(data) < batchHeaderSize || binary.LittleEndian.Uint64(data) != i.computeBatchChecksum(data, position) {
		return 0, false
	}
	return decodeLength(data), true
}

// batch is the unit of writing, syncing and recovery.
type batch struct {
	start  id.Position
	data   []byte // aligned to PageSize in memory
	format segmentFormat
	sealed bool
}

func (b *batch) getEnd() id.Position { return b.start + id.Position(len(b.data)) }

// extendBuffer appends size uninitialized bytes and returns them.
func (b *batch) extendBuffer(size int) []byte {
	length := len(b.data)
	if length+size > cap(b.data) {
		grown := AllocateAligned(AlignUp(max(length+size, 2*length)))
		b.data = grown[:copy(grown, b.data)]
	}
	b.data = b.data[:length+size]
	return b.data[length:]
}

// writeHeader writes the header and pads the batch to a page boundary.
func (b *batch) writeHeader(identity identity) {
	binary.LittleEndian.PutUint32(b.data[checksumSize:], uint32(len(b.data)))
	binary.LittleEndian.PutUint64(b.data, identity.computeBatchChecksum(b.data, b.start))
	clear(b.extendBuffer(b.format.alignUp(len(b.data)) - len(b.data)))
	b.sealed = true
}

// AlignUp rounds size up to a multiple of PageSize.
func AlignUp(size int) int { return (size + PageSize - 1) &^ (PageSize - 1) }

// AllocateAligned returns zeroed memory that direct I/O accepts.
func AllocateAligned(size int) []byte {
	return AlignBuffer(make([]byte, size+PageSize))[:size:size]
}

// AlignBuffer returns buffer from its first page boundary on. buffer has at least PageSize bytes.
func AlignBuffer(buffer []byte) []byte {
	return buffer[-uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))&(PageSize-1):]
}

func formatSegmentName(start id.Position, identity identity, format segmentFormat) string {
	return fmt.Sprintf(segmentPattern, uint64(start), uint64(identity), format)
}

func parseSegmentName(name string) (start id.Position, identity identity, format segmentFormat, err error) {
	if _, err := fmt.Sscanf(name, segmentPattern, &start, &identity, &format); err != nil || name != formatSegmentName(start, identity, format) {
		return 0, 0, 0, fmt.Errorf("%w: invalid segment name %q", ErrUnsupportedFormat, name)
	}
	if format != formatPlain && format != formatStamped {
		return 0, 0, 0, fmt.Errorf("%w: segment %q has version %d, and this release reads versions %d and %d",
			ErrUnsupportedFormat, name, format, formatPlain, formatStamped)
	}
	return start, identity, format, nil
}

func formatSpareName(segmentName string) string {
	return strings.TrimSuffix(segmentName, segmentSuffix) + spareSuffix
}
