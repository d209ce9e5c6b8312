package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// Release 0.5.0 wrote stamped segments, whose sectors end with the segment's tag and a checksum. It acknowledged a batch that
// overwrote only valid stamps of another tag without a sync of logBounds.end, so the stamps must judge the last batch of such
// a log. New segments have none: journal/one-sync.md.

const (
	sectorSize = 512
	// A sector is its payload, a tag (4 bytes), and the CRC-32C of both (4). Positions count only the payload.
	sectorPayloadSize = sectorSize - 8
	crcOffset         = sectorSize - 4
	// fillerTag is that of the sectors that precede a segment's batches in a new file.
	fillerTag = 1 << 31
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// computeTag differs between the segments that reuse a file, and from the bytes of a zeroed or an erased sector.
func computeTag(segmentStart id.Position) uint32 {
	return uint32(segmentStart/(PageSize/2))&^fillerTag | fillerTag>>1
}

// stampSectors fills sectors from the beginning of payload.
func stampSectors(sectors, payload []byte, tag uint32) {
	for sector := range slices.Chunk(sectors, sectorSize) {
		payload = payload[copy(sector, payload[:sectorPayloadSize]):]
		binary.LittleEndian.PutUint32(sector[sectorPayloadSize:], tag)
		binary.LittleEndian.PutUint32(sector[crcOffset:], crc32.Checksum(sector[:crcOffset], crcTable))
	}
}

// writePages writes data, which has whole pages from position start on, to file, which is or replaces that of target.
func writePages(file File, target *segment, start id.Position, data []byte) error {
	if target.format == formatStamped {
		sectors := AllocateAligned(int(target.format.getFileSize(len(data))))
		stampSectors(sectors, data, computeTag(target.start))
		data = sectors
	}
	_, err := file.WriteAt(data, target.locatePage(start))
	return err
}

var sectorBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// readPayload is readFile for an offset in the payload of a stamped segment. The checksums of records suffice for a reader.
func (s *segment) readPayload(buffer []byte, offset int64) (data []byte, unreadableCount int, err error) {
	skippedSize := int(offset % sectorPayloadSize)
	size := (skippedSize + len(buffer) + sectorPayloadSize - 1) / sectorPayloadSize * sectorSize
	pooled := sectorBufferPool.Get().(*[]byte)
	defer sectorBufferPool.Put(pooled)
	*pooled = slices.Grow((*pooled)[:0], size)
	sectors, unreadableCount, err := s.readFile((*pooled)[:size], offset/sectorPayloadSize*sectorSize)
	count := 0
	for ; len(sectors) >= sectorSize; sectors, skippedSize = sectors[sectorSize:], 0 {
		count += copy(buffer[count:], sectors[skippedSize:sectorPayloadSize])
	}
	return buffer[:count], unreadableCount, err
}

// sectorState is what a sector shows about the batch that should have overwritten it.
type sectorState int

const (
	// sectorNew has been written, and may have been damaged since.
	sectorNew sectorState = iota
	// sectorUnknown was destroyed, by a power loss during its write or later.
	sectorUnknown
	// sectorOld has not been written.
	sectorOld
)

// classifySector changes sector.
func classifySector(sector []byte, tag uint32) sectorState {
	isValid := func() bool {
		return binary.LittleEndian.Uint32(sector[crcOffset:]) == crc32.Checksum(sector[:crcOffset], crcTable)
	}
	if binary.LittleEndian.Uint32(sector[sectorPayloadSize:]) == tag {
		return sectorNew
	}
	if isValid() {
		return sectorOld
	}
	// Only the tag may be damaged.
	if binary.LittleEndian.PutUint32(sector[sectorPayloadSize:], tag); isValid() {
		return sectorNew
	}
	return sectorUnknown
}

// judgeLastBatch takes the position of the first invalid batch in the newest segment. It returns ErrCorrupt if that was written
// completely, and isInDoubt if neither bounds nor its sectors show whether it was.
func (r *segmentReader) judgeLastBatch(start id.Position, bounds logBounds) (isInDoubt bool, err error) {
	if bounds.isDamaged(r.segment) {
		return true, nil // Whatever follows start, a synced batch may have been destroyed, truncated or deleted with its segment.
	}
	header, err := r.readRange(start, batchHeaderSize)
	if err != nil {
		return false, err
	}
	size, isValid := r.identity.decodeBatchHeader(header, start)
	if !isValid {
		size = batchHeaderSize
	}
	size = r.segment.format.alignUp(size)
	if !bounds.stamped.containsBatch(r.segment, start+id.Position(size)) {
		return false, nil // An acknowledgement would have followed the sync of logBounds.end.
	}
	// The sectors beyond the end of the file stay zeroes.
	sectors := make([]byte, r.segment.format.getFileSize(size))
	if _, _, err := r.segment.readFile(sectors, r.segment.locatePage(start)); err != nil {
		return false, err
	}
	state := sectorNew
	for sector := range slices.Chunk(sectors, sectorSize) {
		state = max(state, classifySector(sector, computeTag(r.segment.start)))
	}
	if state == sectorNew {
		return false, fmt.Errorf("%w: the invalid batch at position %d in segment %s was written completely", ErrCorrupt, start, r.segment.name)
	}
	return state == sectorUnknown, nil
}
