package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	"github.com/dilworth-freight/keelson/internal/testing/memstore"
)

// The load family makes reads miss the cache, cuts their results short, and slows the loads of a node. In every world,
// scans miss, and other events fall between the start of a load, its read and its completion.
var _ = registerFamily(family{name: "load", setUp: setUpLoads, faults: []fault{{"slow loads", 3, slowDownLoads}}})

type loadState struct {
	// missPercent is the part of the keys that are not cached, and shortReadRate that of the reads that end early.
	missPercent   uint64
	shortReadRate float64
	slowUntil     map[*node]time.Duration
}

func setUpLoads(w *world) {
	state := getState[loadState](w)
	state.slowUntil = map[*node]time.Duration{}
	if w.isSelected("load") {
		state.missPercent = chooseValue[uint64](w.random, 5, 50, 100)
		state.shortReadRate = chooseValue(w.random, 0, 0.3)
	}
}

func slowDownLoads(i *injector) bool {
	w := i.world
	getState[loadState](w).slowUntil[chooseValue(w.random, w.nodes...)] = w.now + w.drawDelay(2*time.Second)
	return true
}

// shardOutput is the nodecore.ShardOutput of one shard.
type shardOutput struct {
	nodeDriver
	shard *nodecore.Shard
}

func (o shardOutput) StartLoad(load partition.Load) {
	const usualDelay, slowDelay = 100 * time.Microsecond, 100 * time.Millisecond
	w := o.world
	w.counters["path: load"]++
	delay := usualDelay
	if w.now < getState[loadState](w).slowUntil[o.node] {
		w.counters["fault: slow load"]++
		delay = slowDelay
	}
	o.device.runAfterIO(delay, func() {
		load.Read()
		o.process.runAfter(w.drawDelay(delay), func() {
			o.setTime(o.shard)
			load.Finish()
		})
	})
}

// GetCache implements partition.Store.
func (s shardStore) GetCache(partitionID id.Partition) partition.Cache {
	w := s.database.node.world
	return &memoryCache{store: s.memoryStore, partition: partitionID, world: w, state: getState[loadState](w)}
}

// memoryCache is a partition.Cache whose content changes at random whenever the contract allows. It checks that the
// rows that it is offered are current.
type memoryCache struct {
	store      *memoryStore
	world      *world
	state      *loadState
	partition  id.Partition
	offerCount int
}

// isGarbled is true for rows that only a load can return: a real cache holds those from before the damage.
func (c *memoryCache) isGarbled(keyRange keys.Range) bool {
	return c.store.isGarbled(c.partition, keyRange)
}

func (c *memoryCache) isCached(key []byte, missPercent uint64) bool {
	return missPercent == 0 || xxh3.HashSeed(key, uint64(c.store.lastSequence+c.offerCount))%100 >= missPercent
}

func (c *memoryCache) Get(key []byte) (value []byte, found, isCached bool) {
	if !c.isCached(key, c.state.missPercent) || c.isGarbled(keys.MakeKeyRange(key)) {
		return nil, false, false
	}
	value, found = c.store.Get(key)
	return value, found, true
}

// Scan can reach a row that is not cached after it has visited others.
func (c *memoryCache) Scan(keyRange keys.Range, reverse bool, visit func(key, value []byte) bool) (isCached bool) {
	isCached = keys.FindItemPrefix(keyRange.Start) != nil && c.isCached(keyRange.Start, max(c.state.missPercent, 5)) && !c.isGarbled(keyRange)
	c.store.Scan(keyRange.Start, keyRange.End, reverse, func(key, value []byte) bool {
		isCached = isCached && c.isCached(key, c.state.missPercent/4)
		return isCached && visit(key, value)
	})
	return isCached
}

func (c *memoryCache) AddRow(key, value []byte, found bool) {
	c.offerCount++
	if c.isGarbled(keys.MakeKeyRange(key)) {
		return
	}
	if expected, exists := c.store.Get(key); found != exists || !bytes.Equal(value, expected) {
		c.world.reportViolation("a load ended with the value %q for key %x, which has %q", value, key, expected)
	}
}

func (c *memoryCache) AddRange(keyRange keys.Range, rows []partition.Mutation) {
	c.offerCount++
	if !c.isGarbled(keyRange) && !slices.EqualFunc(rows, c.store.rows.List(keyRange), func(row partition.Mutation, expected memstore.Row) bool {
		return bytes.Equal(row.Key, expected.Key) && bytes.Equal(row.Value, expected.Value)
	}) {
		c.world.reportViolation("a load ended with outdated rows for the range %x", keyRange)
	}
}

// BeginRead reads either at once or in Execute.
func (c *memoryCache) BeginRead(query *partition.Query) partition.Read {
	limited := *query
	if query.End != nil && c.world.drawChance(c.state.shortReadRate) {
		limited.ByteLimit = 1 + c.world.random.IntN(200)
	}
	if c.world.drawChance(0.5) {
		return c.store.rows.ReadQuery(&limited)
	}
	return deferredRead{c.store.rows, &limited}
}

func (c *memoryCache) BeginSnapshot(query *partition.Query) partition.Read {
	return c.store.rows.ReadQuery(query)
}

// deferredRead sees the rows as they are at Execute.
type deferredRead struct {
	rows  memstore.Rows
	query *partition.Query
}

func (r deferredRead) Execute(rows *partition.Rows) bool {
	return r.rows.ReadQuery(r.query).Execute(rows)
}
