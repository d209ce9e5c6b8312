// Package record defines what workflows store in a partition: keys, encodings of every release, and the causes from which
// idempotency keys are derived. It also validates what may be stored. It is pure logic.
//
// An event names its rows before it changes anything. A function that returns isLoaded, or whose name starts with TryRead,
// reports whether they are all loaded; if not, the event ends, and runs again from its start after a load. Where several
// are combined, each runs even if an earlier one has failed, so that one load serves all.
package record

import (
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Records under a workflow ID. Every suffix starts with the workflow type. A name is preceded by a 1-byte length, and
// an ID that is not last by a 2-byte length.
const (
	// KindState holds the step count and the activation number as varints, then the state.
	KindState keys.Kind = 'w'
	// KindControl holds a wire.WorkflowControl. It is absent if all fields have their initial values.
	KindControl keys.Kind = 'c'
	// KindInbox + sequence number holds a wire.StoredMessage.
	KindInbox keys.Kind = 'i'
	// KindTimer + timer name holds a wire.StoredMessage.
	KindTimer keys.Kind = 't'
	// KindOutbox + destination holds a wire.OutboxControl. It is absent if the outbox is empty.
	KindOutbox keys.Kind = 'o'
	// KindEffect + destination + sequence number holds a wire.StoredMessage.
	KindEffect keys.Kind = 'e'
	// KindReceipt + digest of a message holds the sender's configuration number and version epoch as varints. See
	// transfer.go.
	KindReceipt keys.Kind = 'r'
	// KindSender + sender type + sender ID holds a senderRecord. It is never deleted.
	KindSender keys.Kind = 's'
	// KindDeadLetter + version + index holds a wire.StoredMessage. See deadletter.go.
	KindDeadLetter keys.Kind = 'x'
	// keys.KindHistory + version holds the header of an item and a keelsonv1.HistoryStep. See history.go.
)

// Records of a partition.
const (
	// KindSchedule + queue + due time + subject has no value. See entry.go.
	KindSchedule keys.Kind = 'd'
	// KindListing + type + ID holds a ListingValue.
	KindListing keys.Kind = 'l'
	// KindNumberLimit holds the first activation counter that no primary has reserved.
	KindNumberLimit keys.Kind = 'a'
	// KindEffectCount holds the number of undelivered effects, and possibly a CountExcess.
	KindEffectCount keys.Kind = 'n'
	// KindTimeOffset holds a TimeOffset.
	KindTimeOffset keys.Kind = 'z'
	// KindCutMark holds a CutMark. See cut.go.
	KindCutMark keys.Kind = 'b'
)

const (
	StatusRunning   = keelsonv1.WorkflowStatus_WORKFLOW_STATUS_RUNNING
	StatusParked    = keelsonv1.WorkflowStatus_WORKFLOW_STATUS_PARKED
	StatusCompleted = keelsonv1.WorkflowStatus_WORKFLOW_STATUS_COMPLETED
	StatusCancelled = keelsonv1.WorkflowStatus_WORKFLOW_STATUS_CANCELLED
)

// StatusDeleted is in listings and descriptions. The control record has StatusRunning, like that of a new workflow.
const StatusDeleted = keelsonv1.WorkflowStatus_WORKFLOW_STATUS_DELETED

// Key identifies a workflow in its table.
type Key struct{ Type, ID string }

// GetPoolKey returns the key of the workflow's type.
func (k Key) GetPoolKey() PoolKey { return PoolKey{PoolOfType, k.Type} }

// AppendName appends name after its 1-byte length.
func AppendName(key []byte, name string) []byte { return append(append(key, byte(len(name))), name...) }

// SplitName is the inverse of AppendName.
func SplitName(data []byte) (name string, rest []byte) {
	end := 1 + int(data[0])
	return string(data[1:end]), data[end:]
}

// AppendID appends workflowID after its 2-byte length.
func AppendID(key []byte, workflowID string) []byte {
	return append(binary.BigEndian.AppendUint16(key, uint16(len(workflowID))), workflowID...)
}

// SplitID is the inverse of AppendID.
func SplitID(data []byte) (workflowID string, rest []byte) {
	end := 2 + int(binary.BigEndian.Uint16(data))
	return string(data[2:end]), data[end:]
}

// MakePrefixRange returns the range of the keys that start with prefix.
func MakePrefixRange(prefix []byte) keys.Range {
	return keys.Range{Start: prefix, End: keys.MakePrefixEnd(prefix)}
}
