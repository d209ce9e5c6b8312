package feed

import (
	"encoding/binary"
	"fmt"
	"slices"
	"unsafe"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// The rows of a feed are records of the partition. Integers in keys have 8 bytes.
//
//	keys.KindChange | version | hash of the partition key   a changeHeader, then a keelsonv1.Change
//	keys.KindFeedState | 'c' | subscription ID               the highest acknowledged version, then the reason of a gap
//	keys.KindFeedState | 'p' | version                       the partition key of a purge whose changes are not yet erased
//	record.MarkerOfFeed                                      exists while any of the others does
const (
	stateOfCursor = 'c'
	stateOfPurge  = 'p'
	integerBytes  = 8
)

func appendInteger(key []byte, value uint64) []byte { return binary.BigEndian.AppendUint64(key, value) }

// makeChangeBound returns a key between those of the changes up to version and those of the later ones.
func (f *Feed) makeChangeBound(version uint64) []byte {
	return appendInteger(f.records.MakePrefix(keys.KindChange), version+1)
}

func (f *Feed) makeStateKey(stateType byte, suffix uint64) []byte {
	return appendInteger(append(f.records.MakePrefix(keys.KindFeedState), stateType), suffix)
}

func decodeVersion(changeKey []byte) uint64 {
	return binary.BigEndian.Uint64(changeKey[len(changeKey)-2*integerBytes:])
}

// changeHeader is encoded as two varints.
type changeHeader struct {
	// subscriptionID is the highest of the term. A subscription with a higher ID did not exist, and skips the change: it
	// may lack the changes that followed.
	subscriptionID uint64
	age            id.Time
}

func splitChange(value []byte) (header changeHeader, encoded []byte) {
	subscriptionID, idBytes := binary.Uvarint(value)
	age, ageBytes := binary.Uvarint(value[idBytes:])
	return changeHeader{subscriptionID, id.Time(age)}, value[idBytes+ageBytes:]
}

// decodeChange returns a message that aliases encoded.
func decodeChange(encoded []byte) *keelsonv1.Change {
	change := &keelsonv1.Change{}
	if err := change.UnmarshalVTUnsafe(encoded); err != nil {
		panic(fmt.Errorf("decode change record: %w", err))
	}
	return change
}

// mutationBuffer holds the messages of one mutation.
type mutationBuffer struct {
	mutation        keelsonv1.Mutation
	putOperation    keelsonv1.Mutation_Put
	put             keelsonv1.Put
	deleteOperation keelsonv1.Mutation_Delete
	delete          keelsonv1.Delete
}

// encoder reuses the messages of one change for the next.
type encoder struct {
	change  keelsonv1.Change
	buffers []*mutationBuffer
	key     []byte
}

// addItems sets the mutations of the next change to those that batch has for items. They alias batch.
func (e *encoder) addItems(batch partition.Batch) {
	for row := range batch.IterateMutations() {
		prefix := keys.FindItemPrefix(row.Key)
		if prefix == nil || row.Operation == partition.OperationDeleteRange {
			continue
		}
		if len(e.buffers) == len(e.change.Mutations) {
			e.buffers = append(e.buffers, &mutationBuffer{})
		}
		buffer, suffix := e.buffers[len(e.change.Mutations)], row.Key[len(prefix):]
		sortKey := unsafe.String(unsafe.SliceData(suffix), len(suffix))
		if row.Operation == partition.OperationPut {
			header, value := partition.DecodeItem(row.Value)
			buffer.put.SortKey, buffer.put.Value, buffer.put.ExpireTime = sortKey, value, kv.EncodeExpireTime(header)
			buffer.putOperation.Put, buffer.mutation.Operation = &buffer.put, &buffer.putOperation
		} else {
			buffer.delete.SortKey = sortKey
			buffer.deleteOperation.Delete, buffer.mutation.Operation = &buffer.delete, &buffer.deleteOperation
		}
		e.change.Mutations = append(e.change.Mutations, &buffer.mutation)
	}
}

// takeValue returns the value of the change's row in new memory, and resets the change.
func (e *encoder) takeValue(header changeHeader) []byte {
	var headerBuffer [2 * binary.MaxVarintLen64]byte
	encodedHeader := binary.AppendUvarint(binary.AppendUvarint(headerBuffer[:0], header.subscriptionID), uint64(header.age))
	value := make([]byte, len(encodedHeader)+e.change.SizeVT())
	if _, err := e.change.MarshalToSizedBufferVT(value[copy(value, encodedHeader):]); err != nil {
		panic(fmt.Errorf("encode change record: %w", err))
	}
	for _, buffer := range e.buffers[:len(e.change.Mutations)] {
		buffer.put.SortKey, buffer.put.Value, buffer.delete.SortKey = "", nil, ""
	}
	e.change.PartitionKey, e.change.Mutations, e.change.Purged = "", e.change.Mutations[:0], false
	return value
}

// recentChange is the immutable value of a row.
type recentChange struct {
	version uint64
	value   []byte
}

// recentChanges holds every change with a version above startVersion, so that a consumer without a backlog causes no read.
type recentChanges struct {
	startVersion uint64
	changes      []recentChange
	byteCount    int
}

// findChangeAfter returns the index of the first change above version.
func (r *recentChanges) findChangeAfter(version uint64) int {
	index, _ := slices.BinarySearchFunc(r.changes, version, func(change recentChange, target uint64) int {
		if change.version <= target {
			return -1
		}
		return 1
	})
	return index
}

func (c recentChange) measureMemory() int { return len(c.value) + int(unsafe.Sizeof(c)) }
