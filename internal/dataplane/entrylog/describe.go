package entrylog

import (
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

var operationNames = map[partition.Operation]string{
	partition.OperationPut: "put", partition.OperationDelete: "delete", partition.OperationDeleteRange: "delete_range",
}

// DescribeMutation returns a mutation of the log entry at index in the terms of the API, if it changes one item, and
// otherwise as it is stored. The result aliases mutation.
func DescribeMutation(index uint64, mutation partition.Mutation) *keelsonv1.SuffixChange {
	change := &keelsonv1.SuffixChange{Index: index, Operation: operationNames[mutation.Operation], Value: mutation.Value}
	partitionKey, sortKey, isItem := keys.SplitItemKey(mutation.Key)
	if !isItem || mutation.Operation == partition.OperationDeleteRange {
		change.StorageKey = mutation.Key
		if length := keys.MeasurePrefix(mutation.Key); length > 0 &&
			keys.Kind(mutation.Key[length-1]) == keys.KindBackupControl {
			change.Value = nil // It has the encryption keys of the jobs and the schedule.
		}
		return change
	}
	change.PartitionKey = partitionKey
	change.SortKey = sortKey
	if mutation.Operation == partition.OperationPut {
		_, change.Value = partition.DecodeItem(mutation.Value)
	}
	return change
}
