package verify

import (
	"fmt"

	"github.com/dilworth-freight/keelson/internal/tools/checker"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Sort keys of the workload. Every write with more than one effect also puts a marker that no other write touches,
// from which the checker learns whether a write with an unknown outcome was applied.
const (
	conditionalKey   = "a"
	companionKey     = "b"
	markedCounterKey = "c"
	plainCounterKey  = "d"
	blindKey         = "e"
	MarkerPrefix     = "log/"
	// maxScanLimit is the largest page that the API offers.
	maxScanLimit = 10000
)

var scanRanges = []checker.Scan{
	{EndKey: MarkerPrefix, Limit: maxScanLimit},
	{StartKey: companionKey, EndKey: blindKey, Reverse: true, Limit: maxScanLimit},
	{StartKey: MarkerPrefix, Reverse: true, Limit: 4},
	{Limit: 2},
}

func formatMarker(sequence int) string { return fmt.Sprintf("%s%04d", MarkerPrefix, sequence) }

func (c *caller) accessItems(operation *checker.Operation, sequence int) {
	switch percentile := c.random.IntN(100); {
	case percentile < 30:
		sortKeys := []string{
			conditionalKey, conditionalKey, companionKey, markedCounterKey, plainCounterKey, blindKey, formatMarker(sequence - 1),
		}
		c.getItem(operation, sortKeys[c.random.IntN(len(sortKeys))])
	case percentile < 45:
		c.scanItems(operation, &scanRanges[c.random.IntN(len(scanRanges))])
	default:
		c.writeItems(operation, sequence)
	}
}

func (c *caller) recordItems(operation *checker.Operation, items ...*keelsonv1.Item) {
	for _, item := range items {
		operation.Items = append(operation.Items, checker.Item{
			SortKey: item.SortKey, Value: checker.SummarizeValue(item.Value), Version: item.Version,
		})
		if item.SortKey == conditionalKey {
			c.lastVersion = item.Version
		}
	}
}

func (c *caller) getItem(operation *checker.Operation, sortKey string) {
	operation.Kind = checker.KindGet
	operation.SortKey = sortKey
	request := &keelsonv1.GetRequest{Table: c.table.Name, PartitionKey: operation.Key, SortKey: sortKey}
	if item := executeOperation(c, operation, c.client.Get, request, "").GetItem(); item != nil {
		c.recordItems(operation, item)
	}
}

func (c *caller) scanItems(operation *checker.Operation, scan *checker.Scan) {
	operation.Kind = checker.KindScan
	operation.Scan = scan
	response := executeOperation(c, operation, c.client.Scan, &keelsonv1.ScanRequest{
		Table: c.table.Name, PartitionKey: operation.Key,
		StartKey: scan.StartKey, EndKey: scan.EndKey, Reverse: scan.Reverse, Limit: uint32(scan.Limit),
	}, "")
	operation.More = response.GetNextPageToken() != ""
	c.recordItems(operation, response.GetItems()...)
}

// writeBuilder builds a request and its record in the history together.
type writeBuilder struct {
	operation *checker.Operation
	request   *keelsonv1.WriteRequest
}

func (b writeBuilder) addCondition(sortKey string, version uint64) {
	b.operation.Conditions = append(b.operation.Conditions, checker.Condition{SortKey: sortKey, Version: version})
	b.request.Conditions = append(b.request.Conditions, &keelsonv1.Condition{SortKey: sortKey, Version: version})
}

func (b writeBuilder) addMutation(recorded checker.Mutation, sent *keelsonv1.Mutation) {
	b.operation.Mutations = append(b.operation.Mutations, recorded)
	b.request.Mutations = append(b.request.Mutations, sent)
}

func (b writeBuilder) addPut(sortKey string, value []byte) {
	b.addMutation(checker.Mutation{Action: checker.ActionPut, SortKey: sortKey, Value: checker.SummarizeValue(value)},
		&keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{SortKey: sortKey, Value: value}}})
}

func (b writeBuilder) addDelete(sortKey string) {
	b.addMutation(checker.Mutation{Action: checker.ActionDelete, SortKey: sortKey},
		&keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Delete{Delete: &keelsonv1.Delete{SortKey: sortKey}}})
}

func (b writeBuilder) addIncrement(sortKey string, delta int64) {
	b.addMutation(checker.Mutation{Action: checker.ActionIncrement, SortKey: sortKey, Delta: delta},
		&keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Increment{Increment: &keelsonv1.Increment{SortKey: sortKey, Delta: delta}}})
}

// generateValue returns a value that is unique on the key.
func (c *caller) generateValue(sequence int) []byte {
	value := make([]byte, max(c.options.ValueBytes, len(formatMarker(sequence))))
	_, _ = c.source.Read(value) // ChaCha8.Read never fails.
	copy(value, formatMarker(sequence))
	return value
}

func (c *caller) writeItems(operation *checker.Operation, sequence int) {
	operation.Kind = checker.KindWrite
	request := &keelsonv1.WriteRequest{Table: c.table.Name, PartitionKey: operation.Key, RequestId: c.chooseRequestID(sequence)}
	write := writeBuilder{operation, request}
	value := c.generateValue(sequence)
	isMarked := true
	switch percentile := c.random.IntN(100); {
	case percentile < 15:
		write.addPut(blindKey, value)
		isMarked = false
	case percentile < 20:
		write.addIncrement(plainCounterKey, int64(sequence))
		isMarked = false
	case percentile < 45:
		write.addIncrement(markedCounterKey, 1)
	case percentile < 75:
		write.addCondition(conditionalKey, c.lastVersion)
		write.addPut(conditionalKey, value)
		write.addIncrement(markedCounterKey, -3)
	case percentile < 85:
		write.addPut(conditionalKey, value)
		write.addPut(companionKey, value)
	case percentile < 92:
		write.addCondition(companionKey, 0)
		write.addPut(companionKey, value)
	default:
		write.addDelete([]string{conditionalKey, companionKey}[c.random.IntN(2)])
	}
	if isMarked {
		write.addPut(formatMarker(sequence), fmt.Appendf(nil, "caller %d", c.number))
	}
	response := executeOperation(c, operation, c.client.Write, request, request.RequestId)
	operation.Version = response.GetVersion()
	operation.Counters = response.GetCounters()
	if first := operation.Mutations[0]; first.SortKey == conditionalKey && operation.Outcome == checker.OutcomeOK {
		c.lastVersion = 0
		if first.Action == checker.ActionPut {
			c.lastVersion = operation.Version
		}
	}
}
