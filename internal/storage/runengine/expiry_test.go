package runengine

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// maxTestExpiryDelay bounds the distance of a random expiry time from the number of changes, which serves as the time.
const maxTestExpiryDelay = 8

// addExpiry gives some items of change an expiry time, and may advance the horizon or let it step back.
func (f *fixture) addExpiry(change *modelChange) {
	version := uint64(len(change.model.states))
	drawHeader := func() partition.ItemHeader {
		return partition.ItemHeader{Version: version, ExpireTime: id.Time(version) + id.Time(f.random.IntN(maxTestExpiryDelay))}
	}
	if f.random.IntN(3) == 0 {
		change.bound = drawHeader()
	}
	expiringPercent := [...]int{0, 20, 100}[f.random.IntN(3)]
	for _, key := range change.puts.listKeys(change.model.keyRange) {
		if keys.FindItemPrefix([]byte(key)) != nil && f.random.IntN(100) < expiringPercent {
			change.puts[key] = string(drawHeader().AppendTo(nil)) + change.puts[key]
		}
	}
}

// putExpiringItems gives each item its index plus 1 as the expiry time.
func (f itemFixture) putExpiringItems(itemCount, step, valueBytes int) {
	change := modelChange{model: f.model, puts: rowMap{}}
	for index := 0; index < itemCount; index += step {
		header := partition.ItemHeader{Version: uint64(len(f.model.states)), ExpireTime: id.Time(index + 1)}
		change.puts[f.makeKey(index)] = string(header.AppendTo(nil)) + f.drawIncompressibleValue(valueBytes)
	}
	f.commitChanges(change)
}

// expireItems does what a primary does at expiryTime, and reports whether it has logged an entry.
func (f itemFixture) expireItems(expiryTime id.Time) bool {
	isDue := len(f.engine.ListExpiringPartitions(expiryTime)) > 0
	if isDue {
		f.commitChanges(modelChange{model: f.model, bound: partition.ItemHeader{Version: uint64(len(f.model.states)), ExpireTime: expiryTime}})
	}
	f.finishMaintenance()
	return isDue
}

func TestExpiryFreesSpaceWithoutReadsOrWrites(t *testing.T) {
	const itemCount, valueBytes = 4000, 1000
	f := newItemFixture(t, Tuning{}, 0, nil)
	f.putExpiringItems(itemCount, 1, valueBytes)
	f.syncEngine()
	f.restartEngine(true)
	testutil.RequireValue(t, "an entry for 1% of the items", f.expireItems(itemCount/100), false)
	f.expireItems(itemCount / 5)
	testutil.RequireValue(t, "the bytes merged for a fifth of the items", f.engine.GetStatistics().MergedBytes, 0)
	f.expireItems(itemCount / 2)
	f.requireUsedBytes(itemCount * valueBytes * 55 / 100)
	f.expireItems(itemCount)
	f.requireUsedBytes(128 << 10)
	testutil.RequireValue(t, "an entry without any item", f.expireItems(2*itemCount), false)
}

// An import can store items whose time precedes the horizon. A merge frees none of them until the next entry.
func TestItemsNewerThanHorizonCauseNoMerge(t *testing.T) {
	const itemCount = 1000
	f := newItemFixture(t, Tuning{}, 0, nil)
	f.commitChanges(modelChange{model: f.model, bound: partition.ItemHeader{Version: 1, ExpireTime: itemCount}})
	f.putExpiringItems(itemCount, 1, 1000)
	f.finishMaintenance()
	testutil.RequireValue(t, "the number of merged bytes", f.engine.GetStatistics().MergedBytes, 0)
	f.expireItems(itemCount)
	f.requireUsedBytes(128 << 10)
}

func TestMergeOfExpiredItemsExposesNoOlderValue(t *testing.T) {
	const itemCount = 4000
	f := newItemFixture(t, Tuning{}, itemCount, func(int) int { return 1000 })
	for range 16 {
		f.putExpiringItems(itemCount, itemCount/4, 10)
		f.expireItems(itemCount)
		f.checkAllRows()
	}
	if mergedBytes := f.engine.GetStatistics().MergedBytes; mergedBytes == 0 || mergedBytes > 1<<20 {
		t.Fatalf("merges have written %d bytes, expected those of the small runs alone", mergedBytes)
	}
}
