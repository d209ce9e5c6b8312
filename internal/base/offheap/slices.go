package offheap

import "unsafe"

// Word is an element without pointers, of at most the alignment of an allocation.
type Word interface{ ~uint32 | ~uint64 }

// AllocateWords returns count zeroes from arena.
func AllocateWords[T Word](arena *Arena, count int) []T {
	allocated := arena.Allocate(count * int(unsafe.Sizeof(T(0))))
	clear(allocated)
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(allocated))), count)
}

// FreeWords is Arena.Free for a result of AllocateWords or AppendWord, or for nil.
func FreeWords[T Word](arena *Arena, words []T) {
	arena.Free(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), cap(words)*int(unsafe.Sizeof(T(0)))))
}

// AppendWord is append for words from arena. If they are full, it frees them and allocates at least minCapacity.
func AppendWord[T Word](arena *Arena, words []T, word T, minCapacity int) []T {
	if len(words) == cap(words) {
		grown := AllocateWords[T](arena, max(2*len(words), minCapacity, 1))[:len(words)]
		copy(grown, words)
		FreeWords(arena, words)
		words = grown
	}
	return append(words, word)
}
