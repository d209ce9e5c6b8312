package activation

import (
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// statusDeleted is in listings and descriptions. The control record has statusRunning, like that of a new workflow.
const statusDeleted = keelsonv1.WorkflowStatus_WORKFLOW_STATUS_DELETED

// listingValue is the value of a kindListing record: the status as one byte, then the end time as
// a varint and a byte 1 for dead letters. Trailing zero values are omitted.
type listingValue struct {
	status         keelsonv1.WorkflowStatus
	endTime        id.Time
	hasDeadLetters bool
}

func (v listingValue) encodeValue() []byte {
	encoded := []byte{byte(v.status)}
	if v.endTime != 0 || v.hasDeadLetters {
		encoded = binary.AppendUvarint(encoded, uint64(v.endTime))
	}
	if v.hasDeadLetters {
		encoded = append(encoded, 1)
	}
	return encoded
}

func decodeListingValue(encoded []byte) listingValue {
	endTime, length := binary.Uvarint(encoded[1:])
	return listingValue{keelsonv1.WorkflowStatus(encoded[0]), id.Time(endTime), len(encoded) > 1+length}
}

func (c *control) getVisibleStatus() keelsonv1.WorkflowStatus {
	if c.deadLetterCount > 0 && *c == (control{status: statusRunning, deadLetterState: c.deadLetterState}) {
		return statusDeleted
	}
	return c.status
}

// makeListingValue returns a value without an end time.
func makeListingValue(current control) listingValue {
	return listingValue{status: current.getVisibleStatus(), hasDeadLetters: current.deadLetterCount > 0}
}

// putListing appends the listing entry of a workflow whose control record is current.
func (s *Service) putListing(primary *primaryState, batch *partition.Batch, key instanceKey, current control) {
	value := makeListingValue(current)
	if current.hasEnded() {
		value.endTime = primary.ReadClock().LifetimeStart
		// While that time is unknown, the entry has none, and the next scan adds it.
		s.scheduleRetention(primary, max(value.endTime, 1))
	}
	s.putListingValue(primary, batch, key, value)
}

func (s *Service) putListingValue(primary *primaryState, batch *partition.Batch, key instanceKey, value listingValue) {
	listingKey := makeListingKey(primary, key)
	batch.Put(listingKey, value.encodeValue())
	if value.status == statusParked {
		s.markStuck(primary, batch, StuckParked, listingKey)
	}
}

// makeSummary takes a listing record. suffix follows the kind in its key.
func makeSummary(suffix []byte, value listingValue) *keelsonv1.WorkflowSummary {
	workflowType, workflowID := splitName(suffix)
	return &keelsonv1.WorkflowSummary{Type: workflowType, Id: string(workflowID), Status: value.status}
}
