package workflowcore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/schedule"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/stuck"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// trackReports returns a function that requires the number of partitions reported for cause.
func (f *fixture) trackReports(cause stuck.Cause) (expectCount func(description string, expected int)) {
	counts := map[stuck.Cause]int{}
	f.changeConfig(func(config *Config) {
		config.ReportStuckPartition = func(_ string, reported stuck.Cause, isStuck bool) {
			counts[reported] += map[bool]int{true: 1, false: -1}[isStuck]
		}
	})
	return func(description string, expected int) {
		f.Helper()
		f.advanceTime(2 * stuck.CheckInterval)
		testutil.RequireValue(f, "the reported partitions "+description, counts[cause], expected)
	}
}

// formatList lists one workflow a page.
func (f *fixture) formatList(request *keelsonv1.ListRequest) string {
	f.Helper()
	var rows []string
	for request.Limit = 1; ; {
		page := &keelsonv1.ListResponse{}
		f.queryMethod(MethodList, request, page)
		testutil.RequireValue(f, "whether the page is within its limit", len(page.Workflows) <= 1, true)
		for _, summary := range page.Workflows {
			rows = append(rows, strings.TrimSpace(fmt.Sprintln(summary.Id, summary.Status, summary.StuckReason, summary.Destination)))
		}
		if request.PageToken = page.NextPageToken; page.NextPageToken == "" {
			slices.Sort(rows)
			return strings.NewReplacer("WORKFLOW_STATUS_", "", " STUCK_REASON_UNSPECIFIED", "", "STUCK_REASON_", "").Replace(strings.Join(rows, ", "))
		}
	}
}

func parkAtFirstFailure(registration *keelsonv1.Registration) { registration.Types[0].MaxAttempts = 1 }

func (f *fixture) parkWorkflow(workflowID string) {
	f.submitRequest(makeSend(workflowID, ""))
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Error: "the cause"})
	f.advanceTime(0)
}

func (f *fixture) deleteWorkflow(workflowID string) {
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: workflowID, Delete: true}), wire.Code_CODE_OK)
}

func TestParkedWorkflowsAreReportedUntilTheLastIsResolved(t *testing.T) {
	f := newFixture(t)
	expectCount := f.trackReports(stuck.Parked)
	f.addWorker(1, parkAtFirstFailure)
	for index := range 2 * schedule.MaxScannedEntries {
		f.runCall(fmt.Sprint("healthy-", index), makeState("s"))
	}
	expectCount("without a failure", 0)
	f.parkWorkflow("z")
	f.parkWorkflow("a")
	expectCount("after the failures", 1)
	f.failOver(true)
	expectCount("after a failover", 1)
	testutil.RequireEqual(t, f.formatList(&keelsonv1.ListRequest{Stuck: true}), "a PARKED PARKED, z PARKED PARKED")
	testutil.RequireEqual(t, f.formatList(&keelsonv1.ListRequest{Stuck: true, Type: "other"}), "")
	f.deleteWorkflow("a")
	expectCount("with one workflow left", 1)
	f.failOver(true)
	expectCount("after the second failover", 1)
	f.expectCode(f.invokeMethod(MethodRetry, &keelsonv1.RetryRequest{Type: testType, Id: "z", SkipMessage: true}), wire.Code_CODE_OK)
	expectCount("after the retry", 0)
	testutil.RequireValue(t, "whether the schedule has a marker", strings.ContainsRune(f.listKinds(), rune(record.KindSchedule)), false)
}

func TestStuckEffectsAreReportedUntilTheyAreDelivered(t *testing.T) {
	f := newFixture(t)
	expectCount := f.trackReports(stuck.Effects)
	f.addWorker(1)
	f.runCall("a", &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{Sink: "sink"}}})
	for index := range stuck.MinFailureCount {
		expectCount(fmt.Sprintf("after %d failures", index), 0)
		f.finishDelivery(f.deliveries[index], 0)
	}
	expectCount("after the failures", 1)
	f.failOver(true)
	expectCount("after a failover without a further failure", 1)
	testutil.RequireEqual(t, f.formatList(&keelsonv1.ListRequest{Stuck: true}), "a RUNNING FAILING_EFFECTS sink")
	f.finishDelivery(f.deliveries[len(f.deliveries)-1], 1)
	expectCount("after the delivery", 0)
	f.advanceTime(time.Hour)
	f.expectIdle()
}

func TestFirstFailuresOfManyOutboxesAreReported(t *testing.T) {
	f := newFixture(t)
	expectCount := f.trackReports(stuck.Effects)
	f.addWorker(1)
	for index := range dispatch.MaxPoolFailures + 1 {
		f.runCall(fmt.Sprint(index), &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{Sink: "sink"}}})
	}
	for index := range dispatch.MaxPoolFailures + 1 {
		f.finishDelivery(f.deliveries[index], 0)
	}
	expectCount("after one failure of each outbox", 1)
}

