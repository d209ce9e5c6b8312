package replica

import (
	"errors"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// ErrUnsupportedFormat means that the WAL holds something that only another release can interpret. The data is intact,
// so the process must exit and change nothing.
var ErrUnsupportedFormat = errors.New("the WAL has a record that this release cannot read")

// validateEntry refuses an entry that this release cannot apply. To skip or guess it would make replicas diverge.
func validateEntry(entry *wire.Entry) error {
	if entry.Kind == wire.EntryKind_ENTRY_KIND_WRITE {
		return partition.Batch(entry.Payload).ValidateMutations()
	}
	if entry.Kind == wire.EntryKind_ENTRY_KIND_EXPIRY {
		return partition.ValidateExpiryEntry(entry.Payload)
	}
	if _, isKnown := wire.EntryKind_name[int32(entry.Kind)]; !isKnown {
		return fmt.Errorf("unknown kind %d of the entry at index %d", entry.Kind, entry.Index)
	}
	return nil
}

// validateMessage checks everything that a replica would store from message.
func validateMessage(message *wire.PeerMessage) error {
	for _, entry := range message.Entries {
		if err := validateEntry(entry); err != nil {
			return err
		}
	}
	return partition.Batch(message.Chunk.GetData()).ValidateMutations()
}

func validateRecord(record *wire.LogRecord) error {
	switch {
	case len(record.ProtoReflect().GetUnknown()) > 0:
		return errors.New("unknown fields in the record")
	case record.Entry != nil:
		return validateEntry(record.Entry)
	case record.State == nil:
		return errors.New("the record has neither an entry nor a state")
	case len(record.State.ProtoReflect().GetUnknown()) > 0:
		return errors.New("unknown fields in the replica's state")
	default:
		return nil
	}
}
