package store

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// expiryKeyCount is small, so that most keys have a row in several layers.
const expiryKeyCount = 24

// expiryRun is a loadRun with items that expire. The model deletes an item when the horizon first covers it.
type expiryRun struct {
	loadRun
	now     id.Time
	version uint64
	horizon partition.Horizon
	// If isHiding is true, expiry only raises hiddenTime, and the store's horizon stays empty.
	isHiding   bool
	hiddenTime id.Time
}

func (r *expiryRun) drawPrefix() []byte { return r.model.prefixes[2+r.random.IntN(2)] }

func (r *expiryRun) drawItemKey(prefix []byte) []byte {
	return append(bytes.Clone(prefix), byte(r.random.IntN(expiryKeyCount)))
}

func (r *expiryRun) drawItemRange() keys.Range {
	prefix := r.drawPrefix()
	if drawn := (keys.Range{Start: r.drawItemKey(prefix), End: r.drawItemKey(prefix)}); !drawn.IsEmpty() {
		return drawn
	}
	return keys.Range{Start: prefix, End: keys.MakePrefixEnd(prefix)}
}

// applyEntry applies batch to the store and the loader, and modelBatch to the model.
func (r *expiryRun) applyEntry(batch, modelBatch partition.Batch) {
	progress := r.model.recordBatch(modelBatch)
	r.model.states = r.model.states[len(r.model.states)-1:]
	progress.ExpiryHorizon = r.horizon
	r.shard.Apply(r.model.id, batch, progress)
	r.shard.WaitForCapacity()
	r.reader.loader.ApplyBatch(batch)
	r.reader.loader.SetHorizon(r.horizon, r.hiddenTime)
	r.version++
}

func (r *expiryRun) applyWrite() {
	var batch partition.Batch
	for range 1 + r.random.IntN(8) {
		key := r.drawItemKey(r.drawPrefix())
		header := partition.ItemHeader{Version: r.version}
		if r.random.IntN(3) > 0 {
			header.ExpireTime = max(r.now+id.Time(r.random.IntN(1<<r.random.IntN(8))), r.hiddenTime+1)
		}
		switch operation := r.random.IntN(200); {
		case operation < 170:
			batch.Put(key, header.AppendTo(nil), make([]byte, r.random.IntN(60)))
		case operation < 199:
			batch.Delete(key)
		default:
			deleted := r.drawItemRange()
			batch.DeleteRange(deleted.Start, deleted.End)
		}
	}
	r.applyEntry(batch, batch)
}

// applyExpiry sometimes follows a step back of the time, after which the horizon has several bounds.
func (r *expiryRun) applyExpiry() {
	if r.now += id.Time(r.random.IntN(8)); r.random.IntN(30) == 0 {
		r.now -= 50
	}
	if r.isHiding {
		r.hiddenTime = max(r.hiddenTime, r.now)
	} else {
		r.horizon = r.horizon.AddBound(partition.ItemHeader{Version: r.version, ExpireTime: r.now})
	}
	var deletes partition.Batch
	for _, row := range r.model.getState().listRows(r.model.keyRange, false, math.MaxInt) {
		if header, _ := partition.DecodeItem([]byte(row[1])); header.ExpireTime != 0 && header.ExpireTime <= r.now {
			deletes.Delete([]byte(row[0]))
		}
	}
	r.applyEntry(nil, deletes)
}

func (r *expiryRun) startGet() {
	key := r.drawItemKey(r.drawPrefix())
	r.runningCount++
	r.reader.startEvent(func() bool {
		isLoaded := r.checkGet(key)
		if isLoaded {
			r.runningCount--
		}
		return isLoaded
	})
}

func (r *expiryRun) startScan() {
	query := partition.Query{Range: r.drawItemRange(), Reverse: r.random.IntN(2) == 0, RowLimit: r.random.IntN(6)}
	limit := 1 + r.random.IntN(1<<r.random.IntN(6))
	r.runningCount++
	r.reader.startEvent(func() bool { return r.finishScan(query, limit) })
}

func TestReadsOfExpiringItemsMatchModel(t *testing.T) { compareExpiryWithModel(t, false) }

func TestReadsOfHiddenItemsMatchModel(t *testing.T) { compareExpiryWithModel(t, true) }

func compareExpiryWithModel(t *testing.T, isHiding bool) {
	budgets := []int64{8 << 10, 128 << 10, 16 << 20}
	runOnEngines(t, budgets, func(t *testing.T, disk testDisk, memoryBytes int64, random *rand.Rand) {
		db := disk.openStore(t, memoryBytes)
		r := &expiryRun{now: 1 << 20, version: 1, isHiding: isHiding}
		r.loadRun = loadRun{t: t, random: random, shard: db.NewShard(), model: newPartitionModel(1)}
		r.reader = newBlockingReader(r.shard, r.model.id)
		for range 6000 {
			switch operation := random.IntN(100); {
			case operation < 35:
				r.applyWrite()
			case operation < 50:
				r.applyExpiry()
			case operation < 70:
				r.startScan()
			case operation < 78:
				r.startGet()
			case operation < 79 && !isHiding:
				r.startSnapshot()
			case operation < 81:
				r.shard.WriteBack()
			case operation < 85:
				r.shard.getPartition(r.model.id).Clear()
			}
			runBackgroundWork(db, random)
			r.advanceLoads()
		}
		r.finishLoads()
		testutil.RequireNoError(t, db.Close())
	})
}
