package workflow

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/monotonic"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/workflow/internal/codec"
)

// Config configures a Worker.
type Config struct {
	// Endpoints are native HOST:PORT addresses of nodes. One reachable endpoint is enough.
	Endpoints []string
	// Name must be unique among the running workers. The default is the host name with a random suffix.
	Name string
	// Tables restricts the worker to some tables, and the first one holds its singleton residents. By default the worker
	// serves every table that its credential allows, with the singletons in "default".
	Tables []string
	// DrainTimeout bounds the wait for running handlers at shutdown. The default is 10 s.
	DrainTimeout time.Duration
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// Propagator, if set, adds the values of metadata, such as a trace context, to the contexts of steps and sinks.
	Propagator client.Propagator

	// CAFile enables TLS. The worker authenticates with CertFile and KeyFile, or with Token. The files are PEM, and are
	// reloaded when they change.
	CAFile, CertFile, KeyFile string
	Token                     string
	// MakeTLSConfig, if set, replaces the files. A nil result means plaintext.
	MakeTLSConfig func() *tls.Config
}

// Effect is one attempt to deliver an effect to a sink.
type Effect struct {
	// IdempotencyKey is the same on every attempt, and different for every other effect that does not share its business key.
	IdempotencyKey string
	// Table, Type and WorkflowID identify the workflow that emitted the effect.
	Table, Type, WorkflowID string
	Payload                 []byte
	// FailureCount is the number of consecutive failed attempts that the node has recorded before this one.
	FailureCount int
	// Metadata is that of the step that emitted the effect.
	Metadata map[string]string
}

// Decode decodes the payload into the value that pointer points to. A field that the value lacks is an error.
func (e Effect) Decode(pointer any) error { return codec.DecodeAny(e.Payload, pointer) }

// Sink passes an effect to an outside system. After an error the effect is retried, and the workflow's later effects
// for this sink wait. It is called concurrently for different workflows. If it uses ctx, the effect is also retried after a
// return that follows the cancellation.
type Sink func(ctx context.Context, effect Effect) error

// sinkFunction is a sink with an encoded output.
type sinkFunction func(ctx context.Context, effect Effect) (output []byte, _ error)

// Worker runs workflow handlers and sinks. Register them all before Run.
type Worker struct {
	config        Config
	types         map[string]Definition
	sinks         map[string]sinkFunction
	subscriptions map[string]Subscription

	servedSubscriptions servedSubscriptions
	queue               *startQueue
	limiter             concurrencyLimiter
	readSuspendedTime   func() time.Duration
	// runs has the executions of the Run functions that have not returned as keys, including those of closed streams.
	runs sync.Map
}

// NewWorker returns a worker without types or sinks.
func NewWorker(config Config) *Worker {
	if config.Name == "" {
		hostName, _ := os.Hostname() // The suffix alone makes the name unique.
		config.Name = fmt.Sprintf("%.64s-%.8s", hostName, rand.Text())
	}
	config.DrainTimeout = cmp.Or(config.DrainTimeout, 10*time.Second)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	return &Worker{
		readSuspendedTime: monotonic.ReadSuspendedTime,

		config: config, types: map[string]Definition{}, sinks: map[string]sinkFunction{}, subscriptions: map[string]Subscription{},
		queue: newStartQueue(),
	}
}

// Register adds workflow types. It panics if a name is already registered.
func (w *Worker) Register(definitions ...Definition) {
	for _, definition := range definitions {
		name := definition.describeType().Name
		if w.types[name] != nil {
			panic(fmt.Sprintf("workflow: type %q is already registered", name))
		}
		w.types[name] = definition
	}
}

// RegisterSink adds a sink. It panics if the name is already registered.
func (w *Worker) RegisterSink(name string, sink Sink) {
	w.addSink(name, func(ctx context.Context, effect Effect) ([]byte, error) { return nil, sink(ctx, effect) })
}

