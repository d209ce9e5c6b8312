package main

import (
	"log/slog"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestVerificationFindsAnyOtherRow(t *testing.T) {
	target, err := openRuns(t.TempDir(), slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	defer target.Close()
	partitionID := id.MakePartition(1, 0)
	keyRange, prefix := keys.MakePartitionRange(partitionID, layout.New(1)), string(keys.AppendKeyPrefix(nil, 1, "key", keys.KindItem))
	var stored partition.Batch
	stored.Put([]byte(prefix+"a"), []byte("1"))
	stored.Put([]byte(prefix+"b"), []byte("2"))
	testutil.RequireNoError(t, (&storeCopy{target: target}).commitChunk(partitionID, keyRange, stored, false))
	for rows, isEqual := range map[string]bool{"a1b2": true, "a1": false, "a1b3": false, "a1c2": false, "a2b1": false, "a1b2c3": false} {
		var expected rowChecksum
		for index := 0; index < len(rows); index += 2 {
			expected.addRow([]byte(prefix+rows[index:index+1]), []byte(rows[index+1:index+2]))
		}
		testutil.RequireValue(t, "the verification against "+rows, verifyRows(target, partitionID, keyRange, expected) == nil, isEqual)
	}
}
