package workflowcore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const recoveredVersion = 1 << partition.VersionIndexBits

func makeTransferMessage(number, version uint64, cause byte, payload string) *wire.StoredMessage {
	return &wire.StoredMessage{
		Method: "method", Payload: []byte(payload), ConfigurationNumber: number, Version: version,
		Cause: bytes.Repeat([]byte{cause}, record.CauseBytes),
	}
}

// transferMessages sends messages to workflow "a", and returns the size of its inbox.
func (f *fixture) transferMessages(nextVersion uint64, messages ...*wire.StoredMessage) (inboxCount uint64) {
	f.expectCode(f.invokeMethod(MethodTransfer, &wire.TransferRequest{
		Type: testType, Id: "a", SenderType: testType, SenderId: "b", TableId: 1, Messages: messages, NextVersion: nextVersion,
	}), wire.Code_CODE_OK)
	return f.describeWorkflow("a").InboxCount
}

func TestPendingMessagesOfRecoveredLogArriveOnce(t *testing.T) {
	f := newFixture(t)
	messages := []*wire.StoredMessage{
		makeTransferMessage(5, 10, 1, ""), makeTransferMessage(5, 11, 2, ""), makeTransferMessage(6, 12, 3, ""),
	}
	f.transferMessages(11, messages[0])
	f.transferMessages(recoveredVersion+12, makeTransferMessage(7, recoveredVersion+11, 4, "abandoned"))
	for range 2 {
		testutil.RequireValue(t, "the inbox count", f.transferMessages(2*recoveredVersion, messages...), 4)
	}
}

func TestFirstMessageOfRecoveredLogArrives(t *testing.T) {
	f := newFixture(t)
	f.transferMessages(recoveredVersion+12, makeTransferMessage(7, recoveredVersion+11, 1, "abandoned"))
	testutil.RequireValue(t, "the inbox count", f.transferMessages(2*recoveredVersion, makeTransferMessage(5, 10, 2, "")), 2)
}

func TestRecoveredMessageBelowAllMarksBecomesDeadLetter(t *testing.T) {
	f := newFixture(t)
	for index := range uint64(record.MaxSenderMarks + 1) {
		f.transferMessages(0, makeTransferMessage(10+index, 20+index, byte(index), ""))
	}
	testutil.RequireValue(t, "the inbox count", f.transferMessages(21, makeTransferMessage(10, 20, 0, "")), record.MaxSenderMarks+1)
	f.expectDeadLetters("")
	f.transferMessages(recoveredVersion, makeTransferMessage(5, 10, 100, "pending"))
	f.expectDeadLetters("pending")
}

func TestMessageOfRepeatedStepArrivesOnce(t *testing.T) {
	f := newFixture(t)
	f.transferMessages(0, makeTransferMessage(5, 10, 1, "charge"), makeTransferMessage(5, 11, 2, "charge"))
	testutil.RequireValue(t, "the inbox count after the repeated steps",
		f.transferMessages(0, makeTransferMessage(6, 10, 2, "charge"), makeTransferMessage(6, 11, 1, "charge")), 2)
	testutil.RequireValue(t, "the inbox count after another payload and another cause",
		f.transferMessages(0, makeTransferMessage(7, 10, 1, "refund"), makeTransferMessage(7, 11, 3, "charge")), 4)
}

func TestMessageOfRepeatedStepArrivesOnceAfterDeepRollback(t *testing.T) {
	const messageCount = 200
	f := newFixture(t)
	for index := range uint64(messageCount) {
		f.transferMessages(0, makeTransferMessage(5, 10+index, byte(index), ""))
	}
	// Each repetition has a new number, so the mark of the first one is dropped.
	for index := range uint64(messageCount) {
		f.failOver(false)
		testutil.RequireValue(t, "the inbox count", f.transferMessages(0, makeTransferMessage(6+index, 10, byte(index), "")), messageCount)
	}
	f.purgeKey("a")
	testutil.RequireValue(t, "the inbox count after a purge, a repeated message and a new one",
		f.transferMessages(0, makeTransferMessage(300, 10, 0, ""), makeTransferMessage(300, 11, messageCount, "")), 1)
}

func TestOnlyMessagesOfStoredWorkHaveReceipts(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	for _, request := range []*wire.Request{makeCall("b", ""), makeSend("b", "")} {
		f.submitRequest(request)
		f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{WorkflowType: "receiver", WorkflowId: "a", Method: "method"}}})
		f.advanceTime(0)
		sent := f.transfers[len(f.transfers)-1]
		f.expectCode(f.invokeMethod(MethodTransfer, sent.request), wire.Code_CODE_OK)
		f.service.FinishTransfer(sent.id, &wire.TransferResponse{AcceptedCount: 1})
		f.advanceTime(0)
		testutil.RequireValue(t, "whether a receipt exists", strings.ContainsRune(f.listKinds(), rune(record.KindReceipt)), request.Send != nil)
	}
}

