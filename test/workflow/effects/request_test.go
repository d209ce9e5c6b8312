package effects_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/account"
	"github.com/dilworth-freight/keelson/workflow"
)

// unreachedTimeoutMs exceeds the duration of a test.
const unreachedTimeoutMs = 3_600_000

func startExample(t *testing.T) *account.Fixture {
	return account.Start(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 4, WorkerCount: 2}})
}

// formatHistory returns the number, method, request ID and effects of each step in the command's JSON.
func formatHistory(t *testing.T, f *account.Fixture, table, shipmentID string) string {
	t.Helper()
	var history struct {
		Steps []struct {
			StepNumber int    `json:"step_number"`
			Method     string `json:"method"`
			RequestID  string `json:"request_id"`
			Effects    []struct {
				Sink           string `json:"sink"`
				IdempotencyKey string `json:"idempotency_key"`
			} `json:"effects"`
		} `json:"steps"`
	}
	output, err := f.RunCommand(t.Context(), "workflow", "history", freight.ShipmentType, shipmentID, "--table", table, "--json",
		"--timeout", account.Timeout.String())
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, json.Unmarshal([]byte(output), &history))
	return fmt.Sprint(history.Steps)
}

func waitForPayment(t *testing.T, f *account.Fixture, table *client.Client, shipmentID string, expected freight.PaymentStatus) {
	t.Helper()
	f.WaitUntil(account.Timeout, "the payment has its reply", func() error {
		status, err := freight.Get.Call(t.Context(), table, shipmentID, struct{}{})
		if err == nil && status != (freight.Status{Step: 2, Payment: expected}) {
			err = fmt.Errorf("the status is %+v, expected 2 steps and the payment %q", status, expected)
		}
		return err
	})
}

func TestBackupHasOpenRequestsAndHistory(t *testing.T) {
	t.Parallel()
	f := startExample(t)
	runCommand(t, f, "table", "pause-workflows", "default")
	for shipmentID, timeoutMs := range map[string]uint32{"open": unreachedTimeoutMs, "expired": 1} {
		terms := freight.PaymentTerms{Cents: 500, TimeoutMs: timeoutMs}
		_, err := freight.Pay.Call(t.Context(), f.Client, shipmentID, terms, workflow.WithRequestID("order-9"))
		testutil.RequireNoError(t, err)
	}
	repository := "file://" + t.TempDir()
	runCommand(t, f, "backup", "create", repository)
	runCommand(t, f, "backup", "restore", repository, "--table", "restored")
	for _, table := range []string{"default", "restored"} {
		runCommand(t, f, "table", "resume-workflows", table)
		waitForPayment(t, f, f.Client.SelectTable(table), "open", freight.PaymentAuthorized)
		waitForPayment(t, f, f.Client.SelectTable(table), "expired", freight.PaymentTimedOut)
	}
	history := formatHistory(t, f, "default", "open")
	if !strings.HasPrefix(history, "[{1 pay order-9 [{payment ") || !strings.HasSuffix(history, "{2 finish_payment  []}]") {
		t.Fatalf("the history is %s, expected a payment and its reply", history)
	}
	testutil.RequireValue(t, "the restored history", formatHistory(t, f, "restored", "open"), history)

	runCommand(t, f, "table", "set", "restored", "--history-retention", "0")
	_, err := freight.Scan.Call(t.Context(), f.Client.SelectTable("restored"), "open", freight.Event{})
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the history without a retention", formatHistory(t, f, "restored", "open"), history)
	if _, err := f.RunCommand(t.Context(), "table", "set", "restored", "--history-retention", "1ms"); err == nil {
		t.Fatal("a retention of 1 ms was accepted, expected an error")
	}
}

func TestContainerAwaitsShipmentsWhileProcessesDie(t *testing.T) {
	t.Parallel()
	const shipmentCount = 500
	f := startExample(t)
	manifest := freight.Manifest{TimeoutMs: unreachedTimeoutMs}
	for index := range shipmentCount {
		manifest.ShipmentIDs = append(manifest.ShipmentIDs, fmt.Sprint("shipment-", index))
	}
	_, err := freight.SumCharges.Call(t.Context(), f.Client, "container", manifest)
	testutil.RequireNoError(t, err)
	f.Kill(f.ListNodes()[0], f.ListWorkers()[0])
	f.WaitUntil(account.Timeout, "the container has all replies", func() error {
		total, err := freight.GetTotal.Call(t.Context(), f.Client, "container", struct{}{})
		if err == nil && (total.PendingCount != 0 || total.AnsweredCount != shipmentCount) {
			err = fmt.Errorf("the total is %+v, expected %d answers", total, shipmentCount)
		}
		return err
	})
}
