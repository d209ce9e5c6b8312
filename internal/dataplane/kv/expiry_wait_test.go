package kv

import (
	"testing"
	"time"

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
			(&tableScan{primary: p, respond: respond, limit: DefaultScanItems, bounds: p.GetRange()}).finishWait(true)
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
