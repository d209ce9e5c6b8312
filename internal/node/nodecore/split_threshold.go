package nodecore

import (
	"sync"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/traffic"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// splitMeter is a traffic.SplitMeter with its lock.
type splitMeter struct {
	mutex sync.Mutex
	meter traffic.SplitMeter
}

func (m *splitMeter) listCandidates() []*wire.SplitCandidate {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.meter.ListCandidates()
}

// SampleRequest takes one in traffic.SampleInterval of the requests that the node has answered. It is goroutine-safe.
func (n *Node) SampleRequest(request *wire.Request, code wire.Code) {
	if _, partitionKey, found := request.GetRoutingKey(); found && traffic.IsServed(code) {
		n.splitMeter.mutex.Lock()
		defer n.splitMeter.mutex.Unlock()
		n.splitMeter.meter.AddSample(id.Partition(request.Partition), partitionKey)
	}
}

// findSplitCandidates compares the primaries with their tables' thresholds, for the next heartbeats.
func (n *Node) findSplitCandidates() {
	var inputs []traffic.SplitInput
	for _, s := range n.shards {
		first := len(inputs)
		var tables []*wire.Table
		s.runAction(func() {
			for primary := range s.IteratePrimaries() {
				if settings := primary.GetTable().GetSettings(); settings.GetSplitBytes() > 0 || settings.GetSplitOperationsPerSecond() > 0 {
					tables = append(tables, primary.GetTable())
					inputs = append(inputs, traffic.SplitInput{
						Partition: primary.GetID(), Number: primary.GetNumber(), MaxBytes: uint64(settings.GetSplitBytes()),
						MaxOperationsPerSecond: settings.GetSplitOperationsPerSecond(),
					})
				}
			}
		})
		for offset, table := range tables {
			input := &inputs[first+offset]
			partitionID, tree := input.Partition, table.GetLayout()
			// The own area begins the range. Its records, such as a subscription's backlog, may all belong to one child.
			keyRange := keys.MakePartitionRange(partitionID, tree)
			keyRange.Start = keys.MakeOwnArea(partitionID, tree).GetRange().End
			input.SizeBytes = s.store.EstimateSize(partitionID, keyRange)
			input.MeasureHalves = func() (lowerBytes, upperBytes uint64) {
				children := tree.GetChildren(partitionID.GetIndex())
				lower := keys.MakeHashRange(partitionID.GetTable(), tree.GetRange(children[0]))
				lower.Start = keyRange.Start
				upper := keys.MakeHashRange(partitionID.GetTable(), tree.GetRange(children[1]))
				return s.store.EstimateSize(partitionID, lower), s.store.EstimateSize(partitionID, upper)
			}
		}
	}
	n.splitMeter.mutex.Lock()
	defer n.splitMeter.mutex.Unlock()
	n.splitMeter.meter.EndWindow(n.driver.GetTime(), traffic.SampleInterval, inputs)
}
