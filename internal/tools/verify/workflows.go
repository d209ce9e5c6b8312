package verify

import (
	"encoding/json"
	"fmt"

	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// queryMethod is the method of a shipment that changes nothing.
const queryMethod = "get"

func (l *Load) getWorkflowType() string { return l.options.Namespace.Qualify(freight.ShipmentType) }

func (c *caller) invokeWorkflow(operation *checker.Operation, sequence int) {
	// The sequence number makes each amount unique, so that it identifies its charge in the ledger.
	charge := fmt.Appendf(nil, `{"cents":%d}`, sequence)
	requestID := c.chooseRequestID(sequence)
	switch percentile := c.random.IntN(100); {
	case percentile < 25:
		c.readWorkflow(operation)
	case percentile < 50:
		operation.Step = &checker.Step{}
		c.callWorkflow(operation, "scan", []byte(`{"location":"verify"}`), requestID)
	case percentile < 85:
		operation.Step = &checker.Step{Cents: int64(sequence)}
		c.callWorkflow(operation, "charge", charge, requestID)
	default:
		operation.Kind = checker.KindSend
		operation.Step = &checker.Step{Cents: int64(sequence)}
		executeOperation(c, operation, c.client.Send, &keelsonv1.SendRequest{
			Table: c.table.Name, Type: c.getWorkflowType(), Id: operation.Key, Method: "charge", Input: charge, RequestId: requestID,
		}, requestID)
	}
}

func (c *caller) readWorkflow(operation *checker.Operation) {
	operation.Step = &checker.Step{ReadOnly: true}
	c.callWorkflow(operation, queryMethod, nil, "")
}

func (c *caller) callWorkflow(operation *checker.Operation, method string, input []byte, requestID string) {
	operation.Kind = checker.KindCall
	response := executeOperation(c, operation, c.client.Call, &keelsonv1.CallRequest{
		Table: c.table.Name, Type: c.getWorkflowType(), Id: operation.Key, Method: method, Input: input, RequestId: requestID,
	}, requestID)
	if operation.Outcome != checker.OutcomeOK {
		return
	}
	var output struct {
		Step        uint64 `json:"step"`
		BilledCents int64  `json:"billed_cents"`
	}
	if err := json.Unmarshal(response.Output, &output); err != nil {
		operation.Outcome = checker.OutcomeUnknown
		c.recordFailure(operation, fmt.Errorf("parse output %q: %w", response.Output, err))
		return
	}
	step := operation.Step
	step.Number = output.Step
	step.BilledCents = output.BilledCents
	step.Activation = response.ActivationNumber
}
