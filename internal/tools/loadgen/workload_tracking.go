package loadgen

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	trackingGetFraction  = 0.55
	trackingScanFraction = 0.19
	trackingScanLimit    = 20

	// The newest shipment is the most popular, so arrivals also make the hot set drift: the 1,000 most popular
	// shipments are replaced every 10 s.
	arrivalInterval = 10 * time.Millisecond
	// Arrivals stop after about 2.9 hours, which bounds the memory of the checks.
	maxArrivalCount = 1 << 20

	statusSortKey = "status"
	// An event's sort key is eventPrefix and its event number in hexadecimal. eventRangeEnd follows all of them.
	eventPrefix   = "event/"
	eventRangeEnd = "event0"
	// An event number is the time in microseconds, followed by this many bits of a sequence number.
	eventSequenceBits = 12
)

// trackingWorkload is the shipment traffic: a shipment is a partition key with a status item and a list of events.
type trackingWorkload struct {
	Parameters
	popularity *zipf
	getEpoch   func() time.Time
	shipments  []shipmentHistory
	// eventSequence starts at a random value, because several generators can write to one shipment.
	eventSequence atomic.Uint64
}

type shipmentHistory struct {
	status itemHistory
	// The highest event number whose write was acknowledged.
	newestEvent atomic.Uint64
}

func newTrackingWorkload(parameters Parameters, exponent float64) *trackingWorkload {
	t := &trackingWorkload{
		Parameters: parameters,
		popularity: newZipf(parameters.KeyCount, exponent),
		getEpoch:   sync.OnceValue(time.Now),
		shipments:  make([]shipmentHistory, (parameters.KeyCount+maxArrivalCount)/max(parameters.OwnerCount, 1)+1),
	}
	t.eventSequence.Store(rand.Uint64())
	if !parameters.Epoch.IsZero() {
		t.getEpoch = func() time.Time { return parameters.Epoch }
	}
	return t
}

// getHistory returns an empty history for a shipment of another owner, which only a preload writes.
func (t *trackingWorkload) getHistory(index uint64) *shipmentHistory {
	ownerCount := max(t.OwnerCount, 1)
	if index%ownerCount != t.OwnerIndex {
		return &shipmentHistory{}
	}
	return &t.shipments[index/ownerCount]
}

func formatEventKey(number uint64) string {
	var digits [8]byte
	var key [len(eventPrefix) + 2*len(digits)]byte
	binary.BigEndian.PutUint64(digits[:], number)
	hex.Encode(key[copy(key[:], eventPrefix):], digits[:])
	return string(key[:])
}

// getPreloadedEventCount returns a count between 1 and 2*ItemCount-1 whose mean over the shipments is ItemCount.
func (t *trackingWorkload) getPreloadedEventCount(index uint64) int {
	if index >= t.KeyCount {
		return 0
	}
	return 1 + int(index%uint64(2*t.ItemCount-1))
}

func (t *trackingWorkload) addPut(w *worker, sortKey string) *keelsonv1.Put {
	size := drawLogNormalSize(w.random, t.ValueSize)
	return w.addPut(sortKey, size, size/2)
}

func (t *trackingWorkload) preloadKey(ctx context.Context, w *worker, index uint64) error {
	return t.preloadEvents(ctx, w, index, 0, t.getPreloadedEventCount(index))
}

// preloadEvents writes the events from first to end, exclusive, and the status with the shipment's last event.
func (t *trackingWorkload) preloadEvents(ctx context.Context, w *worker, index uint64, first, end int) error {
	w.beginWrite(t.Table, t.formatKey(index))
	for number := first; number < end; number++ {
		t.addPut(w, formatEventKey(uint64(number)))
	}
	if end == t.getPreloadedEventCount(index) {
		return w.commitWrite(ctx, t.addPut(w, statusSortKey), &t.getHistory(index).status)
	}
	_, err := w.target.Write(ctx, &w.writeRequest)
	return err
}

// drawShipment gives the popularity of each OwnerCount consecutive ranks to the owned shipment among them. Every
// shipment passes through all ranks, so its share of the operations does not depend on OwnerCount.
func (t *trackingWorkload) drawShipment(random *rand.Rand) uint64 {
	arrivalCount := uint64(min(max(time.Since(t.getEpoch())/arrivalInterval, 0), maxArrivalCount))
	ownerCount, newest := max(t.OwnerCount, 1), t.KeyCount+arrivalCount-1
	newest -= (newest - t.OwnerIndex) % ownerCount
	for {
		if distance := t.popularity.drawRank(random) / ownerCount * ownerCount; distance <= newest {
			return newest - distance
		}
	}
}

