package wal_test

import (
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestScanReportsEachDamagedBatchAsGap(t *testing.T) {
	const recordCount, batchesPerSegment, gap = 20, testSegmentSize / wal.PageSize, "gap"
	for damagedIndex := range recordCount {
		disk, _, records := writeSyncedRecords(t, recordCount)
		paths := slices.Sorted(slices.Values(disk.ListPaths()))
		disk.GetContent(paths[damagedIndex/batchesPerSegment])[damagedIndex%batchesPerSegment*wal.PageSize+20] ^= 1
		var expected, visited []string
		for _, record := range records {
			expected = append(expected, string(record.payload))
		}
		expected[damagedIndex] = gap
		expectedEnd := recordCount * wal.PageSize
		if damagedIndex == recordCount-1 {
			expectedEnd -= wal.PageSize
		}
		end, err := wal.Scan("wal", disk,
			func(record []byte) { visited = append(visited, string(record)) }, func() { visited = append(visited, gap) })
		testutil.RequireNoError(t, err)
		testutil.RequireValue(t, "the end", int(end), expectedEnd)
		if !slices.Equal(visited, expected) {
			t.Fatalf("the scan visited %q, expected %q", visited, expected)
		}
	}
}
