package controlclient

import (
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// cachedUpdate lets the clients that have the same version share one update.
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
	generation, version := table.GetGeneration(), table.GetVersion()
	c.routingMutex.Lock()
	c.agent.HandleMessage(c.getTime(), message)
	c.routingMutex.Unlock()
	changed := table.IsNewerThan(generation, version)
	if changed {
		c.lastUpdate = cachedUpdate{}
	}
	c.mutex.Unlock()
	if changed && c.config.OnRoutingChange != nil {
		c.config.OnRoutingChange()
	}
}

// ServeRouting returns the response to request, without its ID.
func (c *Control) ServeRouting(request *wire.RoutingRequest) *wire.Response {
	generation, version := request.GetGeneration(), request.GetVersion()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	table := c.agent.GetRouting()
	if table.GetVersion() == 0 {
		return &wire.Response{Code: wire.Code_CODE_UNAVAILABLE, Message: "the node has not received the routing table from the manager"}
	}
	if c.lastUpdate.update == nil || c.lastUpdate.generation != generation || c.lastUpdate.version != version {
		c.lastUpdate = cachedUpdate{generation, version, table.MakeUpdate(generation, version)}
	}
	return &wire.Response{Routing: c.lastUpdate.update}
}

// ResolveTable asks the manager whether a table exists. respond is called as by ForwardAdmin.
func (c *Control) ResolveTable(name string, respond func(*wire.Response)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.agent.ResolveTable(c.getTime(), name, respond)
}

// ListNodes returns the nodes of the routing table in ID command. The caller must not modify them.
func (c *Control) ListNodes() (nodes []*wire.NodeRoute) {
	c.ReadRouting(func(table *routing.Table) { nodes = table.ListNodes() })
	return nodes
}
