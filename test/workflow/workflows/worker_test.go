package workflows

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dilworth-freight/keelson/workflow"
)

// Files in the directory that the test and all workers share.
const (
	// ledgerFile receives every delivery. It stands for a billing system that both sides of a split reach.
	ledgerFile = "ledger.jsonl"
	// handlerLogFile receives what handlers and Run functions observe.
	handlerLogFile = "handlers.jsonl"
	// While billingFile exists, the resident workflows commit steps. It holds their interval.
	billingFile = "billing"
	// releaseFile lets blocked handlers return.
	releaseFile = "release"
)

// Kinds of logLine.
const (
	eventRunStarted = "run_started"
	eventRunEnded   = "run_ended"
	eventStep       = "step"
	eventCommitted  = "committed"
	eventBlocked    = "blocked"
	eventDelivered  = "delivered"
)

// logLine is a line of either file.
type logLine struct {
	Event, Worker, ID string
	Activation, Nonce uint64
	Key               string `json:",omitempty"`
	// Time is in Unix microseconds.
	Time int64
}

// committedStep is a step as the state records it.
type committedStep struct {
	Number, Activation, Nonce uint64
	Time                      int64
}

type history struct{ Steps []committedStep }

// billInput makes the handler wait for releaseFile if it runs under an activation number of at most BlockThrough.
type billInput struct{ BlockThrough uint64 }

const (
	accountType  = "account"
	residentType = "biller"
	// shortTimeoutType has a short handler timeout.
	shortTimeoutType = "short_timeout"
)

func makeBillMethod(workflowType string) workflow.Method[billInput, history] {
	return workflow.NewMethod[billInput, history](workflowType, "bill")
}

func makeGetMethod(workflowType string) workflow.Method[struct{}, history] {
	return workflow.NewMethod[struct{}, history](workflowType, "get")
}

var (
	// create bills only if the workflow is new.
	create = workflow.NewMethod[struct{}, history](accountType, "create")
	// forward bills a nonce and sends it to the workflow that its input names, whose method receive records it.
	forward = workflow.NewMethod[string, struct{}](accountType, "forward")
	receive = workflow.NewMethod[uint64, struct{}](accountType, "receive")
	// arm sets a timer for a time in Unix microseconds, and fire is that timer's method.
	arm  = workflow.NewMethod[int64, struct{}](accountType, "arm")
	fire = workflow.NewMethod[struct{}, struct{}](accountType, "fire")
)

// testWorker is the worker process of these tests.
type testWorker struct {
	name, directory    string
	ledger, handlerLog *os.File
	// interval is the content of billingFile, or 0.
	interval atomic.Int64
}

func runTestWorker(name, endpoints, directory string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	w := &testWorker{name: name, directory: directory}
	const flags = os.O_WRONLY | os.O_CREATE | os.O_APPEND
	if w.ledger, err = os.OpenFile(filepath.Join(directory, ledgerFile), flags, 0o600); err != nil {
		return err
	}
	if w.handlerLog, err = os.OpenFile(filepath.Join(directory, handlerLogFile), flags, 0o600); err != nil {
		return err
	}
	go w.followBillingFile()
	account, resident, shortTimeout := w.newType(accountType), w.newType(residentType), w.newType(shortTimeoutType)
	shortTimeout.HandlerTimeout = time.Second
	resident.SetRun(w.runBiller)
	workflow.Handle(account, create, func(step *workflow.Step[history], _ struct{}) (history, error) {
		if len(step.State.Steps) == 0 {
			w.billNonce(step)
		}
		return step.State, nil
	})
	workflow.Handle(account, forward, func(step *workflow.Step[history], receiverID string) (struct{}, error) {
		step.Send(receiverID, receive.With(w.billNonce(step)))
		return struct{}{}, nil
	})
	workflow.Handle(account, receive, func(step *workflow.Step[history], nonce uint64) (struct{}, error) {
		step.State.Steps = append(step.State.Steps, committedStep{Nonce: nonce})
		return struct{}{}, nil
	})
	workflow.Handle(account, arm, func(step *workflow.Step[history], dueTime int64) (struct{}, error) {
		step.SetTimerAt("timer", time.UnixMicro(dueTime), fire.With(struct{}{}))
		return struct{}{}, nil
	})
	workflow.Handle(account, fire, func(step *workflow.Step[history], _ struct{}) (struct{}, error) {
		step.State.Steps = append(step.State.Steps, committedStep{Time: time.Now().UnixMicro()})
		return struct{}{}, nil
	})
	worker := workflow.NewWorker(workflow.Config{Name: name, Endpoints: strings.Split(endpoints, ",")})
	worker.Register(account, resident, shortTimeout)
	worker.RegisterSink("ledger", func(_ context.Context, effect workflow.Effect) error {
		line := logLine{Event: eventDelivered, ID: effect.WorkflowID, Key: effect.IdempotencyKey}
		if err := effect.Decode(&line.Nonce); err != nil {
			return err
		}
		w.appendLine(w.ledger, line)
		return nil
	})
	return worker.Run(ctx)
}

