package sim

import (
	"encoding/binary"
	"fmt"
	"maps"
	"strings"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The stored kinds of workflow records, as docs/internals/formats.md lists them.
const kindInbox, kindTimer, kindEffect keys.Kind = 'i', 't', 'e'

// findKind returns 0 for a key that has no kind.
func findKind(key []byte) keys.Kind {
	if length := keys.MeasurePrefix(key); length > 0 {
		return keys.Kind(key[length-1])
	}
	return 0
}

// cutOracle checks the cuts of all epochs in the committed logs. An entry is in each cut above its partition's epoch. All
// cuts are therefore consistent if the epoch never falls from a message's step to its receipt, and from that to its removal.
type cutOracle struct {
	// marks holds the epoch of each mark, and epochs the latest one. A partition's epoch before its first mark is unknown,
	// because the disks may come from an earlier world.
	marks  map[logPosition]uint64
	epochs map[id.Partition]uint64
	// The method and payload of a relayed charge are unique.
	messagesByContent, messagesByKey map[string]*relayedMessage
	// inboxMessages holds the messages that are in an inbox, by their key there. A put that rewrites one is no receipt.
	inboxMessages map[string]*relayedMessage
}

type logPosition struct {
	partition id.Partition
	index     id.Index
}

type relayedMessage struct {
	senderID, receiverID string
	// epoch is that of the message's latest event.
	epoch uint64
}

func makeCutOracle() cutOracle {
	return cutOracle{
		marks: map[logPosition]uint64{}, epochs: map[id.Partition]uint64{}, messagesByContent: map[string]*relayedMessage{},
		messagesByKey: map[string]*relayedMessage{}, inboxMessages: map[string]*relayedMessage{},
	}
}

func setUpCutOracle(w *world) {
	o := getState[cutOracle](w)
	*o = makeCutOracle()
	w.hooks.onChild.subscribe(func(child *partitionRecord) {
		// The child continues the epoch of its parent, whose latest mark is a position in its own history too.
		o.epochs[child.id] = o.epochs[child.parent.id]
		for position, epoch := range maps.Clone(o.marks) {
			if position.partition == child.parent.id {
				o.marks[logPosition{child.id, position.index}] = epoch
			}
		}
	})
	w.hooks.onCommit.subscribe(func(event commitEvent) {
		if event.index != event.partition.lastIndex {
			return
		}
		for mutation := range event.batch.IterateMutations() {
			o.observeMutation(w, logPosition{event.partition.id, event.index}, mutation)
		}
	})
}

func decodeContent(storedMessage []byte) string {
	var message wire.StoredMessage
	mustSucceed(message.UnmarshalVT(storedMessage))
	return message.Method + string(message.Payload)
}

func (o *cutOracle) observeMutation(w *world, position logPosition, mutation partition.Mutation) {
	kind, isPut := findKind(mutation.Key), mutation.Operation == partition.OperationPut
	switch epoch := o.epochs[position.partition]; {
	case keys.IsOwnRecord(mutation.Key) && isStagedRecord(w, position.partition, mutation.Key):
	case isPut && record.IsCutMark(kind):
		o.marks[position] = binary.BigEndian.Uint64(mutation.Value)
		o.epochs[position.partition] = o.marks[position]
	case isPut && kind == kindEffect && strings.HasPrefix(keys.DecodePartitionKey(mutation.Key), relayType):
		message := &relayedMessage{senderID: keys.DecodePartitionKey(mutation.Key), epoch: epoch}
		o.messagesByContent[decodeContent(mutation.Value)], o.messagesByKey[string(mutation.Key)] = message, message
	case isPut && kind == kindInbox:
		message := o.messagesByContent[decodeContent(mutation.Value)]
		if message != nil && message != o.inboxMessages[string(mutation.Key)] {
			o.inboxMessages[string(mutation.Key)] = message
			message.receiverID = keys.DecodePartitionKey(mutation.Key)
			message.checkEpoch(w, epoch, "received", "sent")
		}
	case mutation.Operation == partition.OperationDelete && kind == kindInbox:
		delete(o.inboxMessages, string(mutation.Key))
	case mutation.Operation == partition.OperationDelete && kind == kindEffect:
		if message := o.messagesByKey[string(mutation.Key)]; message != nil && message.receiverID != "" {
			message.checkEpoch(w, epoch, "removed from its outbox", "received")
		}
	}
}

func (m *relayedMessage) checkEpoch(w *world, epoch uint64, event, previousEvent string) {
	if m.epoch != 0 && epoch != 0 {
		w.counters["path: message checked against the cuts"]++
	}
	if epoch != 0 && epoch < m.epoch {
		text := fmt.Sprintf("at %v, cut %d has a message from %q to %q that is %s, but not %s",
			w.now, m.epoch, m.senderID, m.receiverID, event, previousEvent)
		w.hooks.onFinalCheck.subscribe(func(*world) {
			if !w.historyOracle.isTouchedByLoss(m.senderID, 0) && !w.historyOracle.isTouchedByLoss(m.receiverID, 0) {
				w.reportViolation("inconsistent cut: %s", text)
			}
		})
	}
	m.epoch = epoch
}
