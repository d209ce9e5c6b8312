package kv

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (p *testPrimary) scanTablePage(request *keelsonv1.ScanTableRequest) (response *wire.Response) {
	HandleScanTable(p, request, func(result *wire.Response) { response = result })
	for response == nil {
		p.Commit()
		p.FinishLoads()
	}
	return response
}

func TestTableSegmentsHoldEachItemOnce(t *testing.T) {
	p := newTestPrimary()
	expected := map[string]string{}
	for index := range 200 {
		request := p.makeRequest(makePut("", "first"), makePut("a", fmt.Sprint(index)), makePut("a\x00", ""))
		request.Write.PartitionKey = fmt.Sprint("shipment-", index)
		request.Write.RequestId = "request"
		p.sendWrite(request, false)
		for _, mutation := range request.Write.Mutations {
			expected[request.Write.PartitionKey+"/"+mutation.GetPut().SortKey] = string(mutation.GetPut().Value)
		}
	}
	p.SetCold(true)
	for _, shape := range [][2]uint32{{1, 0}, {1, 1}, {7, 2}, {500, 100}} {
		actual, itemCount := map[string]string{}, 0
		for segment := range shape[0] {
			request := &keelsonv1.ScanTableRequest{Segment: segment, SegmentCount: shape[0], Limit: shape[1]}
			for hasMore := true; hasMore; hasMore = request.PageToken != "" {
				page := p.scanTablePage(request).ScanTable
				for _, group := range page.Groups {
					for _, item := range group.Items {
						actual[group.PartitionKey+"/"+item.SortKey] = string(item.Value)
						itemCount++
					}
				}
				request.PageToken = page.NextPageToken
			}
		}
		if itemCount != len(expected) || !maps.Equal(actual, expected) {
			t.Errorf("segment count and limit %v return %d items, of which %d are distinct; expected %d", shape, itemCount, len(actual), len(expected))
		}
	}
}

func TestTablePageEndsAmongRecordsThatAreNotItems(t *testing.T) {
	p := newTestPrimary()
	var batch partition.Batch
	for index := range 64 {
		batch.Put(keys.AppendKeyPrefix(nil, p.GetID().GetTable(), fmt.Sprint(index), 's'), make([]byte, tablePageBytes/8))
	}
	p.Propose(batch, nil)
	p.Commit()
	page := p.scanTablePage(&keelsonv1.ScanTableRequest{}).ScanTable
	if len(page.Groups) != 0 || page.NextPageToken == "" {
		t.Fatalf("the page is {%v}, expected only a token", page)
	}
}

func TestTableScanRefusesInvalidRequests(t *testing.T) {
	p := newTestPrimary()
	ownToken := keys.EncodeTableToken(p.GetRange().Start)
	for expected, request := range map[string]*keelsonv1.ScanTableRequest{
		"below the segment count 3": {Segment: 3, SegmentCount: 3},
		"the limit is 10000":        {Limit: limits.MaxScanItems + 1},
		"did not come from":         {PageToken: "a2E"},
		"of segment 1 of 2":         {Segment: 1, SegmentCount: 2, PageToken: ownToken},
		"is of table ID":            {PageToken: keys.EncodeTableToken(p.GetRange().End)},
	} {
		if response := p.scanTablePage(request); response.Code != wire.Code_CODE_INVALID_ARGUMENT || !strings.Contains(response.Message, expected) {
			t.Errorf("the response is {%v}, expected an invalid argument with %q", response, expected)
		}
	}
}

func TestStoppedPrimaryReturnsNoTablePage(t *testing.T) {
	p := newTestPrimary()
	var code wire.Code
	HandleScanTable(p, &keelsonv1.ScanTableRequest{}, func(response *wire.Response) { code = response.Code })
	p.Stop(false)
	testutil.RequireEqual(t, code, wire.Code_CODE_NOT_PRIMARY)
}

func TestTablePageOmitsExpiredItems(t *testing.T) {
	p := newTestPrimary()
	expiring := makePut("a", "")
	expiring.GetPut().Ttl = durationpb.New(time.Second)
	p.sendWrite(p.makeRequest(expiring, makePut("b", "")), false)
	testutil.RequireEqual(t, len(p.scanTablePage(&keelsonv1.ScanTableRequest{}).ScanTable.Groups[0].Items), 2)
	p.Time += 2_000_000
	testutil.RequireEqual(t, len(p.scanTablePage(&keelsonv1.ScanTableRequest{}).ScanTable.Groups[0].Items), 1)
}
