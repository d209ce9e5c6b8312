// Package cpucache asks the processor to load memory that is needed soon, so that several cache misses overlap. No call
// changes any data, or waits for the memory.
package cpucache

import "unsafe"

// LineBytes is the size of a cache line.
const LineBytes = 64

// PrefetchBytes loads at most the first maxBytes of data.
func PrefetchBytes(data []byte, maxBytes int) {
	prefetchLines(unsafe.Pointer(unsafe.SliceData(data)), min(len(data), maxBytes))
}

// PrefetchValue loads *value.
func PrefetchValue[T any](value *T) { prefetchLines(unsafe.Pointer(value), int(unsafe.Sizeof(*value))) }

// PrefetchAppend loads the spare capacity that the next count appended elements will take.
func PrefetchAppend[T any](elements []T, count int) {
	if spare := elements[len(elements):cap(elements)]; len(spare) > 0 {
		prefetchLines(unsafe.Pointer(&spare[0]), min(count, len(spare))*int(unsafe.Sizeof(spare[0])))
	}
}
