package partition

// FreeList holds objects that nothing refers to. The zero value is empty. It is not safe for concurrent use.
type FreeList[T any] []*T

// TakeObject returns a new or a released object, which holds the zero value.
func (l *FreeList[T]) TakeObject() *T {
	last := len(*l) - 1
	if last < 0 {
		return new(T)
	}
	taken := (*l)[last]
	(*l)[last] = nil // The object may never be released.
	*l = (*l)[:last]
	return taken
}

// ReleaseObject adds released, unless the list has maxCount objects. It clears released, so that it keeps nothing alive.
func (l *FreeList[T]) ReleaseObject(released *T, maxCount int) {
	if len(*l) < maxCount {
		*released = *new(T)
		*l = append(*l, released)
	}
}
