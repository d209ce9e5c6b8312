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

// workflowRetention is a setting of resizedTable.
const workflowRetention = 2 * time.Second

// checkRetention cancels a workflow, and requires that it is deleted after its retention and not before. Its item and
// its request ID must stay, and its ID must then be free.
func (f *fixture) checkRetention(l *load, _ *rand.Rand) {
	table, workflowID := f.client.SelectTable(resizedTable), fmt.Sprint(l.prefix, "retained-", l.operationID.Add(1))
	callWorkflow := func(requestID string) (state accountState) {
		f.retryUntilSuccess("workflow "+workflowID+" runs a step", func(ctx context.Context) error {
			message := client.Message{Type: accountType, ID: workflowID, Method: applyMethod, Input: encodeJSON(command{}), RequestID: requestID}
			called, err := table.Call(ctx, message)
			state = decodeJSON[accountState](called.Output)
			return err
		})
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
