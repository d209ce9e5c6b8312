// Package run defines the format of an extent: an immutable, self-contained sequence of puts and deletes in key order.
// It does no I/O.
//
// An extent is its blocks followed by its Index. All its keys belong to one table. A block ends between two partition
// keys unless one of them is large, so one read returns all rows of a quiet key.
//
//	block    checksum (8 bytes, little-endian) | codec (1) | rows, raw or compressed with MinLZ
//	row      shared key length | unshared key length | value length << 2 | kind (varints), unshared key, value
//
// A block's checksum is the XXH3 of the rest of the block, seeded with the extent's salt plus the block's number. The
// intact block of another extent or position therefore does not validate.
package run

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"github.com/minio/minlz"
	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// ErrInvalid means that bytes fail their checksum or are malformed.
var ErrInvalid = errors.New("invalid extent")

const (
	checksumBytes    = 8
	blockHeaderBytes = checksumBytes + 1

	codecRaw, codecMinLZ = 0, 1

	kindPut, kindDelete = 0, 1
	kindBits            = 2

	// maxSliceKeyBytes ends a slice of a block's rows. Long keys with a common prefix can take a hundred times their stored size.
	maxSliceKeyBytes = 128 << 10
	// maxForwardRowCount ends a slice in ascending order. A block of small rows has hundreds, of which a scan may need few.
	maxForwardRowCount = 64
)

// Bounds selects rows of a block. A nil bound is open.
type Bounds struct {
	Start, End []byte
	// IsOneKey selects only Start.
	IsOneKey bool
	// IsReverse selects the last slice first.
	IsReverse bool
}

// BlockDecoder holds the memory of one decoded block. The zero value is ready.
type BlockDecoder struct {
	payload, key, keys []byte
	rows               []partition.Mutation
	// rest is empty unless the block has a further slice, which consists of rows of rest within restBounds.
	rest       []byte
	restBounds Bounds
}

// Reset prepares d for a pool. It keeps only small buffers, and no pointer that the collector would follow.
func (d *BlockDecoder) Reset() {
	const maxRowCount, maxKeptBytes = 256, 32 << 10
	clear(d.rows)
	d.rows, d.rest, d.restBounds = d.rows[:0], nil, Bounds{}
	if cap(d.rows) > maxRowCount || cap(d.keys) > maxKeptBytes {
		d.rows, d.keys = nil, nil
	}
	if cap(d.payload) > maxKeptBytes {
		d.payload = nil
	}
}

// MeasureDecodedBytes returns the memory that the decompression of a block takes, or 0 if it is raw or malformed.
func MeasureDecodedBytes(block []byte) int {
	if len(block) < blockHeaderBytes || block[checksumBytes] != codecMinLZ {
		return 0
	}
	byteCount, err := minlz.DecodedLen(block[blockHeaderBytes:])
	if err != nil || byteCount > minlz.MaxBlockSize {
		return 0
	}
	return byteCount
}

// DecodeBlock verifies a block of index and returns the first slice of its rows within bounds. The rows of a slice are in
// key order, and refer to block and to d.
func (d *BlockDecoder) DecodeBlock(index *Index, blockNumber int, block []byte, bounds Bounds) ([]partition.Mutation, error) {
	if err := verifyBlock(index, blockNumber, block); err != nil {
		return nil, err
	}
	payload := block[blockHeaderBytes:]
	switch codec := block[checksumBytes]; codec {
	case codecRaw:
	case codecMinLZ:
		var err error
		const maxRoundedBytes = 32 << 10
		// minlz would allocate the exact size of each block that is larger than the earlier ones.
		if byteCount, err := minlz.DecodedLen(payload); err == nil && byteCount > cap(d.payload) && byteCount <= maxRoundedBytes {
			d.payload = make([]byte, 0, 1<<bits.Len(uint(byteCount-1)))
		}
		if payload, err = minlz.Decode(d.payload, payload); err != nil {
			return nil, fmt.Errorf("%w: block %d: %w", ErrInvalid, blockNumber, err)
		}
		d.payload = payload
	default:
		return nil, fmt.Errorf("%w: block %d has the unknown codec %d", ErrInvalid, blockNumber, codec)
	}
	d.key, d.rest, d.restBounds = d.key[:0], payload, bounds
	return d.DecodeSlice()
}

// HasSlice reports whether the block has a further slice, which may be empty.
func (d *BlockDecoder) HasSlice() bool { return len(d.rest) > 0 }

// DecodeSlice returns the next slice, and ends the validity of the previous one.
func (d *BlockDecoder) DecodeSlice() ([]partition.Mutation, error) {
	payload := d.rest
	d.rest = nil
	if !d.decodeRows(payload, d.restBounds) {
		return nil, fmt.Errorf("%w: a block has a malformed row", ErrInvalid)
	}
	if d.restBounds.IsReverse && d.HasSlice() {
		d.key, d.restBounds.End = d.key[:0], bytes.Clone(d.rows[0].Key)
	}
	return d.rows, nil
}

