// Package freight is an example application on the public SDK: shipments that record scans, bill charges exactly once
// and run payments, containers that await their shipments, and a resident component that feeds them a carrier's events.
package freight

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/dilworth-freight/keelson/workflow"
)

// Names of the workflow types and of the sinks.
const (
	ShipmentType  = "shipment"
	FeedType      = "carrier_feed"
	ContainerType = "container"
	BillingSink   = "billing"
	PaymentSink   = "payment"
)

// The methods of a shipment.
var (
	// Scan records an event.
	Scan = workflow.NewMethod[Event, Status](ShipmentType, "scan")
	// Charge emits one effect to BillingSink.
	Charge = workflow.NewMethod[Amount, Status](ShipmentType, "charge")
	// Invoice sets a timer that charges.
	Invoice = workflow.NewMethod[InvoiceTerms, Status](ShipmentType, "invoice")
	// Pay asks PaymentSink for an authorization. Its reply is a further step.
	Pay = workflow.NewMethod[PaymentTerms, Status](ShipmentType, "pay")
	// Get changes nothing.
	Get = workflow.NewMethod[struct{}, Status](ShipmentType, "get")
)

// Status is the state of a shipment, and the output of each of its methods.
type Status struct {
	Step        uint64 `json:"step"`
	BilledCents int64  `json:"billed_cents"`
	// Payment follows the latest step that has requested a payment, or has handled the reply to one.
	Payment PaymentStatus `json:"payment,omitempty"`
}

// Event is the input of Scan.
type Event struct {
	Location string `json:"location,omitempty"`
}

// Amount is the input of Charge, and the payload of its effect.
type Amount struct {
	Cents int64 `json:"cents"`
}

// InvoiceTerms is the input of Invoice.
type InvoiceTerms struct {
	Cents int64 `json:"cents"`
	// DelayMs is the time until the charge.
	DelayMs uint32 `json:"delay_ms,omitempty"`
}

// NewShipmentType returns the workflow type ShipmentType.
func NewShipmentType() *workflow.Type[Status] { return DevNamespace.NewShipmentType() }

// NewShipmentType returns the workflow type ShipmentType in the namespace.
func (n Namespace) NewShipmentType() *workflow.Type[Status] {
	name := n.Qualify(ShipmentType)
	shipment := workflow.NewType[Status](name)
	workflow.Handle(shipment, Scan.ForType(name), recordScan)
	workflow.Handle(shipment, Charge.ForType(name), n.chargeAmount)
	workflow.Handle(shipment, Invoice.ForType(name), n.scheduleCharge)
	workflow.Handle(shipment, Pay.ForType(name), n.requestPayment)
	workflow.HandleReply(shipment, finishPaymentMethod, finishPayment)
	workflow.HandleQuery(shipment, Get.ForType(name), func(status Status, _ struct{}) (Status, error) { return status, nil })
	return shipment
}

// recordScan counts the scan. If it has a location, it also stores an item, which `keelson scan SHIPMENT` shows.
func recordScan(step *workflow.Step[Status], event Event) (Status, error) {
	step.State.Step++
	if event.Location != "" {
		value, err := json.Marshal(event)
		if err != nil {
			return Status{}, err
		}
		step.PutItem(fmt.Sprintf("scan/%010d", step.State.Step), value)
	}
	return step.State, nil
}

func validateCents(cents int64, status Status) error {
	if limit := math.MaxInt64 - status.BilledCents; cents <= 0 || cents > limit {
		return fmt.Errorf("cents is %d; it must be between 1 and %d", cents, limit)
	}
	return nil
}

func (n Namespace) chargeAmount(step *workflow.Step[Status], amount Amount) (Status, error) {
	if err := validateCents(amount.Cents, step.State); err != nil {
		return Status{}, err
	}
	step.State.Step++
	step.State.BilledCents += amount.Cents
	step.Emit(n.Qualify(BillingSink), amount)
	return step.State, nil
}

func (n Namespace) scheduleCharge(step *workflow.Step[Status], terms InvoiceTerms) (Status, error) {
	if err := validateCents(terms.Cents, step.State); err != nil {
		return Status{}, err
	}
	step.State.Step++
	charge := Charge.ForType(n.Qualify(ShipmentType)).With(Amount{terms.Cents})
	step.SetTimer(fmt.Sprintf("invoice-%d", step.State.Step), time.Duration(terms.DelayMs)*time.Millisecond, charge)
	return step.State, nil
}
