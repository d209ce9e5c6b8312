package workflowcore

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (f *fixture) markCut(epoch uint64) (mark record.CutMark) {
	f.Helper()
	f.service.MarkCut(f.primary, epoch, func(committed record.CutMark, err error) {
		testutil.RequireNoError(f, err)
		mark = committed
	})
	f.finishLoads()
	f.primary.Commit()
	return mark
}

func (f *fixture) receiveTransfer(epoch uint64, message *wire.StoredMessage) *wire.TransferResponse {
	f.Helper()
	response := &wire.TransferResponse{}
	message.Method = "method"
	f.queryMethod(MethodTransfer, &wire.TransferRequest{
		Type: testType, Id: "b", SenderType: testType, SenderId: "a", TableId: 1, CutEpoch: epoch, Messages: []*wire.StoredMessage{message},
	}, response)
	return response
}

func makeMessageResult() *keelsonv1.TaskResult {
	return &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{WorkflowType: testType, WorkflowId: "b", Method: "method"}}}
}

// changeSettings starts a term with settings.
func (f *fixture) changeSettings(settings *keelsonv1.TableSettings) {
	f.failOver(true)
	f.service.StopPrimary(f.primary)
	f.primary.GetTable().Settings = settings
	f.service.StartPrimary(f.primary)
	f.finishLoads()
}

func TestReceiverMarksCutBeforeMessageFromBeyondIt(t *testing.T) {
	f := newFixture(t)
	testutil.RequireEqual(t, f.receiveTransfer(0, &wire.StoredMessage{Version: 1}).CutEpoch, 0)
	expected := record.CutMark{Epoch: 7, Version: f.primary.GetNextVersion()}
	testutil.RequireEqual(t, f.receiveTransfer(7, &wire.StoredMessage{Version: 2}).CutEpoch, 7)
	f.failOver(false)
	testutil.RequireValue(t, "the epoch in the response to a repetition", f.receiveTransfer(0, &wire.StoredMessage{Version: 2}).CutEpoch, 7)
	testutil.RequireEqual(t, f.markCut(7), expected)
	testutil.RequireEqual(t, f.markCut(6), expected)
}

func TestSenderMarksCutBeforeRemovalOfMessage(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.markCut(3)
	f.runCall("a", makeMessageResult())
	testutil.RequireEqual(t, f.transfers[0].request.CutEpoch, 3)
	expected := record.CutMark{Epoch: 4, Version: f.primary.GetNextVersion()}
	f.service.FinishTransfer(f.transfers[0].id, &wire.TransferResponse{AcceptedCount: 1, CutEpoch: 4})
	f.finishLoads()
	testutil.RequireEqual(t, f.markCut(4), expected)
}

func TestPauseHoldsAllWorkExceptCalls(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1, addResidentType)
	f.changeSettings(&keelsonv1.TableSettings{WorkflowsPaused: true})
	result := makeMessageResult()
	result.Effects = append(result.Effects, &keelsonv1.Effect{Sink: "sink"})
	result.Timers = []*keelsonv1.TimerChange{f.makeTimer("timer", time.Second)}
	f.expectCode(f.runCall("a", result), wire.Code_CODE_OK)
	f.expectCode(f.submitRequest(makeSend("c", "message")), wire.Code_CODE_OK)
	f.expectCode(f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: residentType, Id: "resident"}), wire.Code_CODE_OK)
	f.advanceTime(time.Minute)
	testutil.RequireEqual(t, [...]int{len(f.tasks), len(f.deliveries), len(f.transfers)}, [...]int{0, 0, 0})
	testutil.RequireValue(t, "the deadline", f.service.GetDeadline(), job.NoDeadline)

	f.changeSettings(nil)
	f.advanceTime(0)
	testutil.RequireEqual(t, [...]int{len(f.tasks), len(f.deliveries), len(f.transfers)}, [...]int{3, 1, 1})
}
