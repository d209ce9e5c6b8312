// Package account is a billing workflow for tests of time, idempotency keys and dead letters. Its worker and its
// ledger run in the test's process, so they outlive every fault and every release of the cluster.
package account

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/workflow"
)

const (
	// TypeName is the workflow type.
	TypeName = "account"
	// Timeout bounds every call and every wait.
	Timeout  = 2 * time.Minute
	sinkName = "ledger"
)

// Command is the input of the only method.
type Command struct {
	// Cents, if not 0, is charged at once, or through a timer or a message to Receiver if either is set.
	Cents       int64         `json:"cents,omitempty"`
	BusinessKey string        `json:"business_key,omitempty"`
	TimerDelay  time.Duration `json:"timer_delay,omitempty"`
	TimerDate   time.Time     `json:"timer_date,omitzero"`
	Receiver    string        `json:"receiver,omitempty"`
	Complete    bool          `json:"complete,omitempty"`
	Fail        bool          `json:"fail,omitempty"`
}

// Result is the output of a step.
type Result struct {
	BilledCents int64 `json:"billed_cents"`
	// UnixMicroseconds is the time that the handler saw.
	UnixMicroseconds int64 `json:"unix_microseconds"`
}

type state struct {
	BilledCents int64 `json:"billed_cents"`
}

var execute = workflow.NewMethod[Command, Result](TypeName, "execute")

func executeCommand(step *workflow.Step[state], command Command) (Result, error) {
	charge := execute.With(Command{Cents: command.Cents})
	switch {
	case command.Fail:
		return Result{}, errors.New("the command asks for a failure")
	case !command.TimerDate.IsZero():
		step.SetTimerAt(fmt.Sprint("charge-", command.Cents), command.TimerDate, charge)
	case command.TimerDelay != 0:
		step.SetTimer(fmt.Sprint("charge-", command.Cents), command.TimerDelay, charge)
	case command.Receiver != "":
		step.Send(command.Receiver, charge)
	case command.BusinessKey != "":
		step.EmitWithKey(sinkName, command.BusinessKey, command.Cents)
	case command.Cents != 0:
		step.State.BilledCents += command.Cents
		step.Emit(sinkName, command.Cents)
	}
	if command.Complete {
		step.Complete()
	}
	return Result{BilledCents: step.State.BilledCents, UnixMicroseconds: step.GetTime().UnixMicro()}, nil
}

// Delivery is one call of the sink.
type Delivery struct {
	IdempotencyKey, AccountID string
	Cents                     int64
}

// Fixture is a cluster with the account's worker and a client.
type Fixture struct {
	*harness.Cluster
	Client *client.Client
	// IsSinkDown makes the sink fail after it has recorded a delivery.
	IsSinkDown atomic.Bool

	t          *testing.T
	stopWorker func()
	mutex      sync.Mutex
	deliveries []Delivery
}

// Start starts a cluster and the worker. By default the cluster has 1 manager, 3 nodes and 1 partition.
func Start(t *testing.T, options harness.Options) *Fixture {
	t.Helper()
	if options.NodeCount == 0 {
		options.ManagerCount = 1
		options.NodeCount = 3
		options.PartitionCount = 1
	}
	f := &Fixture{Cluster: harness.Start(t, options), t: t}
	f.Client = f.NewClient(client.WithDefaultTimeout(Timeout))
	f.StartWorker()
	t.Cleanup(f.StopWorker)
	return f
}

// StartWorker starts the worker, which must not be running.
func (f *Fixture) StartWorker() {
	accountType := workflow.NewType[state](TypeName)
	workflow.Handle(accountType, execute, executeCommand)
	worker := workflow.NewWorker(workflow.Config{Endpoints: f.ListEndpoints(), Logger: slog.New(slog.DiscardHandler)})
	worker.Register(accountType)
	worker.RegisterSink(sinkName, f.recordDelivery)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- worker.Run(ctx) }()
	f.stopWorker = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			f.t.Logf("the worker ended with: %v", err)
		}
	})
}

// StopWorker drains the worker, if it runs.
func (f *Fixture) StopWorker() { f.stopWorker() }

