package partition

// DiskRead is one access to the disk that a Read waits for. The driver either calls Execute, or transfers the bytes
// itself between BeginTransfer and FinishTransfer. The Read may then name the same DiskRead again, for Execute only.
type DiskRead interface {
	// Execute blocks.
	Execute()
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
