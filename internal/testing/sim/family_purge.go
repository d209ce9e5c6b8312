package sim

import (
	"fmt"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func makePurge(partitionKey string) *wire.Request {
	body := mustMarshal(&keelsonv1.PurgeRequest{PartitionKey: partitionKey})
	return &wire.Request{Workflow: &wire.Invocation{Method: workflowcore.MethodPurge, Body: body}}
}

// injectPurge increments a counter of a new key, purges the key, and repeats the increment with its request ID.
func injectPurge(i *injector) bool {
	w := i.world
	if len(w.oracle.partitions) == 0 {
		return false
	}
	w.workload.sequence++
	key := fmt.Sprint("purged-", w.workload.sequence)
	write := &keelsonv1.WriteRequest{PartitionKey: key, RequestId: "request", Mutations: []*keelsonv1.Mutation{
		convertMutation(checker.Mutation{Action: checker.ActionIncrement, Delta: 1}),
	}}
	requests := []*wire.Request{{Write: write}, makePurge(key), {Write: write}, {Get: &keelsonv1.GetRequest{PartitionKey: key}}}
	var sendRequest func(index int)
	sendRequest = func(index int) {
		if index == len(requests) || w.workload.isStopped {
			return
		}
		w.callKey(key, requests[index], func(response *wire.Response, _ bool) {
			const purgeIndex = 1
			if index > purgeIndex {
				w.hooks.onFinalCheck.subscribe(func(*world) { checkPurgedKey(w, key, response) })
			}
			if index > purgeIndex || isSuccess(response) {
				sendRequest(index + 1)
			}
		})
	}
	sendRequest(0)
	return true
}

func checkPurgedKey(w *world, key string, response *wire.Response) {
	if response.GetCode() == wire.Code_CODE_ALREADY_EXISTS {
		w.counters["path: request ID repeated after a purge"]++
	}
	if (response.GetWrite() != nil || response.GetGet().GetItem() != nil) && !w.historyOracle.isTouchedByLoss(key, 0) {
		w.reportViolation("purged data returned: the key %q has the response {%v}", key, response)
	}
}
