// Package fifo uses slices as first-in, first-out queues.
package fifo

import "slices"

// DropPrefix removes the first count elements of queue. It reuses the array when the remainder is no longer than the
// removed prefix, which keeps the cost per element constant and a short queue free of allocations.
func DropPrefix[T any](queue []T, count int) []T {
	if len(queue)-count <= count {
		return slices.Delete(queue, 0, count)
	}
	clear(queue[:count])
	return queue[count:]
}
