package kv

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func addTTL(mutation *keelsonv1.Mutation, ttl time.Duration) *keelsonv1.Mutation {
	if put := mutation.GetPut(); put != nil {
		put.Ttl = durationpb.New(ttl)
	} else {
		mutation.GetIncrement().Ttl = durationpb.New(ttl)
	}
	return mutation
}

func (p *testPrimary) advanceTime(duration time.Duration) { p.Time += id.Time(duration.Microseconds()) }

// startGet returns a response that is empty until the read has finished.
func (p *testPrimary) startGet(sortKey string) *wire.Response {
	response := &wire.Response{}
	request := &keelsonv1.GetRequest{PartitionKey: "shipment", SortKey: sortKey}
	p.service.HandleGet(p, request, func(result *wire.Response) { proto.Merge(response, result) })
	return response
}

func (p *testPrimary) getItem(sortKey string) *keelsonv1.Item {
	response := p.startGet(sortKey)
	p.Commit()
	return response.Get.Item
}

func (p *testPrimary) scanSortKeys(limit uint32) (sortKeys string) {
	p.service.HandleScan(p, &keelsonv1.ScanRequest{PartitionKey: "shipment", Limit: limit}, func(result *wire.Response) {
		for _, item := range result.Scan.Items {
			sortKeys += item.SortKey
		}
	})
	p.Commit()
	return sortKeys
}

// getRemainingTTL returns 0 for an item that never expires.
func (p *testPrimary) getRemainingTTL(sortKey string) time.Duration {
	if expireTime := p.getItem(sortKey).ExpireTime; expireTime != nil {
		return expireTime.AsTime().Sub(time.UnixMicro(int64(p.Time)))
	}
	return 0
}

func TestItemThatAnyRequestSawExpiredNeverReturns(t *testing.T) {
	for name, isAbsent := range map[string]func(*testPrimary) bool{
		"get":       func(p *testPrimary) bool { return p.getItem("a") == nil },
		"scan":      func(p *testPrimary) bool { return p.scanSortKeys(1) == "c" },
		"step read": func(p *testPrimary) bool { return p.readValue("a") == "" },
		"condition": func(p *testPrimary) bool {
			request := p.makeRequest(makePut("d", ""))
			request.Write.Conditions = []*keelsonv1.Condition{{SortKey: "a"}}
			response := p.sendWrite(request, false)
			return response.Code == wire.Code_CODE_OK && response.Write.Version == p.getItem("d").Version
		},
		"increment": func(p *testPrimary) bool {
			response := p.sendWrite(p.makeRequest(makeIncrement("b", 1)), false)
			return response.Write.Counters[0] == 1 && response.Write.Version == p.getItem("b").Version
		},
	} {
		for _, isCold := range []bool{false, true} {
			p := newTestPrimary()
			p.SetCold(isCold && name != "step read")
			large := strings.Repeat("x", 20<<10)
			p.sendWrite(p.makeRequest(addTTL(makePut("a", large), time.Second), addTTL(makePut("b", "7"), time.Second), makePut("c", "")), false)
			p.advanceTime(time.Second - time.Microsecond)
			testutil.RequireValue(t, name+": absent before the expiry time", isAbsent(p), false)
			p.advanceTime(time.Microsecond)
			testutil.RequireValue(t, name+": absent at the expiry time", isAbsent(p), true)
			p.Commit()

			p = &testPrimary{Primary: p.Stop(false), service: NewService()}
			p.advanceTime(-time.Second)
			testutil.RequireValue(t, name+": the item on a primary whose clock is behind", p.getItem("a"), nil)
		}
	}
}

func TestOneEntryExpiresAllItems(t *testing.T) {
	p := newTestPrimary()
	for _, sortKey := range []string{"a", "b", "c"} {
		p.sendWrite(p.makeRequest(addTTL(makePut(sortKey, ""), time.Second)), false)
	}
	version := p.GetNextVersion()
	testutil.RequireEqual(t, p.scanSortKeys(0), "abc")
	for _, sortKey := range []string{"a", "b", "c"} {
		p.advanceTime(time.Second)
		testutil.RequireEqual(t, p.getItem(sortKey), nil)
	}
	testutil.RequireValue(t, "the number of entries", p.GetNextVersion()-version, 1)
}