func TestDeletedWorkflowHasNoLagAndNeedsNoWorker(t *testing.T) {
	for _, delayBeforeDeletion := range []time.Duration{0, time.Hour} {
		f := newFixture(t)
		f.addWorker(1)
		f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("t", 10*time.Second)}})
		f.service.RemoveWorker(1)
		f.submitRequest(makeSend("a", ""))
		f.advanceTime(delayBeforeDeletion)
		testutil.RequireValue(t, "the lag before the deletion", f.service.GetStats().ScheduleLag, delayBeforeDeletion)
		if delayBeforeDeletion > 0 {
			testutil.RequireEqual(t, f.formatList(&keelsonv1.ListRequest{Stuck: true}), "a RUNNING NO_WORKER, a RUNNING NO_WORKER")
		}
		f.deleteWorkflow("a")
		f.advanceTime(time.Minute)
		testutil.RequireValue(t, "the lag after the deletion", f.service.GetStats().ScheduleLag, 0)
		f.expectIdle()
	}
}

func TestDeletedWorkflowWithDeadLettersIsListedAsDeleted(t *testing.T) {
	f := newFixture(t)
	f.submitRequest(makeSend("a", ""))
	f.deleteWorkflow("a")
	testutil.RequireEqual(t, f.describeWorkflow("a").Status, record.StatusDeleted)
	testutil.RequireEqual(t, f.formatList(&keelsonv1.ListRequest{}), "a DELETED")
	testutil.RequireEqual(t, f.formatList(&keelsonv1.ListRequest{Stuck: true}), "a DELETED DEAD_LETTERS")
	f.expectCode(f.submitRequest(makeSend("a", "")), wire.Code_CODE_OK)
	testutil.RequireEqual(t, f.formatList(&keelsonv1.ListRequest{Stuck: true}), "a RUNNING DEAD_LETTERS")
	f.expectCode(f.deleteDeadLetters(f.describeWorkflow("a").DeadLetters[0].Id), wire.Code_CODE_OK)
	testutil.RequireEqual(t, f.formatList(&keelsonv1.ListRequest{Stuck: true}), "")
	testutil.RequireEqual(t, f.formatList(&keelsonv1.ListRequest{}), "a RUNNING")
}

func TestDeadLettersOfVersion2AreListed(t *testing.T) {
	f := newFixture(t)
	f.submitRequest(makeSend("a", ""))
	f.submitRequest(makeSend("b", ""))
	f.deleteWorkflow("b")
	f.convertListingToFormat2()
	testutil.RequireEqual(t, f.formatList(&keelsonv1.ListRequest{Stuck: true}), "b DELETED DEAD_LETTERS")
}

// controlReadCounter counts the reads of control records.
type controlReadCounter struct {
	partition.Primary
	count int
}

func (c *controlReadCounter) TryGet(key []byte, summarize partition.Summarizer) (value []byte, found, isLoaded bool) {
	if keys.Kind(key[keys.MeasurePrefix(key)-1]) == record.KindControl {
		c.count++
	}
	return c.Primary.TryGet(key, summarize)
}

func TestStuckListReadsNoHealthyWorkflow(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("running", makeState("1"))
	f.completeWorkflow("completed")
	f.failOver(true)
	counter := &controlReadCounter{Primary: f.primary}
	f.getRecords().Primary = counter
	testutil.RequireValue(t, "the list", f.formatList(&keelsonv1.ListRequest{Stuck: true}), "")
	testutil.RequireValue(t, "the reads of control records", counter.count, 0)
}

func TestPausedTableReportsPendingWork(t *testing.T) {
	for name, addWork := range map[string]func(f *fixture) *reply{
		"effect": func(f *fixture) *reply {
			return f.runCall("a", &keelsonv1.TaskResult{Effects: []*keelsonv1.Effect{{Sink: "sink"}}})
		},
		"timer": func(f *fixture) *reply {
			return f.runCall("a", &keelsonv1.TaskResult{Timers: []*keelsonv1.TimerChange{f.makeTimer("timer", time.Second)}})
		},
		"message": func(f *fixture) *reply { return f.submitRequest(makeSend("a", "message")) },
		"resident": func(f *fixture) *reply {
			return f.invokeMethod(MethodStartResident, &wire.StartResidentRequest{Type: residentType, Id: "resident"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			expectCount := f.trackReports(stuck.Paused)
			f.addWorker(1, addResidentType)
			f.changeSettings(&keelsonv1.TableSettings{WorkflowsPaused: true})
			f.expectCode(f.runCall("a", makeState("1")), wire.Code_CODE_OK)
			testutil.RequireValue(t, "whether the description says paused", f.describeWorkflow("a").Paused, true)
			expectCount("without pending work", 0)
			f.expectCode(addWork(f), wire.Code_CODE_OK)
			expectCount("with pending work", 1)
			f.changeSettings(&keelsonv1.TableSettings{WorkflowsPaused: true})
			expectCount("under the next primary", 1)
			f.changeSettings(nil)
			expectCount("after the resumption", 0)
		})
	}
}
