// Package intrusive has a doubly linked list whose links are embedded in the values, so that no operation allocates.
package intrusive

import (
	"iter"

	"github.com/dilworth-freight/keelson/internal/base/cpucache"
)

// Link is the membership of a value in at most one List.
type Link[T any] struct {
	previous, next *Link[T]
	owner          *List[T]
	value          T
}

// List is empty as a zero value. Unlike a map, it has a deterministic order.
type List[T any] struct {
	first, last *Link[T]
	length      int
}

// GetLength returns the number of values.
func (l *List[T]) GetLength() int { return l.length }

// PushLink moves link to the end of l.
func (l *List[T]) PushLink(link *Link[T], value T) {
	link.Unlink()
	*link = Link[T]{previous: l.last, owner: l, value: value}
	if l.last == nil {
		l.first = link
	} else {
		l.last.next = link
	}
	l.last = link
	l.length++
}

// PrependLink moves link to the start of l.
func (l *List[T]) PrependLink(link *Link[T], value T) {
	link.Unlink()
	*link = Link[T]{next: l.first, owner: l, value: value}
	if l.first == nil {
		l.last = link
	} else {
		l.first.previous = link
	}
	l.first = link
	l.length++
}

// GetFirst returns the zero value if the list is empty.
func (l *List[T]) GetFirst() (value T) {
	if l.first == nil {
		return value
	}
	return l.first.value
}

// PopFirst removes and returns the first value, which must exist.
func (l *List[T]) PopFirst() T {
	link := l.first
	link.Unlink()
	return link.value
}

// IterateValues iterates in order. The loop body may unlink the current value, but no other.
func (l *List[T]) IterateValues() iter.Seq[T] {
	return func(yield func(T) bool) {
		for link := l.first; link != nil; {
			next := link.next
			if !yield(link.value) {
				return
			}
			link = next
		}
	}
}

// RemoveValues unlinks the values that isSelected accepts.
func (l *List[T]) RemoveValues(isSelected func(T) bool) {
	for link := l.first; link != nil; {
		next := link.next
		if isSelected(link.value) {
			link.Unlink()
		}
		link = next
	}
}

// IsLinked reports whether the link is in any list.
func (link *Link[T]) IsLinked() bool { return link.owner != nil }

// IsIn reports whether the link is in list.
func (link *Link[T]) IsIn(list *List[T]) bool { return link.owner == list }

// PrefetchNeighbors prepares the processor's cache for Unlink.
func (link *Link[T]) PrefetchNeighbors() {
	for _, neighbor := range [...]*Link[T]{link.previous, link.next} {
		if neighbor != nil {
			cpucache.PrefetchValue(neighbor)
		}
	}
}

// Unlink removes the link from its list, if it is in one.
func (link *Link[T]) Unlink() {
	owner := link.owner
	if owner == nil {
		return
	}
	if link.previous == nil {
		owner.first = link.next
	} else {
		link.previous.next = link.next
	}
	if link.next == nil {
		owner.last = link.previous
	} else {
		link.next.previous = link.previous
	}
	owner.length--
	link.previous, link.next, link.owner = nil, nil, nil
}
