package workflowcore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// randomRun drives source workflows whose steps each draw a nonce. The step appends it to the state, emits it, sends it
// to the workflow "receiver", and sets a timer for it. Every one of those must happen exactly for the committed nonces.
type randomRun struct {
	*fixture
	random       *rand.Rand
	workers      []dispatch.WorkerID
	lastWorker   dispatch.WorkerID
	lastNonce    int
	oldTransfers []sentTransfer
	replies      map[string]*reply
	// ledger holds the first delivery of each idempotency key, by workflow.
	ledger        map[string][]string
	noncesByKey   map[string]string
	faultsEnabled bool
}

var sourceIDs = []string{"a", "b", "c"}

func TestRandomFaultsKeepEffectsExactlyOnce(t *testing.T) {
	for seed := range testutil.ScaleCount[uint64](300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := &randomRun{
				fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0)), faultsEnabled: true,
				replies: map[string]*reply{}, ledger: map[string][]string{}, noncesByKey: map[string]string{},
			}
			r.delaysLoads = seed%2 == 1
			for index := range 600 {
				r.runEvent(index)
			}
			r.finishAllWork()
			r.checkOutcome()
		})
	}
}

func takeRandom[T any](random *rand.Rand, values *[]T) (taken T, found bool) {
	if len(*values) == 0 {
		return taken, false
	}
	index := random.IntN(len(*values))
	taken = (*values)[index]
	*values = slices.Delete(*values, index, index+1)
	return taken, true
}

func (r *randomRun) joinWorker() {
	r.lastWorker++
	r.addWorker(r.lastWorker)
	r.workers = append(r.workers, r.lastWorker)
}

func (r *randomRun) runEvent(index int) {
	workflowID, input := sourceIDs[r.random.IntN(len(sourceIDs))], fmt.Sprint("request:", index)
	r.finishSomeLoads()
	switch choice := r.random.IntN(100); {
	case choice < 5:
		r.replies[input] = r.submitRequest(makeCall(workflowID, input))
	case choice < 10:
		r.replies[input] = r.submitRequest(makeSend(workflowID, input))
	case choice < 70:
		r.answerOne()
	case choice < 82:
		r.primary.Commit()
	case choice < 90:
		r.advanceTime(time.Duration(r.random.ExpFloat64() * float64(time.Second)))
	case choice < 92:
		r.failOver(r.random.IntN(2) == 0)
	case choice < 94:
		r.joinWorker()
	case choice < 96:
		if worker, found := takeRandom(r.random, &r.workers); found && choice == 94 {
			r.service.RemoveWorker(worker)
		} else if found {
			r.service.DrainWorker(worker)
		}
	case choice < 98:
		r.invokeMethod(MethodRetry, &keelsonv1.RetryRequest{Type: testType, Id: workflowID})
	case len(r.oldTransfers) > 0:
		r.invokeMethod(MethodTransfer, r.oldTransfers[r.random.IntN(len(r.oldTransfers))].request)
	}
}

// finishSomeLoads ends pending loads in any order, a few of them with an error.
func (r *randomRun) finishSomeLoads() {
	for r.primary.CountLoads() > 0 && r.random.IntN(3) > 0 {
		var err *partition.LoadError
		if r.random.IntN(20) == 0 {
			err = &partition.LoadError{Code: wire.Code_CODE_UNAVAILABLE, Message: "the key range is damaged"}
		}
		r.primary.FinishLoad(r.random.IntN(r.primary.CountLoads()), err)
	}
}

func (r *randomRun) injectFault() bool { return r.faultsEnabled && r.random.IntN(6) == 0 }

func (r *randomRun) answerOne() {
	if sent, found := takeRandom(r.random, &r.tasks); found {
		r.finishTask(sent, r.runHandler(sent.Task))
	}
	if sent, found := takeRandom(r.random, &r.deliveries); found {
		for _, effect := range sent.Effects {
			if nonce, seen := r.noncesByKey[effect.IdempotencyKey]; seen {
				testutil.RequireValue(r.fixture, "the payload of a repeated key", string(effect.Payload), nonce)
			} else {
				r.noncesByKey[effect.IdempotencyKey] = string(effect.Payload)
				r.ledger[sent.WorkflowId] = append(r.ledger[sent.WorkflowId], string(effect.Payload))
			}
		}
		if r.injectFault() {
			sent.Effects = sent.Effects[:r.random.IntN(len(sent.Effects))]
		}
		r.finishDelivery(sent, len(sent.Effects))
	}
	if sent, found := takeRandom(r.random, &r.transfers); found {
		r.oldTransfers = append(r.oldTransfers, sent)
		if result := r.invokeMethod(MethodTransfer, sent.request); !r.injectFault() {
			r.expectCode(result, wire.Code_CODE_OK)
			response := &wire.TransferResponse{}
			testutil.RequireValue(r.fixture, "the decoding error", proto.Unmarshal(result.Body, response), nil)
			r.service.FinishTransfer(sent.id, response)
		}
	}
}

