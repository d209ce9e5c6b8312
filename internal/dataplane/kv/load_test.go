package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// readMeter measures the largest value that a service receives.
type readMeter struct {
	*testPrimary
	maxValueBytes int
}

func (m *readMeter) TryGet(key []byte, summarize partition.Summarizer) (value []byte, found, isLoaded bool) {
	value, found, isLoaded = m.testPrimary.TryGet(key, summarize)
	m.maxValueBytes = max(m.maxValueBytes, len(value))
	return value, found, isLoaded
}

func TestColdConditionsAndIncrementsPinNoLargeValue(t *testing.T) {
	const itemCount = 20
	p := newTestPrimary()
	var conditions []*keelsonv1.Condition
	for index := range itemCount {
		written := p.sendWrite(p.makeRequest(makePut(fmt.Sprint(index), strings.Repeat("0", limits.MaxValueBytes-2)+"41")), false)
		conditions = append(conditions, &keelsonv1.Condition{SortKey: fmt.Sprint(index), Version: written.Write.Version})
	}
	p.sendWrite(p.makeRequest(makePut("text", strings.Repeat("x", limits.MaxValueBytes))), false)
	p.SetCold(true)
	meter := &readMeter{testPrimary: p}
	request := p.makeRequest(makeIncrement("3", 1))
	request.Write.Conditions = conditions
	var counters []int64
	p.service.HandleWrite(meter, request, func(response *wire.Response) { counters = response.GetWrite().GetCounters() })
	p.Commit()
	testutil.RequireEqual(t, fmt.Sprint(counters), "[42]")
	testutil.RequireValue(t, "the size of the largest value", meter.maxValueBytes, len(partition.ItemHeader{}.AppendTo(nil))+len("41"))

	request = p.makeRequest(makePut("other", ""))
	request.Write.Conditions = conditions
	testutil.RequireValue(t, "the code of an outdated condition", p.sendWrite(request, false).Code, wire.Code_CODE_FAILED_PRECONDITION)
	testutil.RequireValue(t, "the code of an increment of text", p.sendWrite(p.makeRequest(makeIncrement("text", 1)), false).Code, wire.Code_CODE_FAILED_PRECONDITION)
}

func TestColdAttemptsWhoseLoadsOverlapExecuteOnce(t *testing.T) {
	for _, requestID := range []string{"", "request"} {
		p := newTestPrimary()
		p.SetCold(true)
		request := p.makeRequest(makeIncrement("counter", 1))
		request.Write.RequestId = requestID
		retry := &wire.Request{Session: request.Session, Write: request.Write, Retry: true}
		var counters []int64
		for _, attempt := range []*wire.Request{request, retry} {
			p.service.HandleWrite(p, attempt, func(response *wire.Response) { counters = append(counters, response.GetWrite().GetCounters()...) })
		}
		// The retry overtakes the first attempt.
		for p.CountLoads() > 0 {
			p.FinishLoad(p.CountLoads()-1, nil)
		}
		p.Commit()
		testutil.RequireEqual(t, fmt.Sprint(counters), "[1 1]")
	}
}

func TestReadSetIsStaleOnlyAfterWriteToWhatItCovered(t *testing.T) {
	for _, test := range []struct {
		scan         *keelsonv1.ScanRequest
		stale, fresh []string
	}{
		// The page token names "d", so the step has learned that it exists.
		{&keelsonv1.ScanRequest{StartKey: "b", Limit: 1}, []string{"b", "c", "d", "z"}, []string{"a", "d\x00", "f"}},
		{&keelsonv1.ScanRequest{EndKey: "g", Limit: 1, Reverse: true}, []string{"d", "e", "f", "fz"}, []string{"b", "cz", "g"}},
		{&keelsonv1.ScanRequest{StartKey: "e", EndKey: "h"}, []string{"e", "f", "gz"}, []string{"d", "h", "z\x00"}},
	} {
		for index, sortKey := range append(test.stale, test.fresh...) {
			p := newTestPrimary()
			p.sendWrite(p.makeRequest(makePut("b", ""), makePut("d", ""), makePut("f", "")), false)
			reads := p.service.OpenReadSet(1, "shipment")
			test.scan.PartitionKey = "shipment"
			_, _, err := p.service.ScanItems(p, reads, test.scan)
			testutil.RequireNoError(t, err)
			p.service.ReadItem(p, reads, "z")
			p.sendWrite(p.makeRequest(makePut(sortKey, "changed")), false)
			if expected := index < len(test.stale); reads.IsStale(p, p.Time) != expected {
				t.Errorf("scan {%v}: stale = %v after a write to %q, expected %v", test.scan, reads.IsStale(p, p.Time), sortKey, expected)
			}
			p.service.CloseReadSet(reads)
			testutil.RequireValue(t, "the number of open read sets", len(p.service.readSets), 0)
		}
	}
}
