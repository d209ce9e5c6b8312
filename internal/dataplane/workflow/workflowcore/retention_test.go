package workflowcore

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/maintenance"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const testRetention = time.Hour

func (f *fixture) countWorkflows() int {
	listed := &keelsonv1.ListResponse{}
	f.queryMethod(MethodList, &keelsonv1.ListRequest{}, listed)
	return len(listed.Workflows)
}

func (f *fixture) completeWorkflow(workflowID string) {
	f.runCall(workflowID, &keelsonv1.TaskResult{State: []byte("done"), Disposition: keelsonv1.Disposition_DISPOSITION_COMPLETE})
}

func TestRetentionDeletesEndedWorkflowsAndThenCostsNothing(t *testing.T) {
	const earlyCount = maintenance.RetentionSliceEntries + maintenance.RetentionSliceWorkflows
	f := newFixture(t)
	f.addWorker(1)
	for index := range earlyCount {
		f.completeWorkflow(fmt.Sprint("early-", index))
	}
	f.runCall("running", &keelsonv1.TaskResult{State: []byte("running")})
	f.advanceTime(testRetention / 2)
	f.changeSettings(&keelsonv1.TableSettings{WorkflowRetention: durationpb.New(testRetention)})
	f.completeWorkflow("late")
	f.advanceTime(testRetention/2 - time.Second)
	testutil.RequireValue(t, "the workflows before the retention", f.countWorkflows(), earlyCount+2)
	f.advanceTime(2 * time.Second)
	testutil.RequireValue(t, "the workflows after the retention", f.countWorkflows(), 2)
	f.service.RemoveWorker(1)
	f.advanceTime(testRetention / 2)
	testutil.RequireValue(t, "the rows of completed workflows", f.countRowsWith([]byte("done"))+f.countRowsWith([]byte("early")), 0)
	testutil.RequireEqual(t, string(f.describeWorkflow("running").State), "running")
	f.advanceTime(time.Minute)
	f.expectIdle()
}

func TestRetentionOmitsUnsettledOutage(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.changeSettings(&keelsonv1.TableSettings{WorkflowRetention: durationpb.New(testRetention)})
	f.completeWorkflow("a")
	f.primary.UnsettledOutage = clustertime.ConvertDuration(2 * testRetention)
	f.passOutage(2 * testRetention)
	f.advanceTime(testRetention / 4)
	testutil.RequireValue(t, "the workflows during the unsettled outage", f.countWorkflows(), 1)
	f.primary.UnsettledOutage = 0
	f.advanceTime(testRetention / 4)
	testutil.RequireValue(t, "the workflows after the outage has settled", f.countWorkflows(), 0)
}

func TestDeadLetterRestartsRetention(t *testing.T) {
	f := newFixture(t)
	f.changeSettings(&keelsonv1.TableSettings{WorkflowRetention: durationpb.New(testRetention)})
	for range 2*maintenance.RetentionSliceLetters + 1 {
		f.submitRequest(makeSend("a", string(secret)))
	}
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a"}), wire.Code_CODE_OK)
	f.advanceTime(testRetention - time.Minute)
	f.expectCode(f.invokeMethod(MethodTransfer, &wire.TransferRequest{
		Type: testType, Id: "a", SenderType: testType, SenderId: "b", TableId: 1, Messages: []*wire.StoredMessage{{Method: "method", Version: 7}},
	}), wire.Code_CODE_OK)
	f.advanceTime(testRetention - time.Minute)
	testutil.RequireEqual(t, f.describeWorkflow("a").DeadLetterCount, 2*maintenance.RetentionSliceLetters+2)
	f.advanceTime(2 * time.Minute)
	testutil.RequireValue(t, "the kinds of records", f.listKinds(), "s")
}

func TestRetentionCountsRemainingDeadLettersAfterEachSlice(t *testing.T) {
	f := newFixture(t)
	f.changeSettings(&keelsonv1.TableSettings{WorkflowRetention: durationpb.New(testRetention)})
	for range maintenance.RetentionSliceLetters + 1 {
		f.submitRequest(makeSend("a", string(secret)))
	}
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a"}), wire.Code_CODE_OK)
	for len(f.describeWorkflow("a").DeadLetters) > 1 {
		f.now, f.primary.Time = f.now+time.Minute, f.primary.Time+clustertime.ConvertDuration(time.Minute)
		f.service.Tick()
	}
	testutil.RequireValue(t, "the count after one slice", f.describeWorkflow("a").DeadLetterCount, 1)
	f.advanceTime(time.Minute)
	testutil.RequireEqual(t, f.countWorkflows(), 0)
}

func TestRetentionOfWorkflowFromEarlierReleaseStartsWhenItIsFound(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.completeWorkflow("a")
	f.convertListingToFormat2()
	f.changeSettings(&keelsonv1.TableSettings{WorkflowRetention: durationpb.New(testRetention), WorkflowsPaused: true})
	f.advanceTime(2 * testRetention)
	f.changeSettings(&keelsonv1.TableSettings{WorkflowRetention: durationpb.New(testRetention)})
	f.advanceTime(testRetention)
	testutil.RequireEqual(t, f.countWorkflows(), 1)
	f.advanceTime(testRetention / 16)
	testutil.RequireEqual(t, f.countWorkflows(), 0)
}

func TestStepRunsAgainIfItsItemExpires(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	put := &keelsonv1.Put{SortKey: "lease", Ttl: durationpb.New(time.Second)}
	f.runCall("a", &keelsonv1.TaskResult{Mutations: []*keelsonv1.Mutation{{Operation: &keelsonv1.Mutation_Put{Put: put}}}})
	f.submitRequest(makeCall("a", ""))
	for _, isExpired := range []bool{false, true} {
		step := f.takeTask()
		f.service.HandleWorkerBatch(1, &keelsonv1.WorkerBatch{Reads: []*keelsonv1.ItemRead{{TaskId: step.Id, Scan: &keelsonv1.ScanRequest{}}}})
		f.finishLoads()
		testutil.RequireValue(t, "the absence of the item", len(f.readResults[len(f.readResults)-1].Scan.Items) == 0, isExpired)
		f.advanceTime(time.Second)
		f.primary.ProposeExpiry(f.primary.Time)
		f.finishTask(step, &keelsonv1.TaskResult{State: []byte("changed")})
	}
	testutil.RequireValue(t, "the number of conflicts", f.service.GetStats().Conflicts, 1)
}
