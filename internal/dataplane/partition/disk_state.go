package partition

// DiskState tells whether the node's disk can take more entries.
type DiskState int

// The states of a disk.
const (
	DiskReady DiskState = iota
	// DiskCongested means that a new entry would wait for too many syncs. Primaries shed writes; secondaries continue.
	DiskCongested
	// DiskBacklogged means that too many bytes wait for a sync.
	DiskBacklogged
	// DiskFull means that only the reserve for flushes, merges and deletes is left.
	DiskFull
	// DiskExhausted means that only the ballast for reconfigurations is left.
	DiskExhausted
)
