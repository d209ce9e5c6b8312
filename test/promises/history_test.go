package promises

import (
	"cmp"
	"context"
	"math/rand/v2"
	"reflect"
	"slices"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// historyEntry is a comparable form of keelsonv1.HistoryStep.
type historyEntry struct {
	Number                         int
	PartitionTime                  int64
	ActivationNumber               uint64
	Cause                          keelsonv1.StepCause
	Method                         string
	RequestID, SenderID, TimerName string `json:",omitempty"`
	// Command is the input, or has the reply without its PendingCount.
	Command    command
	Effects    []historyEffect
	TimerNames []string `json:",omitempty"`
	Completes  bool     `json:",omitempty"`
}

type historyEffect struct {
	Sink, IdempotencyKey, WorkflowID string `json:",omitempty"`
	IsRequest                        bool   `json:",omitempty"`
}

func convertHistoryStep(step *keelsonv1.HistoryStep) historyEntry {
	entry := historyEntry{
		Number: int(step.StepNumber), PartitionTime: step.Time.AsTime().UnixMicro(), ActivationNumber: step.ActivationNumber,
		Cause: step.Cause, Method: step.Method, RequestID: step.RequestId, SenderID: step.SenderId, TimerName: step.TimerName,
		Command: decodeJSON[command](step.Input), TimerNames: step.TimerNames, Completes: step.Completes,
	}
	if stored := step.Reply; stored != nil {
		entry.Command = command{Reply: &reply{
			Status: stored.Status, Output: decodeJSON[accountState](step.Input), Error: stored.Error, Name: stored.Name,
			IdempotencyKey: stored.IdempotencyKey, Sink: stored.Sink, WorkflowType: stored.WorkflowType, WorkflowID: stored.WorkflowId,
		}}
	}
	for _, effect := range step.Effects {
		entry.Effects = append(entry.Effects, historyEffect{effect.Sink, effect.IdempotencyKey, effect.WorkflowId, effect.IsRequest})
	}
	return entry
}

// readHistory reads in a random direction.
func (f *fixture) readHistory(ctx context.Context, key *keyHistory, pageLimit uint32) ([]historyEntry, error) {
	return f.readHistoryPages(ctx, key, pageLimit, rand.IntN(2) == 0)
}

// readHistoryPages reads all pages of the history of key, and returns an ascending slice that is not nil.
func (f *fixture) readHistoryPages(ctx context.Context, key *keyHistory, pageLimit uint32, isReverse bool) ([]historyEntry, error) {
	entries := []historyEntry{}
	request := &keelsonv1.GetHistoryRequest{Table: key.Table, Type: key.WorkflowType, Id: key.Key, Limit: pageLimit, Reverse: isReverse}
	for {
		page, err := f.client.GetWorkflowHistory(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, step := range page.Steps {
			entries = append(entries, convertHistoryStep(step))
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			break
		}
	}
	if request.Reverse {
		slices.Reverse(entries)
	}
	return entries, nil
}

func (f *fixture) readHistories(recorded *roundRecord) (err error) {
	const pageLimit = 300
	for _, key := range recorded.Keys {
		if key.WorkflowType != "" && err == nil {
			key.History, err = f.readHistory(f.t.Context(), key, pageLimit)
		}
	}
	return err
}

// historyModel derives the history from the steps' items, the clients' operations and the sinks' deliveries.
type historyModel struct {
	// keys holds the idempotency keys by sink and by the event's nonce or charge. workflowIDs is by a step's nonce.
	keys        map[[2]string]string
	workflowIDs map[string]string
	operations  map[string]*operation
}

func newHistoryModel(recorded *roundRecord, stepsByKey map[*keyHistory][]committedStep) *historyModel {
	model := &historyModel{keys: map[[2]string]string{}, workflowIDs: map[string]string{}, operations: map[string]*operation{}}
	for _, event := range recorded.WorkerEvents {
		if event.Charge != "" {
			model.keys[[2]string{chargeSinkName, event.Charge}] = event.IdempotencyKey
		} else if event.IdempotencyKey != "" && event.AttemptNonce == "" {
			model.keys[[2]string{sinkName, event.Nonce}] = event.IdempotencyKey
		}
	}
	for key, steps := range stepsByKey {
		for _, step := range steps {
			if model.workflowIDs[step.Nonce] = key.Key; step.Command.Reply != nil {
				model.keys[[2]string{replySinkName, step.Command.Reply.Name}] = step.Command.Reply.IdempotencyKey
			}
		}
		for _, current := range key.Operations {
			model.operations[current.ID] = current
		}
	}
	return model
}

// predictEntry takes from actual what the record lacks: a request ID of a transport, an undone sender, and the key of a
// charge that the source of a restored table has delivered during the backup.
func (m *historyModel) predictEntry(step committedStep, actual historyEntry) historyEntry {
	input := step.Command
	entry := historyEntry{
		Number: step.Number, PartitionTime: step.PartitionTime, ActivationNumber: step.ActivationNumber,
		Cause: keelsonv1.StepCause_STEP_CAUSE_MESSAGE, Method: applyMethod, Command: input,
		Effects: []historyEffect{{Sink: sinkName, IdempotencyKey: m.keys[[2]string{sinkName, step.Nonce}]}},
	}
	if step.HasMillisecondTime {
		entry.PartitionTime += actual.PartitionTime % 1000
	}
	switch sent := m.operations[input.ID]; {
	case input.Reply != nil:
		received := *input.Reply
		received.PendingCount = 0
		entry.Cause, entry.Method, entry.Command.Reply = keelsonv1.StepCause_STEP_CAUSE_REPLY, replyMethod, &received
	case input.FiredTimer != "":
		entry.Cause, entry.TimerName = keelsonv1.StepCause_STEP_CAUSE_TIMER, input.FiredTimer
	case input.Sender != "" || input.RequestNonce != "":
		entry.SenderID = cmp.Or(input.Sender, m.workflowIDs[input.RequestNonce], actual.SenderID)
	case sent == nil:
		entry.Cause, entry.Method = keelsonv1.StepCause_STEP_CAUSE_RESIDENT, ""
	default:
		if entry.RequestID = cmp.Or(sent.Request.RequestID, actual.RequestID); sent.Method == methodCall {
			entry.Cause = keelsonv1.StepCause_STEP_CAUSE_CALL
		}
	}
	if charge := describeCharge(input); charge != "" && len(actual.Effects) > 1 {
		idempotencyKey := cmp.Or(m.keys[[2]string{chargeSinkName, charge}], actual.Effects[1].IdempotencyKey)
		entry.Effects = append(entry.Effects, historyEffect{Sink: chargeSinkName, IdempotencyKey: idempotencyKey})
	} else if charge != "" {
		entry.Effects = append(entry.Effects, historyEffect{Sink: chargeSinkName})
	}
	if input.Receiver != "" {
		entry.Effects = append(entry.Effects, historyEffect{WorkflowID: input.Receiver})
	}
	if plan := input.Request; plan != nil {
		effect := historyEffect{IdempotencyKey: m.keys[[2]string{replySinkName, step.Nonce}], WorkflowID: plan.Receiver, IsRequest: true}
		if plan.Receiver == "" {
			effect.Sink = replySinkName
		}
		entry.Effects = append(entry.Effects, effect)
	}
	if input.TimerDelay > 0 {
		entry.TimerNames = []string{input.Timer}
	}
	return entry
}

// checkHistories requires exactly one record for each committed step, and one for the return of a Run function.
func (v violations) checkHistories(recorded *roundRecord, stepsByKey map[*keyHistory][]committedStep) {
	model := newHistoryModel(recorded, stepsByKey)
	for key, steps := range stepsByKey {
		entries := key.History
		if entries == nil {
			continue
		}
		if key.WorkflowType == residentType && len(entries) > 0 && entries[len(entries)-1].Completes {
			entries = entries[:len(entries)-1]
		}
		if len(entries) != len(steps) {
			v.addViolation(promiseHistory, key, "the history has %d records for %d steps", len(entries), len(steps))
		}
		for index, actual := range entries[:min(len(entries), len(steps))] {
			if expected := model.predictEntry(steps[index], actual); !reflect.DeepEqual(actual, expected) {
				v.addViolation(promiseHistory, key, "the history has %s, expected %s", encodeJSON(actual), encodeJSON(expected))
				break
			}
		}
	}
}