// restoreSenderRecords rewrites the record of the sender "b", cut to maxRecordBytes, and its outbox as a restore does.
func (f *fixture) restoreSenderRecords(maxRecordBytes int, messages ...*wire.StoredMessage) {
	f.primary.SetCold(false)
	defer f.primary.SetCold(true)
	key := append(record.AppendName(record.AppendName(keys.AppendKeyPrefix(nil, 1, "a", record.KindSender), testType), testType), "b"...)
	encodedRecord, _ := f.primary.Get(key)
	var batch partition.Batch
	batch.Put(key, encodedRecord[:min(len(encodedRecord), maxRecordBytes)])
	batch = record.RestoreSenderRecords(batch)
	restored, _ := batch.SplitFirst()
	testutil.RequireValue(f, "the number that release 0.3.0 reads", binary.BigEndian.Uint64(restored.Value[highestMarkBytes-8:]), 0)
	f.primary.Propose(batch, nil)
	for _, message := range messages {
		encoded := f.getRecords().EncodeRecord(message)
		record.RewriteRestoredRecord(record.KindEffect, nil, encoded, 1, 1)
		message.Reset()
		record.DecodeRecord(encoded, message)
	}
}

func TestPendingMessagesOfForkedLogArriveOnceAfterRestores(t *testing.T) {
	const restoredVersion = 128 * recoveredVersion
	for _, test := range []struct {
		name      string
		abandoned *wire.StoredMessage
	}{
		{"recovery", makeTransferMessage(7, recoveredVersion+11, 9, "abandoned")},
		{"rollback", makeTransferMessage(5, 20, 9, "abandoned")},
	} {
		f := newFixture(t)
		messages := []*wire.StoredMessage{makeTransferMessage(5, 10, 1, ""), makeTransferMessage(6, 11, 2, ""), makeTransferMessage(6, 12, 3, "")}
		f.transferMessages(0, messages[0])
		f.transferMessages(0, test.abandoned)
		for restoreCount := uint64(1); restoreCount <= 2; restoreCount++ {
			f.restoreSenderRecords(math.MaxInt, messages...)
			// Each restored table starts with the same low number.
			messages = append(messages, makeTransferMessage(5, restoreCount*restoredVersion, byte(10+restoreCount), ""))
			for range 2 {
				testutil.RequireValue(t, "the inbox count after a "+test.name, f.transferMessages(restoreCount*restoredVersion+1, messages...), 4+restoreCount)
			}
		}
		f.expectDeadLetters("")
	}
}

func TestRecoveredMessageBelowRestoredRecordOfEarlierReleaseBecomesDeadLetter(t *testing.T) {
	f := newFixture(t)
	arrived, pending := makeTransferMessage(7, recoveredVersion+11, 1, "abandoned"), makeTransferMessage(5, 10, 2, "pending")
	f.transferMessages(0, arrived)
	f.restoreSenderRecords(highestMarkBytes, pending)
	testutil.RequireValue(t, "the inbox count", f.transferMessages(128*recoveredVersion, pending), 1)
	f.expectDeadLetters("pending")
}

func TestMessageOfRepeatedStepArrivesOnceAfterRestore(t *testing.T) {
	f := newFixture(t)
	f.transferMessages(0, makeTransferMessage(5, 10, 1, "charge"))
	f.restoreSenderRecords(math.MaxInt)
	testutil.RequireValue(t, "the inbox count", f.transferMessages(0, makeTransferMessage(5, 128*recoveredVersion, 1, "charge")), 1)
}

func TestReusedVersionArrivesBelowRestoredRecordOfEarlierRelease(t *testing.T) {
	f := newFixture(t)
	pending := makeTransferMessage(6, 11, 2, "pending")
	f.transferMessages(0, makeTransferMessage(5, 20, 1, "abandoned"))
	f.restoreSenderRecords(highestMarkBytes, pending)
	testutil.RequireValue(t, "the inbox count", f.transferMessages(128*recoveredVersion, pending), 2)
}

func TestUnacknowledgedMessagesBelowRestoredRecordOfEarlierReleaseAreRepetitions(t *testing.T) {
	f := newFixture(t)
	messages := []*wire.StoredMessage{makeTransferMessage(5, 10, 1, "first"), makeTransferMessage(6, 11, 2, "second")}
	f.transferMessages(0, messages...)
	f.restoreSenderRecords(highestMarkBytes, messages...)
	testutil.RequireValue(t, "the inbox count", f.transferMessages(128*recoveredVersion, messages...), 2)
	f.expectDeadLetters("")
}

// A primary of release 0.3.0 has restored the sender, and cleared the numbers in its outbox.
func TestUnnumberedMessageBelowRestoredMarksIsRepetition(t *testing.T) {
	f := newFixture(t)
	messages := []*wire.StoredMessage{makeTransferMessage(5, 10, 1, ""), makeTransferMessage(6, 11, 2, ""), makeTransferMessage(6, 12, 3, "")}
	for _, message := range messages {
		message.HasUniqueCause = true
	}
	f.transferMessages(0, messages[:2]...)
	f.restoreSenderRecords(math.MaxInt)
	for _, message := range messages {
		message.ConfigurationNumber = 0
	}
	for range 2 {
		testutil.RequireValue(t, "the inbox count", f.transferMessages(128*recoveredVersion, messages...), 3)
	}
}

func TestPurgeFreesReceipts(t *testing.T) {
	f := newFixture(t)
	f.transferMessages(0, makeTransferMessage(5, 10, 1, ""))
	f.purgeKey("a")
	var violation error
	if kinds := f.listKinds(); strings.ContainsRune(kinds, rune(record.KindReceipt)) {
		violation = fmt.Errorf("the records of the kinds %q remain after the purge, expected no receipt", kinds)
	}
	knownbug.ExpectFailure(t, violation)
}

// highestMarkBytes is the size of a sender record of release 0.3.0.
const highestMarkBytes = 20
