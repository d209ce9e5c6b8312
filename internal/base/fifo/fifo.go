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

// Queue keeps its array when its elements leave one at a time, which DropPrefix does not. The zero value is empty.
type Queue[T any] struct {
	elements []T
	// head is the index of the first element.
	head int
}

// Len returns the number of elements.
func (q *Queue[T]) Len() int { return len(q.elements) - q.head }

// Push appends element.
func (q *Queue[T]) Push(element T) { q.elements = append(q.elements, element) }

// Peek returns the first element, which must exist.
func (q *Queue[T]) Peek() T { return q.elements[q.head] }

// Pop removes the first element, which must exist.
func (q *Queue[T]) Pop() T {
	first := q.elements[q.head]
	q.head++
	if q.head >= q.Len() {
		q.elements = slices.Delete(q.elements, 0, q.head)
		q.head = 0
	}
	return first
}
