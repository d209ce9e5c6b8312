package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/testing/memstore"
)

// checkedCache compares every result of the store's cache, and every row that it is offered, with the model. It overwrites
// the keys and values that it has returned as soon as the contract allows.
type checkedCache struct {
	cache     partition.Cache
	database  *nodeDatabase
	partition id.Partition
	loads     *loadState
}

func (s *shardStore) GetCache(partitionID id.Partition) partition.Cache {
	return &checkedCache{s.Shard.GetCache(partitionID), s.database, partitionID, getState[loadState](s.database.node.world)}
}

// copyToReadBuffer invalidates the previous result.
func (d *nodeDatabase) copyToReadBuffer(key, value []byte) (keyCopy, valueCopy []byte) {
	clear(d.readBuffer)
	d.readBuffer = append(append(d.readBuffer[:0], key...), value...)
	return d.readBuffer[:len(key):len(key)], slices.Clip(d.readBuffer[len(key):])
}

func (c *checkedCache) reportWrongRead(source string, err error) {
	if err != nil {
		c.database.node.world.reportViolation("wrong read: %s of partition %v on %s: %v", source, c.partition, c.database.node.name, err)
	}
}

func (c *checkedCache) checkRow(source string, key, value []byte, found bool) {
	data := c.database.data
	expected, exists := data.getRows(c.partition).Get(key)
	found = found && !c.isExpired(memstore.Row{Key: key, Value: value})
	if (found != exists || found && !bytes.Equal(value, expected)) && !data.isGarbled(c.partition, keys.MakeKeyRange(key)) {
		c.reportWrongRead(source, fmt.Errorf("the key %x has %.80q (found: %v), expected %.80q", key, value, found, expected))
	}
}

// checkRange takes rows in key order.
func (c *checkedCache) checkRange(source string, keyRange keys.Range, rows []memstore.Row) {
	if data := c.database.data; !data.isGarbled(c.partition, keyRange) {
		c.reportWrongRead(source, compareRows(slices.DeleteFunc(rows, c.isExpired), data.getRows(c.partition).List(keyRange)))
	}
}

func (c *checkedCache) Get(key []byte) (value []byte, found, isCached bool) {
	if value, found, isCached = c.cache.Get(key); isCached {
		c.checkRow("the cache", key, value, found)
	}
	if found && isCached {
		_, value = c.database.copyToReadBuffer(key, value)
	}
	return value, found, isCached
}

func (c *checkedCache) Scan(keyRange keys.Range, reverse bool, visit func(key, value []byte) bool) (isCached bool) {
	var visited []memstore.Row
	isComplete := true
	isCached = c.cache.Scan(keyRange, reverse, func(key, value []byte) bool {
		visited = append(visited, memstore.Row{Key: bytes.Clone(key), Value: value})
		isComplete = visit(c.database.copyToReadBuffer(key, value))
		return isComplete
	})
	clear(c.database.readBuffer)
	if !isCached || !isComplete {
		if len(visited) == 0 {
			return isCached
		}
		keyRange = partition.ClipAfter(keyRange, visited[len(visited)-1].Key, reverse)
	}
	if reverse {
		slices.Reverse(visited)
	}
	c.checkRange("a scan of the cache", keyRange, visited)
	return isCached
}

// isOfferDeclined makes later reads miss the cache.
func (c *checkedCache) isOfferDeclined() bool {
	return c.database.node.world.drawChance(c.loads.declineRate)
}

func (c *checkedCache) AddRow(key, value []byte, found bool) {
	c.checkRow("a completed load", key, value, found)
	if !c.isOfferDeclined() {
		c.cache.AddRow(key, value, found)
	}
}

func (c *checkedCache) AddRange(keyRange keys.Range, rows []partition.Mutation) {
	offered := make([]memstore.Row, len(rows))
	for index, row := range rows {
		offered[index] = memstore.Row{Key: row.Key, Value: row.Value}
	}
	c.checkRange("a completed load", keyRange, offered)
	if !c.isOfferDeclined() {
		c.cache.AddRange(keyRange, rows)
	}
}

func (c *checkedCache) BeginRead(query *partition.Query) partition.Read {
	w := c.database.node.world
	read := &checkedRead{cache: c, query: *query, start: c.database.lastCall}
	if query.End != nil && w.drawChance(c.loads.shortReadRate) {
		read.query.ByteLimit = 1 + w.random.IntN(200)
	}
	read.read = c.cache.BeginRead(&read.query)
	return read
}

func (c *checkedCache) BeginSnapshot(query *partition.Query) partition.Read {
	read := &checkedRead{cache: c, query: *query, start: c.database.lastCall, isSnapshot: true}
	if visitRow := query.VisitRow; visitRow != nil {
		read.query.VisitRow = func(key, value []byte) {
			read.visited.Put(key, value)
			visitRow(key, value)
		}
	}
	if query.Base != nil {
		read.query.Base = checkedBase{query.Base, read}
	}
	read.read = c.cache.BeginSnapshot(&read.query)
	return read
}

// callLink is an element of the list of a process's calls. Only running reads keep the older elements in memory.
type callLink struct {
	modelCall
	next *callLink
}

// checkedRead requires that each row of a result has had its state during the read, or at its start for a snapshot.
type checkedRead struct {
	read  partition.Read
	cache *checkedCache
	query partition.Query
	// start is the last call before the read.
	start      *callLink
	isSnapshot bool
	// visited holds the rows that Query.VisitRow has received.
	visited partition.Batch
	// base holds the rows of the extent that Query.Base has received, if hasBase is set. Its layers can leave none.
	base    partition.Batch
	hasBase bool
}

