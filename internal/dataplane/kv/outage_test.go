package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestItemThatMayHaveExpiredInOutageIsNeitherReadNorDeleted(t *testing.T) {
	for name, startRead := range committedReads {
		p, summary := newTestPrimary(), ""
		p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Hour)), false)
		for _, step := range []struct {
			gap      time.Duration
			expected string
		}{{time.Minute, "CODE_OK 1"}, {time.Hour, "CODE_UNAVAILABLE 0"}, {0, "CODE_OK 1"}} {
			p.UnacceptedGap = clustertime.ConvertDuration(step.gap)
			startRead(p, summarizeRead(&summary))
			p.Commit()
			testutil.RequireValue(t, "the result of the "+name+" with a gap of "+step.gap.String(), summary, step.expected)
		}
	}
}

func TestUnboundedGapRefusesOnlyWritesWithTTL(t *testing.T) {
	p := newTestPrimary()
	p.TimeGap = clustertime.GapUnbounded
	expiring := p.makeRequest(addTTL(makePut("a", ""), time.Hour))
	testutil.RequireEqual(t, p.sendWrite(expiring, false).Code, wire.Code_CODE_UNAVAILABLE)
	p.TimeGap = clustertime.GapMeasured
	testutil.RequireEqual(t, p.sendWrite(expiring, false).Code, wire.Code_CODE_OK)
	p.TimeGap = clustertime.GapUnknown
	testutil.RequireEqual(t, p.sendWrite(p.makeRequest(makePut("b", "")), false).Code, wire.Code_CODE_OK)
}

// newPrimaryAfterOutage has an unsettled outage of an hour.
func newPrimaryAfterOutage() *testPrimary {
	p := newTestPrimary()
	p.UnacceptedGap = clustertime.ConvertDuration(time.Hour)
	return p
}

func (p *testPrimary) executeRead(name string) (summary string) {
	committedReads[name](p, summarizeRead(&summary))
	p.Commit()
	return summary
}

func TestScanOverExpiringItemsSucceedsAfterLongOutage(t *testing.T) {
	for name := range committedReads {
		p := newPrimaryAfterOutage()
		for range 3 {
			p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Second)), false)
			p.advanceTime(time.Second - time.Microsecond)
			testutil.RequireValue(t, "the result of the "+name+" before the expiry", p.executeRead(name), "CODE_OK 1")
			p.advanceTime(time.Microsecond)
			testutil.RequireValue(t, "the result of the "+name, p.executeRead(name), "CODE_OK 0")
		}
		p = &testPrimary{Primary: p.Stop(false), service: NewService()}
		p.UnacceptedGap = 0
		testutil.RequireValue(t, "the result of the "+name+" after a failover and a correction", p.executeRead(name), "CODE_OK 0")
	}
}

func TestCounterFromAfterOutageRestartsAtItsExpiryTime(t *testing.T) {
	p := newPrimaryAfterOutage()
	p.sendWrite(p.makeRequest(addTTL(makeIncrement("a", 1), 2*time.Second)), false)
	for _, expected := range []int64{2, 1} {
		p.advanceTime(time.Second)
		testutil.RequireValue(t, "the counters", fmt.Sprint(p.sendWrite(p.makeRequest(makeIncrement("a", 1)), false).Write.GetCounters()),
			fmt.Sprint([]int64{expected}))
	}
}

// The clocks are wrong, and move further ahead. Only the time to live of "a" has elapsed.
func TestExpiryByAgeDeletesNoOtherItem(t *testing.T) {
	p := newTestPrimary()
	p.sendWrite(p.makeRequest(addTTL(makePut("b", "1"), time.Minute), addTTL(makePut("c", "1"), time.Minute)), false)
	p.UnacceptedGap = clustertime.ConvertDuration(time.Second)
	p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Second), makeIncrement("c", 1),
		makeDatedPut("d", p.Time+clustertime.ConvertDuration(time.Minute)), addTTL(makePut("e", ""), time.Minute)), false)
	p.UnacceptedGap = clustertime.ConvertDuration(time.Hour)
	p.advanceTime(time.Second)
	testutil.RequireValue(t, "the result of the get of \"a\"", p.executeRead("get"), "CODE_OK 0")
	for _, sortKey := range []string{"b", "c", "d", "e"} {
		response := p.startGet(sortKey)
		p.Commit()
		testutil.RequireValue(t, "the code for "+sortKey, response.Code, wire.Code_CODE_UNAVAILABLE)
	}
	p.UnacceptedGap = 0
	testutil.RequireValue(t, "the sort keys after the correction", p.scanSortKeys(0), "bcde")
}

