package rowcache

import "encoding/binary"

// cacheRecord is an entry of the cache, in place in its segment: a header, a key, a value and unused capacity. The value of
// a row is the latest state of its key. That of a range record is a cachedRange.
type cacheRecord []byte

// The header consists of four little-endian 32-bit fields. The flags are the low byte of the key length's field.
const (
	sizeOffset, epochOffset, flagsOffset, valueLengthOffset = 0, 4, 8, 12
	recordHeaderSize                                        = 16
	recordAlignment                                         = 8
)

type recordFlags byte

const (
	// flagAbsent marks the row of a key that does not exist.
	flagAbsent recordFlags = 1 << iota
	// flagRemoved marks a record that is not in the hash index.
	flagRemoved
	flagRange
	// flagProtected marks a record of protectedQueue.
	flagProtected
	// The remaining bits count the reads that no eviction has yet taken into account.
	readCountUnit
	maxReadCount = int(^recordFlags(0) / readCountUnit)
)

func makeRecord(data []byte) cacheRecord {
	size := binary.LittleEndian.Uint32(data[sizeOffset:])
	return data[:size:size]
}

func (r cacheRecord) hasFlag(flag recordFlags) bool { return recordFlags(r[flagsOffset])&flag != 0 }

func (r cacheRecord) setFlag(flag recordFlags, isSet bool) {
	r[flagsOffset] &^= byte(flag)
	if isSet {
		r[flagsOffset] |= byte(flag)
	}
}

func (r cacheRecord) getFlags() recordFlags { return recordFlags(r[flagsOffset]) &^ flagRemoved }

func (r cacheRecord) getReadCount() int { return int(r.getFlags() / readCountUnit) }

func (r cacheRecord) countRead() {
	if r.getReadCount() < maxReadCount {
		r[flagsOffset] += byte(readCountUnit)
	}
}

func (r cacheRecord) getEpoch() uint32 { return binary.LittleEndian.Uint32(r[epochOffset:]) }

func (r cacheRecord) getKeyEnd() int {
	return recordHeaderSize + int(binary.LittleEndian.Uint32(r[flagsOffset:])>>8)
}

func (r cacheRecord) getKey() []byte { return r[recordHeaderSize:r.getKeyEnd():r.getKeyEnd()] }

func (r cacheRecord) getValue() []byte {
	end := r.getKeyEnd() + int(binary.LittleEndian.Uint32(r[valueLengthOffset:]))
	return r[r.getKeyEnd():end:end]
}

func (r cacheRecord) getValueCapacity() int { return len(r) - r.getKeyEnd() }

// resizeValue returns the value with a new length, which is at most its capacity.
func (r cacheRecord) resizeValue(length int) []byte {
	binary.LittleEndian.PutUint32(r[valueLengthOffset:], uint32(length))
	return r.getValue()
}

func (r cacheRecord) setValue(value []byte) { copy(r.resizeValue(len(value)), value) }

// initializeRecord fills data with a record that has an empty value.
func initializeRecord(data, key []byte, epoch uint32, flags recordFlags) cacheRecord {
	binary.LittleEndian.PutUint32(data[sizeOffset:], uint32(len(data)))
	binary.LittleEndian.PutUint32(data[epochOffset:], epoch)
	binary.LittleEndian.PutUint32(data[flagsOffset:], uint32(len(key))<<8|uint32(flags))
	binary.LittleEndian.PutUint32(data[valueLengthOffset:], 0)
	copy(data[recordHeaderSize:], key)
	return data
}
