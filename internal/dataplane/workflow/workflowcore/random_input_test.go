package workflowcore

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// inputGenerator fills messages with values that are usually valid, and sometimes at or beyond a limit.
type inputGenerator struct{ *rand.Rand }

func (g inputGenerator) drawString(field protoreflect.Name) string {
	usual := map[protoreflect.Name][]string{
		"type": {testType}, "workflow_type": {testType}, "method": {"method"}, "sink": {"sink", ""},
		"error": {"", "", "", "failure"}, "business_key": {""}, "page_token": {""}, "after_dead_letter_id": {""},
	}[field]
	if usual == nil {
		usual = []string{"a", "b"}
	}
	if g.IntN(30) == 0 {
		usual = []string{"", "\xff", "\x00", "69", "74", record.MakeRequestName(5, 0), strings.Repeat("x", 256), strings.Repeat("x", 1<<16)}
	}
	return usual[g.IntN(len(usual))]
}

func (g inputGenerator) drawValue(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	number := []int64{0, 0, 1, 2, 1000}[g.IntN(5)]
	if g.IntN(20) == 0 {
		number = []int64{-1, math.MinInt64, math.MaxInt64, math.MaxInt32}[g.IntN(4)]
	}
	switch empty.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(g.IntN(3) == 0)
	case string:
		return protoreflect.ValueOf(g.drawString(field.Name()))
	case []byte:
		return protoreflect.ValueOf([]byte(g.drawString(field.Name())))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(number) * protoreflect.EnumNumber(g.IntN(2)))
	case int32:
		return protoreflect.ValueOf(int32(number))
	case uint32:
		return protoreflect.ValueOf(uint32(number))
	case int64:
		return protoreflect.ValueOf(number)
	case uint64:
		return protoreflect.ValueOf(uint64(number))
	default:
		g.fillMessage(empty.Message().Interface())
		return empty
	}
}

func (g inputGenerator) fillMessage(filled proto.Message) {
	message := filled.ProtoReflect()
	for index := range message.Descriptor().Fields().Len() {
		switch field := message.Descriptor().Fields().Get(index); {
		case field.IsMap(), field.HasPresence() && g.IntN(2) == 0:
		case field.IsList():
			for range max(g.IntN(5)-2, 0) {
				list := message.Mutable(field).List()
				list.Append(g.drawValue(field, list.NewElement()))
			}
		default:
			message.Set(field, g.drawValue(field, message.NewField(field)))
		}
	}
}

// submitRandomRequest sends a request of a client or an operator.
func (f *fixture) submitRandomRequest(g inputGenerator) {
	bodies := []struct {
		method string
		body   interface {
			proto.Message
			MarshalVT() ([]byte, error)
		}
	}{
		{MethodDescribe, &keelsonv1.DescribeRequest{}},
		{MethodList, &keelsonv1.ListRequest{}},
		{MethodListTypes, &keelsonv1.ListTypesRequest{}},
		{MethodGetHistory, &keelsonv1.GetHistoryRequest{}},
		{MethodRetry, &keelsonv1.RetryRequest{}},
		{MethodCancel, &keelsonv1.CancelRequest{}},
		{MethodDeleteDeadLetters, &keelsonv1.DeleteDeadLettersRequest{}},
		{MethodPurge, &keelsonv1.PurgeRequest{}},
	}
	request := &wire.Request{}
	switch index := g.IntN(4 * len(bodies)); {
	case index < len(bodies):
		g.fillMessage(bodies[index].body)
		request.Workflow = &wire.Invocation{Method: bodies[index].method, Body: record.MakeBodyResponse(bodies[index].body).Body}
	case index%2 == 0:
		request.Call = &keelsonv1.CallRequest{}
		g.fillMessage(request.Call)
		request.Call.RequestId = ""
	default:
		request.Send = &keelsonv1.SendRequest{}
		g.fillMessage(request.Send)
		request.Send.RequestId = ""
	}
	f.submitRequest(request)
}

// answerRandomly plays a faulty worker for the pending tasks and deliveries.
func (f *fixture) answerRandomly(g inputGenerator, worker dispatch.WorkerID) {
	batch := &keelsonv1.WorkerBatch{}
	for _, sent := range f.takeTasks() {
		read, result := &keelsonv1.ItemRead{}, &keelsonv1.TaskResult{}
		g.fillMessage(read)
		g.fillMessage(result)
		read.TaskId, result.Id = sent.Id, sent.Id
		request := &keelsonv1.StepRequest{Id: 1, RunTaskId: sent.Id}
		f.service.HandleWorkerBatch(worker, &keelsonv1.WorkerBatch{Reads: []*keelsonv1.ItemRead{read}, StepRequests: []*keelsonv1.StepRequest{request}})
		for range []int{0, 1, 1, 1, 1, 2}[g.IntN(6)] {
			batch.Results = append(batch.Results, result)
		}
	}
	for _, sent := range f.deliveries {
		result := &keelsonv1.DeliveryResult{}
		g.fillMessage(result)
		result.Id = sent.Id
		batch.StepRequests = append(batch.StepRequests, &keelsonv1.StepRequest{Id: 1, RunTaskId: sent.Id})
		for range g.IntN(3) {
			batch.DeliveryResults = append(batch.DeliveryResults, result)
		}
	}
	f.deliveries = nil
	f.service.HandleWorkerBatch(worker, batch)
}

func TestRandomInputCausesNoPanicAndKeepsWorkflowsReadable(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, g := newFixture(t), inputGenerator{rand.New(rand.NewPCG(seed, 0))}
			f.changeSettings(&keelsonv1.TableSettings{
				HistoryRetention: durationpb.New(time.Hour), Subscriptions: []*keelsonv1.Subscription{{Name: "a", Id: 1}},
			})
			f.delaysLoads = true
			var worker dispatch.WorkerID
			for round := range 300 {
				if round == 0 || g.IntN(6) == 0 {
					f.service.RemoveWorker(worker)
					worker++
					f.addWorker(worker, func(registration *keelsonv1.Registration) {
						registration.Subscriptions, registration.SupportsConcurrencyLimits = []string{"a"}, true
						registration.Types[0].Resident = seed%3 == 0
					})
				}
				f.submitRandomRequest(g)
				f.answerRandomly(g, worker)
				f.submitRandomRequest(g)
				f.relayTransfers()
				f.advanceTime(time.Duration(g.IntN(500)) * time.Millisecond)
				f.expectReadableWorkflow("a")
			}
		})
	}
}

// expectReadableWorkflow requires that the description and the history of a workflow have a JSON encoding.
func (f *fixture) expectReadableWorkflow(workflowID string) {
	f.Helper()
	description, result := &keelsonv1.DescribeResponse{}, f.invokeMethod(MethodDescribe, &keelsonv1.DescribeRequest{Type: testType, Id: workflowID})
	f.primary.Commit()
	testutil.RequireNoError(f, proto.Unmarshal(result.Body, description))
	for _, message := range []proto.Message{description, f.readHistory(&keelsonv1.GetHistoryRequest{Id: workflowID, Reverse: true, Limit: 2})} {
		_, err := protojson.Marshal(message)
		testutil.RequireNoError(f, err)
	}
}
