package partition

// DiskRead is one access to the disk that a Read waits for. The driver either calls Execute, or transfers the bytes
// itself between BeginTransfer and FinishTransfer. The Read may then name the same DiskRead again, for Execute only.
type DiskRead interface {
	// Execute blocks.
	Execute()
	// GetBufferBytes returns the memory that the read and its decompression fill, or 0 if that is unknown.
	GetBufferBytes() int
	// BeginTransfer returns the arguments of a direct read, or false if only Execute will do. It does not block.
	BeginTransfer() (transfer Transfer, isPossible bool)
	// FinishTransfer receives the number of bytes that were read, which is negative after an error. It does not block.
	FinishTransfer(byteCount int)
}

// Transfer is a read of a file that is open for direct I/O. Offset and Buffer are aligned.
type Transfer struct {
	Descriptor int
	Offset     int64
	Buffer     []byte
}

// Step is the result of work that must not block.
type Step int

// The results of a step.
const (
	// StepDone means that the work is complete.
	StepDone Step = iota
	// StepPending means that the step has appended reads, after all of which the next step can run.
	StepPending
	// StepBlocked means that the blocking method must do the rest.
	StepBlocked
)

// SteppedRead is a Read that a driver's loop can perform. Execute continues after any step whose reads have ended.
type SteppedRead interface {
	Advance(rows *Rows, pending *[]DiskRead) Step
	// GetCopiedBytes returns the size of the rows that Cache.BeginRead has copied.
	GetCopiedBytes() int
	// Release ends the use of a read that is complete or has had no step. Its rows stay valid.
	Release()
}

// SteppedLoad is a Load that a driver's loop can perform. After StepDone the driver omits Read. Otherwise Read continues
// after any step, whether or not its reads have been performed.
type SteppedLoad interface {
	Advance(pending *[]DiskRead) Step
	// IsLarge reports whether the load may allocate more than the allowance of a first round.
	IsLarge() bool
}
