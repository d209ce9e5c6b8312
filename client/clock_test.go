package client_test

import (
	"strconv"
	"sync"
	"testing"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// After a step back of the cluster's time, each partition can expect other issue times.
func TestPartitionLeadIsLearnedOnce(t *testing.T) {
	var mutex sync.Mutex
	skewCounts := map[uint64]int{}
	_, c := startCluster(t, func(_ int, request *wire.Request) *wire.Response {
		lead := time.Duration(request.Partition%2) * time.Hour
		expected := time.Now().Add(lead)
		if expected.Sub(time.UnixMicro(request.Session.IssueTime)).Abs() < 10*time.Minute {
			return makeWriteResponse()
		}
		mutex.Lock()
		defer mutex.Unlock()
		skewCounts[request.Partition]++
		return &wire.Response{Code: wire.Code_CODE_CLOCK_SKEW, PartitionTime: expected.UnixMicro(), PartitionTimeLead: lead.Microseconds()}
	})
	for index := range 100 {
		if err := c.Delete(t.Context(), strconv.Itoa(index), ""); err != nil {
			t.Fatal(err)
		}
	}
	mutex.Lock()
	defer mutex.Unlock()
	for partition, count := range skewCounts {
		if partition%2 == 0 || count != 1 {
			t.Errorf("partition %x has refused %d issue times", partition, count)
		}
	}
	if len(skewCounts) == 0 {
		t.Error("no key belongs to a partition with a lead")
	}
}
