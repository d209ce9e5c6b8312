package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The steps family checks the history of each shipment: one record for each committed step, with the key of its delivery. Its
// fault shortens the retention, so that records expire during the run.
var _ = registerFamily(family{name: "steps", setUp: setUpSteps, faults: []fault{{"history retention shortened", 1, shortenHistory}}})

const (
	shortHistoryRetention   = time.Second
	defaultHistoryRetention = 7 * 24 * time.Hour
)

type stepOracle struct {
	// shorteningTime is the true time of the first attempt to shorten the retention, or the zero value.
	shorteningTime time.Time
	// committed holds the encoded records of each workflow ID, in commit order.
	committed map[string][][]byte
}

func setUpSteps(w *world) {
	o := getState[stepOracle](w)
	o.committed = map[string][][]byte{}
	w.hooks.onCommit.subscribe(o.observeCommit)
	w.hooks.onFinalCheck.subscribe(o.checkHistories)
}

func (o *stepOracle) observeCommit(event commitEvent) {
	for mutation := range event.batch.IterateMutations() {
		if mutation.Operation == partition.OperationPut && findKind(mutation.Key) == keys.KindHistory {
			workflowID, _ := keys.FindPartitionKey(mutation.Key)
			_, value := partition.DecodeItem(mutation.Value)
			o.committed[workflowID] = append(o.committed[workflowID], slices.Clone(value))
		}
	}
}

// restoreExpiredSteps returns steps with the committed records before them that long outages have made expire.
func (o *stepOracle) restoreExpiredSteps(w *world, workflowID string, steps []*keelsonv1.HistoryStep) []*keelsonv1.HistoryStep {
	var expired []*keelsonv1.HistoryStep
	for _, encoded := range o.committed[workflowID] {
		step := &keelsonv1.HistoryStep{}
		record.DecodeRecord(encoded, step)
		age := time.UnixMicro(int64(w.getTrueTime())).Sub(step.Time.AsTime())
		if age+expiryTolerance >= defaultHistoryRetention && (len(steps) == 0 || step.StepNumber < steps[0].StepNumber) {
			w.counters["path: history expired in long outages"]++
			expired = append(expired, step)
		}
	}
	return append(expired, steps...)
}

func shortenHistory(i *injector) bool {
	w, o := i.world, getState[stepOracle](i.world)
	if len(w.workers) == 0 || !o.shorteningTime.IsZero() {
		return false
	}
	o.shorteningTime = time.UnixMicro(int64(w.getTrueTime()))
	w.operator.callAdmin("UpdateTable", &keelsonv1.UpdateTableRequest{
		Fields: []string{"history_retention"}, SkipWait: true,
		Settings: &keelsonv1.TableSettings{HistoryRetention: durationpb.New(shortHistoryRetention)},
	}, nil)
	return true
}

// readUntilSuccess returns nil after a violation.
func readUntilSuccess(w *world, workflowID string, makeRequest func() *wire.Request) (response *wire.Response) {
	for deadline := w.now + quiescenceTimeout; !isSuccess(response); w.runFor(time.Millisecond) {
		if w.now > deadline {
			w.reportViolation("liveness: the workflow %q of the healed cluster has the response {%v}", workflowID, response)
			return nil
		}
		isFinished := false
		w.callKey(workflowID, makeRequest(), func(result *wire.Response, _ bool) { response, isFinished = result, true })
		w.runUntil(noDeadline, func() bool { return isFinished })
	}
	return response
}

func readHistory(w *world, workflowID string) (steps []*keelsonv1.HistoryStep, isRecording bool) {
	request := &keelsonv1.GetHistoryRequest{Type: shipmentType, Id: workflowID, Limit: 20, Reverse: w.drawChance(0.5)}
	for more := true; more; more = request.PageToken != "" {
		page := &keelsonv1.GetHistoryResponse{}
		mustSucceed(page.UnmarshalVT(readUntilSuccess(w, workflowID, func() *wire.Request {
			return &wire.Request{Workflow: &wire.Invocation{Method: workflowcore.MethodGetHistory, Body: mustMarshal(request)}}
		}).GetBody()))
		steps, isRecording, request.PageToken = append(steps, page.Steps...), page.IsRecording, page.NextPageToken
	}
	if request.Reverse {
		slices.Reverse(steps)
	}
	return steps, isRecording
}

func (o *stepOracle) checkHistories(w *world) {
	for _, key := range w.workload.workflows {
		if w.historyOracle.isTouchedByLoss(key.name, 0) || w.historyOracle.isKeyUnrecoverable(key.name) {
			continue
		}
		state := decodeShipment(readUntilSuccess(w, key.name, func() *wire.Request {
			return &wire.Request{Call: &keelsonv1.CallRequest{Type: shipmentType, Id: key.name, Method: methodGet}}
		}).GetCall().GetOutput())
		steps, isRecording := readHistory(w, key.name)
		o.checkRecords(w, key.name, steps)
		// A table of an earlier cluster version gets its retention later, if at all.
		if isRecording && w.creationVersion == 0 && !getState[clockFaults](w).hasWrongClock {
			o.checkCompleteness(w, key.name, state, o.restoreExpiredSteps(w, key.name, steps))
		}
	}
}

// checkRecords compares the records that exist with the deliveries. An amount identifies its charge.
func (o *stepOracle) checkRecords(w *world, workflowID string, steps []*keelsonv1.HistoryStep) {
	for index, step := range steps {
		w.counters["path: history record checked"]++
		if len(step.Effects) != 1 || step.Method != methodCharge || index > 0 && step.StepNumber <= steps[index-1].StepNumber {
			w.reportViolation("wrong history: workflow %q has the records %v", workflowID, steps)
			return
		}
		cents, effectKey := int64(binary.BigEndian.Uint64(step.Input)), step.Effects[0].IdempotencyKey
		for _, delivery := range w.history.Deliveries {
			isForwardedAgain := w.historyOracle.forwardCounts[cents] > 1
			if delivery.WorkflowID == workflowID && (delivery.Cents == cents) != (delivery.IdempotencyKey == effectKey) && !isForwardedAgain {
				w.reportViolation("wrong history: the record {%v} contradicts the delivery %+v", step, delivery)
			}
		}
	}
}

// checkCompleteness takes a state that was read before steps. Only the steps after the shortening may be missing.
func (o *stepOracle) checkCompleteness(w *world, workflowID string, state shipment, steps []*keelsonv1.HistoryStep) {
	var count, billedCents uint64
	for _, step := range steps {
		if step.StepNumber == count+1 && count < state.stepCount {
			count, billedCents = count+1, billedCents+binary.BigEndian.Uint64(step.Input)
		}
	}
	switch {
	case count == state.stepCount && billedCents == state.billedCents:
	case count < state.stepCount && !o.shorteningTime.IsZero() && !slices.ContainsFunc(steps[count:], func(step *keelsonv1.HistoryStep) bool {
		return step.Time.AsTime().Add(deadlineTolerance).Before(o.shorteningTime)
	}):
		w.counters["path: history expired"]++
	default:
		w.reportViolation("incomplete history: workflow %q has the state %+v and the records %v", workflowID, state, steps)
	}
}
