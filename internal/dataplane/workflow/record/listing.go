package record

import (
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// ListingValue is the value of a KindListing record: the status as one byte, then the end time as a varint and a byte 1
// for dead letters. Up to format 4, trailing zero values are omitted. Formats 1 and 2 have only the status of the control record.
type ListingValue struct {
	Status         keelsonv1.WorkflowStatus
	EndTime        id.Time
	HasDeadLetters bool
}

// MayHaveDeadLetters takes the value of a KindListing record. One with only a status may be of format 1 or 2.
func MayHaveDeadLetters(encoded []byte) bool {
	return len(encoded) == 1 || DecodeListingValue(encoded).HasDeadLetters
}

func (v ListingValue) encodeValue(version id.ClusterVersion) []byte {
	encoded := []byte{byte(v.Status)}
	if v.EndTime != 0 || v.HasDeadLetters || version >= id.ClusterVersion5 {
		encoded = binary.AppendUvarint(encoded, uint64(v.EndTime))
	}
	if v.HasDeadLetters {
		encoded = append(encoded, 1)
	}
	return encoded
}

// DecodeListingValue takes the value of a KindListing record.
func DecodeListingValue(encoded []byte) ListingValue {
	endTime, length := binary.Uvarint(encoded[1:])
	return ListingValue{keelsonv1.WorkflowStatus(encoded[0]), id.Time(endTime), len(encoded) > 1+length}
}

// MakeListingKey returns the key of the workflow's listing entry.
func (p *Partition) MakeListingKey(workflow Key) []byte {
	return append(AppendName(p.MakePrefix(KindListing), workflow.Type), workflow.ID...)
}

// DecodeListingKey is the inverse of MakeListingKey.
func DecodeListingKey(key []byte) Key {
	workflowType, workflowID := SplitName(key[keys.MeasurePrefix(key):])
	return Key{workflowType, string(workflowID)}
}

// MakeListingValue returns a value without an end time.
func (w *Workflow) MakeListingValue() ListingValue {
	return ListingValue{Status: w.Control.GetVisibleStatus(), HasDeadLetters: w.Control.DeadLetterCount > 0}
}

// PutListing appends the listing entry. The retention of a workflow that has ended starts now.
func (w *Workflow) PutListing(batch *partition.Batch) {
	value := w.MakeListingValue()
	if w.Control.HasEnded() {
		value.EndTime = w.Partition.ReadClock().LifetimeStart
		// While that time is unknown, the entry has none, and the next scan adds it.
		w.Partition.Observer.ObserveEnd(max(value.EndTime, 1))
	}
	w.PutListingValue(batch, value)
}

// PutListingValue appends a listing entry with value.
func (w *Workflow) PutListingValue(batch *partition.Batch, value ListingValue) {
	key := w.Partition.MakeListingKey(w.Key)
	batch.Put(key, value.encodeValue(w.Partition.GetClusterVersion()))
	w.Partition.Observer.ObserveListing(batch, key, value)
}
