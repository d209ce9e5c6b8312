package record

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const recoveredVersion = 1 << partition.VersionIndexBits

func TestRestoredSequencesIgnoreNumbersOfOriginal(t *testing.T) {
	const originalNumber, restoredNumber, restoredVersion = 900, 2, 128<<partition.VersionIndexBits | 3
	record := senderSequence{originalNumber, 50, 0, false}.encodeRecord()
	record = restoreSenderRecord(record)
	testutil.RequireEqual(t, senderSequence{restoredNumber, restoredVersion, 0, false}.isAfter(decodeSenderSequence(record)), true)
	testutil.RequireEqual(t, senderSequence{0, 50, 0, false}.isAfter(decodeSenderSequence(record)), false)

	message := &wire.StoredMessage{Method: "method", Payload: []byte("payload"), Version: 51, ConfigurationNumber: originalNumber}
	record, restored := new(Codec).EncodeRecord(message), &wire.StoredMessage{}
	RewriteRestoredRecord(KindEffect, nil, record, 1, 2)
	DecodeRecord(record, restored)
	message.ConfigurationNumber, message.RestoredNumber = 0, originalNumber
	testutil.RequireEqual(t, proto.Equal(restored, message), true)
}

func TestRollbackAfterRestoreHidesNoMessage(t *testing.T) {
	var original senderRecord
	original.addMessage(senderSequence{number: 90, version: 50})
	encoded := original.encodeRecord()
	encoded = restoreSenderRecord(encoded)
	// A pending message of the backup, a new one, and one that reuses a version after a rollback.
	for _, sequence := range []senderSequence{{0, 51, 0, false}, {5, recoveredVersion + 20, 0, false}, {6, recoveredVersion + 10, 0, false}} {
		for _, expected := range []receiptStatus{receiptNew, receiptDuplicate} {
			record := decodeSenderRecord(encoded)
			testutil.RequireValue(t, fmt.Sprint("the status of ", sequence), record.classifyMessage(sequence), expected)
			record.addMessage(sequence)
			encoded = record.encodeRecord()
		}
	}
}

func TestRestoreOfSenderRecordsKeepsOtherRows(t *testing.T) {
	record := senderSequence{number: 5, version: 10}.encodeRecord()
	makeRows := func(senderValue []byte) (rows partition.Batch) {
		for _, workflowID := range []string{"a", "b"} {
			key := keys.AppendKeyPrefix(nil, 1, workflowID, KindSender)
			rows.Delete(key)
			rows.Put(key, senderValue)
			rows.Put(keys.AppendKeyPrefix(nil, 1, workflowID, KindState), record)
		}
		return rows
	}
	testutil.RequireEqual(t, string(RestoreSenderRecords(makeRows(record))), string(makeRows(restoreSenderRecord(record))))
}
