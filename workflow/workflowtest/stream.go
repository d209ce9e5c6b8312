package workflowtest

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// stream is the worker's workflow.Stream and the service's workflowcore.Output.
type stream struct {
	harness *Harness
	// registered receives the result of the registration.
	registered   chan error
	registration *keelsonv1.Registration
	lifetime     context.Context //nolint:containedctx // It is the stream's own closed signal and cause.
	cancel       context.CancelCauseFunc

	mutex   sync.Mutex
	pending *keelsonv1.NodeBatch
	wake    wait.Signal
}

func newStream(harness *Harness) *stream {
	s := &stream{harness: harness, registered: make(chan error, 1), pending: &keelsonv1.NodeBatch{}, wake: wait.NewSignal()}
	s.lifetime, s.cancel = context.WithCancelCause(context.Background())
	return s
}

// findType returns nil if the worker lacks the type.
func (s *stream) findType(name string) *keelsonv1.WorkflowType {
	for _, definition := range s.registration.Types {
		if definition.Name == name {
			return definition
		}
	}
	return nil
}

func (s *stream) Send(batch *keelsonv1.WorkerBatch) {
	batch = proto.CloneOf(batch)
	if batch.Registration == nil {
		s.harness.runAction(func() { s.harness.handleWorkerBatch(batch) })
		return
	}
	s.registration = batch.Registration
	batch.Registration.Tables = nil
	err := record.ValidateRegistration(s.registration)
	if err == nil {
		s.harness.runAction(func() {
			s.harness.startPrimary()
			s.harness.service.AddWorker(workerID, s.registration)
			for _, definition := range s.registration.Types {
				for _, workflowID := range definition.ResidentIds {
					s.deferInvocation(workflowcore.MethodStartResident, &wire.StartResidentRequest{Type: definition.Name, Id: workflowID}, func(*wire.Response) {})
				}
			}
		})
	}
	s.registered <- err
}

// deferInvocation runs a node's own request after the present call into the service has returned.
func (s *stream) deferInvocation(method string, request interface{ MarshalVT() ([]byte, error) }, respond func(*wire.Response)) {
	h := s.harness
	body, err := request.MarshalVT()
	if err != nil {
		panic(err)
	}
	h.deferred = append(h.deferred, func() {
		h.service.HandleRequest(h.primary, &wire.Request{Workflow: &wire.Invocation{Method: method, Body: body}}, respond)
	})
}

func (s *stream) Receive(handle func(*keelsonv1.NodeBatch)) error {
	for {
		select {
		case <-s.lifetime.Done():
			return context.Cause(s.lifetime)
		case <-s.wake:
		}
		s.mutex.Lock()
		batch := s.pending
		s.pending = &keelsonv1.NodeBatch{}
		s.mutex.Unlock()
		handle(batch)
	}
}

func (s *stream) Close(reason error) { s.cancel(reason) }

func (s *stream) SendToWorker(_ dispatch.WorkerID, batch *keelsonv1.NodeBatch) {
	batch = proto.CloneOf(batch)
	s.harness.trackBatch(batch)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	proto.Merge(s.pending, batch)
	s.wake.Notify()
}

func (s *stream) SendTransfer(transferID uint64, _ *wire.Table, request *wire.TransferRequest, _ bool) {
	h := s.harness
	s.deferInvocation(workflowcore.MethodTransfer, request, func(response *wire.Response) {
		result := &wire.TransferResponse{Error: response.Message}
		if err := result.UnmarshalVT(response.Body); err != nil {
			panic(err)
		}
		h.deferred = append(h.deferred, func() { h.service.FinishTransfer(transferID, result) })
	})
}

// RequestWorker and ReportDrained do nothing: the harness has its one worker for the whole test.
func (s *stream) RequestWorker(string, record.PoolKey) {}
func (s *stream) ReportDrained(dispatch.WorkerID)      {}
