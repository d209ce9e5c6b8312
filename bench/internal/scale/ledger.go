package scale

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/workflow"
)

// Each side of a split charges each workflow once, with its own amount.
const majorityCents, minorityCents = 1, 2

// Charge is the result of one call of freight.Charge.
type Charge struct {
	WorkflowID   string         `json:"workflow_id"`
	Status       freight.Status `json:"status"`
	PrecedesHeal bool           `json:"precedes_heal"`
}

// Billing holds the charges of a split and the deliveries of their effects.
type Billing struct {
	Charges []*Charge             `json:"charges"`
	Entries []freight.LedgerEntry `json:"entries"`
}

// checkLedger requires that each of workflowCount workflows ran its two charges as its steps 1 and 2, and that the ledger
// has each charge under exactly one idempotency key.
func (b *Billing) checkLedger(output io.Writer, workflowCount int) error {
	steps, earlyCount := map[string][]uint64{}, 0
	for _, charge := range b.Charges {
		steps[charge.WorkflowID] = append(steps[charge.WorkflowID], charge.Status.Step)
		if charge.PrecedesHeal {
			earlyCount++
		}
	}
	entries, amounts := map[string]freight.LedgerEntry{}, map[string][]int64{}
	for _, entry := range b.Entries {
		if earlier, found := entries[entry.IdempotencyKey]; !found {
			entries[entry.IdempotencyKey] = entry
			amounts[entry.WorkflowID] = append(amounts[entry.WorkflowID], entry.Cents)
		} else if earlier != entry {
			return fmt.Errorf("one idempotency key names the effects %+v and %+v", earlier, entry)
		}
	}
	fmt.Fprintf(output, "%d workflows, %d charges, %d of them before the heal; %d deliveries with %d idempotency keys\n",
		len(steps), len(b.Charges), earlyCount, len(b.Entries), len(entries))
	if len(steps) != workflowCount || len(amounts) != workflowCount {
		return fmt.Errorf("%d workflows were charged and %d are in the ledger, expected %d", len(steps), len(amounts), workflowCount)
	}
	for workflowID, numbers := range steps {
		slices.Sort(numbers)
		slices.Sort(amounts[workflowID])
		if !slices.Equal(numbers, []uint64{1, 2}) || !slices.Equal(amounts[workflowID], []int64{majorityCents, minorityCents}) {
			return fmt.Errorf("workflow %q has the steps %v and the amounts %v, expected one of each side", workflowID, numbers, amounts[workflowID])
		}
	}
	fmt.Fprintln(output, "the ledger is exact")
	return nil
}

// memoryLedger records the deliveries to one worker.
type memoryLedger struct {
	mutex   sync.Mutex
	entries []freight.LedgerEntry
}

func (l *memoryLedger) runWorker(ctx context.Context, endpoints []string) error {
	worker := workflow.NewWorker(workflow.Config{Endpoints: endpoints})
	worker.Register(freight.NewShipmentType())
	worker.RegisterSink(freight.BillingSink, func(_ context.Context, effect workflow.Effect) error {
		entry := freight.LedgerEntry{IdempotencyKey: effect.IdempotencyKey, WorkflowID: effect.WorkflowID}
		err := effect.Decode(&entry)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.entries = append(l.entries, entry)
		return err
	})
	return worker.Run(ctx)
}

func (l *memoryLedger) takeEntries() (entries []freight.LedgerEntry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entries, l.entries = l.entries, nil
	return entries
}
