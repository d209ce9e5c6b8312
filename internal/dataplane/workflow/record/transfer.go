package record

import (
	"bytes"
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A sender that has lost a suffix of its log runs its stored messages and timers again, and sends their messages under a
// higher configuration number. The receiver recognizes those by a KindReceipt record, whose key is a digest of the sender,
// the cause and the payload. A rollback has no bounded depth or age, so a receipt is never deleted.

// receipt describes the KindReceipt record of one message of a transfer.
type receipt struct {
	// key is nil if no other step can send the message again.
	key []byte
	// isRepeated means that an equal message has arrived under another configuration number.
	isRepeated bool
}

// encodeReceipt identifies the term of sequence, also after a restore.
func encodeReceipt(sequence senderSequence) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, uint64(sequence.number)), sequence.getEpoch())
}

// Arrival tells whether a message of a transfer has arrived before.
type Arrival int

// The kinds of arrival.
const (
	ArrivalNew Arrival = iota
	ArrivalRepeated
	// ArrivalUnknown is that of a message that must neither run nor be dropped.
	ArrivalUnknown
)

// Transfer holds what the receiver of a transfer knows about its sender.
type Transfer struct {
	request                 *wire.TransferRequest
	senderKey, storedSender []byte
	sender                  senderRecord
	// receipts has an element for each of request.Messages.
	receipts []receipt
}

// ReadTransfer reads the records of the sender of request.
func (p *Partition) ReadTransfer(request *wire.TransferRequest) (_ *Transfer, isLoaded bool) {
	receiver := Key{request.Type, request.Id}
	t := &Transfer{request: request, receipts: make([]receipt, len(request.Messages))}
	t.senderKey = bytes.Clone(append(AppendName(p.MakeKey(receiver, KindSender), request.SenderType), request.SenderId...))
	stored, _, isLoaded := p.TryGet(t.senderKey, nil)
	t.storedSender, t.sender = bytes.Clone(stored), decodeSenderRecord(stored)
	for index, message := range request.Messages {
		if len(message.Cause) == 0 || message.HasUniqueCause {
			continue
		}
		sum := p.beginDigest("receipt").addStrings(request.SenderType, request.SenderId).
			addBytes(message.Cause).addBytes(message.Payload).computeSum()
		key := bytes.Clone(append(p.MakeKey(receiver, KindReceipt), sum[:]...))
		t.receipts[index].key = key
		if sequence := makeSenderSequence(message); t.sender.hasOtherTerm(sequence) {
			value, found, hasReceipt := p.TryGet(key, nil)
			t.receipts[index].isRepeated = found && !bytes.Equal(value, encodeReceipt(sequence))
			isLoaded = isLoaded && hasReceipt
		}
	}
	return t, isLoaded
}

// ClassifyMessage takes an index of the request's messages. AcceptMessage must have taken all lower ones.
func (t *Transfer) ClassifyMessage(index int) Arrival {
	switch status := t.sender.classifyMessage(makeSenderSequence(t.request.Messages[index])); {
	case t.receipts[index].isRepeated || status == receiptDuplicate:
		return ArrivalRepeated
	case status == receiptNew:
		return ArrivalNew
	case t.sender.mayBeRecovered(t.request, index):
		return ArrivalUnknown
	default:
		return ArrivalRepeated
	}
}

// AcceptMessage records the arrival that ClassifyMessage has returned for index.
func (t *Transfer) AcceptMessage(batch *partition.Batch, index int, arrival Arrival) {
	sequence := makeSenderSequence(t.request.Messages[index])
	t.sender.addMessage(sequence)
	if key := t.receipts[index].key; key != nil && arrival != ArrivalRepeated {
		batch.Put(key, encodeReceipt(sequence))
	}
}

// SaveSender appends the sender's record if it has changed.
func (t *Transfer) SaveSender(batch *partition.Batch) {
	if encoded := t.sender.encodeRecord(); !bytes.Equal(encoded, t.storedSender) {
		batch.Put(t.senderKey, encoded)
	}
}
