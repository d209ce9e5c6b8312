package workflowcore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// hashFields is the derivation as docs/internals/formats.md states it. A field is a string or an int.
func hashFields(fields ...any) string {
	var data []byte
	for _, field := range fields {
		if text, isText := field.(string); isText {
			data = append(binary.BigEndian.AppendUint64(data, uint64(len(text))), text...)
		} else {
			data = binary.BigEndian.AppendUint64(data, uint64(field.(int)))
		}
	}
	sum := sha256.Sum256(data)
	return string(sum[:record.CauseBytes])
}

// expectKeys finishes a task with effects for "sink", and compares their keys with expected.
func (f *fixture) expectKeys(sent sentTask, result *keelsonv1.TaskResult, expected ...string) {
	f.Helper()
	f.finishTask(sent, result)
	f.advanceTime(0)
	delivery := f.deliveries[len(f.deliveries)-1]
	var keys []string
	for _, effect := range delivery.Effects {
		key, err := hex.DecodeString(effect.IdempotencyKey)
		testutil.RequireNoError(f, err)
		keys = append(keys, string(key))
	}
	if !slices.Equal(keys, expected) {
		f.Fatalf("the keys are %x, expected %x", keys, expected)
	}
	f.finishDelivery(delivery, len(keys))
}

func makeEffects(payloads ...string) *keelsonv1.TaskResult {
	result := &keelsonv1.TaskResult{}
	for _, payload := range payloads {
		result.Effects = append(result.Effects, &keelsonv1.Effect{Sink: "sink", Payload: []byte(payload)})
	}
	return result
}

func TestKeysAndCausesFollowTheStorageFormat(t *testing.T) {
	const cause = "0123456789abcdef"
	f := newFixture(t)
	f.changeConfig(func(config *Config) { config.Entropy = bytes.NewReader([]byte(cause)) })
	f.addWorker(1)
	f.submitRequest(makeCall("a", ""))
	result, timer := makeEffects("x", "y", "x", "z"), f.makeTimer("timer", time.Second)
	result.Effects[3].BusinessKey = "invoice"
	result.Timers = []*keelsonv1.TimerChange{timer}
	for range 2 {
		result.Effects = append(result.Effects, &keelsonv1.Effect{WorkflowType: testType, WorkflowId: "b", Method: "method"})
	}
	f.expectKeys(f.takeTask(), result, hashFields("effect", cause, testType, "a", "sink", "x", 0), hashFields("effect", cause, testType, "a", "sink", "y", 0),
		hashFields("effect", cause, testType, "a", "sink", "x", 1), hashFields("business key", testType, "a", "sink", "invoice"))

	timerCause := hashFields("timer", cause, testType, "a", "method", "timer", int(timer.DueTime))
	f.expectKeys(f.expectTaskAfter(time.Second), makeEffects("x"), hashFields("effect", timerCause, testType, "a", "sink", "x", 0))
	f.invokeMethod(MethodTransfer, f.transfers[0].request)
	for occurrence := range 2 {
		messageCause := hashFields("message", cause, testType, "b", "method", 0, occurrence)
		f.expectKeys(f.takeTask(), makeEffects("x"), hashFields("effect", messageCause, testType, "b", "sink", "x", 0))
	}
}

func TestRecordsOfVersion1DeriveCauses(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	storeTime := int(f.primary.Time)
	f.setTimer("timer", time.Second, false)
	f.submitRequest(makeSend("a", ""))
	f.submitRequest(makeSend("a", ""))
	f.convertMessagesToFormat1(record.KindInbox, record.KindTimer)
	expectCause := func(sent sentTask, cause string) {
		f.expectKeys(sent, makeEffects("x"), hashFields("effect", cause, testType, sent.WorkflowId, "sink", "x", 0))
	}
	for sequence := range 2 {
		expectCause(f.takeTask(), hashFields("legacy message", 1, testType, "a", sequence, storeTime))
	}
	expectCause(f.expectTaskAfter(time.Second), hashFields("legacy timer", 1, testType, "timer", "timer", storeTime+1e6))
	f.invokeMethod(MethodTransfer, &wire.TransferRequest{
		Type: testType, Id: "b", SenderType: testType, SenderId: "a", TableId: 1,
		Messages: []*wire.StoredMessage{{Method: "method", Payload: []byte("input"), Version: 7, EffectIndex: 2}},
	})
	expectCause(f.takeTask(), hashFields("legacy transfer", 1, testType, "a", 7, 2, "method", "input"))
}