func TestExpiryAgeNeedsClusterVersion4(t *testing.T) {
	p := newPrimaryAfterOutage()
	p.ClusterVersion = id.ClusterVersion3
	p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Second)), false)
	stored, _ := p.Get(p.service.makeItemKey(1, "shipment", "a"))
	testutil.RequireValue(t, "the size of the stored item", len(stored), 16)
}

// With clocks that are an hour ahead, the same inputs require the item. See journal/bugs/short-reboot-blocks-scans.md.
func TestScanOverItemsFromBeforeOutageSucceeds(t *testing.T) {
	p := newTestPrimary()
	p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Minute)), false)
	p.UnacceptedGap = clustertime.ConvertDuration(time.Hour)
	var violation error
	if summary := p.executeRead("scan"); summary != "CODE_OK 0" {
		violation = fmt.Errorf("the result of the scan is %q", summary)
	}
	knownbug.ExpectFailure(t, violation)
}

// One item expires each second, in descending order of the keys, so the table always has an undecided one.
func TestTableScanPassesItemsFromBeforeOutage(t *testing.T) {
	const itemCount, outageSeconds = 100, 5
	p := newTestPrimary()
	var sortKeys, scannedKeys []string
	for index := range itemCount {
		sortKeys = append(sortKeys, fmt.Sprintf("%03d", index))
		p.sendWrite(p.makeRequest(addTTL(makePut(sortKeys[index], ""), time.Duration(itemCount-index)*time.Second)), false)
	}
	p.UnacceptedGap = clustertime.ConvertDuration(outageSeconds * time.Second)
	request, refusalCount := &keelsonv1.ScanTableRequest{}, 0
	for range itemCount {
		response := p.scanTablePage(request)
		if response.Code == wire.Code_CODE_UNAVAILABLE {
			refusalCount++
			p.advanceTime(time.Second)
			continue
		}
		testutil.RequireEqual(t, response.Code, wire.Code_CODE_OK)
		for _, group := range response.ScanTable.Groups {
			for _, item := range group.Items {
				scannedKeys = append(scannedKeys, item.SortKey)
			}
		}
		if request.PageToken = response.ScanTable.NextPageToken; request.PageToken == "" {
			break
		}
	}
	testutil.RequireValue(t, "the number of refusals", refusalCount, outageSeconds)
	testutil.RequireValue(t, "the last page token", request.PageToken, "")
	testutil.RequireValue(t, "the sort keys", fmt.Sprint(scannedKeys), fmt.Sprint(sortKeys[:itemCount-outageSeconds]))
}

func TestTableScanReturnsUndecidedItemAfterCorrection(t *testing.T) {
	p := newTestPrimary()
	p.sendWrite(p.makeRequest(makePut("a", ""), addTTL(makePut("b", ""), time.Minute)), false)
	p.UnacceptedGap = clustertime.ConvertDuration(time.Hour)
	pageToken := p.scanTablePage(&keelsonv1.ScanTableRequest{}).ScanTable.GetNextPageToken()
	p.UnacceptedGap = 0
	groups := p.scanTablePage(&keelsonv1.ScanTableRequest{PageToken: pageToken}).ScanTable.GetGroups()
	testutil.RequireValue(t, "the number of groups", len(groups), 1)
	testutil.RequireValue(t, "the first sort key", groups[0].Items[0].SortKey, "b")
}

func TestBoundOfCorrectedClocksMakesNoLaterReadStale(t *testing.T) {
	p := newTestPrimary()
	p.sendWrite(p.makeRequest(addTTL(makePut("b", ""), time.Minute)), false)
	p.UnacceptedGap = clustertime.ConvertDuration(time.Hour)
	p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Second)), false)
	p.advanceTime(time.Second)
	testutil.RequireValue(t, "the result of the get", p.executeRead("get"), "CODE_OK 0")
	p.UnacceptedGap = 0
	reads := p.service.OpenReadSet(1, "shipment")
	p.service.ReadItem(p, reads, "b")
	testutil.RequireValue(t, "the result of IsStale", reads.IsStale(p, p.Time), false)
	p.ProposeExpiry(p.Time+clustertime.ConvertDuration(time.Minute), 0)
	testutil.RequireValue(t, "the result of IsStale after a later bound", reads.IsStale(p, p.Time), true)
}
