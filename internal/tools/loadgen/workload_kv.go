package loadgen

import (
	"context"
	"fmt"
)

// keyValueWorkload gets and puts one item of random bytes for each partition key.
type keyValueWorkload struct {
	Parameters
	readFraction float64
	popularity   *zipf
	histories    []itemHistory
}

func newKeyValueWorkload(parameters Parameters, readFraction, exponent float64) *keyValueWorkload {
	return &keyValueWorkload{
		Parameters:   parameters,
		readFraction: readFraction,
		popularity:   newZipf(parameters.KeyCount, exponent),
		histories:    make([]itemHistory, parameters.KeyCount),
	}
}

func (k *keyValueWorkload) preloadKey(ctx context.Context, w *worker, index uint64) error {
	w.beginWrite(k.Table, k.formatKey(index))
	return w.commitWrite(ctx, w.addPut("", k.ValueSize, k.ValueSize), &k.histories[index])
}

func (k *keyValueWorkload) executeOperation(ctx context.Context, w *worker) (Class, error) {
	index := k.popularity.drawRank(w.random)
	if w.random.Float64() < k.readFraction {
		return ClassRead, k.readKey(ctx, w, index)
	}
	return ClassWrite, k.preloadKey(ctx, w, index)
}

func (k *keyValueWorkload) readKey(ctx context.Context, w *worker, index uint64) error {
	key := k.formatKey(index)
	history := &k.histories[index]
	minVersion := history.getVersion()
	item, err := w.getItem(ctx, k.Table, key, "")
	if err != nil {
		return err
	}
	return history.checkRead(key, "", item, minVersion, true)
}

// verifyKey reads every key back, which is the only check of stored values in a workload without reads.
func (k *keyValueWorkload) verifyKey(ctx context.Context, w *worker, index uint64) error {
	return k.readKey(ctx, w, index)
}

// scanWorkload reads all ItemCount items of a partition key, following page tokens.
type scanWorkload struct {
	Parameters
	sortKeys []string
}

func newScanWorkload(parameters Parameters) *scanWorkload {
	s := &scanWorkload{Parameters: parameters}
	for index := range parameters.ItemCount + 1 {
		s.sortKeys = append(s.sortKeys, fmt.Sprintf("item/%06d", index))
	}
	return s
}

func (s *scanWorkload) preloadKey(ctx context.Context, w *worker, index uint64) error {
	const maxBatchItems, maxBatchBytes = 100, 1 << 20
	batchSize := max(min(maxBatchItems, maxBatchBytes/s.ValueSize), 1)
	for first := 0; first < s.ItemCount; first += batchSize {
		w.beginWrite(s.Table, s.formatKey(index))
		for _, sortKey := range s.sortKeys[first:min(first+batchSize, s.ItemCount)] {
			w.addPut(sortKey, s.ValueSize, s.ValueSize/2)
		}
		if _, err := w.target.Write(ctx, &w.writeRequest); err != nil {
			return err
		}
	}
	return nil
}

func (s *scanWorkload) executeOperation(ctx context.Context, w *worker) (Class, error) {
	key := s.formatKey(w.random.Uint64N(s.KeyCount))
	request := &w.scanRequest
	request.Table = s.Table
	request.PartitionKey = key
	request.PageToken = ""
	request.StartKey = s.sortKeys[0]
	request.EndKey = s.sortKeys[s.ItemCount]
	for itemCount := 0; itemCount < s.ItemCount; {
		request.Limit = uint32(s.ItemCount - itemCount)
		response, err := w.target.Scan(ctx, request)
		if err != nil {
			return ClassRead, err
		}
		for _, item := range response.GetItems() {
			if itemCount == s.ItemCount || item.GetSortKey() != s.sortKeys[itemCount] {
				return ClassRead, newWrongAnswer("scan of %q: unexpected sort key %q at index %d", key, item.GetSortKey(), itemCount)
			}
			if err := checkValue(key, item.GetSortKey(), item.GetValue()); err != nil {
				return ClassRead, err
			}
			itemCount++
		}
		request.PageToken = response.GetNextPageToken()
		if request.PageToken == "" && itemCount < s.ItemCount {
			return ClassRead, newWrongAnswer("scan of %q returned %d items, expected %d", key, itemCount, s.ItemCount)
		}
	}
	return ClassRead, nil
}