func (t *trackingWorkload) executeOperation(ctx context.Context, w *worker) (Class, error) {
	index := t.drawShipment(w.random)
	switch draw := w.random.Float64(); {
	case draw < trackingGetFraction:
		return ClassRead, t.getStatus(ctx, w, index)
	case draw < trackingGetFraction+trackingScanFraction:
		return ClassRead, t.scanEvents(ctx, w, index)
	default:
		return ClassWrite, t.writeEvent(ctx, w, index)
	}
}

func (t *trackingWorkload) getStatus(ctx context.Context, w *worker, index uint64) error {
	key := t.formatKey(index)
	history := &t.getHistory(index).status
	minVersion := history.getVersion()
	item, err := w.getItem(ctx, t.Table, key, statusSortKey)
	if err != nil {
		return err
	}
	return history.checkRead(key, statusSortKey, item, minVersion, index < t.KeyCount)
}

func (t *trackingWorkload) writeEvent(ctx context.Context, w *worker, index uint64) error {
	shipment := t.getHistory(index)
	number := uint64(time.Now().UnixMicro())<<eventSequenceBits | t.eventSequence.Add(1)%(1<<eventSequenceBits)
	key, eventKey := t.formatKey(index), formatEventKey(number)
	w.beginWrite(t.Table, key)
	t.addPut(w, eventKey)
	if t.Conditional {
		w.writeRequest.RequestId = drawRequestID(w.source)
		w.writeRequest.Conditions = []*keelsonv1.Condition{{SortKey: eventKey}}
	}
	if err := w.commitWrite(ctx, t.addPut(w, statusSortKey), &shipment.status); err != nil {
		if errors.Is(err, client.ErrConditionFailed) {
			return newWrongAnswer("item (%q, %q) exists before its only write", key, eventKey)
		}
		return err
	}
	for {
		newest := shipment.newestEvent.Load()
		if number <= newest || shipment.newestEvent.CompareAndSwap(newest, number) {
			return nil
		}
	}
}

// drawRequestID returns 128 random bits in hexadecimal, like the UUID of an application.
func drawRequestID(source *rand.PCG) string {
	var bits [16]byte
	binary.LittleEndian.PutUint64(bits[:], source.Uint64())
	binary.LittleEndian.PutUint64(bits[8:], source.Uint64())
	return hex.EncodeToString(bits[:])
}

func (t *trackingWorkload) scanEvents(ctx context.Context, w *worker, index uint64) error {
	key := t.formatKey(index)
	newestEvent := t.getHistory(index).newestEvent.Load()
	request := &w.scanRequest
	request.Table = t.Table
	request.PartitionKey = key
	request.StartKey = eventPrefix
	request.EndKey = eventRangeEnd
	request.Reverse = true
	request.Limit = trackingScanLimit
	response, err := w.target.Scan(ctx, request)
	if err != nil {
		return err
	}
	return checkEvents(key, response.GetItems(), min(t.getPreloadedEventCount(index), trackingScanLimit), newestEvent)
}

func (t *trackingWorkload) scanPreloadedEvents(ctx context.Context, w *worker, index uint64) error {
	key, expectedCount := t.formatKey(index), t.getPreloadedEventCount(index)
	response, err := w.target.Scan(ctx, &keelsonv1.ScanRequest{
		Table: t.Table, PartitionKey: key, StartKey: eventPrefix, EndKey: formatEventKey(uint64(expectedCount)), Limit: uint32(expectedCount),
	})
	if err != nil {
		return err
	}
	if count := len(response.GetItems()); count != expectedCount {
		return newWrongAnswer("scan of %q returned %d preloaded events, expected %d", key, count, expectedCount)
	}
	for number, event := range response.GetItems() {
		if err := checkValue(key, formatEventKey(uint64(number)), event.GetValue()); err != nil {
			return err
		}
	}
	return nil
}

// checkEvents checks a page of the newest events. If newestEvent is not 0, the page must hold that event or be full
// of newer ones.
func checkEvents(key string, events []*keelsonv1.Item, minCount int, newestEvent uint64) error {
	if len(events) < minCount || len(events) > trackingScanLimit {
		return newWrongAnswer("scan of %q returned %d events, expected %d to %d", key, len(events), minCount, trackingScanLimit)
	}
	requiredKey := formatEventKey(newestEvent)
	found := newestEvent == 0
	previousKey := eventRangeEnd
	for _, event := range events {
		sortKey := event.GetSortKey()
		if sortKey >= previousKey || sortKey < eventPrefix {
			return newWrongAnswer("scan of %q returned the sort key %q after %q", key, sortKey, previousKey)
		}
		if err := checkValue(key, sortKey, event.GetValue()); err != nil {
			return err
		}
		previousKey = sortKey
		found = found || sortKey == requiredKey
	}
	if !found && (len(events) < trackingScanLimit || previousKey < requiredKey) {
		return newWrongAnswer("scan of %q lacks the acknowledged event %q", key, requiredKey)
	}
	return nil
}
