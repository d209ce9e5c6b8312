package promises

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/workflow"
)

const (
	accountType  = "account"
	residentType = "resident"
	applyMethod  = "apply"
	queryMethod  = "query"
	sinkName     = "ledger"
	// chargeSinkName receives payloads that every execution for one timer, message or business key repeats.
	chargeSinkName = "charges"
	// stepPrefix starts the sort key of the item that each step stores.
	stepPrefix = "step/"
	// requestedFailureText starts the error of a command with Fails.
	requestedFailureText = "requested failure of execution "
)

// command is the input of applyMethod.
type command struct {
	// ID is the ID of a client's operation, or the nonce of the step that set this timer or sent this message.
	ID string
	// Sender is set in a message from a workflow, and FiredTimer in a timer's message.
	Sender, FiredTimer string `json:",omitempty"`
	// SendTime is the stepEntry.Time of the step that sent this message.
	SendTime time.Duration `json:",omitempty"`
	// Receiver is the workflow to which the step sends a message.
	Receiver string `json:",omitempty"`
	// Timer is set to TimerDelay, or cancelled if that is 0.
	Timer      string        `json:",omitempty"`
	TimerDelay time.Duration `json:",omitempty"`
	// Sleep extends the handler, so that faults interrupt it.
	Sleep time.Duration `json:",omitempty"`
	// ReadsCounter reads countKey. Fails returns an error after all changes are queued. Stops ends a Run function.
	ReadsCounter, Fails, Stops bool `json:",omitempty"`
	// HasBusinessKey emits a charge with ID as its business key.
	HasBusinessKey bool `json:",omitempty"`
	// NextMetadata replaces the metadata of the step's timers, messages and effects.
	NextMetadata *metadata `json:",omitempty"`
	// Request makes the step send a request, whose receiving step has the sending step's nonce as RequestNonce. Reply is
	// set in a reply step. Neither of those has an ID.
	Request      *requestPlan `json:",omitempty"`
	RequestNonce string       `json:",omitempty"`
	Reply        *reply       `json:",omitempty"`
}

// accountState is the state of both workflow types, and the output of their methods.
type accountState struct {
	StepCount int
	// Nonce is a random value that identifies the handler execution of the last step.
	Nonce     string
	IsStopped bool
}

// stepEntry is the value of a step's item.
type stepEntry struct {
	Command              command
	Number               int
	Nonce, PreviousNonce string
	ActivationNumber     uint64
	// CounterVersion is the version of countKey that the handler read.
	CounterVersion uint64
	// PartitionTime is Step.Now in microseconds. Time is the monotonic time of the execution.
	PartitionTime int64
	Time          time.Duration
	// HasMillisecondTime is set if the SDK has rounded PartitionTime down to milliseconds.
	HasMillisecondTime bool     `json:",omitempty"`
	Metadata           metadata `json:",omitzero"`
}

// readMonotonicClock returns a time that all processes of the machine share, and that no clock fault changes.
func readMonotonicClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
}

var applyToAccount = workflow.NewMethod[command, accountState](accountType, applyMethod)

// applyCommand stores a stepEntry and emits its nonce, so that the final items and the sink show which executions committed.
func applyCommand(step *workflow.Step[accountState], input command) (accountState, error) {
	entry := stepEntry{
		Command: input, Number: step.State.StepCount + 1, Nonce: rand.Text(), PreviousNonce: step.State.Nonce,
		ActivationNumber: step.GetActivationNumber(), PartitionTime: step.GetTime().UnixMicro(), Time: readMonotonicClock(),
		Metadata: convertMetadata(step.GetMetadata()),
	}
	if input.NextMetadata != nil {
		step.SetMetadata(input.NextMetadata.mapEntries())
	}
	if input.ReadsCounter {
		counter, err := step.GetItem(countKey)
		if err != nil {
			return step.State, err
		}
		entry.CounterVersion = counter.Version
	}
	time.Sleep(input.Sleep)
	step.State = accountState{StepCount: entry.Number, Nonce: entry.Nonce, IsStopped: step.State.IsStopped || input.Stops}
	step.PutItem(stepPrefix+entry.Nonce, encodeJSON(entry))
	step.Emit(sinkName, []byte(entry.Nonce))
	if charge := describeCharge(input); input.HasBusinessKey {
		step.EmitWithKey(chargeSinkName, input.ID, []byte(charge))
	} else if charge != "" {
		step.Emit(chargeSinkName, []byte(charge))
	}
	if input.Receiver != "" {
		step.Send(input.Receiver, applyToAccount.With(command{ID: entry.Nonce, Sender: step.GetWorkflowID(), SendTime: entry.Time}))
	}
	if input.Request != nil {
		sendRequest(step, *input.Request, entry.Nonce)
	}
	if input.TimerDelay > 0 {
		step.SetTimer(input.Timer, input.TimerDelay, applyToAccount.With(command{ID: entry.Nonce, FiredTimer: input.Timer}))
	} else if input.Timer != "" {
		step.CancelTimer(input.Timer)
	}
	if input.Fails {
		return step.State, errors.New(requestedFailureText + entry.Nonce)
	}
	return step.State, nil
}

