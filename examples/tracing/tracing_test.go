package tracing

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/otel/propagation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/workflow"
)

// tracePropagator implements client.Propagator with W3C Trace Context.
type tracePropagator struct{ propagation.TraceContext }

func (p tracePropagator) InjectMetadata(ctx context.Context, metadata map[string]string) {
	p.Inject(ctx, propagation.MapCarrier(metadata))
}

func (p tracePropagator) ExtractMetadata(ctx context.Context, metadata map[string]string) context.Context {
	return p.Extract(ctx, propagation.MapCarrier(metadata))
}

type account struct{ OrderCount int }

var (
	order   = workflow.NewMethod[int, int]("account", "order")
	invoice = workflow.NewMethod[int, int]("account", "invoice")
	charge  = workflow.NewMethod[int, int]("account", "charge")
)

func newWorker(endpoints []string, tracer trace.Tracer) *workflow.Worker {
	accounts := workflow.NewType[account]("account")
	handleWithSpan := func(method workflow.Method[int, int], name string, body func(step *workflow.Step[account], cents int)) {
		workflow.Handle(accounts, method, func(step *workflow.Step[account], cents int) (int, error) {
			ctx, span := tracer.Start(step.GetContext(), name)
			defer span.End()
			step.PropagateContext(ctx)
			body(step, cents)
			return step.State.OrderCount, nil
		})
	}
	handleWithSpan(order, "order", func(step *workflow.Step[account], cents int) {
		step.State.OrderCount++
		step.SetTimer("invoice", time.Millisecond, invoice.With(cents))
	})
	handleWithSpan(invoice, "invoice", func(step *workflow.Step[account], cents int) { step.Send("payer", charge.With(cents)) })
	handleWithSpan(charge, "charge", func(step *workflow.Step[account], cents int) { step.Emit("ledger", cents) })

	worker := workflow.NewWorker(workflow.Config{Endpoints: endpoints, Propagator: tracePropagator{}})
	worker.Register(accounts)
	worker.RegisterSink("ledger", func(ctx context.Context, _ workflow.Effect) error {
		_, span := tracer.Start(ctx, "ledger")
		span.End()
		return nil
	})
	return worker
}

func TestMain(m *testing.M) { harness.Main(m) }

func TestTraceReachesSink(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 4}})
	recorder := tracetest.NewSpanRecorder()
	tracer := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder)).Tracer("example")
	var running sync.WaitGroup
	running.Go(func() {
		if err := newWorker(cluster.ListEndpoints(), tracer).Run(t.Context()); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(running.Wait)

	caller := cluster.NewClient(client.WithPropagator(tracePropagator{}), client.WithDefaultTimeout(harness.RecoveryTimeout))
	for _, name := range []string{"checkout", "retried checkout"} {
		ctx, span := tracer.Start(t.Context(), name)
		orderCount, err := order.Call(ctx, caller, "customer", 500, workflow.WithRequestID("order-1"))
		span.End()
		testutil.RequireNoError(t, err)
		testutil.RequireValue(t, "the order count after "+name, orderCount, 1)
	}

	var path []string
	testutil.WaitUntil(t, harness.RecoveryTimeout, "the sink's span has all its ancestors", func() bool {
		path = listAncestors(recorder.Ended(), "ledger")
		return slices.Contains(path, "checkout")
	})
	if expected := []string{"ledger", "charge", "invoice", "order", "checkout"}; !slices.Equal(path, expected) {
		t.Errorf("the spans from the sink to the root are %q, expected %q", path, expected)
	}
}

// listAncestors returns the names of the first span with name, and of its ancestors.
func listAncestors(spans []sdktrace.ReadOnlySpan, name string) (names []string) {
	index := slices.IndexFunc(spans, func(span sdktrace.ReadOnlySpan) bool { return span.Name() == name })
	for index >= 0 {
		child := spans[index]
		names = append(names, child.Name())
		index = slices.IndexFunc(spans, func(span sdktrace.ReadOnlySpan) bool { return span.SpanContext().SpanID() == child.Parent().SpanID() })
	}
	return names
}