func (w *Worker) addSink(name string, sink sinkFunction) {
	if w.sinks[name] != nil {
		panic(fmt.Sprintf("workflow: sink %q is already registered", name))
	}
	w.sinks[name] = sink
}

func (w *Worker) makeRegistration() *keelsonv1.Registration {
	registration := &keelsonv1.Registration{
		WorkerName: w.config.Name, Tables: w.config.Tables, Sinks: slices.Sorted(maps.Keys(w.sinks)), SupportsConcurrencyLimits: true,
		Subscriptions: slices.Sorted(maps.Keys(w.subscriptions)),
	}
	for _, name := range slices.Sorted(maps.Keys(w.types)) {
		description := w.types[name].describeType()
		if len(w.config.Tables) > 0 {
			description.ResidentTable = w.config.Tables[0]
		}
		registration.Types = append(registration.Types, description)
	}
	return registration
}

// Serve runs the worker on one stream until that closes. When ctx ends, it drains and returns nil. Most programs call
// Run instead.
func (w *Worker) Serve(ctx context.Context, stream Stream) error {
	w.queue.runners.addUsers(1)
	defer w.queue.runners.addUsers(-1)
	if _, err := (&streamSession{worker: w, stream: stream}).serveStream(ctx, w.makeRegistration()); !errors.Is(err, errDrained) {
		return err
	}
	return nil
}

func (w *Worker) executeTask(current *execution) error {
	definition := w.types[current.task.Type]
	if definition == nil {
		return fmt.Errorf("worker %q has no workflow type %q", w.config.Name, current.task.Type)
	}
	if err := w.limiter.waitForStart(current, current.task.ConcurrencyLimit); err != nil {
		return err
	}
	if err := current.checkStart(); err != nil {
		return err
	}
	if current.task.Kind == keelsonv1.TaskKind_TASK_KIND_RUN {
		w.runs.Store(current, nil)
		defer w.runs.Delete(current)
	}
	return definition.executeTask(current)
}

// deliveryReportInterval is the time after which a delivery starts no further effect. The node stores the progress and
// sends the rest again.
const deliveryReportInterval = time.Second

func (w *Worker) executeDelivery(current *execution, result *keelsonv1.DeliveryResult) error {
	ctx := current.getContext()
	delivery := current.delivery
	result.CountsAfterCancellation = true
	if delivery.Subscription != "" {
		return w.deliverChanges(current, result)
	}
	if delivery.RequestTimeoutMs != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, w.computeRequestDeadline(delivery))
		defer cancel()
	}
	sink := w.sinks[delivery.Sink]
	if sink == nil {
		return fmt.Errorf("worker %q has no sink %q", w.config.Name, delivery.Sink)
	}
	if err := w.limiter.waitForStart(current, delivery.ConcurrencyLimit); err != nil {
		return err
	}
	start, failureCount := time.Now(), int(delivery.FailureCount)
	for _, effect := range delivery.Effects {
		sinkContext := &watchedContext{Context: w.extractMetadata(ctx, effect.Metadata)}
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) <= 0 || w.hasDeadlinePassed(delivery.RequestDeadlineUs) {
			return errRequestTimedOut
		}
		if ctx.Err() != nil {
			return ErrFenced
		}
		if result.DeliveredCount > 0 && time.Since(start) >= deliveryReportInterval {
			break
		}
		output, err := sink(sinkContext, Effect{
			IdempotencyKey: effect.IdempotencyKey, Table: delivery.Table, Type: delivery.Type, WorkflowID: delivery.WorkflowId, Payload: effect.Payload,
			Metadata: effect.Metadata, FailureCount: failureCount,
		})
		if err = sinkContext.checkResult(err); err != nil {
			_, result.IsPermanent = errors.AsType[permanentError](err)
			return err
		}
		if delivery.RequestTimeoutMs != 0 {
			result.Output = output
		}
		result.DeliveredCount++
		failureCount = 0
	}
	return nil
}
