package freight_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/workflow"
	"github.com/dilworth-freight/keelson/workflow/workflowtest"
)

func expectStatus(t *testing.T, harness *workflowtest.Harness, expected freight.Status) {
	t.Helper()
	if status, err := freight.Get.Call(t.Context(), harness, "shipment-1", struct{}{}); err != nil || status != expected {
		t.Fatalf("the status is %+v (error: %v), expected %+v", status, err, expected)
	}
}

func TestInvoiceChargesOnceWhenDue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "billing.jsonl")
	ledger, err := freight.OpenLedger(path)
	if err != nil {
		t.Fatal(err)
	}
	defer ledger.Close()
	worker := workflow.NewWorker(workflow.Config{})
	worker.Register(freight.NewShipmentType())
	worker.RegisterSink(freight.BillingSink, ledger.Record)
	harness := workflowtest.Start(t, worker)

	if _, err := freight.Charge.Call(t.Context(), harness, "shipment-1", freight.Amount{Cents: -1}); !errors.Is(err, client.ErrHandlerFailed) {
		t.Fatalf("a negative charge returned %v, expected a handler error", err)
	}
	for range 2 {
		terms := freight.InvoiceTerms{Cents: 500, DelayMs: 60_000}
		if _, err := freight.Invoice.Call(t.Context(), harness, "shipment-1", terms, workflow.WithRequestID("invoice-1")); err != nil {
			t.Fatal(err)
		}
	}
	harness.Advance(59 * time.Second)
	expectStatus(t, harness, freight.Status{Step: 1})
	harness.FailOver()
	harness.Advance(time.Hour)
	expectStatus(t, harness, freight.Status{Step: 2, BilledCents: 500})

	var entry freight.LedgerEntry
	content, err := os.ReadFile(path)
	if err := errors.Join(err, json.Unmarshal(content, &entry)); err != nil || entry.IdempotencyKey == "" || entry.WorkflowID != "shipment-1" || entry.Cents != 500 {
		t.Fatalf("the ledger is %q (error: %v), expected one charge of 500 cents", content, err)
	}
}

func TestFeedScansEachLineOnce(t *testing.T) {
	const lineCount = 1000
	path := filepath.Join(t.TempDir(), freight.FeedFileName)
	lines := bytes.Repeat([]byte(`{"shipment_id":"shipment-1","location":"Duluth"}`+"\r\n"), lineCount)
	if err := os.WriteFile(path, []byte("\ufeff"+string(lines)+"malformed\n{\"shipment_id\":\"incomplete"), 0o600); err != nil {
		t.Fatal(err)
	}
	worker := workflow.NewWorker(workflow.Config{})
	worker.Register(freight.NewShipmentType(), freight.DevNamespace.NewFeedType(path))
	harness := workflowtest.Start(t, worker)
	harness.FailOver()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(time.Millisecond) {
		if state := harness.Describe(freight.FeedType, freight.FeedID).State; bytes.Contains(state, []byte(`"malformed_count":1`)) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the feed's state is %s, expected one malformed line", state)
		}
	}
	harness.Settle()
	expectStatus(t, harness, freight.Status{Step: lineCount})
	if item := harness.GetItem("shipment-1", "scan/0000001000"); string(item.Value) != `{"location":"Duluth"}` {
		t.Fatalf("the last scan is %q", item.Value)
	}
}

func TestPaymentEndsWithOneReply(t *testing.T) {
	const timeout = time.Hour
	for _, test := range []struct {
		cents    int64
		hasSink  bool
		expected freight.PaymentStatus
	}{
		{freight.MaxPaymentCents, true, freight.PaymentAuthorized},
		{freight.MaxPaymentCents + 1, true, freight.PaymentDeclined},
		{1, false, freight.PaymentTimedOut},
	} {
		t.Run(string(test.expected), func(t *testing.T) {
			worker := workflow.NewWorker(workflow.Config{})
			if worker.Register(freight.NewShipmentType()); test.hasSink {
				workflow.RegisterReplySink(worker, freight.PaymentSink, freight.AuthorizePayment)
			}
			harness := workflowtest.Start(t, worker)
			terms := freight.PaymentTerms{Cents: test.cents, TimeoutMs: uint32(timeout.Milliseconds())}
			if status, err := freight.Pay.Call(t.Context(), harness, "shipment-1", terms); err != nil || status.Payment != freight.PaymentPending {
				t.Fatalf("the status is %+v (error: %v), expected a pending payment", status, err)
			}
			harness.FailOver()
			harness.Advance(2 * timeout)
			expectStatus(t, harness, freight.Status{Step: 2, Payment: test.expected})
		})
	}
}

func TestContainerAwaitsItsShipments(t *testing.T) {
	const shipmentCount = 500
	worker := workflow.NewWorker(workflow.Config{})
	worker.Register(freight.NewShipmentType(), freight.DevNamespace.NewContainerType())
	harness := workflowtest.Start(t, worker)
	manifest := freight.Manifest{TimeoutMs: 60_000}
	for index := range shipmentCount {
		manifest.ShipmentIDs = append(manifest.ShipmentIDs, fmt.Sprint("shipment-", index))
		if _, err := freight.Charge.Call(t.Context(), harness, manifest.ShipmentIDs[index], freight.Amount{Cents: 2}); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := freight.SumCharges.Call(t.Context(), harness, "container-1", manifest); err != nil {
		t.Fatal(err)
	}
	harness.FailOver()
	harness.Advance(time.Second)
	expected := freight.Total{BilledCents: 2 * shipmentCount, AnsweredCount: shipmentCount}
	if total, err := freight.GetTotal.Call(t.Context(), harness, "container-1", struct{}{}); err != nil || !reflect.DeepEqual(total, expected) {
		t.Fatalf("the total is %+v (error: %v), expected %+v", total, err, expected)
	}
}
