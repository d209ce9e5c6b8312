package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func makeBatchedCall(method string, request proto.Message) *keelsonv1.BatchedCall {
	encoded, _ := proto.Marshal(request)
	return &keelsonv1.BatchedCall{Method: method, Request: encoded}
}

// executeBatch returns up to resultCount results in the order of their indexes, and then abandons the batch.
func (g *testGateway) executeBatch(ctx context.Context, resultCount int, calls ...*keelsonv1.BatchedCall) (results []*keelsonv1.BatchedResult, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := keelsonv1connect.NewBatchServiceClient(g.http2, g.url, connect.WithGRPC()).Execute(ctx, &keelsonv1.BatchRequest{Calls: calls})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	for len(results) < resultCount && stream.Receive() {
		results = append(results, stream.Msg().Results...)
	}
	cancel()
	slices.SortFunc(results, func(a, b *keelsonv1.BatchedResult) int { return int(a.Index) - int(b.Index) })
	return results, stream.Err()
}

// The scripted primary never finishes this write.
var endlessWrite = &keelsonv1.WriteRequest{PartitionKey: "CODE_INTERRUPTED"}

func TestBatchedCallsHaveTheResultsOfUnaryCalls(t *testing.T) {
	g := startGatewayWith(t, 512<<10, func(node int, request *wire.Request) *wire.Response {
		if request.Scan != nil {
			return &wire.Response{Scan: &keelsonv1.ScanResponse{Items: []*keelsonv1.Item{{Value: make([]byte, request.Scan.Limit)}}}}
		}
		return answerRequest(node, request)
	})
	expiring := makeBatchedCall("Write", endlessWrite)
	expiring.TimeoutMs = 1000
	expected := []string{
		"ok  abc", "failed_precondition not-applied r scripted", "unavailable unknown", "invalid_argument not-applied Send requires",
		"unimplemented attempt-not-applied", "invalid_argument attempt-not-applied", "resource_exhausted not-applied", "ok ", "deadline_exceeded",
	}
	results, err := g.executeBatch(t.Context(), len(expected),
		makeBatchedCall("Get", &keelsonv1.GetRequest{PartitionKey: "k", SortKey: "abc"}),
		makeBatchedCall("Write", &keelsonv1.WriteRequest{PartitionKey: "CODE_FAILED_PRECONDITION", RequestId: "r"}),
		makeBatchedCall("Write", &keelsonv1.WriteRequest{PartitionKey: "CODE_OUTCOME_UNKNOWN"}),
		makeBatchedCall("Send", &keelsonv1.SendRequest{}), makeBatchedCall("Purge", &keelsonv1.PurgeRequest{}),
		&keelsonv1.BatchedCall{Method: "Get", Request: []byte{0xff}},
		makeBatchedCall("Scan", &keelsonv1.ScanRequest{Limit: 1 << 20}), makeBatchedCall("Scan", &keelsonv1.ScanRequest{Limit: 100 << 10}), expiring,
		// No other result waits for this call.
		makeBatchedCall("Write", endlessWrite))
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the result count", len(results), len(expected))
	for index, result := range results {
		actual := fmt.Sprint(connect.Code(result.Code), " ", result.Outcome, " ", result.Message)
		if got := (&keelsonv1.GetResponse{}); result.Code == 0 {
			_ = got.UnmarshalVT(result.Response)
			actual = fmt.Sprintf("ok %s %.3s", result.Outcome, got.GetItem().GetValue())
		}
		if int(result.Index) != index || !strings.HasPrefix(actual, expected[index]) {
			t.Errorf("result %d is %q, expected %q as result %d", result.Index, actual, expected[index], index)
		}
	}
}

func TestBatchLimits(t *testing.T) {
	g := startGateway(t)
	get := makeBatchedCall("Get", &keelsonv1.GetRequest{PartitionKey: "k"})
	for expected, calls := range map[string][]*keelsonv1.BatchedCall{
		"has 0 calls":   nil,
		"has 129 calls": slices.Repeat([]*keelsonv1.BatchedCall{get}, maxBatchCalls+1),
		"5000 fields":   slices.Repeat([]*keelsonv1.BatchedCall{get}, 5000),
		"262144":        {{Request: make([]byte, maxBatchBytes)}},
	} {
		_, err := g.executeBatch(t.Context(), 1, calls...)
		if failure, _ := errors.AsType[*connect.Error](err); err == nil || !strings.Contains(err.Error(), expected) ||
			failure.Meta().Get(outcomeHeader) != outcomeAttemptNotApplied {
			t.Errorf("the error is %v, expected a refusal with %q", err, expected)
		}
	}
}

func TestBatchesReleaseTheirSlotsAndMemory(t *testing.T) {
	g := startGatewayWith(t, 512<<10, func(node int, request *wire.Request) *wire.Response {
		if request.Get.GetSortKey() == "large" {
			return &wire.Response{Get: &keelsonv1.GetResponse{Item: &keelsonv1.Item{Value: make([]byte, 100<<10)}}}
		}
		return answerRequest(node, request)
	})
	calls := slices.Repeat([]*keelsonv1.BatchedCall{makeBatchedCall("Get", &keelsonv1.GetRequest{PartitionKey: "k"})}, maxBatchCalls)
	calls[0] = makeBatchedCall("Get", &keelsonv1.GetRequest{PartitionKey: "k", SortKey: "large"})
	// Each batch is abandoned, and together they need twice the slots and many times the memory.
	calls[1] = makeBatchedCall("Write", endlessWrite)
	for range 2 * maxConcurrentCalls / maxBatchCalls {
		testutil.WaitUntil(t, time.Minute, "a batch succeeds", func() bool {
			results, err := g.executeBatch(t.Context(), maxBatchCalls-1, calls...)
			return err == nil && !slices.ContainsFunc(results, func(result *keelsonv1.BatchedResult) bool { return result.Code != 0 })
		})
	}
}
