package offheap

import "unsafe"

const wordBytes = 8

// AllocateWords returns count zeroes, for a hash table.
func (a *Arena) AllocateWords(count int) []uint64 {
	allocated := a.Allocate(wordBytes * count)
	clear(allocated)
	return unsafe.Slice((*uint64)(unsafe.Pointer(unsafe.SliceData(allocated))), count)
}

// FreeWords is Free for a result of AllocateWords, or for nil.
func (a *Arena) FreeWords(words []uint64) {
	a.Free(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), wordBytes*cap(words)))
}
