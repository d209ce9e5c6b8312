package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxCallsInProgress limits the concurrent operations of one client.
const maxCallsInProgress = 3

// client replaces the client library's I/O around the production retry rules. It never crashes.
type client struct {
	*machine
	router                  *retry.Router
	sessionID, lastSequence uint64
	clockOffset             id.Time
	callCount               int
}

func newClient(w *world, index int) *client {
	c := &client{router: retry.NewRouter(), sessionID: w.random.Uint64()}
	c.machine = w.addMachine(fmt.Sprint("client-", index), c)
	return c
}

func (c *client) startProcess(*process)       { c.runLoad() }
func (c *client) handleStop(bool)             {}
func (c *client) flushProcess() time.Duration { return 0 }
func (c *client) handleDisconnect(*machine)   {}

// runLoad starts operations, singly or in bursts, until the workload stops.
func (c *client) runLoad() {
	w := c.world
	if w.workload.isStopped {
		return
	}
	if len(w.oracle.partitions) > 0 && c.callCount < maxCallsInProgress {
		w.workload.startOperation(c)
	}
	c.process.runAfter(w.drawDelay(chooseValue(w.random, w.thinkTime, w.thinkTime, w.networkDelay)), c.runLoad)
}

func (c *client) refreshRouting() {
	source := chooseValue(c.world.random, c.world.nodes...)
	table := c.router.GetTable()
	request := &wire.RoutingRequest{Generation: table.GetGeneration(), Version: table.GetVersion()}
	sendMessage(c.machine, source.machine, deliverAtMostOnce, request, func(request *wire.RoutingRequest) {
		if update := source.agent.GetRouting().MakeUpdate(request.Generation, request.Version); update != nil {
			sendMessage(source.machine, c.machine, deliverAtMostOnce, update, func(update *wire.RoutingUpdate) {
				_ = c.router.ApplyUpdate(update) // A delta whose base has changed is requested again.
			})
		}
	})
}

// call is one operation with its retries.
type call struct {
	client    *client
	request   *wire.Request
	operation retry.Operation
	// attemptCount identifies the attempt whose response or timeout is awaited.
	attemptCount int
	deadline     time.Duration
	// finish receives the final response, or nil after the deadline.
	finish func(response *wire.Response, isUncertain bool)
}

// getLayout returns that of the default table.
func (w *world) getLayout() layout.Layout { return layout.New(uint32(w.partitionCount)) }

// findPartition returns the true leaf of a key in the default table.
func (w *world) findPartition(partitionKey string) id.Partition {
	table, hash := w.oracle.partitions[0].id.GetTable(), layout.HashKey(partitionKey)
	index := w.getLayout().FindAtDepth(hash, 0)
	for w.oracle.records[id.MakePartition(table, index)].isSplit() {
		index = w.getLayout().FindChild(index, hash)
	}
	return id.MakePartition(table, index)
}

// chooseLeafIndex returns a random leaf of the default table.
func (w *world) chooseLeafIndex() uint32 {
	if len(w.oracle.partitions) <= w.partitionCount {
		return uint32(w.random.IntN(w.partitionCount))
	}
	return chooseValue(w.random, w.oracle.partitions...).id.GetIndex()
}

// findPartitionKey returns "" for a request that names none.
func findPartitionKey(request *wire.Request) string {
	var purge keelsonv1.PurgeRequest
	if request.Workflow.GetMethod() == workflowcore.MethodPurge {
		mustSucceed(purge.UnmarshalVT(request.Workflow.Body))
	}
	return cmp.Or(request.Get.GetPartitionKey(), request.Scan.GetPartitionKey(), request.Write.GetPartitionKey(), request.Call.GetId(),
		request.Send.GetId(), purge.PartitionKey)
}

// routeRequest addresses request to the leaf that holds its key according to leaves, which may be outdated or empty.
func routeRequest(request *wire.Request, partitionKey string, leaves layout.Leaves) {
	if partitionKey != "" && leaves.Count() > 0 {
		request.Partition = uint64(id.MakePartition(id.Partition(request.Partition).GetTable(), leaves.FindKey(partitionKey)))
	}
}

// startCall sends request to the table in request.Partition, and retries until timeout.
func (c *client) startCall(request *wire.Request, timeout time.Duration, finish func(response *wire.Response, isUncertain bool)) {
	started := &call{client: c, request: request, deadline: c.world.now + timeout, finish: finish}
	c.lastSequence++
	c.callCount++
	started.operation.Start(request, c.sessionID, c.lastSequence, c.clockOffset)
	started.sendAttempt(false)
}

func (c *call) completeCall(response *wire.Response, isUncertain bool) {
	c.client.callCount--
	c.client.clockOffset = c.operation.GetClockOffset()
	c.client.world.hooks.onCallEnd.notify(callEvent{c.request, response})
	c.finish(response, isUncertain)
}

// sendAttempt tries the known primary, or another replica if that one has just failed.
func (c *call) sendAttempt(hasPrimaryFailed bool) {
	w := c.client.world
	sender := c.client
	routeRequest(c.request, findPartitionKey(c.request), sender.router.GetLeaves(id.Partition(c.request.Partition).GetTable()))
	partitionID := id.Partition(c.request.Partition)
	if w.now >= c.deadline {
		c.completeCall(nil, c.operation.IsUncertain())
		return
	}
	_, target := sender.router.FindPrimary(partitionID)
	if replicas := sender.router.ListReplicas(partitionID); target == 0 || hasPrimaryFailed {
		sender.refreshRouting()
		target = chooseValue(w.random, append(replicas, chooseValue(w.random, w.nodes...).id)...)
	}
	c.operation.PrepareAttempt(c.request, sender.getWallTime())
	attempt := c.attemptCount
	w.nodesByID[target].sendRequest(sender.machine, c.request, func(response *wire.Response) {
		if c.attemptCount == attempt {
			c.attemptCount++
			c.handleResponse(response)
		}
	})
	sender.process.runAfter(4*(w.networkDelay+w.syncDelay)+w.drawDelay(100*time.Millisecond), func() {
		if c.attemptCount == attempt {
			c.attemptCount++
			c.operation.AbandonAttempt()
			c.sendAttempt(w.drawChance(0.7))
		}
	})
}

func (c *call) handleResponse(response *wire.Response) {
	sender := c.client
	switch action := c.operation.HandleResponse(response, sender.getWallTime()); {
	case action == retry.Finish || action == retry.FinishUnknown:
		c.completeCall(response, action == retry.FinishUnknown)
	case response.IsSplit && sender.router.ApplySplitHint(id.Partition(c.request.Partition)):
		sender.world.counters["path: client followed a split"]++
		c.sendAttempt(false)
	case action == retry.RetryNow || action == retry.Relocate && sender.router.ApplyHint(id.Partition(c.request.Partition), response.Primary):
		c.sendAttempt(false)
	default:
		delay := 5*time.Millisecond + c.operation.DrawBackoff(sender.world.random)
		sender.process.runAfter(delay, func() { c.sendAttempt(action == retry.Relocate && sender.world.drawChance(0.5)) })
	}
}
