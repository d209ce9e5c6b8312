package partition

import (
	"encoding/binary"
	"fmt"
)

// ValidateMutations returns an error unless the batch is well formed and has only known operations. A batch from another
// process or from the disk must pass it before it is iterated.
func (b Batch) ValidateMutations() error {
	for rest := b; len(rest) > 0; {
		offset := len(b) - len(rest)
		switch Operation(rest[0]) {
		case OperationPut, OperationDelete, OperationDeleteRange:
		default:
			return fmt.Errorf("unknown operation %d at byte %d of a batch", rest[0], offset)
		}
		rest = rest[1:]
		for range 2 {
			length, start := binary.Uvarint(rest)
			if start <= 0 || length > uint64(len(rest)-start) {
				return fmt.Errorf("the mutation at byte %d exceeds its batch of %d bytes", offset, len(b))
			}
			rest = rest[start+int(length):]
		}
	}
	return nil
}
