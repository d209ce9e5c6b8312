package activation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Release 0.1.0 would run or overwrite the dead letters that stay under their inbox or timer keys, and it ignores
// kindDeadLetter. At cluster version 1, a workflow that ends therefore copies its pending messages there, and cannot end
// while they exceed maxCopiedBytes.

const maxCopiedBytes = 2 << 20

func copiesDeadLetters(primary *primaryState) bool {
	return primary.GetClusterVersion() < id.ClusterVersion2
}

// pendingMessage is a delayed message if it has a timerName, and otherwise in the inbox.
type pendingMessage struct {
	*wire.StoredMessage
	timerName string
	sequence  uint64
}

// listPendingMessages returns errNotLoaded after a miss, and another error if the messages exceed maxCopiedBytes.
func (s *Service) listPendingMessages(workflow *instance) (messages []pendingMessage, _ error) {
	timerPrefix := bytes.Clone(s.makeTimerKey(workflow, delayedMessagePrefix))
	inbox := keys.Range{Start: bytes.Clone(s.makeInboxKey(workflow, workflow.control.inboxHead))}
	inbox.End = bytes.Clone(s.makeInboxKey(workflow, workflow.control.inboxTail))
	byteCount := 0
	scanMessages := func(keyRange keys.Range) bool {
		return workflow.primary.TryScan(partition.Query{Range: keyRange, ByteLimit: maxCopiedBytes}, func(key, value []byte) bool {
			message := pendingMessage{StoredMessage: &wire.StoredMessage{}}
			decodeRecord(value, message.StoredMessage)
			if bytes.HasPrefix(key, timerPrefix) {
				message.timerName = string(key[len(timerPrefix)-len(delayedMessagePrefix):])
			} else {
				message.sequence = binary.BigEndian.Uint64(key[len(key)-8:])
			}
			messages = append(messages, message)
			byteCount += len(key) + len(value)
			return byteCount < maxCopiedBytes
		})
	}
	isLoaded := workflow.control.countMessages() == 0 || scanMessages(inbox)
	if isLoaded && workflow.control.timerCount > 0 {
		isLoaded = scanMessages(keys.Range{Start: timerPrefix, End: keys.MakePrefixEnd(timerPrefix)})
	}
	switch {
	case !isLoaded:
		return nil, errNotLoaded
	case byteCount >= maxCopiedBytes:
		return nil, fmt.Errorf("workflow %q cannot end, because cluster version 1 keeps less than %d bytes of its pending messages "+
			"as dead letters; run `keelson cluster finalize-upgrade`", workflow.key.workflowID, maxCopiedBytes)
	}
	return messages, nil
}

// checkEnd names the rows of endWorkflow, and returns errNotLoaded, the reason why the workflow cannot end, or nil.
func (s *Service) checkEnd(workflow *instance) (err error) {
	if copiesDeadLetters(workflow.primary) {
		_, err = s.listPendingMessages(workflow)
	}
	if !s.tryReadTimers(workflow) {
		return errNotLoaded
	}
	return err
}

func (s *Service) tryReadEnd(workflow *instance) bool {
	return !errors.Is(s.checkEnd(workflow), errNotLoaded)
}

// copyDeadLetters is abandonMessages at cluster version 1.
func (s *Service) copyDeadLetters(workflow *instance, batch *partition.Batch, next *control, consumedTimer string) {
	messages, err := s.listPendingMessages(workflow)
	if err != nil {
		panic(fmt.Errorf("end a workflow without checkEnd: %w", err))
	}
	for index, message := range messages {
		isInInbox := message.timerName == "" && message.sequence >= next.inboxBase+next.inboxHead
		if isInInbox || message.timerName != "" && message.timerName != consumedTimer {
			s.storeDeadLetter(workflow, batch, next, message.StoredMessage, index)
		}
	}
	s.discardTimers(workflow, batch, next, func(string) bool { return true })
	s.discardInbox(workflow, batch, next)
}
