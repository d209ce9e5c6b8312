package activation

import "iter"

// link is the membership of a value in at most one list. It is embedded in the value, so that no operation allocates.
type link[T any] struct {
	previous, next *link[T]
	owner          *list[T]
	value          T
}

// list is an intrusive doubly linked list. The zero value is empty. Unlike a map, it has a deterministic order.
type list[T any] struct {
	first, last *link[T]
	length      int
}

// pushEntry moves entry to the end of l.
func (l *list[T]) pushEntry(entry *link[T], value T) {
	entry.unlinkEntry()
	*entry = link[T]{previous: l.last, owner: l, value: value}
	if l.last == nil {
		l.first = entry
	} else {
		l.last.next = entry
	}
	l.last = entry
	l.length++
}

func (l *list[T]) getFirst() (value T, found bool) {
	if l.first == nil {
		return value, false
	}
	return l.first.value, true
}

// iterateValues iterates over the values. The loop body may unlink the current entry, but no other.
func (l *list[T]) iterateValues() iter.Seq[T] {
	return func(yield func(T) bool) {
		for entry := l.first; entry != nil; {
			next := entry.next
			if !yield(entry.value) {
				return
			}
			entry = next
		}
	}
}

// unlinkEntry removes the entry from its list, if it is in one.
func (entry *link[T]) unlinkEntry() {
	owner := entry.owner
	if owner == nil {
		return
	}
	if entry.previous == nil {
		owner.first = entry.next
	} else {
		entry.previous.next = entry.next
	}
	if entry.next == nil {
		owner.last = entry.previous
	} else {
		entry.next.previous = entry.previous
	}
	owner.length--
	entry.previous = nil
	entry.next = nil
	entry.owner = nil
}
