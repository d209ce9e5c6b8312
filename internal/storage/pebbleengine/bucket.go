package pebbleengine

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// The prefix of a partition's own records of one kind ends with the scope byte, which is 0, and the kind.
const scopeOffset, kindOffset, partitionPrefixLength = 16, 17, 18

func isSessionKey(key []byte) bool {
	return len(key) >= partitionPrefixLength && key[scopeOffset] == 0 && key[kindOffset] == byte(keys.KindSession)
}

// Pebble's cost is per key, and there is one session record per client write. The records whose keys share the first
// bucketKeyLength bytes (65 ms of issue time) are therefore stored under that prefix as one bucket. A bucket's value is a
// partition.Batch on the rest of the keys, which grows through Pebble's default, concatenating merge operator.
const bucketKeyLength = partitionPrefixLength + 6

// afterAllSuffixes is above the key suffix of every session record.
var afterAllSuffixes = bytes.Repeat([]byte{0xff}, 32)

// splitKey returns the Pebble key that holds key, and the suffix that identifies it in a bucket.
func splitKey(key []byte) (pebbleKey, suffix []byte) {
	if len(key) <= bucketKeyLength || !isSessionKey(key) {
		return key, nil
	}
	return key[:bucketKeyLength], key[bucketKeyLength:]
}

// batchWriter translates mutations into a Pebble batch.
type batchWriter struct {
	batch   *pebble.Batch
	buckets map[string]*partition.Batch
	err     error
}

func (w *batchWriter) getBucket(bucketKey []byte) *partition.Batch {
	bucket := w.buckets[string(bucketKey)]
	if bucket == nil {
		bucket = new(partition.Batch)
		w.buckets[string(bucketKey)] = bucket
	}
	return bucket
}

func (w *batchWriter) addKey(key, value []byte, absent bool) {
	bucketKey, suffix := splitKey(key)
	switch isSession := isSessionKey(key); {
	case isSession && absent:
		w.getBucket(bucketKey).Delete(suffix)
	case isSession:
		w.getBucket(bucketKey).Put(suffix, value)
	case absent:
		w.err = errors.Join(w.err, w.batch.Delete(key, nil))
	default:
		w.err = errors.Join(w.err, w.batch.Set(key, value, nil))
	}
}

// deleteRange deletes the buckets inside the range, and records the deletion in a bucket that holds one of its bounds.
func (w *batchWriter) deleteRange(start, end []byte) {
	w.mergeBuckets()
	startBucket, startSuffix := splitKey(start)
	endBucket, endSuffix := splitKey(end)
	if bytes.Equal(startBucket, endBucket) {
		w.getBucket(startBucket).DeleteRange(startSuffix, endSuffix)
		return
	}
	if startSuffix != nil {
		w.getBucket(startBucket).DeleteRange(startSuffix, afterAllSuffixes)
	}
	if endSuffix != nil {
		w.getBucket(endBucket).DeleteRange(nil, endSuffix)
	}
	w.err = errors.Join(w.err, w.batch.DeleteRange(start, endBucket, nil))
}

func (w *batchWriter) mergeBuckets() {
	for _, bucketKey := range slices.Sorted(maps.Keys(w.buckets)) {
		w.err = errors.Join(w.err, w.batch.Merge([]byte(bucketKey), *w.buckets[bucketKey], nil))
	}
	clear(w.buckets)
}

// unpackBucket returns copies of the bucket's records in keyRange, in key order.
func unpackBucket(bucketKey []byte, bucket partition.Batch, keyRange keys.Range) []partition.Mutation {
	values := map[string][]byte{}
	key := slices.Clone(bucketKey)
	for mutation := range bucket.IterateMutations() {
		key = append(key[:len(bucketKey)], mutation.Key...)
		switch {
		case mutation.Operation == partition.OperationDeleteRange:
			maps.DeleteFunc(values, func(suffix string, _ []byte) bool {
				return suffix >= string(mutation.Key) && suffix < string(mutation.Value)
			})
		case mutation.Operation == partition.OperationDelete:
			delete(values, string(mutation.Key))
		case bytes.Compare(key, keyRange.Start) >= 0 && bytes.Compare(key, keyRange.End) < 0:
			values[string(mutation.Key)] = mutation.Value
		}
	}
	records := make([]partition.Mutation, 0, len(values))
	for _, suffix := range slices.Sorted(maps.Keys(values)) {
		records = append(records, partition.Mutation{Key: slices.Concat(bucketKey, []byte(suffix)), Value: bytes.Clone(values[suffix])})
	}
	return records
}
