package client

import (
	"maps"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// tableCache lets operations find a primary without a lock. Its entries change under cluster.mutex.
type tableCache struct {
	table *wire.Table
	// primaries has nil for a partition whose primary is unknown or has not been looked up.
	primaries []atomic.Pointer[peer]
}

// findTable returns nil if the routing table has no such table.
func (c *cluster) findTable(name string) *tableCache {
	if cache := (*c.tables.Load())[name]; cache != nil {
		return cache
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	tables := *c.tables.Load()
	table := c.router.GetTable().FindTable(name)
	if tables[name] == nil && table != nil {
		tables = maps.Clone(tables)
		tables[name] = &tableCache{table, make([]atomic.Pointer[peer], table.GetLayout().GetIndexLimit())}
		c.tables.Store(&tables)
	}
	return tables[name]
}

// findPrimary returns nil if the primary or its address is unknown.
func (c *cluster) findPrimary(cache *tableCache, partition id.Partition) *peer {
	if primary := cache.primaries[partition.GetIndex()].Load(); primary != nil {
		return primary
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	primary := c.findPrimaryLocked(partition)
	cache.primaries[partition.GetIndex()].Store(primary)
	return primary
}

func (c *cluster) findPrimaryLocked(partition id.Partition) *peer {
	_, primary := c.router.FindPrimary(partition)
	if node := c.router.GetTable().GetNode(primary); node != nil {
		return c.getPeerLocked(node.Address)
	}
	return nil
}

func (c *cluster) listReplicasLocked(partition id.Partition) []*peer {
	var replicas []*peer
	for _, replica := range c.router.ListReplicas(partition) {
		if node := c.router.GetTable().GetNode(replica); node != nil {
			replicas = append(replicas, c.getPeerLocked(node.Address))
		}
	}
	return replicas
}

func (c *cluster) applyRouting(update *wire.RoutingUpdate) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maybeDiscardRoutingLocked(update)
	table := c.router.GetTable()
	generation := table.GetGeneration()
	version := table.GetVersion()
	if err := c.router.ApplyUpdate(update); err != nil || !table.IsNewerThan(generation, version) {
		return err
	}
	if update.BaseVersion == 0 || len(update.Nodes)+len(update.RemovedNodes)+len(update.Tables)+len(update.DroppedTables) != 0 {
		c.tables.Store(&map[string]*tableCache{})
	} else {
		for _, route := range update.Partitions {
			c.invalidatePrimaryLocked(id.Partition(route.Partition))
		}
	}
	for _, active := range c.searches {
		active.notifyWatchers()
	}
	return nil
}

func (c *cluster) applyHint(partition id.Partition, hint *wire.PrimaryHint) {
	if hint == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.router.ApplyHint(partition, hint) {
		return
	}
	c.invalidatePrimaryLocked(partition)
	if active := c.searches[partition]; active != nil {
		active.notifyWatchers()
	}
	// Other partitions have probably moved too.
	c.budget.Deposit(retry.AccountLocates, retry.LocateAllowance)
	c.suggestRefreshLocked()
}

func (c *cluster) invalidatePrimaryLocked(partition id.Partition) {
	cache := (*c.tables.Load())[c.router.GetTable().GetTable(partition.GetTable()).GetName()]
	if cache != nil && int(partition.GetIndex()) < len(cache.primaries) {
		cache.primaries[partition.GetIndex()].Store(nil)
	}
}
