package sim

import (
	"encoding/binary"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// activeKeyCount keys and as many workflows receive operations at a time.
	activeKeyCount = 3
	// operationsPerKey bounds the cost of the linearizability check.
	operationsPerKey = 50
	operationTimeout = 1500 * time.Millisecond
	largeValueBytes  = 260 << 10
	finalScanLimit   = 10000
)

// workload generates operations and records them in the history. It follows the rules of package checker: values are
// unique, and each write with a condition, a deletion or an increment puts a marker that no other write touches.
type workload struct {
	world     *world
	isStopped bool
	sequence  int
	// hasOmittedFinalRead means that an unrecoverable partition has prevented the final read of a key.
	hasOmittedFinalRead bool
	// items and workflows hold every key that was used. The last activeKeyCount of each are active.
	items, workflows []*keyState
}

type keyState struct {
	name           string
	operationCount int
	// version is the latest observed version of the sort key "a".
	version uint64
}

func (l *workload) chooseKey(states *[]*keyState, prefix string) *keyState {
	index := len(*states) - 1 - l.world.random.IntN(activeKeyCount)
	if index < 0 || (*states)[index].operationCount >= operationsPerKey {
		index = len(*states)
		*states = append(*states, &keyState{name: fmt.Sprint(prefix, index)})
	}
	(*states)[index].operationCount++
	return (*states)[index]
}

func (l *workload) startOperation(c *client) {
	w := l.world
	l.sequence++
	if len(w.workers) > 0 && w.drawChance(0.4) {
		l.startWorkflowOperation(c, l.chooseKey(&l.workflows, "shipment-"))
		return
	}
	key := l.chooseKey(&l.items, "key-")
	switch percentile := w.random.IntN(100); {
	case percentile < 30:
		sortKey := chooseValue(w.random, "a", "a", "b", "counter")
		l.executeRequest(c, key, &checker.Operation{Kind: checker.KindGet, SortKey: sortKey},
			&wire.Request{Get: &keelsonv1.GetRequest{PartitionKey: key.name, SortKey: sortKey}}, nil)
	case percentile < 45:
		l.startScan(c, key, &checker.Operation{Scan: &checker.Scan{Reverse: w.drawChance(0.5), Limit: 1 + w.random.IntN(4)}}, nil)
	default:
		l.startWrite(c, key, nil)
	}
}

func (l *workload) startScan(c *client, key *keyState, operation *checker.Operation, done func(succeeded bool)) {
	operation.Kind = checker.KindScan
	scan := &keelsonv1.ScanRequest{PartitionKey: key.name, Reverse: operation.Scan.Reverse, Limit: uint32(operation.Scan.Limit)}
	l.executeRequest(c, key, operation, &wire.Request{Scan: scan}, done)
}

func (l *workload) drawRequestID() string {
	return chooseValue(l.world.random, "", "", "", fmt.Sprint("request-", l.sequence))
}

func (l *workload) startWrite(c *client, key *keyState, done func(succeeded bool)) {
	l.sequence++
	write := &keelsonv1.WriteRequest{PartitionKey: key.name, RequestId: l.drawRequestID()}
	operation := &checker.Operation{Kind: checker.KindWrite}
	value := fmt.Sprint("value-", l.sequence)
	marker := checker.Mutation{Action: checker.ActionPut, SortKey: fmt.Sprintf("marker-%05d", l.sequence), Value: value}
	switch percentile := l.world.random.IntN(100); {
	case percentile < 20:
		operation.Mutations = []checker.Mutation{{Action: checker.ActionPut, SortKey: "b", Value: value}}
	case percentile < 50:
		operation.Mutations = []checker.Mutation{{Action: checker.ActionIncrement, SortKey: "counter", Delta: 1}, marker}
	case percentile < 85:
		operation.Conditions = []checker.Condition{{SortKey: "a", Version: key.version}}
		write.Conditions = []*keelsonv1.Condition{{SortKey: "a", Version: key.version}}
		operation.Mutations = []checker.Mutation{{Action: checker.ActionPut, SortKey: "a", Value: value}, marker}
	default:
		operation.Mutations = []checker.Mutation{{Action: checker.ActionDelete, SortKey: chooseValue(l.world.random, "a", "b")}, marker}
	}
	for _, mutation := range operation.Mutations {
		write.Mutations = append(write.Mutations, convertMutation(mutation))
	}
	if put := write.Mutations[0].GetPut(); len(write.Mutations) == 1 && l.world.drawChance(l.world.largeValueRate) {
		put.Value = append(put.Value, make([]byte, largeValueBytes)...)
		operation.Mutations[0].Value = checker.SummarizeValue(put.Value)
	}
	l.executeRequest(c, key, operation, &wire.Request{Write: write}, done)
}

func convertMutation(mutation checker.Mutation) *keelsonv1.Mutation {
	switch mutation.Action {
	case checker.ActionPut:
		return &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{SortKey: mutation.SortKey, Value: []byte(mutation.Value)}}}
	case checker.ActionDelete:
		return &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Delete{Delete: &keelsonv1.Delete{SortKey: mutation.SortKey}}}
	default:
		increment := &keelsonv1.Increment{SortKey: mutation.SortKey, Delta: mutation.Delta}
		return &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Increment{Increment: increment}}
	}
}

