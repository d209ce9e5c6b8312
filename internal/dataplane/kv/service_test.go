package kv

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/memprimary"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// testPrimary is a primary with its item service.
type testPrimary struct {
	*memprimary.Primary
	service *Service
}

func newTestPrimary() *testPrimary {
	return &testPrimary{Primary: memprimary.New(1e15), service: NewService()}
}

func (p *testPrimary) countRows() (count int) {
	partition.AssertLoaded(p.TryScan(partition.Query{Range: p.GetRange()}, func(_, _ []byte) bool {
		count++
		return true
	}))
	return count
}

func (p *testPrimary) makeRequest(mutations ...*keelsonv1.Mutation) *wire.Request {
	return &wire.Request{
		Session: &wire.Session{Id: 1, Sequence: p.GetNextVersion(), IssueTime: int64(p.Time)},
		Write:   &keelsonv1.WriteRequest{PartitionKey: "shipment", Mutations: mutations},
	}
}

func (p *testPrimary) sendWrite(request *wire.Request, isRetry bool) (response *wire.Response) {
	request.Retry = isRetry
	p.service.HandleWrite(p, request, func(result *wire.Response) { response = proto.CloneOf(result) })
	p.Commit()
	return response
}

func (p *testPrimary) readValue(sortKey string) string {
	reads := p.service.OpenReadSet(1, "shipment")
	defer p.service.CloseReadSet(reads)
	item, _ := p.service.ReadItem(p, reads, sortKey)
	return string(item.GetValue())
}

func makePut(sortKey, value string) *keelsonv1.Mutation {
	return &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{SortKey: sortKey, Value: []byte(value)}}}
}

func makeDelete(sortKey string) *keelsonv1.Mutation {
	return &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Delete{Delete: &keelsonv1.Delete{SortKey: sortKey}}}
}

func makeIncrement(sortKey string, delta int64) *keelsonv1.Mutation {
	return &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Increment{Increment: &keelsonv1.Increment{SortKey: sortKey, Delta: delta}}}
}

func TestMutationsSeeEarlierMutationsOfTheirWrite(t *testing.T) {
	p := newTestPrimary()
	response := p.sendWrite(p.makeRequest(makeIncrement("a", 1), makeIncrement("b", 5), makeIncrement("a", 2), makePut("b", "10"),
		makeIncrement("b", 1), makeDelete("a"), makeIncrement("a", -7)), false)
	if expected := []int64{1, 5, 3, 11, -7}; !slices.Equal(response.Write.Counters, expected) {
		t.Fatalf("counters %v, expected %v", response.Write.Counters, expected)
	}
}

func TestFailedIncrementAppliesNothing(t *testing.T) {
	for value, delta := range map[string]int64{"text": 1, "": 1, strconv.Itoa(math.MaxInt64): 1, "-2": math.MinInt64} {
		p := newTestPrimary()
		p.sendWrite(p.makeRequest(makePut("counter", value)), false)
		testutil.RequireEqual(t, p.sendWrite(p.makeRequest(makePut("other", "1"), makeIncrement("counter", delta)), false).Code, wire.Code_CODE_FAILED_PRECONDITION)
		testutil.RequireEqual(t, p.readValue("other"), "")
	}
}

func TestAttemptsExecuteOnceInEitherOrderAcrossFailover(t *testing.T) {
	for _, isRetryFirst := range []bool{false, true} {
		p := newTestPrimary()
		request := p.makeRequest(makeIncrement("a", 1))
		first := p.sendWrite(request, isRetryFirst)
		p.service = NewService()
		testutil.RequireEqual(t, p.sendWrite(request, !isRetryFirst).Write.Version, first.Write.Version)
		testutil.RequireEqual(t, p.readValue("a"), "1")
	}
}

func TestFailedConditionOfRetryStopsDelayedFirstAttempt(t *testing.T) {
	p := newTestPrimary()
	p.sendWrite(p.makeRequest(makePut("a", "1")), false)
	request := p.makeRequest(makePut("a", "2"))
	request.Write.Conditions = []*keelsonv1.Condition{{SortKey: "a"}}
	testutil.RequireEqual(t, p.sendWrite(request, true).Logged, true)
	p.sendWrite(p.makeRequest(makeDelete("a")), false)
	testutil.RequireEqual(t, p.sendWrite(request, false).Code, wire.Code_CODE_FAILED_PRECONDITION)
}

