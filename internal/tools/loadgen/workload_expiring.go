package loadgen

import (
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
)

// expiryTolerance is the difference between the generator's clock and the cluster's time that the checks allow.
const expiryTolerance = time.Second

// expiringWorkload appends events with a time to live and never overwrites one, so only expiry bounds its data. It reads
// the last KeyCount events, whether or not they have expired. ItemCount consecutive events share a partition key.
type expiringWorkload struct {
	Parameters
	ttl        *durationpb.Duration
	eventCount atomic.Uint64
	// events holds the acknowledged events, by their number modulo KeyCount.
	events []atomic.Pointer[expiringEvent]
}

type expiringEvent struct {
	number   uint64
	sendTime time.Time
}

func newExpiringWorkload(parameters Parameters) Workload {
	events := make([]atomic.Pointer[expiringEvent], parameters.KeyCount)
	return &expiringWorkload{Parameters: parameters, ttl: durationpb.New(parameters.TTL), events: events}
}

func (e *expiringWorkload) formatKeys(number uint64) (partitionKey, sortKey string) {
	return e.formatKey(number / uint64(e.ItemCount)), eventPrefix + strconv.FormatUint(number, 10)
}

func (e *expiringWorkload) preloadKey(context.Context, *worker, uint64) error { return nil }

func (e *expiringWorkload) executeOperation(ctx context.Context, w *worker) (Class, error) {
	if count := min(e.eventCount.Load(), e.KeyCount); count > 0 && w.random.IntN(2) == 0 {
		if event := e.events[w.random.Uint64N(count)].Load(); event != nil {
			return ClassRead, e.readEvent(ctx, w, event)
		}
	}
	event := &expiringEvent{number: e.eventCount.Add(1) - 1, sendTime: time.Now()}
	partitionKey, sortKey := e.formatKeys(event.number)
	w.beginWrite(e.Table, partitionKey)
	w.addPut(sortKey, e.ValueSize, e.ValueSize).Ttl = e.ttl
	_, err := w.target.Write(ctx, &w.writeRequest)
	if err == nil {
		e.events[event.number%e.KeyCount].Store(event)
	}
	return ClassWrite, err
}

func (e *expiringWorkload) readEvent(ctx context.Context, w *worker, event *expiringEvent) error {
	partitionKey, sortKey := e.formatKeys(event.number)
	startTime := time.Now()
	item, err := w.getItem(ctx, e.Table, partitionKey, sortKey)
	switch age := time.Since(event.sendTime); {
	case err != nil:
		return err
	case item == nil && age < e.TTL-expiryTolerance:
		return newWrongAnswer("item (%q, %q) is absent %v after its write, with a time to live of %v", partitionKey, sortKey, age, e.TTL)
	case item == nil:
		return nil
	case item.ExpireTime != nil && startTime.Sub(item.ExpireTime.AsTime()) > expiryTolerance:
		return newWrongAnswer("item (%q, %q) is present %v after its expiry time", partitionKey, sortKey, startTime.Sub(item.ExpireTime.AsTime()))
	default:
		return checkValue(partitionKey, sortKey, item.Value)
	}
}
