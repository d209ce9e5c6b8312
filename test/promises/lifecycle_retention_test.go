package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// These are settings of resizedTable. A record of the history can outlast its workflow, or expire before its deletion.
const (
	workflowRetention = 2 * time.Second
	historyRetention  = 3 * time.Second
)

// historyRead is a read of a history whose steps are Calls.
type historyRead struct {
	interval
	Key string
	// Calls is by request ID, as is IsPresent.
	Calls     map[string]interval
	IsPresent map[string]bool
}

// checkHistoryRetention requires that a record stays for historyRetention, also if its workflow is deleted, and no longer.
func (v violations) checkHistoryRetention(read *historyRead) {
	for requestID, call := range read.Calls {
		isPresent := read.IsPresent[requestID]
		if isPresent && read.Start > call.End+historyRetention+timeoutTolerance || !isPresent && read.End < call.Start+historyRetention-clockTolerance {
			v.addViolation(promiseHistory, &keyHistory{Key: read.Key}, "the read is %+v, with a retention of %v", *read, historyRetention)
		}
	}
}

func (f *fixture) readRetainedHistory(l *load, read *historyRead) {
	if f.retryUntilSuccess("the history of workflow "+read.Key+" is read", func(ctx context.Context) error {
		read.Start = readMonotonicClock()
		entries, err := f.readHistory(ctx, &keyHistory{Table: resizedTable, Key: read.Key, WorkflowType: accountType}, 0)
		read.End = readMonotonicClock()
		for _, entry := range entries {
			read.IsPresent[entry.RequestID] = true
		}
		return err
	}) {
		l.record.HistoryReads = append(l.record.HistoryReads, read)
	}
}

// checkRetention cancels a workflow, and requires that it is deleted after its retention and not before. Its item and
// its request ID must stay, and its ID must then be free.
func (f *fixture) checkRetention(l *load, random *rand.Rand) {
	table, workflowID := f.client.SelectTable(resizedTable), fmt.Sprint(l.prefix, "retained-", l.operationID.Add(1))
	read := &historyRead{Key: workflowID, Calls: map[string]interval{}, IsPresent: map[string]bool{}}
	callWorkflow := func(requestID string) (state accountState) {
		start := readMonotonicClock()
		f.retryUntilSuccess("workflow "+workflowID+" runs a step", func(ctx context.Context) error {
			message := client.Message{Type: accountType, ID: workflowID, Method: applyMethod, Input: encodeJSON(command{}), RequestID: requestID}
			called, err := table.Call(ctx, message)
			state = decodeJSON[accountState](called.Output)
			return err
		})
		if _, isRepeat := read.Calls[requestID]; !isRepeat {
			read.Calls[requestID] = interval{start, readMonotonicClock()}
		}
		return state
	}
	first := callWorkflow("first")
	cancelStart := readMonotonicClock()
	f.retryUntilSuccess("workflow "+workflowID+" is cancelled", func(ctx context.Context) error {
		if _, err := table.CancelWorkflow(ctx, &keelsonv1.CancelRequest{Type: accountType, Id: workflowID}); !errors.Is(err, client.ErrNotFound) {
			return err
		}
		return nil
	})
	f.retryUntilSuccess("workflow "+workflowID+" is deleted", func(ctx context.Context) error {
		description, err := table.DescribeWorkflow(ctx, &keelsonv1.DescribeRequest{Type: accountType, Id: workflowID})
		if errors.Is(err, client.ErrNotFound) {
			return nil
		}
		return errors.Join(err, fmt.Errorf("it is {%v}", description))
	})
	deletionDelay := readMonotonicClock() - cancelStart
	repeated, second := callWorkflow("first"), callWorkflow("second")
	sleepRandomly(random, historyRetention/2)
	f.readRetainedHistory(l, read)
	var stepItem client.Item
	if f.retryUntilSuccess("the item of workflow "+workflowID+" is read", func(ctx context.Context) (err error) {
		stepItem, err = table.Get(ctx, workflowID, stepPrefix+first.Nonce)
		return err
	}) && (deletionDelay < workflowRetention-clockTolerance || repeated != first || second.StepCount != 1 || !stepItem.Exists()) {
		f.t.Errorf("workflow %s was deleted after %v; its call returned %+v and then %+v, the next call %+v, and its item has version %d",
			workflowID, deletionDelay, first, repeated, second, stepItem.Version)
	}
	l.deletedWorkflowCount.Add(1)
}
