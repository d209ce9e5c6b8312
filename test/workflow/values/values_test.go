// Package values checks that the Go SDK and the command line never drop or alter a user's value silently. The
// conformance suite has the cases that apply to every SDK.
package values

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/workflow"
)

const waitTimeout = time.Minute

func TestMain(m *testing.M) { harness.Main(m) }

type fixture struct {
	*testing.T
	cluster *harness.Cluster
	client  *client.Client
}

func TestValues(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 2}})
	for name, check := range map[string]func(fixture){
		"old worker": checkOldWorker, "replaced object": checkReplacedObject,
		"inputs": checkInputs, "payload": checkPayload, "dynamic state": checkDynamicState, "flags": checkFlags,
		"assigned default": checkAssignedDefault,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(fixture{t, cluster, cluster.NewClient()})
		})
	}
}

// startWorker runs a worker until the end of the test, or until stop returns.
func (f fixture) startWorker(definition workflow.Definition, sinks map[string]workflow.Sink) (stop func()) {
	worker := workflow.NewWorker(workflow.Config{Endpoints: f.cluster.ListEndpoints(), Logger: slog.New(slog.DiscardHandler)})
	worker.Register(definition)
	for name, sink := range sinks {
		worker.RegisterSink(name, sink)
	}
	ctx, cancel := context.WithCancel(f.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := worker.Run(ctx); err != nil {
			f.Error(err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	f.Cleanup(stop)
	return stop
}

func checkOldWorker(f fixture) {
	type (
		oldState struct {
			Parcels []struct {
				Scans   int
				Unknown map[string]json.RawMessage `json:",embed"`
			}
		}
		newState struct {
			DutyBilled bool
			Parcels    []struct {
				Scans      int
				DutyBilled bool
			}
		}
	)
	bill, scan := workflow.NewMethod[struct{}, int]("customs", "bill"), workflow.NewMethod[struct{}, struct{}]("customs", "scan")
	newCode, oldCode := workflow.NewType[newState]("customs"), workflow.NewType[oldState]("customs")
	workflow.Handle(newCode, bill, func(step *workflow.Step[newState], _ struct{}) (billedCount int, _ error) {
		if step.State.Parcels == nil {
			step.State.Parcels = make([]struct {
				Scans      int
				DutyBilled bool
			}, 1)
		}
		for _, isBilled := range []*bool{&step.State.DutyBilled, &step.State.Parcels[0].DutyBilled} {
			if !*isBilled {
				*isBilled = true
				billedCount++
			}
		}
		return billedCount, nil
	})
	workflow.Handle(oldCode, scan, func(step *workflow.Step[oldState], _ struct{}) (struct{}, error) {
		step.State.Parcels[0].Scans++
		return struct{}{}, nil
	})
	for _, expectedCount := range []int{2, 0} {
		stop := f.startWorker(newCode, nil)
		if billedCount, err := bill.Call(f.Context(), f.client, "a", struct{}{}); err != nil || billedCount != expectedCount {
			f.Fatalf("the new code billed %d duties (error: %v), expected %d", billedCount, err, expectedCount)
		}
		stop()
		stop = f.startWorker(oldCode, nil)
		_, err := scan.Call(f.Context(), f.client, "a", struct{}{})
		testutil.RequireNoError(f, err)
		stop()
	}
}

// checkReplacedObject requires that a new payer does not get the IBAN of the previous one.
func checkReplacedObject(f fixture) {
	type oldState struct{ Payer struct{ Name string } }
	const stored = `{"Payer":{"Name":"ada","IBAN":"DE02"}}`
	store, rename := workflow.NewMethod[[]byte, struct{}]("invoice", "store"), workflow.NewMethod[string, struct{}]("invoice", "rename")
	newCode, oldCode := workflow.NewType[[]byte]("invoice"), workflow.NewType[oldState]("invoice")
	workflow.Handle(newCode, store, func(step *workflow.Step[[]byte], state []byte) (struct{}, error) {
		step.State = state
		return struct{}{}, nil
	})
	workflow.Handle(oldCode, rename, func(step *workflow.Step[oldState], name string) (struct{}, error) {
		step.State.Payer = struct{ Name string }{name}
		return struct{}{}, nil
	})
	stop := f.startWorker(newCode, nil)
	_, err := store.Call(f.Context(), f.client, "a", []byte(stored))
	testutil.RequireNoError(f, err)
	stop()
	f.startWorker(oldCode, nil)
	if _, err := rename.Call(f.Context(), f.client, "a", "bob"); !strings.Contains(fmt.Sprint(err), "/Payer/IBAN") {
		f.Errorf("the step returned %v, expected an error with /Payer/IBAN", err)
	}
	description, err := f.client.DescribeWorkflow(f.Context(), &keelsonv1.DescribeRequest{Type: "invoice", Id: "a"})
	testutil.RequireNoError(f, err)
	testutil.RequireEqual(f, string(description.State), stored)
}

// checkAssignedDefault requires that a step stores a new field to which it assigns only the zero value.
func checkAssignedDefault(f fixture) {
	type tariff struct{ Name string }
	type newTariff struct {
		Name     string
		FeeCents int
	}
	create, waive := workflow.NewMethod[struct{}, struct{}]("tariff", "create"), workflow.NewMethod[struct{}, struct{}]("tariff", "waive")
	oldCode, newCode := workflow.NewType[tariff]("tariff"), workflow.NewType[newTariff]("tariff")
	workflow.Handle(oldCode, create, func(step *workflow.Step[tariff], _ struct{}) (struct{}, error) {
		step.State.Name = "basic"
		return struct{}{}, nil
	})
	workflow.Handle(newCode, waive, func(step *workflow.Step[newTariff], _ struct{}) (struct{}, error) {
		step.State.FeeCents = 0
		return struct{}{}, nil
	})
	stop := f.startWorker(oldCode, nil)
	_, err := create.Call(f.Context(), f.client, "a", struct{}{})
	testutil.RequireNoError(f, err)
	stop()
	f.startWorker(newCode, nil)
	_, err = waive.Call(f.Context(), f.client, "a", struct{}{})
	testutil.RequireNoError(f, err)
	description, err := f.client.DescribeWorkflow(f.Context(), &keelsonv1.DescribeRequest{Type: "tariff", Id: "a"})
	testutil.RequireNoError(f, err)
	testutil.RequireEqual(f, string(description.State), `{"Name":"basic","FeeCents":0}`)
}

type amount struct {
	Cents int64
	Note  string
}

func checkInputs(f fixture) {
	account, charge := workflow.NewType[amount]("account"), workflow.NewMethod[amount, amount]("account", "charge")
	workflow.Handle(account, charge, func(step *workflow.Step[amount], input amount) (amount, error) {
		step.State = input
		return input, nil
	})
	f.startWorker(account, nil)
	for input, expectedText := range map[string]string{
		`{"amount_cents":500}`: "amount_cents", ``: "empty", `{"cents":null}`: "null", "{\"cents\":1,\"note\":\"Z\xfcrich\"}": "UTF-8",
	} {
		output, err := f.cluster.RunCommand(f.Context(), "workflow", "call", "account", "a", "charge", input, "--timeout", waitTimeout.String())
		if err == nil || !strings.Contains(err.Error(), expectedText) {
			f.Errorf("the input %q returned %q and %v, expected an error with %q", input, output, err, expectedText)
		}
	}
	if output, err := charge.Call(f.Context(), f.client, "a", amount{Note: "Z\xfcrich"}); err == nil {
		f.Errorf("a Latin-1 string arrived as %q", output.Note)
	}
	if _, err := charge.Call(f.Context(), f.client, "a", amount{}, workflow.WithDelay(time.Hour)); !errors.Is(err, client.ErrInvalidArgument) {
		f.Errorf("a call with a delay returned %v, expected invalid_argument", err)
	}
}

// checkPayload requires that an effect stays in its outbox if the sink cannot decode it.
func checkPayload(f fixture) {
	order, bill := workflow.NewType[struct{}]("order"), workflow.NewMethod[struct{}, struct{}]("order", "bill")
	workflow.Handle(order, bill, func(step *workflow.Step[struct{}], _ struct{}) (struct{}, error) {
		step.Emit("ledger", map[string]int{"amount_cents": 500})
		return struct{}{}, nil
	})
	var billed atomic.Pointer[amount]
	f.startWorker(order, map[string]workflow.Sink{"ledger": func(_ context.Context, effect workflow.Effect) error {
		var decoded amount
		err := effect.Decode(&decoded)
		if err == nil {
			billed.Store(&decoded)
		}
		return err
	}})
	_, err := bill.Call(f.Context(), f.client, "a", struct{}{})
	testutil.RequireNoError(f, err)
	testutil.WaitUntil(f, waitTimeout, "the delivery has failed", func() bool {
		if decoded := billed.Load(); decoded != nil {
			f.Fatalf("the sink billed %d cents for a payload of 500", decoded.Cents)
		}
		description, _ := f.client.DescribeWorkflow(f.Context(), &keelsonv1.DescribeRequest{Type: "order", Id: "a"})
		return len(description.GetOutboxes()) == 1 && strings.Contains(description.Outboxes[0].LastError, "amount_cents")
	})
}

func checkDynamicState(f fixture) {
	const account = "9007199254740993"
	profile, swap := workflow.NewType[map[string]any]("profile"), workflow.NewMethod[int64, string]("profile", "swap")
	workflow.Handle(profile, swap, func(step *workflow.Step[map[string]any], next int64) (string, error) {
		previous := fmt.Sprint(step.State["account"])
		step.State = map[string]any{"account": next}
		return previous, nil
	})
	f.startWorker(profile, nil)
	for _, expected := range []string{"<nil>", account} {
		if previous, err := swap.Call(f.Context(), f.client, "a", 1<<53+1); err != nil || previous != expected {
			f.Fatalf("the state holds %s (error: %v), expected %s", previous, err, expected)
		}
	}
}

// checkFlags passes what a shell makes of an unset variable.
func checkFlags(f fixture) {
	for _, flag := range []string{"--request-id", "--table", "--file"} {
		output, err := f.cluster.RunCommand(f.Context(), "put", "key", "", "value", flag, "")
		if err == nil || !strings.Contains(err.Error(), flag+" is empty") {
			f.Errorf("put with an empty %s returned %q and %v, expected an error", flag, output, err)
		}
	}
}

func TestLossyTypesAreRefusedAtRegistration(t *testing.T) {
	type withPrivate struct{ cents int }
	for name, register := range map[string]func(){
		"state": func() { workflow.NewType[withPrivate]("t") },
		"input": func() {
			workflow.Handle(workflow.NewType[int]("t"), workflow.NewMethod[withPrivate, int]("t", "m"),
				func(_ *workflow.Step[int], input withPrivate) (int, error) { return input.cents, nil })
		},
		"output": func() {
			workflow.HandleQuery(workflow.NewType[int]("t"), workflow.NewMethod[int, withPrivate]("t", "m"),
				func(state, _ int) (withPrivate, error) { return withPrivate{state}, nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if value := recover(); !strings.Contains(fmt.Sprint(value), "cents is unexported") {
					t.Errorf("the registration panicked with %v, expected the name of the unexported field", value)
				}
			}()
			register()
		})
	}
}
