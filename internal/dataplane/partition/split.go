package partition

// Staging copies the own records of a Primary into the own areas of its two children, before a split.
type Staging interface {
	// AppendCopies appends the staged copies of the mutations of batch to copies. The Primary proposes them with batch.
	AppendCopies(copies, batch Batch) Batch
	// GetResult reports whether every record has been proposed for its children. refusal is not empty once the staging has
	// ended without that.
	GetResult() (isComplete bool, refusal string)
	// Cancel ends the staging, and deletes the staged records.
	Cancel()
}

// PinnedRows is the applied data of a partition at one time, as the source of a clone in the same node.
type PinnedRows interface {
	// Release lets the store free the rows. It does not block, and may run in any shard.
	Release()
}
