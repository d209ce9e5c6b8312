package partition

// ErasureStatus describes a store's deletions of ranges for which keys.Range.NeedsErasure is true.
type ErasureStatus struct {
	// DeletionCount rises with each of them.
	DeletionCount uint64
	// IsPending is true while a file that is known to hold their rows exists.
	IsPending bool
}
