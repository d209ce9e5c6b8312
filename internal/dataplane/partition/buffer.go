package partition

import "weak"

// minLargeBufferBytes is the size from which the garbage of a buffer matters. A stream of 4 MiB pages would otherwise
// allocate faster than the collector frees (journal/load-budget.md).
const minLargeBufferBytes = 32 << 10

// SpareBuffer holds one large buffer for reuse, until the next garbage collection. The zero value is empty.
type SpareBuffer struct{ pointer weak.Pointer[[]byte] }

// KeepBuffer takes ownership of buffer, and keeps it if it is the largest.
func (s *SpareBuffer) KeepBuffer(buffer []byte) {
	if cap(buffer) <= minLargeBufferBytes {
		return
	}
	if kept := s.pointer.Value(); kept == nil || cap(*kept) < cap(buffer) {
		emptied := buffer[:0]
		s.pointer = weak.Make(&emptied)
	}
}

// TakeBuffer returns an empty buffer, which may be nil.
func (s *SpareBuffer) TakeBuffer() (buffer []byte) {
	if kept := s.pointer.Value(); kept != nil {
		buffer, *kept = *kept, nil
	}
	return buffer
}

// GrowBuffer makes room for addedBytes in a large buffer that will have at most about limitBytes. Its capacity is a
// quarter of limitBytes, or a sixteenth and so on, because append would allocate five times the final size. spare may be nil.
func GrowBuffer(buffer []byte, addedBytes, limitBytes int, spare *SpareBuffer) []byte {
	neededBytes := len(buffer) + addedBytes
	if neededBytes <= max(cap(buffer), minLargeBufferBytes) || neededBytes > limitBytes {
		return buffer
	}
	if spare != nil {
		if taken := spare.TakeBuffer(); cap(taken) >= neededBytes {
			return append(taken, buffer...)
		}
	}
	for limitBytes/4 >= neededBytes {
		limitBytes /= 4
	}
	return append(make([]byte, 0, limitBytes), buffer...)
}
