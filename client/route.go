package client

import (
	"maps"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// tableCache lets operations find a primary without a lock. Its entries change under cluster.mutex.
type tableCache struct {
	table  *wire.Table
	leaves layout.Leaves
	// primaries has an element for each slot of leaves. It is nil if the primary is unknown or has not been looked up.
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
		leaves := c.router.GetLeaves(id.Table(table.Id)).Clone()
		tables[name] = &tableCache{table, leaves, make([]atomic.Pointer[peer], leaves.Count())}
		c.tables.Store(&tables)
	}
	return tables[name]
}

// selectLeaf returns the index and the slot of the partition that the operation's destination names.
func (o *operation) selectLeaf(cache *tableCache) (index uint32, slot int) {
	var hash uint64
	switch target := &o.destination; {
	case target.position != nil:
		hash = target.position.GetHash()
	case !target.byIndex:
		hash = layout.HashKey(target.key)
	default:
		hash = cache.table.GetLayout().GetRange(target.index).First
	}
	return cache.leaves.LocateHash(hash)
}

// findPrimary returns nil if the primary or its address is unknown.
func (c *cluster) findPrimary(cache *tableCache, partition id.Partition, slot int) *peer {
	if primary := cache.primaries[slot].Load(); primary != nil {
		return primary
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	primary := c.findPrimaryLocked(partition)
	cache.primaries[slot].Store(primary)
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
	hadSplitHints := c.router.HasSplitHints()
	if err := c.router.ApplyUpdate(update); err != nil || !table.IsNewerThan(generation, version) {
		return err
	}
	if update.BaseVersion == 0 || hadSplitHints ||
		len(update.Nodes)+len(update.RemovedNodes)+len(update.Tables)+len(update.DroppedTables) != 0 {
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

// applyHint takes what the response of a replica says about the partition's primary or its split.
func (c *cluster) applyHint(partition id.Partition, response *wire.Response) {
	if response.Primary == nil && !response.IsSplit {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if response.IsSplit && c.router.ApplySplitHint(partition) {
		c.tables.Store(&map[string]*tableCache{})
	} else if !c.router.ApplyHint(partition, response.Primary) {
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
	if cache == nil {
		return
	}
	if slot, isLeaf := cache.leaves.FindSlot(partition.GetIndex()); isLeaf {
		cache.primaries[slot].Store(nil)
	} else if cache.leaves.Count() != c.router.GetLeaves(partition.GetTable()).Count() {
		c.tables.Store(&map[string]*tableCache{})
	}
}
