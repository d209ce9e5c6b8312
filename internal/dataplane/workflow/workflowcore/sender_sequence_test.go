package workflowcore

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestMessageOfRolledBackSenderIsNoRepetition(t *testing.T) {
	f := newFixture(t)
	for _, attempt := range []struct{ number, version, expectedCount uint64 }{
		{0, 50, 1}, {5, 50, 1}, {5, 100, 2}, {5, 100, 2}, {0, 50, 2},
		// The sender has returned to version 60, and has had a failover since.
		{5, 60, 2}, {6, 61, 3}, {6, 61, 3}, {5, 100, 3},
	} {
		f.expectCode(f.invokeMethod(MethodTransfer, &wire.TransferRequest{
			Type: testType, Id: "b", SenderType: testType, SenderId: "a", TableId: 1,
			Messages: []*wire.StoredMessage{{Method: "method", ConfigurationNumber: attempt.number, Version: attempt.version}},
		}), wire.Code_CODE_OK)
		testutil.RequireValue(f, "the inbox count", f.describeWorkflow("b").InboxCount, attempt.expectedCount)
	}
}

func TestMessageCarriesNumberOfItsStep(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("a", &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{WorkflowType: testType, WorkflowId: "b", Method: "method"}}})
	testutil.RequireValue(f, "the number", f.transfers[0].request.Messages[0].ConfigurationNumber, uint64(f.primary.GetNumber()))
}
