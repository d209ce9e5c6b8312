package split

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/layout"
)

const (
	valueBytes = 1024
	// itemCount is the number of preloaded items of each partition key.
	itemCount = 32
	// counterKey is the sort key of the counter of each partition key.
	counterKey         = "counter"
	preloadConcurrency = 32
)

// table knows the expected value of each item. Its partition keys are the decimal indexes of counters.
type table struct {
	store    *client.Client
	layout   layout.Layout
	counters []int64
}

// loadResult describes the calls of one runLoadDuring.
type loadResult struct {
	callCount            int
	duration, maxLatency time.Duration
}

func (r loadResult) computeRate() float64 { return float64(r.callCount) / r.duration.Seconds() }

func newTable(store *client.Client, partitionCount, partitionBytes int) *table {
	return &table{store, layout.New(uint32(partitionCount)), make([]int64, partitionCount*partitionBytes/(itemCount*valueBytes))}
}

// countWrites returns the number of the load's writes.
func (t *table) countWrites() (writeCount int64) {
	for _, counter := range t.counters {
		writeCount += counter
	}
	return writeCount
}

// makeValue returns incompressible bytes that depend only on its arguments.
func makeValue(keyIndex, itemIndex int) []byte {
	random := rand.NewPCG(uint64(keyIndex), uint64(itemIndex))
	value := make([]byte, 0, valueBytes)
	for len(value) < valueBytes {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return value
}

func (t *table) runForEachKey(ctx context.Context, run func(ctx context.Context, keyIndex int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(preloadConcurrency)
	for keyIndex := range t.counters {
		group.Go(func() error { return run(ctx, keyIndex) })
	}
	return group.Wait()
}

func (t *table) preloadItems(ctx context.Context) error {
	return t.runForEachKey(ctx, func(ctx context.Context, keyIndex int) error {
		write := client.Write{PartitionKey: strconv.Itoa(keyIndex), Mutations: []client.Mutation{client.Increment(counterKey, 0)}}
		for itemIndex := range itemCount {
			write.Mutations = append(write.Mutations, client.Put(strconv.Itoa(itemIndex), makeValue(keyIndex, itemIndex)))
		}
		_, err := t.store.Write(ctx, write)
		return err
	})
}

// verifyItems reads every item of the table.
func (t *table) verifyItems(ctx context.Context) error {
	return t.runForEachKey(ctx, func(ctx context.Context, keyIndex int) error {
		actualCount := 0
		for item, err := range t.store.ScanAll(ctx, strconv.Itoa(keyIndex), client.ScanOptions{}) {
			if err != nil {
				return err
			}
			expected := strconv.AppendInt(nil, t.counters[keyIndex], 10)
			if itemIndex, err := strconv.Atoi(item.SortKey); err == nil {
				expected = makeValue(keyIndex, itemIndex)
			}
			if !bytes.Equal(item.Value, expected) {
				return fmt.Errorf("item %d/%s has a wrong value", keyIndex, item.SortKey)
			}
			actualCount++
		}
		if actualCount != itemCount+1 {
			return fmt.Errorf("partition key %d has %d items, expected %d", keyIndex, actualCount, itemCount+1)
		}
		return nil
	})
}

// runLoadDuring calls only the partition with partitionIndex until action returns. Each caller has its own partition keys. The
// first failed call or wrong answer ends the load.
func (t *table) runLoadDuring(ctx context.Context, partitionIndex uint32, callerCount, rate int, action func() error) (loadResult, error) {
	var keyIndexes []int
	for keyIndex := range t.counters {
		if t.layout.HoldsHash(partitionIndex, layout.HashKey(strconv.Itoa(keyIndex))) {
			keyIndexes = append(keyIndexes, keyIndex)
		}
	}
	if len(keyIndexes) < callerCount {
		return loadResult{}, fmt.Errorf("partition %d has %d partition keys for %d callers; raise --size-mib", partitionIndex, len(keyIndexes), callerCount)
	}
	var isStopped atomic.Bool
	var interval time.Duration
	if rate > 0 {
		interval = time.Second * time.Duration(callerCount) / time.Duration(rate)
	}
	start, results := time.Now(), make([]loadResult, callerCount)
	group, ctx := errgroup.WithContext(ctx)
	for callerIndex := range results {
		ownKeys := keyIndexes[callerIndex*len(keyIndexes)/callerCount : (callerIndex+1)*len(keyIndexes)/callerCount]
		group.Go(func() error {
			result := &results[callerIndex]
			time.Sleep(interval * time.Duration(callerIndex) / time.Duration(callerCount))
			for !isStopped.Load() {
				callStart := time.Now()
				if err := t.executeCall(ctx, ownKeys[rand.IntN(len(ownKeys))]); err != nil {
					return err
				}
				latency := time.Since(callStart)
				result.callCount, result.maxLatency = result.callCount+1, max(result.maxLatency, latency)
				time.Sleep(interval - latency)
			}
			return nil
		})
	}
	group.Go(func() error {
		defer isStopped.Store(true)
		return action()
	})
	err := group.Wait()
	total := loadResult{duration: time.Since(start)}
	for _, result := range results {
		total.callCount, total.maxLatency = total.callCount+result.callCount, max(total.maxLatency, result.maxLatency)
	}
	return total, err
}

// executeCall gets an item, or rewrites it and increments the counter.
func (t *table) executeCall(ctx context.Context, keyIndex int) error {
	itemIndex := rand.IntN(itemCount)
	partitionKey, sortKey, value := strconv.Itoa(keyIndex), strconv.Itoa(itemIndex), makeValue(keyIndex, itemIndex)
	if rand.IntN(2) == 0 {
		item, err := t.store.Get(ctx, partitionKey, sortKey)
		if err == nil && !bytes.Equal(item.Value, value) {
			return fmt.Errorf("item %s/%s has a wrong value", partitionKey, sortKey)
		}
		return err
	}
	t.counters[keyIndex]++
	result, err := t.store.Write(ctx, client.Write{
		PartitionKey: partitionKey, Mutations: []client.Mutation{client.Put(sortKey, value), client.Increment(counterKey, 1)},
	})
	if err == nil && result.Counters[0] != t.counters[keyIndex] {
		return fmt.Errorf("the counter of partition key %s is %d, expected %d", partitionKey, result.Counters[0], t.counters[keyIndex])
	}
	return err
}