func (w *testWorker) appendLine(file *os.File, line logLine) {
	line.Worker, line.Time = w.name, time.Now().UnixMicro()
	if err := json.NewEncoder(file).Encode(line); err != nil {
		panic(err)
	}
}

func (w *testWorker) followBillingFile() {
	for range time.Tick(50 * time.Millisecond) {
		content, _ := os.ReadFile(filepath.Join(w.directory, billingFile)) // An absent file means 0.
		interval, _ := time.ParseDuration(string(content))
		w.interval.Store(int64(interval))
	}
}

func (w *testWorker) newType(name string) *workflow.Type[history] {
	created := workflow.NewType[history](name)
	workflow.HandleQuery(created, makeGetMethod(name), func(state history, _ struct{}) (history, error) { return state, nil })
	workflow.Handle(created, makeBillMethod(name), func(step *workflow.Step[history], input billInput) (history, error) {
		if step.GetActivationNumber() <= input.BlockThrough {
			w.appendLine(w.handlerLog, logLine{Event: eventBlocked, ID: step.GetWorkflowID(), Activation: step.GetActivationNumber()})
			for _, err := os.Stat(filepath.Join(w.directory, releaseFile)); err != nil; _, err = os.Stat(filepath.Join(w.directory, releaseFile)) {
				time.Sleep(10 * time.Millisecond)
			}
		}
		w.billNonce(step)
		return step.State, nil
	})
	return created
}

// billNonce draws a nonce, records it in the state and bills it. It ignores cancellation, like a careless handler.
func (w *testWorker) billNonce(step *workflow.Step[history]) uint64 {
	nonce := rand.Uint64()
	step.State.Steps = append(step.State.Steps, committedStep{Number: step.StepCount() + 1, Activation: step.GetActivationNumber(), Nonce: nonce})
	step.Emit("ledger", nonce)
	w.appendLine(w.handlerLog, logLine{Event: eventStep, ID: step.GetWorkflowID(), Activation: step.GetActivationNumber(), Nonce: nonce})
	return nonce
}

func (w *testWorker) runBiller(ctx context.Context, resident *workflow.Resident[history]) error {
	const pollInterval = time.Second
	line := logLine{Event: eventRunStarted, ID: resident.GetWorkflowID(), Activation: resident.GetActivationNumber()}
	w.appendLine(w.handlerLog, line)
	defer func() {
		w.appendLine(w.handlerLog, logLine{Event: eventRunEnded, ID: line.ID, Activation: line.Activation})
	}()
	for {
		delay := time.Duration(w.interval.Load())
		if delay == 0 {
			delay = pollInterval
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(delay/2 + rand.N(delay)):
		}
		if w.interval.Load() == 0 {
			continue
		}
		if err := resident.Commit(func(step *workflow.Step[history]) error { line.Nonce = w.billNonce(step); return nil }); err != nil {
			return err
		}
		line.Event = eventCommitted
		w.appendLine(w.handlerLog, line)
	}
}
