package activation

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// putHistory appends the history record of a step that changes something, if the table has a retention. messages holds the
// outbox records of result.Effects. The step's call must not have been answered.
func (t *task) putHistory(batch *partition.Batch, result *keelsonv1.TaskResult, messages []wire.StoredMessage) {
	w, engine := t.instance, t.instance.table.engine
	retention := w.Partition.GetHistoryRetention()
	if retention == 0 {
		return
	}
	stepTime, step := time.UnixMicro(int64(t.clocks.Time)), &engine.historyStep
	engine.historyTime = timestamppb.Timestamp{Seconds: stepTime.Unix(), Nanos: int32(stepTime.Nanosecond())}
	*step = keelsonv1.HistoryStep{
		StepNumber: t.stepCount + 1, Time: &engine.historyTime, Method: t.method, ActivationNumber: t.number,
		Completes: result.Disposition == keelsonv1.Disposition_DISPOSITION_COMPLETE,
		Deletes:   result.Disposition == keelsonv1.Disposition_DISPOSITION_DELETE,
	}
	input := t.describeCause(step)
	step.Input, step.InputBytes = input[:min(len(input), record.MaxHistoryInputBytes)], uint32(len(input))
	for index, effect := range result.Effects {
		listed := &keelsonv1.HistoryEffect{
			Sink: effect.Sink, IdempotencyKey: record.FormatEffectKey(effect, &messages[index]), IsRequest: effect.ReplyTarget != nil,
		}
		if effect.Sink == "" { // These fields of any other effect are ignored, and so are not validated.
			listed.WorkflowType, listed.WorkflowId, listed.Method = effect.WorkflowType, effect.WorkflowId, effect.Method
		}
		step.Effects = append(step.Effects, listed)
	}
	for index, change := range result.Timers {
		if !change.Cancel && isLastChange(result.Timers, index) && result.Disposition == keelsonv1.Disposition_DISPOSITION_CONTINUE {
			step.TimerNames = append(step.TimerNames, change.Name)
		}
	}
	w.PutHistory(batch, step, t.clocks.LifetimeStart+retention)
	step.Reset()
}

// describeCause sets the fields of step that tell why it has run, and returns its input.
func (t *task) describeCause(step *keelsonv1.HistoryStep) (input []byte) {
	switch {
	case t.isClientCall():
		step.Cause, step.RequestId = keelsonv1.StepCause_STEP_CAUSE_CALL, t.call.operation.RequestID
		return t.call.input
	case t.call != nil:
		step.Cause = keelsonv1.StepCause_STEP_CAUSE_RESIDENT
		return nil
	case t.reply != nil:
		step.Cause, step.Reply = keelsonv1.StepCause_STEP_CAUSE_REPLY, t.reply
	case t.timer.Name != "" && !record.IsDelayedMessage(t.timer.Name):
		step.Cause, step.TimerName = keelsonv1.StepCause_STEP_CAUSE_TIMER, t.timer.Name
	default:
		step.Cause, step.RequestId = keelsonv1.StepCause_STEP_CAUSE_MESSAGE, t.message.RequestId
		step.SenderType, step.SenderId = t.message.SenderType, t.message.SenderId
	}
	return t.message.Payload
}
