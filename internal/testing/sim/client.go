package sim

import (
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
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

func (w *world) findPartition(partitionKey string) id.Partition {
	return id.MakePartition(w.oracle.partitions[0].id.GetTable(), layout.New(uint32(w.partitionCount)).FindKey(partitionKey))
}

// startCall sends request to the partition in request.Partition, and retries until timeout.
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
	case action == retry.RetryNow || action == retry.Relocate && sender.router.ApplyHint(id.Partition(c.request.Partition), response.Primary):
		c.sendAttempt(false)
	default:
		delay := 5*time.Millisecond + c.operation.DrawBackoff(sender.world.random)
		sender.process.runAfter(delay, func() { c.sendAttempt(action == retry.Relocate && sender.world.drawChance(0.5)) })
	}
}