func TestReadOfExpiredItemSeesItsUncommittedRenewal(t *testing.T) {
	p := newTestPrimary()
	p.sendWrite(p.makeRequest(addTTL(makePut("a", "old"), time.Second)), false)
	p.service.HandleWrite(p, p.makeRequest(addTTL(makePut("a", "new"), time.Hour)), func(*wire.Response) {})
	p.advanceTime(time.Second)
	testutil.RequireEqual(t, string(p.getItem("a").GetValue()), "new")
}

func TestWrongTimeDeletesNothingThatIsWrittenAfterItsCorrection(t *testing.T) {
	p := newTestPrimary()
	p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Hour)), false)
	p.advanceTime(1000 * time.Hour)
	testutil.RequireEqual(t, p.scanSortKeys(0), "")
	p.advanceTime(-1000 * time.Hour)
	p.sendWrite(p.makeRequest(addTTL(makePut("b", ""), time.Second), addTTL(makePut("c", ""), time.Hour)), false)
	testutil.RequireEqual(t, p.scanSortKeys(0), "bc")
	p.advanceTime(time.Second)
	testutil.RequireEqual(t, p.scanSortKeys(0), "c")
}

func TestExpiryTimeOfEachMutation(t *testing.T) {
	const defaultTTL = 24 * time.Hour
	permanent, dated := makePut("a", "1"), makePut("a", "1")
	permanent.GetPut().NeverExpires = true
	dated.GetPut().ExpireTime = timestamppb.New(time.UnixMicro(1e15).Add(time.Minute))
	for name, test := range map[string]struct {
		mutations []*keelsonv1.Mutation
		expected  time.Duration
	}{
		"default":          {[]*keelsonv1.Mutation{addTTL(makePut("a", "1"), time.Hour), makePut("a", "2")}, defaultTTL},
		"never":            {[]*keelsonv1.Mutation{permanent, makeIncrement("a", 1)}, 0},
		"date":             {[]*keelsonv1.Mutation{dated}, time.Minute},
		"new counter":      {[]*keelsonv1.Mutation{dated, makeDelete("a"), makeIncrement("a", 1)}, defaultTTL},
		"existing counter": {[]*keelsonv1.Mutation{addTTL(makeIncrement("a", 1), time.Hour), makeIncrement("a", 1)}, time.Hour},
		"renewed counter":  {[]*keelsonv1.Mutation{dated, addTTL(makeIncrement("a", 1), time.Hour)}, time.Hour},
	} {
		together, separate := newTestPrimary(), newTestPrimary()
		together.GetTable().Settings = &keelsonv1.TableSettings{DefaultTtl: durationpb.New(defaultTTL)}
		separate.GetTable().Settings = together.GetTable().Settings
		together.sendWrite(together.makeRequest(test.mutations...), false)
		for _, mutation := range test.mutations {
			separate.sendWrite(separate.makeRequest(mutation), false)
		}
		testutil.RequireValue(t, name+": the time to live after one write", together.getRemainingTTL("a"), test.expected)
		testutil.RequireValue(t, name+": the time to live after separate writes", separate.getRemainingTTL("a"), test.expected)
	}
}

func TestInvalidExpiryIsRefused(t *testing.T) {
	hour := durationpb.New(time.Hour)
	for _, put := range []*keelsonv1.Put{
		{Ttl: durationpb.New(0)}, {Ttl: durationpb.New(-1)}, {Ttl: durationpb.New(limits.MaxTTL + 1)}, {Ttl: &durationpb.Duration{Seconds: 1, Nanos: -1}},
		{ExpireTime: &timestamppb.Timestamp{}}, {ExpireTime: &timestamppb.Timestamp{Seconds: 1 << 60}},
		{Ttl: hour, NeverExpires: true}, {Ttl: hour, ExpireTime: timestamppb.Now()},
	} {
		if limits.ValidateChanges(nil, []*keelsonv1.Mutation{{Operation: &keelsonv1.Mutation_Put{Put: put}}}) == nil {
			t.Errorf("the put {%v} was accepted", put)
		}
	}
}
