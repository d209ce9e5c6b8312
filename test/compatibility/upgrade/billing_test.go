package upgrade_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	heldTableName  = "held"
	chargeCents    = 500
	invoiceCents   = 70
	lateTimerDelay = 12 * time.Hour
)

// heldBilling keeps effects and timers in flight across an upgrade. Its worker's ledger is a named pipe, which takes
// each line and fails each sync: the test sees every key, and no effect counts as delivered.
type heldBilling struct {
	*fixture
	worker     *harness.Process
	store      *client.Client
	ledgerPath string
	shipments  []string
	// lateDueTimes has the due time of each shipment's timer of lateTimerDelay.
	lateDueTimes map[string]time.Time

	mutex   sync.Mutex
	entries map[string]freight.LedgerEntry
}

func startHeldBilling(f *fixture, worker *harness.Process) *heldBilling {
	b := &heldBilling{
		fixture: f, worker: worker, store: f.NewClient(client.WithDefaultTimeout(timeout)).SelectTable(heldTableName),
		ledgerPath: filepath.Join(f.Directory, "held-ledger"), lateDueTimes: map[string]time.Time{}, entries: map[string]freight.LedgerEntry{},
	}
	_, err := f.RunCommand(f.t.Context(), "table", "create", heldTableName, "--partitions", "2", "--timeout", timeout.String())
	testutil.RequireNoError(f.t, err)
	testutil.RequireNoError(f.t, syscall.Mkfifo(b.ledgerPath, 0o600))
	pipe, err := os.OpenFile(b.ledgerPath, os.O_RDWR, 0)
	testutil.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _ = pipe.Close() })
	go b.readEntries(pipe)
	f.Kill(worker)
	worker.Argv = append(worker.Argv, "--table", heldTableName, "--billing-file", b.ledgerPath)
	b.addWork()
	return b
}

func (b *heldBilling) readEntries(file *os.File) {
	for lines := bufio.NewScanner(file); lines.Scan(); {
		var entry freight.LedgerEntry
		if json.Unmarshal(lines.Bytes(), &entry) == nil {
			b.mutex.Lock()
			b.entries[entry.IdempotencyKey] = entry
			b.mutex.Unlock()
		}
	}
}

// listCents returns the amounts of a shipment's distinct idempotency keys, in order.
func (b *heldBilling) listCents(shipment string) (cents []int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for entry := range maps.Values(b.entries) {
		if entry.WorkflowID == shipment {
			cents = append(cents, entry.Cents)
		}
	}
	slices.Sort(cents)
	return cents
}

func (b *heldBilling) describeShipment(shipment string) *keelsonv1.DescribeResponse {
	description, err := b.store.DescribeWorkflow(b.t.Context(), &keelsonv1.DescribeRequest{Type: freight.ShipmentType, Id: shipment})
	testutil.RequireNoError(b.t, err)
	return description
}

// addWork leaves a new shipment with an attempted effect, a timer that becomes due without a worker, and a late timer.
func (b *heldBilling) addWork() {
	b.t.Helper()
	shipment := fmt.Sprint("shipment-", len(b.shipments))
	b.shipments = append(b.shipments, shipment)
	b.StartProcesses(b.worker)
	_, err := freight.Charge.Call(b.t.Context(), b.store, shipment, freight.Amount{Cents: chargeCents})
	testutil.RequireNoError(b.t, err)
	b.WaitUntil(timeout, "the sink has seen the charge", func() error {
		if cents := b.listCents(shipment); len(cents) == 0 {
			return fmt.Errorf("%s has no ledger entry", shipment)
		}
		return nil
	})
	_, err = freight.Invoice.Call(b.t.Context(), b.store, shipment, freight.InvoiceTerms{Cents: 1, DelayMs: uint32(lateTimerDelay.Milliseconds())})
	testutil.RequireNoError(b.t, err)
	b.lateDueTimes[shipment] = b.describeShipment(shipment).Timers[0].Time.AsTime()
	_, err = freight.Invoice.Call(b.t.Context(), b.store, shipment, freight.InvoiceTerms{Cents: invoiceCents, DelayMs: 1000})
	testutil.RequireNoError(b.t, err)
	b.Kill(b.worker)
}

// checkDelivery gives the worker the new release and a real ledger. A changed key would be a further charge.
func (b *heldBilling) checkDelivery() {
	b.t.Helper()
	path := b.ledgerPath + ".jsonl"
	b.worker.Argv = append(b.worker.Argv, "--billing-file", path)
	b.worker.InstallBinary(b.newBinary)
	b.StartProcesses(b.worker)
	for _, shipment := range b.shipments {
		b.WaitUntil(timeout, "the effects and the due timer are done", func() error {
			if description := b.describeShipment(shipment); description.UndeliveredEffectCount != 0 || description.TimerCount != 1 {
				return fmt.Errorf("%s is {%v}", shipment, description)
			}
			return nil
		})
		testutil.RequireValue(b.t, "the due time of the late timer", b.describeShipment(shipment).Timers[0].Time.AsTime(), b.lateDueTimes[shipment])
	}
	ledger, err := os.Open(path)
	testutil.RequireNoError(b.t, err)
	defer ledger.Close()
	b.readEntries(ledger)
	for _, shipment := range b.shipments {
		testutil.RequireValue(b.t, "the charges of "+shipment, fmt.Sprint(b.listCents(shipment)), fmt.Sprint([]int64{invoiceCents, chargeCents}))
	}
}
