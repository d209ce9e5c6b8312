package loadgen

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"
)

// A value starts with a checksum that covers its keys and its remaining bytes, so that any generator can check a value
// that another one wrote. The checksum also identifies the write, because the bytes after it are random.
const (
	checksumSize = 8
	minValueSize = 24
	maxValueSize = 1 << 20

	// With this shape, the 99th percentile of the log-normal value size is four times its median.
	valueSizeSigma = 0.6

	compressibleText = `{"carrier":"dilworth","facility":"depot","state":"in_transit"},`
)

// drawLogNormalSize returns a value size with the given median.
func drawLogNormalSize(random *rand.Rand, median int) int {
	size := float64(median) * math.Exp(valueSizeSigma*random.NormFloat64())
	return int(min(max(size, minValueSize), maxValueSize))
}

// fillValue overwrites buffer with a value of size bytes whose first randomSize bytes are incompressible.
func fillValue(buffer []byte, source *rand.PCG, partitionKey, sortKey string, size, randomSize int) []byte {
	const wordSize = 8
	value := slices.Grow(buffer[:0], size+wordSize)[:size+wordSize]
	offset := checksumSize
	for ; offset < max(randomSize, checksumSize+wordSize); offset += wordSize {
		binary.LittleEndian.PutUint64(value[offset:], source.Uint64())
	}
	value = value[:size]
	for offset < size {
		offset += copy(value[offset:], compressibleText)
	}
	binary.LittleEndian.PutUint64(value, computeChecksum(partitionKey, sortKey, value))
	return value
}

func computeChecksum(partitionKey, sortKey string, value []byte) uint64 {
	return xxh3.Hash(value[checksumSize:]) ^ xxh3.HashStringSeed(sortKey, xxh3.HashString(partitionKey))
}

func getChecksum(value []byte) uint64 {
	return binary.LittleEndian.Uint64(value)
}

// checkValue returns a wrong-answer error unless fillValue produced value for these keys.
func checkValue(partitionKey, sortKey string, value []byte) error {
	if len(value) < minValueSize || getChecksum(value) != computeChecksum(partitionKey, sortKey, value) {
		return newWrongAnswer("item (%q, %q): the %d-byte value fails its checksum", partitionKey, sortKey, len(value))
	}
	return nil
}
