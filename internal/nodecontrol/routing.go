package nodecontrol

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/routing"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	maxRoutingWait = time.Minute
	// maxWaiterCount bounds the routing requests that wait for a change. Further ones are answered at once.
	maxWaiterCount = 32768
)

// cachedUpdate lets the clients that waited for the same change share one update.
type cachedUpdate struct {
	generation, version uint64
	update              *wire.RoutingUpdate
}

// ReadRouting calls read with the routing table. read must not retain the table, modify it, block or call Control.
func (c *Control) ReadRouting(read func(table *routing.Table)) {
	c.routingMutex.RLock()
	defer c.routingMutex.RUnlock()
	read(c.agent.GetRouting())
}

func (c *Control) handleRoutingUpdate(message *wire.ControlMessage) {
	table := c.agent.GetRouting()
	c.mutex.Lock()
	generation, version := table.Generation(), table.Version()
	c.routingMutex.Lock()
	c.agent.HandleMessage(c.getTime(), message)
	c.routingMutex.Unlock()
	changed := table.IsNewerThan(generation, version)
	if changed {
		close(c.routingChanged)
		c.routingChanged, c.lastUpdate = make(chan struct{}), cachedUpdate{}
	}
	c.mutex.Unlock()
	if changed && c.config.OnRoutingChange != nil {
		c.config.OnRoutingChange()
	}
}

// ServeRouting answers request.Routing. respond is called once, on any goroutine.
func (c *Control) ServeRouting(request *wire.Request, respond func(*wire.Response)) {
	requestID, generation, version := request.Id, request.Routing.GetGeneration(), request.Routing.GetVersion()
	wait := min(time.Duration(request.Routing.GetWaitMs())*time.Millisecond, maxRoutingWait)
	c.mutex.Lock()
	isNewer, changed := c.agent.GetRouting().IsNewerThan(generation, version), c.routingChanged
	c.mutex.Unlock()
	if isNewer || wait == 0 || c.waiterCount.Load() >= maxWaiterCount {
		respond(c.makeRoutingResponse(requestID, generation, version))
		return
	}
	c.waiterCount.Add(1)
	go func() {
		defer c.waiterCount.Add(-1)
		select {
		case <-changed:
		case <-time.After(wait):
		}
		respond(c.makeRoutingResponse(requestID, generation, version))
	}()
}

func (c *Control) makeRoutingResponse(requestID, generation, version uint64) *wire.Response {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	table := c.agent.GetRouting()
	if table.Version() == 0 {
		return &wire.Response{Id: requestID, Code: wire.Code_CODE_UNAVAILABLE, Message: "the node has not received the routing table from the manager"}
	}
	if c.lastUpdate.update == nil || c.lastUpdate.generation != generation || c.lastUpdate.version != version {
		c.lastUpdate = cachedUpdate{generation, version, table.MakeUpdate(generation, version)}
	}
	return &wire.Response{Id: requestID, Routing: c.lastUpdate.update}
}

// ListNodes returns the nodes of the routing table in ID order. The caller must not modify them.
func (c *Control) ListNodes() (nodes []*wire.NodeRoute) {
	c.ReadRouting(func(table *routing.Table) { nodes = table.ListNodes() })
	return nodes
}
