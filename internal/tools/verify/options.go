// Package verify records a load against any cluster and checks the history. It implements "keelson verify", and the
// fault tests use it as a library.
package verify

import (
	"cmp"
	"time"

	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
)

// Table identifies the table under test.
type Table struct {
	Name   string
	ID     id.Table
	Leaves layout.Leaves
}

// AssignPartitions puts each operation of history in the leaf that holds its key. Call it on a table that was fetched
// after the load. Versions rise along the splits that lead to a leaf, but those of two leaves are unrelated.
func (t Table) AssignPartitions(history *checker.History) {
	for index := range history.Operations {
		if operation := &history.Operations[index]; operation.Partition.GetTable() == t.ID {
			operation.Partition = id.MakePartition(t.ID, t.Leaves.FindKey(operation.Key))
		}
	}
}

// Defaults of Options.
const (
	defaultKeyCount         = 16
	defaultRate             = 1000
	defaultValueBytes       = 100
	defaultOperationTimeout = 3 * time.Second
)

// Options configures a load. The zero value is a light load on items only.
type Options struct {
	// KeyCount is the number of partition keys in use at a time. The default is 16.
	KeyCount int
	// WorkflowCount is the number of workflows in use at a time. They need a worker for the example's shipments in Namespace.
	WorkflowCount int
	// Namespace must be the default only on a cluster that belongs to the caller, because the load bills its sink.
	Namespace freight.Namespace
	// Partitions lists the indexes of the partitions to load. The default is a sample with two keys in each.
	Partitions []int
	// Rate is the highest number of operations per second. The default is 1,000.
	Rate int
	// ValueBytes is the size of each value, which is incompressible. The default is 100.
	ValueBytes int
	// OperationTimeout is the deadline of each call. The default is 3 s.
	OperationTimeout time.Duration
	// Seed seeds the choice of operations. Keys are always new.
	Seed uint64
}

func (o Options) applyDefaults() Options {
	o.KeyCount = cmp.Or(o.KeyCount, defaultKeyCount)
	o.Rate = cmp.Or(o.Rate, defaultRate)
	o.ValueBytes = cmp.Or(o.ValueBytes, defaultValueBytes)
	o.OperationTimeout = cmp.Or(o.OperationTimeout, defaultOperationTimeout)
	return o
}
