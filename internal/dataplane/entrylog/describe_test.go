package entrylog

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestDescribedMutationOmitsBackupKey(t *testing.T) {
	area := keys.MakeOwnArea(id.MakePartition(1, 0), layout.New(4))
	for kind, expected := range map[keys.Kind]string{keys.KindBackupControl: "", keys.KindSession: "value"} {
		change := DescribeMutation(1, partition.Mutation{
			Operation: partition.OperationPut, Key: keys.AppendPartitionPrefix(nil, area, kind), Value: []byte("value"),
		})
		testutil.RequireValue(t, "the value of kind "+string(kind), string(change.Value), expected)
	}
}
