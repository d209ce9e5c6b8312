package kv

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The uncommitted entry covers the first item, but precedes the expiry time of the second.
func TestScanBehindEarlierExpiryEntryOmitsEveryDueItem(t *testing.T) {
	for name, startScan := range map[string]func(p *testPrimary, itemCount *int){
		"scan": func(p *testPrimary, itemCount *int) {
			request := &keelsonv1.ScanRequest{PartitionKey: "shipment"}
			p.service.HandleScan(p, request, func(response *wire.Response) { *itemCount = len(response.Scan.Items) })
		},
		"confirmed table scan": func(p *testPrimary, itemCount *int) {
			respond := func(response *wire.Response) { *itemCount = len(response.ScanTable.Groups[0].Items) }
			(&tableScan{primary: p, respond: respond, limit: limits.DefaultScanItems, bounds: p.GetRange()}).continueScan(nil)
		},
	} {
		p, itemCount := newTestPrimary(), 0
		p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Second), addTTL(makePut("b", ""), 2*time.Second), makePut("c", "")), false)
		p.advanceTime(time.Second)
		p.startGet("a")
		p.advanceTime(5 * time.Second)
		startScan(p, &itemCount)
		p.Commit()
		p.Commit()
		testutil.RequireValue(t, "the item count of the "+name, itemCount, 1)
	}
}

func makeDatedPut(sortKey string, expireTime id.Time) *keelsonv1.Mutation {
	mutation := makePut(sortKey, "7")
	mutation.GetPut().ExpireTime = EncodeExpireTime(partition.ItemHeader{ExpireTime: expireTime})
	return mutation
}

// committedReads start a read that covers the sort key "a", and that has met the item when they return.
var committedReads = map[string]func(*testPrimary, partition.Responder){
	"get": func(p *testPrimary, respond partition.Responder) {
		p.service.HandleGet(p, &keelsonv1.GetRequest{PartitionKey: "shipment", SortKey: "a"}, respond)
	},
	"scan": func(p *testPrimary, respond partition.Responder) {
		p.service.HandleScan(p, &keelsonv1.ScanRequest{PartitionKey: "shipment"}, respond)
	},
	"table scan": func(p *testPrimary, respond partition.Responder) {
		(&tableScan{primary: p, respond: respond, limit: limits.DefaultScanItems, bounds: p.GetRange()}).continueScan(nil)
	},
}

// summarizeRead returns a Responder that stores the code and the number of items in summary.
func summarizeRead(summary *string) partition.Responder {
	return func(response *wire.Response) {
		itemCount := len(response.Scan.GetItems()) + len(response.ScanTable.GetGroups())
		if response.Get.GetItem() != nil {
			itemCount++
		}
		*summary = fmt.Sprint(response.Code, " ", itemCount)
	}
}

func TestReadOmitsDuePutThatFollowsItsExpiryEntry(t *testing.T) {
	for name, startRead := range committedReads {
		p, summary := newTestPrimary(), ""
		p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Second)), false)
		p.advanceTime(time.Second)
		p.startGet("a")
		p.service.HandleWrite(p, p.makeRequest(makeDatedPut("a", p.Time)), func(*wire.Response) {})
		startRead(p, summarizeRead(&summary))
		p.Commit()
		testutil.RequireValue(t, "the result of the "+name, summary, "CODE_OK 0")
	}
}

func TestReadEndsWhileFurtherItemsExpire(t *testing.T) {
	for name, startRead := range committedReads {
		p, summary, writeCount := newTestPrimary(), "", 0
		var writeNext func(*wire.Response)
		writeNext = func(*wire.Response) {
			if p.advanceTime(time.Second); summary == "" && writeCount < 100 {
				writeCount++
				p.service.HandleWrite(p, p.makeRequest(addTTL(makePut("a", ""), time.Second)), writeNext)
			}
		}
		p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Second)), false)
		p.advanceTime(time.Second)
		startRead(p, summarizeRead(&summary))
		writeNext(nil)
		if p.Commit(); writeCount > 3 {
			t.Errorf("the %s has waited for %d writes", name, writeCount)
		}
	}
}

func TestIncrementAfterDuePutStartsAtZero(t *testing.T) {
	p := newTestPrimary()
	response := p.sendWrite(p.makeRequest(makeDatedPut("a", p.Time), makeIncrement("a", 1)), false)
	testutil.RequireValue(t, "the counter", response.Write.Counters[0], 1)
	testutil.RequireValue(t, "the stored value", p.readValue("a"), "1")
}

func TestExhaustedDiskRefusesOnlyReadsOfDueItems(t *testing.T) {
	for name, startRead := range committedReads {
		p := newTestPrimary()
		requireResult := func(capacity wire.Code, expected string) {
			t.Helper()
			var summary string
			p.Capacity = capacity
			startRead(p, summarizeRead(&summary))
			p.Commit()
			testutil.RequireValue(t, "the result of the "+name, summary, expected)
		}
		p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Second)), false)
		requireResult(wire.Code_CODE_RESOURCE_EXHAUSTED, "CODE_OK 1")
		p.advanceTime(time.Second)
		requireResult(wire.Code_CODE_RESOURCE_EXHAUSTED, "CODE_UNAVAILABLE 0")
		requireResult(wire.Code_CODE_OK, "CODE_OK 0")
		requireResult(wire.Code_CODE_RESOURCE_EXHAUSTED, "CODE_OK 0")
	}
}

func TestReadSetStaysStaleAfterStepBack(t *testing.T) {
	p := newTestPrimary()
	p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Hour)), false)
	reads := p.service.OpenReadSet(1, "shipment")
	p.service.ReadItem(p, reads, "a")
	p.advanceTime(time.Hour)
	testutil.RequireValue(t, "the expired item", p.getItem("a"), nil)
	p.advanceTime(-time.Hour)
	p.sendWrite(p.makeRequest(addTTL(makePut("b", ""), time.Minute)), false)
	p.service.ReadItem(p, reads, "b")
	testutil.RequireValue(t, "the result of IsStale", reads.IsStale(p, p.Time), true)
}

func TestDiscardMakesOverlappingReadSetStale(t *testing.T) {
	for sortKey, expected := range map[string]bool{"a": true, "b": false} {
		p := newTestPrimary()
		p.sendWrite(p.makeRequest(makePut("a", "")), false)
		reads := p.service.OpenReadSet(1, "shipment")
		p.service.ReadItem(p, reads, "a")
		discarded := keys.MakeKeyRange(bytes.Clone(p.service.makeItemKey(1, "shipment", sortKey)))
		p.service.PrepareDiscard(p, keys.RangeSet{discarded}, new(partition.Batch))
		testutil.RequireValue(t, "IsStale after the discard of "+sortKey, reads.IsStale(p, p.Time), expected)
	}
}