// checkedBase records what a partition.BaseVisitor receives.
type checkedBase struct {
	partition.BaseVisitor
	read *checkedRead
}

func (b checkedBase) SetBase(base []byte) {
	b.read.cache.database.node.world.counters["path: extent sent as it is stored"]++
	if len(run.ListLayers(base)) > 1 {
		b.read.cache.database.node.world.counters["path: several runs sent as they are stored"]++
	}
	b.read.base, b.read.hasBase = run.DecodePortable(base), true
	b.BaseVisitor.SetBase(base)
}

func (b checkedBase) AddDelete(key []byte, hiddenBytes int64) {
	b.read.cache.database.node.world.counters["path: delete in an overlay"]++
	b.read.visited.Delete(key)
	b.BaseVisitor.AddDelete(key, hiddenBytes)
}

func (r *checkedRead) Execute(rows *partition.Rows) bool {
	isComplete := r.read.Execute(rows)
	if isComplete {
		r.checkResult(rows)
	}
	return isComplete
}

func (r *checkedRead) Advance(rows *partition.Rows, pending *[]partition.DiskRead) partition.Step {
	step := r.read.(partition.SteppedRead).Advance(rows, pending)
	if step == partition.StepDone {
		r.checkResult(rows)
	}
	return step
}

func (r *checkedRead) Release() { r.read.(partition.SteppedRead).Release() }

func (r *checkedRead) checkResult(result *partition.Rows) {
	if limit := r.query.MaxRowBytes; result.OversizedBytes != 0 && (limit == 0 || result.OversizedBytes <= limit) {
		r.cache.reportWrongRead("a read", fmt.Errorf("OversizedBytes is %d with MaxRowBytes %d", result.OversizedBytes, limit))
	}
	if result.OversizedBytes > 0 && result.RowCount == 0 {
		r.cache.database.node.world.counters["path: read ended before a large row"]++
		return // Such a result covers nothing.
	}
	if r.hasBase {
		r.visited = run.ApplyOverlay(r.base, r.visited)
	}
	rows, covered := append(listPuts(result.Puts), listPuts(r.visited)...), result.Covered
	if r.query.Reverse {
		slices.Reverse(rows)
	}
	if covered.End == nil {
		covered = keys.MakeKeyRange(covered.Start)
	}
	r.cache.reportWrongRead("a read", r.compareResult(rows, covered, result.HasSummaries))
}

// listStates returns the values that the keys of covered have had since the start of the read, oldest first, where nil
// means absent. It also returns the ranges that have been garbled meanwhile.
func (r *checkedRead) listStates(covered keys.Range) (states map[string][][]byte, garbled keys.RangeSet) {
	data := r.cache.database.data
	states, garbled = map[string][][]byte{}, data.partitions[r.cache.partition].garbled
	for call := r.start.next; call != nil; call = call.next {
		if call.partition != r.cache.partition {
			continue
		}
		garbled = addRanges(garbled, call.previous.garbled)
		for _, row := range call.previousRows {
			if covered.Contains(row.Key) {
				states[string(row.Key)] = append(states[string(row.Key)], row.Value)
			}
		}
	}
	return states, garbled
}

// compareResult takes rows in key order.
func (r *checkedRead) compareResult(rows []memstore.Row, covered keys.Range, hasSummaries bool) error {
	model := r.cache.database.data.getRows(r.cache.partition)
	states, garbled := r.listStates(covered)
	// An absent row stands for each key that the result lacks and that exists or has existed.
	returned := map[string]bool{}
	for index, row := range rows {
		if !covered.Contains(row.Key) || index > 0 && bytes.Compare(rows[index-1].Key, row.Key) >= 0 {
			return fmt.Errorf("the key %x is out of order or outside %v", row.Key, covered)
		}
		returned[string(row.Key)] = true
	}
	for _, row := range model.List(covered) {
		if !returned[string(row.Key)] {
			rows = append(rows, memstore.Row{Key: row.Key})
		}
	}
	for _, key := range slices.Sorted(maps.Keys(states)) {
		if !returned[key] {
			rows = append(rows, memstore.Row{Key: []byte(key)})
		}
	}
	for _, row := range rows {
		current, _ := model.Get(row.Key)
		expected := append(states[string(row.Key)], current)
		if r.isSnapshot {
			expected = expected[:1]
		}
		if !garbled.Contains(row.Key) && !slices.ContainsFunc(expected, func(value []byte) bool {
			if row.Value == nil && isItemDue(row.Key, value, r.query.HiddenTime) {
				return true
			}
			return (value == nil) == (row.Value == nil) &&
				(bytes.Equal(value, row.Value) || hasSummaries && bytes.Equal(r.query.Summarize(value), row.Value))
		}) {
			return fmt.Errorf("the key %x has %.80q (found: %v), expected one of %.80q", row.Key, row.Value, row.Value != nil, expected)
		}
	}
	return nil
}

// isItemDue decodes the header itself, so that it is independent of partition.Query.HidesRow.
func isItemDue(key, value []byte, hiddenTime id.Time) bool {
	const flag = 1 << 63
	if kind := findKind(key); kind != keys.KindItem && kind != keys.KindHistory || len(value) < 16 || binary.BigEndian.Uint64(value)&flag == 0 {
		return false
	}
	return hiddenTime != 0 && id.Time(binary.BigEndian.Uint64(value[8:])&^flag) <= hiddenTime
}

func (r *checkedRead) GetCopiedBytes() int { return r.read.(partition.SteppedRead).GetCopiedBytes() }
