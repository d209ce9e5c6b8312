package freight

import (
	"errors"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/workflow"
)

const addShipmentMethod = "add_shipment"

// The methods of a container.
var (
	// SumCharges asks up to 1,000 shipments for their billed amounts.
	SumCharges = workflow.NewMethod[Manifest, Total](ContainerType, "sum_charges")
	// GetTotal changes nothing.
	GetTotal = workflow.NewMethod[struct{}, Total](ContainerType, "get")
)

// Manifest is the input of SumCharges.
type Manifest struct {
	ShipmentIDs []string `json:"shipment_ids"`
	TimeoutMs   uint32   `json:"timeout_ms"`
}

// Total is the state of a container, and the output of each of its methods. It is final once PendingCount is 0.
type Total struct {
	BilledCents   int64 `json:"billed_cents"`
	PendingCount  int   `json:"pending_count"`
	AnsweredCount int   `json:"answered_count"`
	// MissingIDs holds the shipments that have ended, have failed, or have not answered in time.
	MissingIDs []string `json:"missing_ids,omitempty"`
}

// NewContainerType returns the workflow type ContainerType in the namespace.
func (n Namespace) NewContainerType() *workflow.Type[Total] {
	name := n.Qualify(ContainerType)
	container := workflow.NewType[Total](name)
	workflow.Handle(container, SumCharges.ForType(name), n.requestCharges)
	workflow.HandleReply(container, addShipmentMethod, addShipment)
	workflow.HandleQuery(container, GetTotal.ForType(name), func(total Total, _ struct{}) (Total, error) { return total, nil })
	return container
}

func (n Namespace) requestCharges(step *workflow.Step[Total], manifest Manifest) (Total, error) {
	if step.State.PendingCount > 0 {
		return Total{}, fmt.Errorf("the container still awaits %d shipments", step.State.PendingCount)
	}
	if manifest.TimeoutMs == 0 {
		return Total{}, errors.New("timeout_ms is 0; it must be positive")
	}
	step.State = Total{PendingCount: len(manifest.ShipmentIDs)}
	request := workflow.Request{ReplyMethod: addShipmentMethod, Timeout: time.Duration(manifest.TimeoutMs) * time.Millisecond}
	for _, shipmentID := range manifest.ShipmentIDs {
		step.RequestWorkflow(shipmentID, Get.ForType(n.Qualify(ShipmentType)).With(struct{}{}), request)
	}
	return step.State, nil
}

func addShipment(step *workflow.Step[Total], reply workflow.Reply[Status]) error {
	step.State.PendingCount = reply.PendingCount
	if reply.Status == workflow.ReplyOK {
		step.State.AnsweredCount++
		step.State.BilledCents += reply.Output.BilledCents
	} else {
		step.State.MissingIDs = append(step.State.MissingIDs, reply.WorkflowID)
	}
	return nil
}
