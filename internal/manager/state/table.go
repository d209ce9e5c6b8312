package state

import (
	"fmt"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// TableState is the replicated state of a table and its partitions.
type TableState struct {
	*wire.TableRecord
	Leaves layout.Leaves
	// Records has an element for each slot of Leaves.
	Records []PartitionRecord
	// Parents holds, by index, the split partitions whose record still has content.
	Parents map[uint32]*wire.ParentRecord
}

func newTableState(info *wire.Table) *TableState {
	leaves := layout.NewLeaves(info.GetLayout())
	return &TableState{
		Leaves: leaves, Records: slices.Repeat([]PartitionRecord{{Change: NoChange}}, leaves.Count()),
		Parents: map[uint32]*wire.ParentRecord{},
	}
}

// markSplit gives the new leaves empty records and routes.
func (t *TableState) markSplit(index uint32, update *wire.RoutingUpdate) error {
	if !t.Leaves.GetLayout().CanSplit(index) {
		return fmt.Errorf("manager command splits partition %d of table %q, whose children's indexes are too high", index, t.Table.Name)
	}
	former, slot, exists := t.Leaves.FindCover(index)
	if !exists {
		return nil
	}
	t.Leaves.MarkSplit(index)
	t.Records[slot] = PartitionRecord{Change: NoChange}
	for len(t.Records) < t.Leaves.Count() {
		t.Records = append(t.Records, PartitionRecord{Change: NoChange})
	}
	for leaf := range t.Leaves.IterateBelow(former) {
		update.Partitions = append(update.Partitions,
			&wire.PartitionRoute{Partition: uint64(id.MakePartition(id.Table(t.Table.Id), leaf))})
	}
	return nil
}

func (t *TableState) applyParent(encoded *wire.ParentRecord, update *wire.RoutingUpdate) error {
	index := id.Partition(encoded.Partition).GetIndex()
	delete(t.Parents, index)
	if encoded.Split != nil || len(encoded.Forks) > 0 {
		t.Parents[index] = encoded
	}
	return t.markSplit(index, update)
}

func (t *TableState) applyPartition(encoded *wire.PartitionRecord, update *wire.RoutingUpdate) error {
	partition := id.Partition(encoded.Partition)
	if parent, exists := t.Leaves.GetLayout().GetParent(partition.GetIndex()); exists {
		if err := t.markSplit(parent, update); err != nil {
			return err
		}
	}
	slot, isLeaf := t.Leaves.FindSlot(partition.GetIndex())
	if !isLeaf {
		return nil // The same command has split it.
	}
	stored, next := &t.Records[slot], decodeRecord(encoded)
	if stored.Number != next.Number || stored.Incarnation != next.Incarnation || !slices.Equal(stored.Voters, next.Voters) {
		update.Partitions = append(update.Partitions, next.makeRoute(partition))
	}
	*stored = next
	return nil
}

// ListChildVoters returns the initial members of both children of split, which may be nil.
func ListChildVoters(split *wire.Split) []Member {
	voters := DecodeMembers(split.GetVoters())
	for index := range voters {
		voters[index].Replica = id.Replica(index + 1)
	}
	return voters
}