func verifyBlock(index *Index, blockNumber int, block []byte) error {
	if len(block) < blockHeaderBytes || binary.LittleEndian.Uint64(block) != hashBlock(index.salt, blockNumber, block) {
		return fmt.Errorf("%w: block %d fails its checksum", ErrInvalid, blockNumber)
	}
	return nil
}

func hashBlock(salt uint64, blockNumber int, block []byte) uint64 {
	return xxh3.HashSeed(block[checksumBytes:], salt+uint64(blockNumber))
}

// readRowHeader returns the three varints of a row. Most rows have short keys and a value below 4 KiB.
func (r *fieldReader) readRowHeader() (sharedLength, unsharedLength, tag uint64) {
	if data := r.data; len(data) >= 4 && (data[0]|data[1]|data[3])&0x80 == 0 && data[2] >= 0x80 {
		r.data = data[4:]
		return uint64(data[0]), uint64(data[1]), uint64(data[2]&0x7f) | uint64(data[3])<<7
	}
	return r.readVarint(), r.readVarint(), r.readVarint()
}

// boundComparer compares ascending keys with one bound. Most keys of a block repeat the byte that decided the last comparison.
type boundComparer struct {
	bound []byte
	// If decisiveLength is positive, the previous key is below bound, and so is each key that shares that many of its bytes.
	decisiveLength int
}

// isBelow takes the next key, which has sharedLength bytes in common with the previous one.
func (c *boundComparer) isBelow(key []byte, sharedLength int) bool {
	return c.decisiveLength > 0 && sharedLength >= c.decisiveLength || c.compareKey(key)
}

func (c *boundComparer) compareKey(key []byte) (isBelow bool) {
	length := measureCommonPrefix(key, c.bound)
	c.decisiveLength = length + 1
	return length < len(c.bound) && (length == len(key) || key[length] < c.bound[length])
}

func (d *BlockDecoder) decodeRows(payload []byte, bounds Bounds) (isValid bool) {
	clear(d.rows)
	d.rows = d.rows[:0]
	d.keys = d.keys[:0]
	input := fieldReader{data: payload}
	startComparer, endComparer := boundComparer{bound: bounds.Start}, boundComparer{bound: bounds.End}
	for len(input.data) > 0 {
		sharedLength, unsharedLength, tag := input.readRowHeader()
		unshared, value := input.readBytes(unsharedLength), input.readBytes(tag>>kindBits)
		kind := tag & (1<<kindBits - 1)
		if input.hasFailed || sharedLength > uint64(len(d.key)) || kind > kindDelete {
			return false
		}
		// A merge relies on the order of the keys.
		if len(unshared) == 0 || int(sharedLength) < len(d.key) && unshared[0] <= d.key[sharedLength] {
			return false
		}
		if d.key = append(d.key[:sharedLength], unshared...); len(d.key) < MinKeyBytes {
			return false
		}
		if bounds.Start != nil {
			if startComparer.isBelow(d.key, int(sharedLength)) {
				continue
			}
			if bounds.IsOneKey && !bytes.Equal(d.key, bounds.Start) {
				break
			}
			bounds.Start = nil
		}
		if bounds.End != nil && !endComparer.isBelow(d.key, int(sharedLength)) {
			break
		}
		if len(d.keys) >= maxSliceKeyBytes {
			// Keys can only be decoded forwards, so the next slice starts at the beginning again.
			clear(d.rows)
			d.rows, d.keys, d.rest = d.rows[:0], d.keys[:0], payload
		}
		start := len(d.keys)
		d.keys = append(d.keys, d.key...)
		row := partition.Mutation{Operation: partition.OperationPut, Key: d.keys[start:len(d.keys):len(d.keys)], Value: value}
		if kind == kindDelete {
			row.Operation = partition.OperationDelete
		}
		d.rows = append(d.rows, row)
		if bounds.IsOneKey {
			break
		}
		if (len(d.keys) >= maxSliceKeyBytes || len(d.rows) == maxForwardRowCount) && !bounds.IsReverse {
			d.rest = input.data
			break
		}
	}
	return true
}

// fieldReader returns zero values once a field has exceeded its data.
type fieldReader struct {
	data      []byte
	hasFailed bool
}

func (r *fieldReader) readVarint() uint64 {
	if len(r.data) > 0 && r.data[0] < 0x80 {
		value := r.data[0]
		r.data = r.data[1:]
		return uint64(value)
	}
	value, length := binary.Uvarint(r.data)
	if length <= 0 {
		*r = fieldReader{hasFailed: true}
		return 0
	}
	r.data = r.data[length:]
	return value
}

func (r *fieldReader) readBytes(length uint64) []byte {
	if length > uint64(len(r.data)) {
		*r = fieldReader{hasFailed: true}
		return nil
	}
	field := r.data[:length:length]
	r.data = r.data[length:]
	return field
}

func (r *fieldReader) readField() []byte { return r.readBytes(r.readVarint()) }

func appendField(output, field []byte) []byte {
	return append(binary.AppendUvarint(output, uint64(len(field))), field...)
}
