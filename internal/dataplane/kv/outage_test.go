package kv

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (p *testPrimary) executeRead(name string) (summary string) {
	committedReads[name](p, summarizeRead(&summary))
	p.Commit()
	return summary
}

func TestExpiringItemIsNeitherReadNorDeletedWithoutTime(t *testing.T) {
	for name := range committedReads {
		p := newTestPrimary()
		p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Hour)), false)
		p.LacksTime = true
		testutil.RequireValue(t, "the result of the "+name, p.executeRead(name), "CODE_UNAVAILABLE 0")
		estimateError := clustertime.ConvertDuration(2 * time.Hour)
		p.Time += estimateError
		testutil.RequireValue(t, "the result of the "+name+" with a late estimate", p.executeRead(name), "CODE_UNAVAILABLE 0")
		p.Time, p.LacksTime = p.Time-estimateError, false
		testutil.RequireValue(t, "the result of the "+name+" with the time", p.executeRead(name), "CODE_OK 1")
	}
}

func TestOnlyExpiringItemsNeedTime(t *testing.T) {
	p := newTestPrimary()
	p.LacksTime = true
	expiring := p.makeRequest(addTTL(makePut("b", ""), time.Hour))
	testutil.RequireEqual(t, p.sendWrite(expiring, false).Code, wire.Code_CODE_UNAVAILABLE)
	testutil.RequireEqual(t, p.sendWrite(p.makeRequest(makePut("a", "")), false).Code, wire.Code_CODE_OK)
	for name := range committedReads {
		testutil.RequireValue(t, "the result of the "+name, p.executeRead(name), "CODE_OK 1")
	}
	p.LacksTime = false
	testutil.RequireEqual(t, p.sendWrite(expiring, false).Code, wire.Code_CODE_OK)
}

func TestScanOverItemsFromBeforeOutageSucceeds(t *testing.T) {
	p := newTestPrimary()
	p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Minute)), false)
	outage := clustertime.ConvertDuration(time.Hour)
	p.Time, p.TimeStep = p.Time+outage, p.TimeStep+outage
	testutil.RequireValue(t, "the result of the scan", p.executeRead("scan"), "CODE_OK 0")
}

func TestReadOfExpiringItemIsStaleOnceTimeIsLost(t *testing.T) {
	p := newTestPrimary()
	p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Minute)), false)
	reads := p.service.OpenReadSet(1, "shipment")
	p.service.ReadItem(p, reads, "a")
	for _, lacksTime := range []bool{false, true} {
		p.LacksTime = lacksTime
		testutil.RequireValue(t, "the result of IsStale", reads.IsStale(p, p.ReadClock().ExpiryTime), lacksTime)
	}
}

func TestItemWithExpiryAgeOfRelease040ExpiresByItsTime(t *testing.T) {
	p := newTestPrimary()
	header := partition.ItemHeader{Version: p.GetNextVersion(), ExpireTime: p.Time + 1000, ExpireAge: p.GetAge() + 5000}
	var batch partition.Batch
	batch.Put(p.service.makeItemKey(1, "shipment", "a"), header.AppendTo(nil))
	p.Propose(batch, nil)
	p.Commit()
	testutil.RequireValue(t, "the result before the expiry", p.executeRead("get"), "CODE_OK 1")
	p.advanceTime(time.Millisecond)
	testutil.RequireValue(t, "the result of the get", p.executeRead("get"), "CODE_OK 0")
}

func TestSuspectedPauseShortensNoTimeToLive(t *testing.T) {
	const ttl, shortPause = 15 * time.Second, 250 * time.Millisecond
	p := newTestPrimary()
	p.SuspectedPause = clustertime.ConvertDuration(8 * time.Second)
	request := p.makeRequest(addTTL(makePut("a", ""), ttl))
	testutil.RequireEqual(t, p.sendWrite(request, false).Code, wire.Code_CODE_UNAVAILABLE)
	p.SuspectedPause = clustertime.ConvertDuration(shortPause)
	testutil.RequireEqual(t, p.sendWrite(request, false).Code, wire.Code_CODE_OK)
	p.SuspectedPause = 0
	p.advanceTime(shortPause + ttl - time.Microsecond)
	testutil.RequireValue(t, "the result before the expiry", p.executeRead("get"), "CODE_OK 1")
	p.advanceTime(time.Microsecond)
	testutil.RequireValue(t, "the result at the expiry", p.executeRead("get"), "CODE_OK 0")
}
