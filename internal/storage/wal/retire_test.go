package wal_test

import (
	"bytes"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestRetiredRecordsLeaveEveryFile(t *testing.T) {
	disk, log, records := writeSyncedRecords(t, 44)
	testutil.RequireNoError(t, log.Release(records[20].start))
	appendPayload(log, []byte("record that is not synced"))
	position, err := log.RetireSegments()
	testutil.RequireNoError(t, err)
	appendPayload(log, []byte("kept"))
	_, err = log.Sync()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, log.Release(position))
	for _, path := range disk.ListPaths() {
		if bytes.Contains(disk.GetContent(path), []byte("record")) {
			t.Errorf("the file %s holds a retired record", path)
		}
	}
	_, replayed, err := openOnDisk(disk)
	testutil.RequireNoError(t, err)
	if len(replayed) != 1 || string(replayed[0].payload) != "kept" {
		t.Fatalf("replayed %v, expected only the record after the retirement", replayed)
	}
}