func TestRetryAfterRetentionHasUnknownOutcome(t *testing.T) {
	p := newTestPrimary()
	request := p.makeRequest(makeIncrement("a", 1))
	p.sendWrite(request, false)
	p.Time += SessionRetention + expiryInterval
	p.sendWrite(p.makeRequest(makePut("b", "1")), false)
	testutil.RequireEqual(t, p.sendWrite(request, true).Code, wire.Code_CODE_OUTCOME_UNKNOWN)
	testutil.RequireEqual(t, p.sendWrite(request, false).Code, wire.Code_CODE_CLOCK_SKEW)
	testutil.RequireEqual(t, p.readValue("a"), "1")
	// Two items, the bounds and the latest session record.
	testutil.RequireEqual(t, p.countRows(), 4)
}

func TestRequestIDReturnsFirstResultUntilItExpires(t *testing.T) {
	p := newTestPrimary()
	sendWithID := func(requestID string, delta int64) *wire.Response {
		request := p.makeRequest(makeIncrement("a", delta))
		request.Write.RequestId = requestID
		return p.sendWrite(request, false)
	}
	sendWithID("first", 1)
	p.Time += RequestRetention - 1
	sendWithID("second", 1)
	testutil.RequireEqual(t, sendWithID("first", 1).Write.Counters[0], 1)
	testutil.RequireEqual(t, sendWithID("first", 2).Code, wire.Code_CODE_INVALID_ARGUMENT)
	p.Time += expiryInterval
	sendWithID("third", 1)
	testutil.RequireEqual(t, sendWithID("first", 1).Write.Counters[0], 4)
	testutil.RequireEqual(t, sendWithID("second", 1).Write.Counters[0], 2)
}

func TestScanPagesCoverRangeOnce(t *testing.T) {
	p := newTestPrimary()
	p.sendWrite(p.makeRequest(makePut("", "1"), makePut("a", "1"), makePut("a\x00", "1"), makePut("b", "1"), makePut("c", "1")), false)
	for expected, request := range map[string]*keelsonv1.ScanRequest{
		",a,a\x00,b,c": {Limit: 1},
		"c,b,a\x00,a,": {Limit: 2, Reverse: true},
		"b,a\x00,a":    {Limit: 1, Reverse: true, StartKey: "a", EndKey: "c"},
		"":             {StartKey: "c", EndKey: "a"},
	} {
		request.PartitionKey = "shipment"
		var sortKeys []string
		for hasPage := true; hasPage; hasPage = request.PageToken != "" {
			page, _, err := p.service.ScanItems(p, p.service.OpenReadSet(1, "shipment"), request)
			testutil.RequireEqual(t, err, nil)
			for _, item := range page.Items {
				sortKeys = append(sortKeys, item.SortKey)
			}
			request.PageToken = page.NextPageToken
		}
		testutil.RequireEqual(t, strings.Join(sortKeys, ","), expected)
	}
}

func TestValidationNamesLimitAndActualSize(t *testing.T) {
	large := makePut("a", strings.Repeat("x", limits.MaxValueBytes))
	for expected, request := range map[string]*keelsonv1.WriteRequest{
		"partition key is empty":                      {Mutations: []*keelsonv1.Mutation{large}},
		"key is 1025 bytes; the limit is 1024 bytes":  {PartitionKey: strings.Repeat("k", 1025)},
		"is not valid UTF-8":                          {PartitionKey: "\xff"},
		"no put, delete or increment":                 {PartitionKey: "k", Mutations: []*keelsonv1.Mutation{{}}},
		"1048577 bytes; the limit is 1048576 bytes":   {PartitionKey: "k", Mutations: []*keelsonv1.Mutation{makePut("", strings.Repeat("x", limits.MaxValueBytes+1))}},
		"4194308 bytes; the limit is 4194304 bytes":   {PartitionKey: "k", Mutations: slices.Repeat([]*keelsonv1.Mutation{large}, 4)},
		"1001 mutations; the limit is 1000 mutations": {PartitionKey: "k", Mutations: slices.Repeat([]*keelsonv1.Mutation{makeDelete("a")}, 1001)},
	} {
		if err := limits.ValidateWrite(request); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected it to contain %q", err, expected)
		}
	}
}
