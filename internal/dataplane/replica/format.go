package replica

import (
	"errors"

	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// ErrUnsupportedFormat means that the WAL holds something that only another release can interpret. The data is intact,
// so the process must exit and change nothing.
var ErrUnsupportedFormat = errors.New("the WAL has a record that this release cannot read")

// validateMessage checks everything that a replica would store from message.
func validateMessage(message *wire.PeerMessage) error {
	for _, entry := range message.Entries {
		if err := entrylog.Validate(entry); err != nil {
			return err
		}
	}
	return partition.Batch(message.Chunk.GetData()).ValidateMutations()
}
