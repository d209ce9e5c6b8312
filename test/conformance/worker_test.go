package conformance

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/workflow"
)

// The formats of README.md.
type (
	state struct {
		Log []string `json:"log"`
	}
	action struct {
		Op      string   `json:"op"`
		Key     string   `json:"key,omitempty"`
		Value   string   `json:"value,omitempty"`
		Number  int64    `json:"number,omitempty"`
		Actions []action `json:"actions,omitempty"`
	}
	output struct {
		Log    []string `json:"log"`
		Reads  []string `json:"reads"`
		Worker string   `json:"worker"`
	}
	event struct {
		Event      string `json:"event"`
		Worker     string `json:"worker"`
		WorkflowID string `json:"workflow_id"`
		Key        string `json:"key"`
		Value      string `json:"value"`
	}
)

var execute = workflow.NewMethod[[]action, output]("conformance", "execute")

// goWorker is the program of README.md on the Go SDK.
type goWorker struct {
	name, directory string
	events          *os.File
	client          *client.Client
}

func runGoWorker(transport string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	endpoints := strings.Split(os.Getenv("KEELSON_ENDPOINTS"), ",")
	g := &goWorker{name: os.Getenv("CONFORMANCE_WORKER"), directory: os.Getenv("CONFORMANCE_DIRECTORY")}
	if g.events, err = os.OpenFile(filepath.Join(g.directory, "events.jsonl"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return err
	}
	if g.client, err = client.New(endpoints); err != nil {
		return err
	}
	interpreter := workflow.NewType[state]("conformance")
	interpreter.HandlerTimeout, interpreter.MaxAttempts = 2*time.Second, 3
	workflow.Handle(interpreter, execute, g.runActions)
	workflow.HandleReply(interpreter, replyMethod, logReply)
	resident := workflow.NewType[state]("conformance_resident")
	resident.SetRun(g.runResident, "singleton")
	worker := workflow.NewWorker(workflow.Config{Endpoints: endpoints, Name: g.name})
	worker.Register(interpreter, resident, newValuesType(), newBacklogType(), newCorpusType(os.Getenv("CONFORMANCE_WORKER")))
	worker.RegisterSink("conformance", g.deliverEffect)
	workflow.RegisterReplySink(worker, replySink, g.answerRequest)
	worker.RegisterSubscription("conformance", g.makeSubscription())
	if transport == "native" {
		return worker.Run(ctx)
	}
	var group errgroup.Group
	for address := range strings.SplitSeq(os.Getenv("KEELSON_HTTP_ENDPOINTS"), ",") {
		group.Go(func() error {
			for {
				if err := worker.Serve(ctx, openGRPCStream(address)); ctx.Err() != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

func (g *goWorker) recordEvent(recorded event) error {
	recorded.Worker = g.name
	return json.NewEncoder(g.events).Encode(recorded)
}

func (g *goWorker) deliverEffect(_ context.Context, effect workflow.Effect) error {
	if _, err := os.Stat(filepath.Join(g.directory, "sink-down")); err == nil {
		return errors.New("the sink is down")
	}
	if trace := effect.Metadata["trace"]; trace != "" {
		if err := g.recordEvent(event{Event: "traced", WorkflowID: effect.WorkflowID, Value: trace}); err != nil {
			return err
		}
	}
	delivered := event{Event: "delivered", WorkflowID: effect.WorkflowID, Key: effect.IdempotencyKey}
	if err := effect.Decode(&delivered.Value); err != nil {
		return err
	}
	return g.recordEvent(delivered)
}

func (g *goWorker) runResident(ctx context.Context, resident *workflow.Resident[state]) error {
	err := errors.Join(g.recordEvent(event{Event: "run_started", WorkflowID: resident.GetWorkflowID()}),
		resident.Commit(func(step *workflow.Step[state]) error {
			step.State.Log = append(step.State.Log, g.name)
			return nil
		}))
	if err != nil {
		return err
	}
	<-ctx.Done()
	return g.recordEvent(event{Event: "run_cancelled", WorkflowID: resident.GetWorkflowID()})
}

func (g *goWorker) runActions(step *workflow.Step[state], actions []action) (output, error) {
	result := output{Worker: g.name}
	for _, next := range actions {
		reads, err := g.runAction(step, next)
		if err != nil {
			return result, err
		}
		result.Reads = append(result.Reads, reads...)
	}
	result.Log = step.State.Log
	return result, nil
}

func (g *goWorker) runAction(step *workflow.Step[state], next action) (reads []string, err error) {
	delay := time.Duration(next.Number) * time.Millisecond
	switch next.Op {
	case "append":
		step.State.Log = append(step.State.Log, next.Value)
	case "fail":
		if int64(step.GetFailureCount()) <= next.Number {
			err = errors.New(next.Value)
		}
	case "panic":
		panic(next.Value)
	case "sleep":
		err = g.recordEvent(event{Event: "sleeping", WorkflowID: step.GetWorkflowID()})
		time.Sleep(delay)
	case "await_cancel":
		<-step.GetContext().Done()
		err = g.recordEvent(event{Event: "cancelled", WorkflowID: step.GetWorkflowID()})
	case "emit":
		step.Emit("conformance", next.Value)
	case "emit_with_key":
		step.EmitWithKey("conformance", next.Key, next.Value)
	case "send":
		step.SendAfter(delay, next.Key, execute.With(next.Actions))
	case "request_sink":
		step.RequestSink(replySink, next.Value, workflow.Request{Name: next.Key, ReplyMethod: replyMethod, Timeout: delay})
	case "request_workflow":
		step.RequestWorkflow(next.Key, execute.With(next.Actions), workflow.Request{Name: next.Value, ReplyMethod: replyMethod, Timeout: delay})
	case "set_timer":
		step.SetTimer(next.Key, delay, execute.With(next.Actions))
	case "cancel_timer":
		step.CancelTimer(next.Key)
	case "put":
		step.PutItem(next.Key, []byte(next.Value))
	case "delete":
		step.DeleteItem(next.Key)
	case "increment":
		step.IncrementItem(next.Key, next.Number)
	case "require":
		step.RequireVersion(next.Key, uint64(next.Number))
	case "get":
		item, err := step.GetItem(next.Key)
		return []string{string(item.Value)}, err
	case "get_long_key":
		_, err = step.GetItem(strings.Repeat("x", int(next.Number)))
	case "scan":
		page, err := step.ScanItems(client.ScanOptions{StartKey: next.Key, EndKey: next.Value})
		for _, item := range page.Items {
			reads = append(reads, item.SortKey+"="+string(item.Value))
		}
		return reads, err
	case "call":
		result, err := execute.Call(step.GetContext(), g.client, next.Key, next.Actions, workflow.WithRequestID(next.Value))
		return result.Log, err
	case "query":
		result, err := execute.Call(step.GetContext(), g.client, next.Key, next.Actions, workflow.WithReadOnly(), workflow.WithRequireExisting(),
			workflow.WithMetadata(map[string]string{"trace": next.Value}))
		return result.Reads, err
	case "get_trace":
		return []string{step.GetMetadata()["trace"]}, nil
	case "set_trace":
		step.SetMetadata(map[string]string{"trace": step.GetMetadata()["trace"] + next.Value})
	case "complete":
		step.Complete()
	case "delete_workflow":
		step.Delete()
	default:
		err = fmt.Errorf("op %q is unknown", next.Op)
	}
	return nil, err
}

// grpcStream is a workflow.Stream on the gRPC form of the protocol.
type grpcStream struct {
	ctx    context.Context //nolint:containedctx // It is the stream's own closed signal and cause.
	cancel context.CancelCauseFunc
	mutex  sync.Mutex
	remote *connect.BidiStreamForClientSimple[keelsonv1.WorkerBatch, keelsonv1.NodeBatch]
}

func openGRPCStream(address string) *grpcStream {
	transport := &http.Transport{Protocols: &http.Protocols{}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	s := &grpcStream{}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	var err error
	s.remote, err = keelsonv1connect.NewWorkerServiceClient(&http.Client{Transport: transport}, "http://"+address, connect.WithGRPC()).Attach(s.ctx)
	if err != nil {
		panic(err)
	}
	return s
}

func (s *grpcStream) Send(batch *keelsonv1.WorkerBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.remote.Send(batch); err != nil {
		s.Close(err)
	}
}

func (s *grpcStream) Receive(handle func(*keelsonv1.NodeBatch)) error {
	for s.ctx.Err() == nil {
		if batch, err := s.remote.Receive(); err != nil {
			s.Close(err)
		} else {
			handle(batch)
		}
	}
	return context.Cause(s.ctx)
}

func (s *grpcStream) Close(reason error) { s.cancel(reason) }
