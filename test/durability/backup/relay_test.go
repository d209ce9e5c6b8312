package backup_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/workflow"
)

// Tokens travel between workflows as messages. Each hop increments an item of its own and emits a charge, so a message
// that a restore loses stops its token, and one that it applies twice leaves a count of 2.

const (
	relayType                = "relay"
	tokenCount, accountCount = 24, 31
)

// hop is a step of a token. A Token from tokenCount on makes a single hop, after Delay.
type hop struct {
	Token, Number int
	Delay         time.Duration
}

func (h hop) getAccount() string {
	return fmt.Sprint("account-", (h.Token+h.Number*(1+h.Token%(accountCount-1)))%accountCount)
}

func (h hop) getSortKey() string { return fmt.Sprint(h.Token, "/", h.Number) }

var executeHop = workflow.NewMethod[hop, uint64](relayType, "hop")

// relay holds the ledger, which outlives the clusters.
type relay struct {
	t *testing.T
	// lastNumber is the hop at which the tokens stop, or 0.
	lastNumber atomic.Int64

	mutex                   sync.Mutex
	keysByHop               map[hop][]string
	deliveryCount           int
	highestActivationNumber uint64
}

func (r *relay) handleHop(step *workflow.Step[struct{}], input hop) (activationNumber uint64, _ error) {
	r.mutex.Lock()
	r.highestActivationNumber = max(r.highestActivationNumber, step.GetActivationNumber())
	r.mutex.Unlock()
	if input.Delay != 0 {
		step.SetTimer(input.getSortKey(), input.Delay, executeHop.With(hop{Token: input.Token}))
		return step.GetActivationNumber(), nil
	}
	step.IncrementItem(input.getSortKey(), 1)
	step.Emit("ledger", input)
	next := hop{Token: input.Token, Number: input.Number + 1}
	if input.Token < tokenCount && int64(next.Number) <= cmp.Or(r.lastNumber.Load(), 1<<62) {
		step.Send(next.getAccount(), executeHop.With(next))
	}
	return step.GetActivationNumber(), nil
}

func (r *relay) recordCharge(_ context.Context, effect workflow.Effect) error {
	var charged hop
	if err := json.Unmarshal(effect.Payload, &charged); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.deliveryCount++; !slices.Contains(r.keysByHop[charged], effect.IdempotencyKey) {
		r.keysByHop[charged] = append(r.keysByHop[charged], effect.IdempotencyKey)
	}
	return nil
}

// startWorker runs a worker until the end of the cluster's test.
func (r *relay) startWorker(c *cluster) {
	definition := workflow.NewType[struct{}](relayType)
	workflow.Handle(definition, executeHop, r.handleHop)
	worker := workflow.NewWorker(workflow.Config{
		Endpoints: c.ListEndpoints(), Logger: slog.New(slog.DiscardHandler), DrainTimeout: time.Second,
	})
	worker.Register(definition)
	worker.RegisterSink("ledger", r.recordCharge)
	var group sync.WaitGroup
	group.Go(func() { _ = worker.Run(c.t.Context()) })
	c.t.Cleanup(group.Wait)
}

func callHop(c *cluster, input hop) (activationNumber uint64) {
	c.t.Helper()
	encoded, err := json.Marshal(input)
	testutil.RequireNoError(c.t, err)
	response, err := c.client.Call(c.t.Context(), client.Message{
		Type: relayType, ID: input.getAccount(), Method: "hop", Input: encoded,
	})
	testutil.RequireNoError(c.t, err)
	return response.ActivationNumber
}

func (r *relay) getCounters() (deliveryCount, highestHop int, highestActivationNumber uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for charged := range r.keysByHop {
		highestHop = max(highestHop, charged.Number)
	}
	return r.deliveryCount, highestHop, r.highestActivationNumber
}

func (r *relay) waitForDeliveries(count int) {
	initialCount, _, _ := r.getCounters()
	testutil.WaitUntil(r.t, timeout, "the ledger gets further charges", func() bool {
		deliveryCount, _, _ := r.getCounters()
		return deliveryCount >= initialCount+count
	})
}

func readHopCounts(t *testing.T, table *client.Client) map[hop]string {
	counts := map[hop]string{}
	for account := range accountCount {
		for item, err := range table.ScanAll(t.Context(), hop{Token: account}.getAccount(), client.ScanOptions{}) {
			var stored hop
			_, parseErr := fmt.Sscanf(item.SortKey, "%d/%d", &stored.Token, &stored.Number)
			testutil.RequireNoError(t, cmp.Or(err, parseErr))
			counts[stored] = string(item.Value)
		}
	}
	return counts
}

// resumeAndCheck lets the tokens of a restored table overtake all earlier ones. It requires one execution and one
// idempotency key for each of their hops, and for each of expected.
func (r *relay) resumeAndCheck(c *cluster, tableName string, expected []hop) {
	table := c.newTableClient(tableName)
	counts := readHopCounts(c.t, table)
	_, lastNumber, _ := r.getCounters()
	for stored := range counts {
		lastNumber = max(lastNumber, stored.Number+2)
	}
	r.lastNumber.Store(int64(lastNumber))
	for token := range tokenCount {
		for number := range lastNumber + 1 {
			expected = append(expected, hop{Token: token, Number: number})
		}
	}
	c.requireSuccess("table", "resume-workflows", tableName)
	c.WaitUntil(timeout, "every hop has run and is charged", func() error {
		counts = readHopCounts(c.t, table)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, each := range expected {
			switch count, chargeKeys := counts[each], r.keysByHop[each]; {
			case count == "" || len(chargeKeys) == 0:
				return fmt.Errorf("hop %+v has the count %q and the keys %q", each, count, chargeKeys)
			case count != "1" || len(chargeKeys) > 1:
				c.t.Fatalf("hop %+v has run %s times, and has the keys %q", each, count, chargeKeys)
			}
		}
		return nil
	})
	testutil.RequireValue(c.t, "number of hops", len(counts), len(expected))
}
