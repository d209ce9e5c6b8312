package workflowcore

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestRepeatedTransferIsRecognizedWithoutTimeLimit(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	transfer := &wire.TransferRequest{
		Type: testType, Id: "b", SenderType: testType, SenderId: "a", TableId: 1,
		Messages: []*wire.StoredMessage{{Method: "method", Version: 1}},
	}
	f.expectCode(f.invokeMethod(MethodTransfer, transfer), wire.Code_CODE_OK)
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Disposition: keelsonv1.Disposition_DISPOSITION_DELETE})
	f.advanceTime(400 * 24 * time.Hour)
	f.failOver(false)
	f.expectCode(f.invokeMethod(MethodTransfer, transfer), wire.Code_CODE_OK)
	testutil.RequireValue(t, "the count of further tasks", len(f.takeTasks()), 0)
}

func TestEqualEffectsHaveDistinctKeysAcrossDeletion(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	idempotencyKeys := map[string]bool{}
	for index := range 2 {
		f.runCall("a", &keelsonv1.TaskResult{
			Effects: []*keelsonv1.Effect{{Sink: "sink"}, {Sink: "sink"}}, Disposition: keelsonv1.Disposition_DISPOSITION_DELETE,
		})
		for _, effect := range f.deliveries[index].Effects {
			idempotencyKeys[effect.IdempotencyKey] = true
		}
		f.finishDelivery(f.deliveries[index], 2)
		f.advanceTime(0)
	}
	testutil.RequireValue(t, "the count of keys", len(idempotencyKeys), 4)
}

func TestCancelFencesStepDiscardsTimersAndKeepsMessages(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.setTimer("a", time.Minute, true)
	f.expectCode(f.submitRequest(makeSend("a", "pending")), wire.Code_CODE_OK)
	running := f.takeTask()
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a"}), wire.Code_CODE_OK)
	testutil.RequireValue(t, "whether the task was cancelled", slices.Contains(f.cancelledIDs, running.Id), true)
	f.finishTask(running, makeSinkResult("fenced"))
	f.advanceTime(time.Hour)
	testutil.RequireValue(t, "the count of tasks and deliveries", len(f.tasks)+len(f.deliveries), 0)
	testutil.RequireValue(t, "the timer count", f.describeWorkflow("a").TimerCount, 0)
	f.expectDeadLetters("pending")
}
