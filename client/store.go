package client

import (
	"context"
	"fmt"
	"iter"
	"math"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Item is a value under a sort key.
type Item struct {
	SortKey string
	Value   []byte
	// Version rises with each write of the item. It is 0 if the item is absent.
	Version uint64
	// ExpireTime is zero if the item never expires.
	ExpireTime time.Time
}

// Exists reports whether the item is present.
func (i Item) Exists() bool { return i.Version != 0 }

// Get reads one item. An absent item is not an error: its Version is 0.
func (c *Client) Get(ctx context.Context, partitionKey, sortKey string) (Item, error) {
	o := c.cluster.newOperation(destination{table: c.table, key: partitionKey})
	defer o.releaseToPool()
	o.get.Table = c.table
	o.get.PartitionKey = partitionKey
	o.get.SortKey = sortKey
	o.request.Get = &o.get
	if err := o.executeAttempts(ctx); err != nil {
		return Item{}, err
	}
	o.item.SortKey = sortKey
	return ConvertItem(&o.item), nil
}

// ScanOptions selects a range of sort keys. The zero value selects all of them.
type ScanOptions struct {
	// StartKey is inclusive and EndKey is exclusive, in both directions. An empty EndKey is unbounded.
	StartKey, EndKey string
	Reverse          bool
	// Limit bounds the items of one page, up to 10,000. 0 means 1,000.
	Limit int
	// PageToken is the NextPageToken of the previous page.
	PageToken string
}

// Page is one snapshot of a part of a range. Its items share one buffer, so copy an item that you keep for long.
type Page struct {
	Items []Item
	// NextPageToken is empty on the last page.
	NextPageToken string
}

// Scan reads one page of the items of partitionKey, in sort key order.
func (c *Client) Scan(ctx context.Context, partitionKey string, options ScanOptions) (Page, error) {
	if options.Limit < 0 || int64(options.Limit) > math.MaxUint32 {
		return Page{}, &Error{Code: ErrInvalidArgument, Message: fmt.Sprintf("scan limit %d is out of range", options.Limit)}
	}
	o := c.cluster.newOperation(destination{table: c.table, key: partitionKey})
	defer o.releaseToPool()
	o.request.Scan = &keelsonv1.ScanRequest{
		Table: c.table, PartitionKey: partitionKey, StartKey: options.StartKey, EndKey: options.EndKey,
		Reverse: options.Reverse, Limit: uint32(options.Limit), PageToken: options.PageToken,
	}
	if err := o.executeAttempts(ctx); err != nil {
		return Page{}, err
	}
	page := Page{Items: make([]Item, len(o.response.Scan.GetItems())), NextPageToken: o.response.Scan.GetNextPageToken()}
	for index, item := range o.response.Scan.GetItems() {
		page.Items[index] = ConvertItem(item)
	}
	return page, nil
}

// ScanAll iterates over the whole range, page by page. Each page is its own snapshot. An error is the last element.
func (c *Client) ScanAll(ctx context.Context, partitionKey string, options ScanOptions) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for next := options; ; {
			page, err := c.Scan(ctx, partitionKey, next)
			if err != nil {
				yield(Item{}, err)
				return
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
			next.PageToken = page.NextPageToken
			if next.PageToken == "" {
				return
			}
		}
	}
}

// Condition requires the item at SortKey to have Version. Version 0 requires it to be absent.
type Condition struct {
	SortKey string
	Version uint64
}

type mutationKind uint8

const (
	putMutation mutationKind = iota + 1
	deleteMutation
	incrementMutation
)

// Mutation is one change of a Write. Create it with Put, Delete or Increment.
type Mutation struct {
	kind    mutationKind
	sortKey string
	value   []byte
	delta   int64
	expiry  *mutationExpiry
}

// Put returns a mutation that stores value, with the table's default time to live.
func Put(sortKey string, value []byte) Mutation {
	return Mutation{kind: putMutation, sortKey: sortKey, value: value}
}

// Delete returns a mutation that removes an item, if it exists.
func Delete(sortKey string) Mutation { return Mutation{kind: deleteMutation, sortKey: sortKey} }

// Increment returns a mutation that adds delta to a counter: an item whose value is a decimal int64. An absent item is 0.
// A counter keeps its expiry time.
func Increment(sortKey string, delta int64) Mutation {
	return Mutation{kind: incrementMutation, sortKey: sortKey, delta: delta}
}