func (r *randomRun) runHandler(sent *keelsonv1.Task) *keelsonv1.TaskResult {
	if r.injectFault() {
		return &keelsonv1.TaskResult{Error: "injected"}
	}
	result := makeState(fmt.Sprintf("%s %s", sent.State, sent.Input))
	if strings.HasPrefix(string(sent.Input), "request:") {
		r.lastNonce++
		nonce := fmt.Sprint(sent.WorkflowId, ":", r.lastNonce)
		result.State = fmt.Appendf(result.State, " %s", nonce)
		result.Effects = []*keelsonv1.Effect{
			{Sink: "sink", Payload: []byte(nonce)}, {WorkflowType: testType, WorkflowId: "receiver", Method: "method", Payload: []byte(nonce)},
		}
		result.Timers = []*keelsonv1.TimerChange{r.makeTimer("timer:"+nonce, time.Duration(r.random.IntN(3))*time.Second)}
	}
	return result
}

func (r *randomRun) finishAllWork() {
	r.faultsEnabled = false
	r.joinWorker()
	for _, workflowID := range append(sourceIDs, "receiver") {
		r.invokeMethod(MethodRetry, &keelsonv1.RetryRequest{Type: testType, Id: workflowID})
	}
	for range 120 {
		for r.advanceTime(time.Second); len(r.tasks)+len(r.deliveries)+len(r.transfers) > 0; r.advanceTime(0) {
			r.answerOne()
		}
	}
	r.expectIdle()
}

func (r *randomRun) listEntries(workflowID, prefix string) []string {
	result, description := r.invokeMethod(MethodDescribe, &keelsonv1.DescribeRequest{Type: testType, Id: workflowID}), &keelsonv1.DescribeResponse{}
	r.primary.Commit()
	testutil.RequireValue(r.fixture, "the decoding error", proto.Unmarshal(result.Body, description), nil)
	return slices.DeleteFunc(strings.Fields(string(description.State)), func(entry string) bool { return !strings.HasPrefix(entry, prefix) })
}

func (r *randomRun) checkOutcome() {
	requestCounts := map[string]int{}
	for _, workflowID := range sourceIDs {
		nonces := r.listEntries(workflowID, workflowID+":")
		testutil.RequireValue(r.fixture, "the ledger", fmt.Sprint(r.ledger[workflowID]), fmt.Sprint(nonces))
		testutil.RequireValue(r.fixture, "the received messages", fmt.Sprint(r.listEntries("receiver", workflowID+":")), fmt.Sprint(nonces))
		fired := strings.Fields(strings.ReplaceAll(strings.Join(r.listEntries(workflowID, "timer:"), " "), "timer:", ""))
		testutil.RequireValue(r.fixture, "the fired timers", fmt.Sprint(slices.Sorted(slices.Values(fired))), fmt.Sprint(slices.Sorted(slices.Values(nonces))))
		for _, input := range r.listEntries(workflowID, "request:") {
			requestCounts[input]++
		}
	}
	for input, result := range r.replies {
		switch count := requestCounts[input]; {
		case result.Response == nil:
			r.Fatalf("%s has no response", input)
		case count > 1, count == 0 && result.Code == wire.Code_CODE_OK,
			count == 1 && result.Code != wire.Code_CODE_OK && result.Code != wire.Code_CODE_INTERRUPTED:
			r.Fatalf("%s has the code %v and ran %d times", input, result.Code, count)
		}
	}
	testutil.RequireValue(r.fixture, "the undelivered effect count", r.service.GetStats().UndeliveredEffects, 0)
	testutil.RequireValue(r.fixture, "the kinds of pending work", strings.Trim(r.listKinds(), "alnrsw"), "")
}