func (f *Fixture) recordDelivery(_ context.Context, effect workflow.Effect) error {
	delivery := Delivery{IdempotencyKey: effect.IdempotencyKey, AccountID: effect.WorkflowID}
	if err := json.Unmarshal(effect.Payload, &delivery.Cents); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.deliveries = append(f.deliveries, delivery)
	if f.IsSinkDown.Load() {
		return errors.New("the sink is down")
	}
	return nil
}

// TakeDeliveries returns the deliveries since its last call.
func (f *Fixture) TakeDeliveries() []Delivery {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	taken := f.deliveries
	f.deliveries = nil
	return taken
}

// ListKeys returns the distinct idempotency keys under which cents has been delivered since TakeDeliveries.
func (f *Fixture) ListKeys(cents int64) []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var keys []string
	for _, delivery := range f.deliveries {
		if delivery.Cents == cents && !slices.Contains(keys, delivery.IdempotencyKey) {
			keys = append(keys, delivery.IdempotencyKey)
		}
	}
	return keys
}

// WaitForKey waits until cents has been delivered, and returns the first idempotency key.
func (f *Fixture) WaitForKey(cents int64) string {
	f.t.Helper()
	f.WaitUntil(Timeout, fmt.Sprintf("a charge of %d cents is delivered", cents), func() error {
		if len(f.ListKeys(cents)) == 0 {
			return errors.New("the ledger lacks it")
		}
		return nil
	})
	return f.ListKeys(cents)[0]
}

// MakeMessage returns the message that runs command on an account.
func (f *Fixture) MakeMessage(accountID string, command Command) client.Message {
	input, err := json.Marshal(command)
	testutil.RequireNoError(f.t, err)
	return client.Message{Type: TypeName, ID: accountID, Method: "execute", Input: input}
}

// CallAccount runs command on an account. requestID may be empty.
func (f *Fixture) CallAccount(accountID, requestID string, command Command) Result {
	f.t.Helper()
	message := f.MakeMessage(accountID, command)
	message.RequestID = requestID
	response, err := f.Client.Call(f.t.Context(), message)
	testutil.RequireNoError(f.t, err)
	var result Result
	testutil.RequireNoError(f.t, json.Unmarshal(response.Output, &result))
	return result
}

// SendCommand stores command for an account, to run after delay.
func (f *Fixture) SendCommand(accountID string, delay time.Duration, command Command) {
	f.t.Helper()
	message := f.MakeMessage(accountID, command)
	message.Delay = delay
	testutil.RequireNoError(f.t, f.Client.Send(f.t.Context(), message))
}

// DescribeAccount returns the description of an account that exists.
func (f *Fixture) DescribeAccount(accountID string) *keelsonv1.DescribeResponse {
	f.t.Helper()
	description, err := f.Client.DescribeWorkflow(f.t.Context(), &keelsonv1.DescribeRequest{Type: TypeName, Id: accountID})
	testutil.RequireNoError(f.t, err)
	return description
}

// WaitForAccount waits until the description of an account satisfies condition.
func (f *Fixture) WaitForAccount(accountID, expectation string, condition func(*keelsonv1.DescribeResponse) bool) {
	f.t.Helper()
	f.WaitUntil(Timeout, fmt.Sprintf("account %q %s", accountID, expectation), func() error {
		if description := f.DescribeAccount(accountID); !condition(description) {
			return fmt.Errorf("it is {%v}", description)
		}
		return nil
	})
}

// ListServers returns the manager members and the nodes.
func (f *Fixture) ListServers() []*harness.Process {
	return slices.Concat(f.ListManagers(), f.ListNodes())
}

// RunConfirmed runs a command that asks for confirmation until it succeeds, and returns its output.
func (f *Fixture) RunConfirmed(arguments ...string) (output string) {
	f.t.Helper()
	f.WaitUntil(Timeout, fmt.Sprintf("%q succeeds", arguments), func() (err error) {
		output, err = f.RunCommand(f.t.Context(), append(slices.Clip(arguments), "--yes")...)
		return err
	})
	return output
}

// UpgradeServers restarts all servers at once with the current release.
func (f *Fixture) UpgradeServers() {
	f.t.Helper()
	f.Kill(f.ListServers()...)
	for _, server := range f.ListServers() {
		server.InstallBinary(harness.GetBinary())
	}
	f.StartProcesses(f.ListServers()...)
	f.WaitUntilHealthy()
}