// Write applies Mutations atomically and in order, if every Condition holds.
type Write struct {
	PartitionKey string
	// RequestID is optional. For 24 hours, a write with the same RequestID and PartitionKey returns the first result.
	// Set it if you repeat a write after an unknown outcome; the client's own retries do not need it.
	RequestID  string
	Conditions []Condition
	Mutations  []Mutation
}

// WriteResult is the result of a Write.
type WriteResult struct {
	// Version is the version of every item that the write stored.
	Version uint64
	// Counters holds the result of each increment, in the order of the mutations.
	Counters []int64
}

// Write executes write at most once. If a condition does not hold, the error is ErrConditionFailed.
func (c *Client) Write(ctx context.Context, write Write) (WriteResult, error) {
	o := c.cluster.newOperation(destination{table: c.table, key: write.PartitionKey, hasRequestID: write.RequestID != ""})
	defer o.releaseToPool()
	o.write.Table = c.table
	o.write.PartitionKey = write.PartitionKey
	o.write.RequestId = write.RequestID
	for _, condition := range write.Conditions {
		o.write.Conditions = append(o.write.Conditions, &keelsonv1.Condition{SortKey: condition.SortKey, Version: condition.Version})
	}
	o.write.Mutations = o.mutations.encodeMutations(write.Mutations)
	o.request.Write = &o.write
	if err := o.executeAttempts(ctx); err != nil {
		return WriteResult{}, err
	}
	return WriteResult{Version: o.writeResponse.Version, Counters: o.writeResponse.Counters}, nil
}

// Put stores one item and returns its version.
func (c *Client) Put(ctx context.Context, partitionKey, sortKey string, value []byte) (version uint64, _ error) {
	result, err := c.Write(ctx, Write{PartitionKey: partitionKey, Mutations: []Mutation{Put(sortKey, value)}})
	return result.Version, err
}

// Delete removes one item, if it exists.
func (c *Client) Delete(ctx context.Context, partitionKey, sortKey string) error {
	_, err := c.Write(ctx, Write{PartitionKey: partitionKey, Mutations: []Mutation{Delete(sortKey)}})
	return err
}

// Increment adds delta to a counter and returns its new value.
func (c *Client) Increment(ctx context.Context, partitionKey, sortKey string, delta int64) (int64, error) {
	result, err := c.Write(ctx, Write{PartitionKey: partitionKey, Mutations: []Mutation{Increment(sortKey, delta)}})
	if err != nil {
		return 0, err
	}
	if len(result.Counters) != 1 {
		return 0, &Error{Code: ErrUnavailable, OutcomeUnknown: true, Message: fmt.Sprintf("response has %d counters, expected 1", len(result.Counters))}
	}
	return result.Counters[0], nil
}

const maxInlineMutations = 4

// inlineMutations holds the messages of a small write, so that encoding it allocates nothing.
type inlineMutations struct {
	pointers [maxInlineMutations]*keelsonv1.Mutation
	storage  [maxInlineMutations]mutationStorage
}

type mutationStorage struct {
	message      keelsonv1.Mutation
	putOperation keelsonv1.Mutation_Put
	put          keelsonv1.Put
}

func (m *inlineMutations) encodeMutations(mutations []Mutation) []*keelsonv1.Mutation {
	pointers := m.pointers[:0]
	storage := m.storage[:]
	if len(mutations) > maxInlineMutations {
		pointers = make([]*keelsonv1.Mutation, 0, len(mutations))
		storage = make([]mutationStorage, len(mutations))
	}
	for index, mutation := range mutations {
		slot := &storage[index]
		switch mutation.kind {
		case putMutation:
			slot.put.SortKey = mutation.sortKey
			slot.put.Value = mutation.value
			slot.message.Operation = &slot.putOperation
			slot.putOperation.Put = &slot.put
		case deleteMutation:
			slot.message.Operation = &keelsonv1.Mutation_Delete{Delete: &keelsonv1.Delete{SortKey: mutation.sortKey}}
		case incrementMutation:
			slot.message.Operation = &keelsonv1.Mutation_Increment{Increment: &keelsonv1.Increment{SortKey: mutation.sortKey, Delta: mutation.delta}}
		}
		if mutation.expiry != nil {
			mutation.expiry.addToMessage(&slot.message)
		}
		pointers = append(pointers, &slot.message)
	}
	return pointers
}