// describeCharge returns the payload for chargeSinkName, or "" if the step of input emits none.
func describeCharge(input command) string {
	switch {
	case input.FiredTimer != "":
		return "timer of " + input.ID
	case input.Sender != "":
		return "message of " + input.ID
	case input.HasBusinessKey:
		return "operation " + input.ID
	}
	return ""
}

func newAccountType(name string) *workflow.Type[accountState] {
	definition := workflow.NewType[accountState](name)
	// Each loss of a worker counts as a failure, and the check expects no parked workflow.
	definition.MaxAttempts = 1000
	workflow.Handle(definition, workflow.NewMethod[command, accountState](name, applyMethod), applyCommand)
	workflow.HandleQuery(definition, workflow.NewMethod[command, accountState](name, queryMethod),
		func(state accountState, _ command) (accountState, error) { return state, nil })
	registerReplyHandlers(definition)
	return definition
}

func runResident(resident *workflow.Resident[accountState], appendEvent func(workerEvent) error) error {
	const commitInterval = 30 * time.Millisecond
	for ; ; time.Sleep(commitInterval) {
		var state accountState
		err := resident.Commit(func(step *workflow.Step[accountState]) (err error) {
			if state = step.State; !state.IsStopped {
				state, err = applyCommand(step, command{})
			}
			return err
		})
		if err != nil || state.IsStopped {
			return err
		}
		if resident.GetActivationNumber() > minRestoredNumber {
			continue // A Run function cannot tell which of the restored tables is its own.
		}
		if err := appendEvent(workerEvent{Table: "default", WorkflowID: resident.GetWorkflowID(), Nonce: state.Nonce}); err != nil {
			return err
		}
	}
}

func describeEffect(effect workflow.Effect) workerEvent {
	return workerEvent{Table: effect.Table, WorkflowID: effect.WorkflowID, IdempotencyKey: effect.IdempotencyKey, Metadata: convertMetadata(effect.Metadata)}
}

// runWorker is the main function of a worker process. All workers append to the file at eventPath.
func runWorker(name, endpoints, eventPath string) error {
	eventFile, err := os.OpenFile(eventPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer eventFile.Close()
	feedFile, err := os.OpenFile(eventPath+feedFileSuffix, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer feedFile.Close()
	appendEvent := func(event workerEvent) error {
		event.Time = readMonotonicClock()
		// The leading newline separates this event from one that SIGKILL truncated.
		_, err := eventFile.Write(append([]byte{'\n'}, encodeJSON(event)...))
		return err
	}
	residents := newAccountType(residentType)
	residents.SetRun(func(_ context.Context, resident *workflow.Resident[accountState]) error {
		return runResident(resident, appendEvent)
	})
	worker := workflow.NewWorker(workflow.Config{
		Endpoints: strings.Split(endpoints, ","), Name: name,
		CAFile: os.Getenv("KEELSON_TLS_CA"), CertFile: os.Getenv("KEELSON_TLS_CERT"), KeyFile: os.Getenv("KEELSON_TLS_KEY"),
	})
	worker.Register(newAccountType(accountType), residents)
	worker.RegisterSink(sinkName, func(_ context.Context, effect workflow.Effect) error {
		event := describeEffect(effect)
		event.Nonce = string(effect.Payload)
		return appendEvent(event)
	})
	worker.RegisterSink(chargeSinkName, func(_ context.Context, effect workflow.Effect) error {
		event := describeEffect(effect)
		event.Charge = string(effect.Payload)
		return appendEvent(event)
	})
	registerReplySink(worker, appendEvent)
	worker.RegisterSubscription(liveSubscription, newFeedRecorder(func(events []feedEvent) error { return appendFeedEvents(feedFile, events) }))
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	return worker.Run(ctx)
}
