package wal_test

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// capacityProbe is a record that notes the free capacity of the batch into which it is marshaled.
type capacityProbe struct{ capacity int }

func (*capacityProbe) SizeVT() int { return 1 }

func (p *capacityProbe) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	p.capacity = cap(buffer)
	return len(buffer), nil
}

func TestLargeBufferSurvivesSmallBatchesAndIsThenFreed(t *testing.T) {
	const largeRecordBytes = 1 << 20
	log, _, err := openLog("wal", wal.Options{FS: memdisk.New(), SegmentSize: 2 * largeRecordBytes})
	testutil.RequireNoError(t, err)
	hasLargeBufferAfter := func(batchCount int) bool {
		var probe capacityProbe
		for range batchCount {
			log.Append(&probe)
			_, err := log.Sync()
			testutil.RequireNoError(t, err)
		}
		return probe.capacity >= largeRecordBytes
	}
	appendPayload(log, make([]byte, largeRecordBytes))
	testutil.RequireValue(t, "the buffer is large after 1,000 batches", hasLargeBufferAfter(1000), true)
	testutil.RequireValue(t, "the buffer is large after 8,000 batches", hasLargeBufferAfter(7000), false)
}