func (l *workload) startWorkflowOperation(c *client, key *keyState) {
	w := l.world
	// The amount is unique, so it identifies the charge in the ledger.
	operation := &checker.Operation{Kind: checker.KindSend, Step: &checker.Step{Cents: int64(l.sequence)}}
	input := binary.BigEndian.AppendUint64(nil, uint64(l.sequence))
	send := &keelsonv1.SendRequest{Type: shipmentType, Id: key.name, Method: methodCharge, Input: input, RequestId: l.drawRequestID()}
	switch percentile := w.random.IntN(100); {
	case percentile < 20:
		l.startWorkflowRead(c, key, false, nil)
		return
	case percentile < 65:
		operation.Kind = checker.KindCall
		call := &keelsonv1.CallRequest{Type: shipmentType, Id: key.name, Method: methodCharge, Input: input, RequestId: send.RequestId}
		l.executeRequest(c, key, operation, &wire.Request{Call: call}, nil)
		return
	case percentile < 75:
		send.Delay = durationpb.New(w.drawTailDelay(time.Second))
	case percentile < 90:
		// To the checker, a charge that takes a timer and a message between workflows is a send.
		send.Type = relayType
		send.Id = fmt.Sprint("relay-", w.random.IntN(activeKeyCount))
		send.Input = append(input, key.name...)
		send.Method = chooseValue(w.random, methodSetTimer, methodForward)
		w.historyOracle.recordRelay(operation, send.Id)
	}
	l.executeRequest(c, key, operation, &wire.Request{Send: send}, nil)
}

func (l *workload) startWorkflowRead(c *client, key *keyState, isFinal bool, done func(succeeded bool)) {
	operation := &checker.Operation{Kind: checker.KindCall, Final: isFinal, Step: &checker.Step{ReadOnly: true}}
	l.executeRequest(c, key, operation, &wire.Request{Call: &keelsonv1.CallRequest{Type: shipmentType, Id: key.name, Method: methodGet}}, done)
}

// executeRequest runs request, records it as operation, and then calls done if it is not nil.
func (l *workload) executeRequest(c *client, key *keyState, operation *checker.Operation, request *wire.Request, done func(succeeded bool)) {
	w := l.world
	operation.Client = c.index
	operation.Start = w.now
	operation.Key = key.name
	operation.Partition = w.findPartition(key.name)
	request.Partition = uint64(operation.Partition)
	if request.Send != nil {
		request.Partition = uint64(w.findPartition(request.Send.Id))
	}
	c.startCall(request, operationTimeout, func(response *wire.Response, isUncertain bool) {
		operation.End = w.now
		if request.Send == nil {
			operation.Partition = id.Partition(request.Partition) // The versions of siblings have no order.
		}
		switch {
		case isUncertain:
			operation.Outcome = checker.OutcomeUnknown
		case response != nil && response.Code == wire.Code_CODE_OK:
			operation.Outcome = checker.OutcomeOK
			key.recordResult(operation, response)
		case response.GetCode() == wire.Code_CODE_FAILED_PRECONDITION && len(operation.Conditions) > 0:
			operation.Outcome = checker.OutcomeConditionFailed
		case response == nil || response.Code == wire.Code_CODE_RESOURCE_EXHAUSTED:
			operation.Outcome = checker.OutcomeNotApplied
		case response.Code == wire.Code_CODE_HANDLER_FAILED:
			operation.Outcome = checker.OutcomeNotApplied
			w.checkHandlerFailure(request, response)
		case response.Code == wire.Code_CODE_DATA_LOSS && w.damage.mayHaveLostRange(id.Partition(request.Partition)):
			operation.Outcome = checker.OutcomeNotApplied
		default:
			w.reportViolation("request %v has the unexpected response %v", request, response)
		}
		w.counters["operation: "+string(operation.Outcome)]++
		w.history.Operations = append(w.history.Operations, *operation)
		if done != nil {
			done(operation.Outcome == checker.OutcomeOK || operation.Outcome == checker.OutcomeConditionFailed)
		}
	})
}

func (k *keyState) recordResult(operation *checker.Operation, response *wire.Response) {
	items := response.Scan.GetItems()
	if item := response.Get.GetItem(); item != nil {
		items = append(items, item)
	}
	for _, item := range items {
		operation.Items = append(operation.Items, checker.Item{SortKey: item.SortKey, Value: checker.SummarizeValue(item.Value), Version: item.Version})
		if item.SortKey == "a" {
			k.version = item.Version
		}
	}
	operation.More = response.Scan.GetNextPageToken() != ""
	operation.Version = response.Write.GetVersion()
	operation.Counters = response.Write.GetCounters()
	if len(operation.Conditions) > 0 {
		k.version = operation.Version
	} else if operation.SortKey == "a" && len(items) == 0 {
		k.version = 0
	}
	if operation.Kind == checker.KindCall {
		state := decodeShipment(response.Call.Output)
		operation.Step.Number = state.stepCount
		operation.Step.BilledCents = int64(state.billedCents)
		operation.Step.Activation = response.Call.ActivationNumber
	}
}
