package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/testing/fakecluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func startCluster(t testing.TB, handle fakecluster.Handler, options ...client.Option) (*fakecluster.Cluster, *client.Client) {
	t.Helper()
	cluster := fakecluster.Start(t, handle)
	c, err := client.New(cluster.ListEndpoints(), options...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return cluster, c
}

// findKey returns a key of partition 0, whose first primary is node 0.
func findKey() string {
	for index := 0; ; index++ {
		if key := fmt.Sprint("key-", index); layout.New(fakecluster.PartitionCount).FindKey(key) == 0 {
			return key
		}
	}
}

func makeWriteResponse() *wire.Response {
	return &wire.Response{Write: &keelsonv1.WriteResponse{Version: 9}}
}

func checkError(t *testing.T, err error, code client.Code, outcomeUnknown bool, text string) {
	t.Helper()
	if !errors.Is(err, code) || client.GetCode(err) != code || client.IsOutcomeUnknown(err) != outcomeUnknown || !strings.Contains(err.Error(), text) {
		t.Fatalf("error = %v, expected code %s, unknown outcome %t and the text %q", err, code, outcomeUnknown, text)
	}
}

func TestConcurrentCallsReceiveTheirOwnResponses(t *testing.T) {
	_, c := startCluster(t, func(node int, request *wire.Request) *wire.Response {
		index := layout.New(fakecluster.PartitionCount).FindKey(request.Get.PartitionKey)
		if id.Partition(request.Partition) != id.MakePartition(fakecluster.TableID, index) || int(index)%fakecluster.NodeCount != node {
			t.Errorf("node %d received key %q as partition %x", node, request.Get.PartitionKey, request.Partition)
		}
		if request.Get.SortKey == "absent" {
			return &wire.Response{Get: &keelsonv1.GetResponse{}}
		}
		return &wire.Response{Get: &keelsonv1.GetResponse{Item: &keelsonv1.Item{Value: []byte(request.Get.PartitionKey), Version: 1}}}
	})
	var callers sync.WaitGroup
	for caller := range 64 {
		callers.Go(func() {
			for round := range 100 {
				key := fmt.Sprint(caller, "/", round)
				if item, err := c.Get(t.Context(), key, ""); err != nil || string(item.Value) != key {
					t.Errorf("Get(%q) = %q, %v", key, item.Value, err)
				}
				if item, err := c.Get(t.Context(), key, "absent"); err != nil || item.Exists() || item.Value != nil {
					t.Errorf("Get of an absent item = %+v, %v", item, err)
				}
			}
		})
	}
	callers.Wait()
}

func TestWriteEncodesAllMutations(t *testing.T) {
	received := make(chan *keelsonv1.WriteRequest, 1)
	_, c := startCluster(t, func(_ int, request *wire.Request) *wire.Response {
		received <- request.Write
		return &wire.Response{Write: &keelsonv1.WriteResponse{Version: 4, Counters: []int64{5}}}
	})
	all := []client.Mutation{client.Put("a", []byte("1")), client.Delete("b"), client.Increment("c", -2), client.Put("d", nil), client.Delete("e")}
	for _, count := range []int{3, 5, 4} {
		result, err := c.Write(t.Context(), client.Write{
			PartitionKey: "k", RequestID: "r", Conditions: []client.Condition{{SortKey: "a", Version: 3}}, Mutations: all[:count],
		})
		if err != nil || !reflect.DeepEqual(result, client.WriteResult{Version: 4, Counters: []int64{5}}) {
			t.Fatalf("Write = %+v, %v", result, err)
		}
		write := <-received
		if len(write.Mutations) != count || write.RequestId != "r" || write.Conditions[0].Version != 3 || write.Table != "default" ||
			string(write.Mutations[0].GetPut().Value) != "1" || write.Mutations[1].GetDelete().SortKey != "b" || write.Mutations[2].GetIncrement().Delta != -2 {
			t.Fatalf("node received %v", write)
		}
	}
}

func TestRedirectIsFollowedAndCached(t *testing.T) {
	var redirectCount atomic.Int64
	_, c := startCluster(t, func(node int, request *wire.Request) *wire.Response {
		if request.Retry {
			t.Error("request has Retry set although no attempt was uncertain")
		}
		if node == 2 {
			return makeWriteResponse()
		}
		redirectCount.Add(1)
		return &wire.Response{Code: wire.Code_CODE_NOT_PRIMARY, Primary: &wire.PrimaryHint{Number: 2, NodeId: 3}}
	})
	for range 3 {
		if _, err := c.Put(t.Context(), findKey(), "", nil); err != nil {
			t.Fatal(err)
		}
	}
	if count := redirectCount.Load(); count != 1 {
		t.Fatalf("redirect count = %d, expected 1", count)
	}
}

func TestWriteMovesToNewPrimaryWithSameSession(t *testing.T) {
	for _, fault := range []string{"silence", "reset"} {
		t.Run(fault, func(t *testing.T) {
			attempts := make(chan *wire.Request, 2)
			cluster, c := startCluster(t, func(node int, request *wire.Request) *wire.Response {
				if attempts <- request; node == 0 {
					return nil
				}
				return makeWriteResponse()
			})
			result := make(chan error)
			go func() {
				_, err := c.Put(t.Context(), findKey(), "", nil)
				result <- err
			}()
			first := <-attempts
			if cluster.Nodes[0].Silent.Store(true); fault == "reset" {
				cluster.Nodes[0].Stop()
			}
			cluster.Hint.Store(&wire.PrimaryHint{Number: 2, NodeId: 2})
			if err := <-result; err != nil {
				t.Fatal(err)
			}
			if second := <-attempts; first.Retry || !second.Retry || first.Session.String() != second.Session.String() {
				t.Fatalf("attempts are %v and %v, expected the same session and Retry only on the second", first, second)
			}
		})
	}
}

func TestLocateRequestsAreSharedPerPartition(t *testing.T) {
	cluster, c := startCluster(t, func(int, *wire.Request) *wire.Response { return nil })
	const callerCount = 500
	ctx, cancel := context.WithTimeout(t.Context(), 600*time.Millisecond)
	defer cancel()
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			if _, err := c.Get(ctx, findKey(), ""); !errors.Is(err, context.DeadlineExceeded) || client.IsOutcomeUnknown(err) {
				t.Errorf("Get = %v, expected a deadline error with a known outcome", err)
			}
		})
	}
	callers.Wait()
	if count := cluster.LocateCount.Load(); count >= callerCount {
		t.Fatalf("locate count = %d for %d waiting calls", count, callerCount)
	}
}

func TestErrorsDistinguishNotAppliedFromUnknown(t *testing.T) {
	failed, interrupted := wire.Code_CODE_FAILED_PRECONDITION, wire.Code_CODE_INTERRUPTED
	for name, test := range map[string]struct {
		script  []wire.Code
		logged  bool
		code    client.Code
		unknown bool
	}{
		"first attempt":               {[]wire.Code{failed}, false, client.ErrConditionFailed, false},
		"after refusals":              {[]wire.Code{wire.Code_CODE_NOT_PRIMARY, wire.Code_CODE_OVERLOADED, failed}, false, client.ErrConditionFailed, false},
		"logged after interruption":   {[]wire.Code{interrupted, failed}, true, client.ErrConditionFailed, false},
		"unlogged after interruption": {[]wire.Code{interrupted, wire.Code_CODE_RESOURCE_EXHAUSTED}, false, client.ErrUnavailable, true},
		"beyond the retention":        {[]wire.Code{interrupted, wire.Code_CODE_OUTCOME_UNKNOWN}, false, client.ErrUnavailable, true},
	} {
		t.Run(name, func(t *testing.T) {
			var attemptCount atomic.Int64
			_, c := startCluster(t, func(int, *wire.Request) *wire.Response {
				return &wire.Response{Code: test.script[attemptCount.Add(1)-1], Logged: test.logged, Message: "scripted"}
			})
			_, err := c.Put(t.Context(), findKey(), "", nil)
			checkError(t, err, test.code, test.unknown, "scripted")
		})
	}
}

func TestUnansweredWriteHasUnknownOutcome(t *testing.T) {
	for name, code := range map[string]client.Code{"cancel": client.ErrCanceled, "close": client.ErrCanceled, "default timeout": client.ErrDeadlineExceeded} {
		t.Run(name, func(t *testing.T) {
			received := make(chan struct{})
			_, c := startCluster(t, func(int, *wire.Request) *wire.Response {
				close(received)
				return nil
			}, client.WithDefaultTimeout(time.Second))
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go func() {
				if <-received; name == "cancel" {
					cancel()
				} else if name == "close" {
					_ = c.Close()
				}
			}()
			_, err := c.Put(ctx, "k", "", nil)
			checkError(t, err, code, true, "")
		})
	}
}

func TestUnreachableClusterAppliesNothingAndNamesTheCause(t *testing.T) {
	cluster, c := startCluster(t, nil, client.WithDefaultTimeout(time.Second))
	for index := range cluster.Nodes {
		cluster.Nodes[index].Stop()
	}
	_, err := c.Put(t.Context(), "k", "", nil)
	checkError(t, err, client.ErrDeadlineExceeded, false, "connection refused")
}

func TestSilentEndpointsAreBypassed(t *testing.T) {
	cluster, c := startCluster(t, func(int, *wire.Request) *wire.Response { return &wire.Response{} })
	cluster.Nodes[1].Silent.Store(true)
	cluster.Nodes[2].Silent.Store(true)
	if _, err := c.Get(t.Context(), findKey(), ""); err != nil {
		t.Fatal(err)
	}
	if _, err := c.GetAdmin().GetStatus(t.Context(), &keelsonv1.GetStatusRequest{}); err != nil {
		t.Fatal(err)
	}
}

func TestSlowDownloadOfRoutingIsNotRepeated(t *testing.T) {
	cluster, c := startCluster(t, func(int, *wire.Request) *wire.Response { return &wire.Response{} })
	cluster.RoutingDelay.Store(int64(time.Second))
	if _, err := c.GetLayout(t.Context()); err != nil {
		t.Fatal(err)
	}
	// The other nodes may be asked for a delta once the table has arrived.
	if count := cluster.DownloadCount.Load(); count != 1 {
		t.Errorf("the client requested the whole table %d times, expected once", count)
	}
}

func TestConnectDialsEveryPrimary(t *testing.T) {
	var dialled sync.Map
	cluster, c := startCluster(t, nil, client.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		dialled.Store(address, true)
		return (&net.Dialer{}).DialContext(ctx, network, address)
	}))
	if err := c.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, endpoint := range cluster.ListEndpoints() {
		if _, found := dialled.Load(endpoint); !found {
			t.Errorf("%s was not dialled", endpoint)
		}
	}
}

func TestClockOffsetIsLearnedOnce(t *testing.T) {
	var skewCount atomic.Int64
	_, c := startCluster(t, func(_ int, request *wire.Request) *wire.Response {
		partitionTime := time.Now().Add(time.Hour)
		if partitionTime.Sub(time.UnixMicro(request.Session.IssueTime)).Abs() > 30*time.Second {
			skewCount.Add(1)
			return &wire.Response{Code: wire.Code_CODE_CLOCK_SKEW, PartitionTime: partitionTime.UnixMicro()}
		}
		return makeWriteResponse()
	})
	for range 3 {
		if err := c.Delete(t.Context(), "k", ""); err != nil {
			t.Fatal(err)
		}
	}
	if count := skewCount.Load(); count != 1 {
		t.Fatalf("skew count = %d, expected 1", count)
	}
}

// An earlier operation may have applied the request ID, and only the primary's lookup can tell.
func TestRequestIDThatWasNotLookedUpHasUnknownOutcome(t *testing.T) {
	for _, code := range []wire.Code{
		wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_OVERLOADED, wire.Code_CODE_RESOURCE_EXHAUSTED, wire.Code_CODE_DATA_LOSS,
	} {
		_, c := startCluster(t, func(int, *wire.Request) *wire.Response { return &wire.Response{Code: code} },
			client.WithDefaultTimeout(300*time.Millisecond))
		for _, requestID := range []string{"", "r1"} {
			_, writeError := c.Write(t.Context(), client.Write{PartitionKey: "k", RequestID: requestID})
			_, cancelError := c.CancelWorkflow(t.Context(), &keelsonv1.CancelRequest{Id: "k", RequestId: requestID})
			_, doError := c.Do(t.Context(), &wire.Request{Write: &keelsonv1.WriteRequest{PartitionKey: "k", RequestId: requestID}})
			for _, err := range []error{writeError, cancelError, doError} {
				if err == nil || client.IsOutcomeUnknown(err) != (requestID != "") {
					t.Errorf("the error after %v with the request ID %q is %v", code, requestID, err)
				}
			}
		}
	}
}

func TestOverloadCausesFewRetries(t *testing.T) {
	var attemptCount, exhaustedCount atomic.Int64
	_, c := startCluster(t, func(int, *wire.Request) *wire.Response {
		attemptCount.Add(1)
		return &wire.Response{Code: wire.Code_CODE_OVERLOADED}
	}, client.WithDefaultTimeout(3*time.Second))
	const callerCount = 2000
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			// The few operations that the budget can pay for retry until their deadline.
			if _, err := c.Put(t.Context(), fmt.Sprint(caller), "", nil); errors.Is(err, client.ErrResourceExhausted) {
				exhaustedCount.Add(1)
			} else if !errors.Is(err, client.ErrDeadlineExceeded) {
				t.Errorf("Put = %v, expected %s or %s", err, client.ErrResourceExhausted, client.ErrDeadlineExceeded)
			}
		})
	}
	callers.Wait()
	if count := attemptCount.Load(); count > callerCount*3/2 || exhaustedCount.Load() < callerCount/2 {
		t.Fatalf("%d operations made %d attempts, and %d failed before their deadline", callerCount, count, exhaustedCount.Load())
	}
}

func TestRecreatedTableIsResolvedAgain(t *testing.T) {
	var currentTable atomic.Uint64
	currentTable.Store(fakecluster.TableID)
	cluster, c := startCluster(t, func(_ int, request *wire.Request) *wire.Response {
		if uint64(id.Partition(request.Partition).GetTable()) != currentTable.Load() {
			return &wire.Response{Code: wire.Code_CODE_NOT_PRIMARY}
		}
		return makeWriteResponse()
	})
	if _, err := c.Put(t.Context(), "k", "", nil); err != nil {
		t.Fatal(err)
	}
	update := fakecluster.MakeTableUpdate(8)
	update.DroppedTables = []uint64{currentTable.Swap(8)}
	cluster.PublishRouting(t, update)
	if _, err := c.Put(t.Context(), "k", "", nil); err != nil {
		t.Fatal(err)
	}
	if layout, err := c.GetLayout(t.Context()); err != nil || layout.TableID != 8 || layout.Routes[1].Primary != "node-1" || len(layout.Routes[1].Voters) != 3 {
		t.Fatalf("GetLayout = %+v, %v", layout, err)
	}
	cluster.PublishRouting(t, &wire.RoutingUpdate{DroppedTables: []uint64{currentTable.Swap(0)}})
	_, err := c.Put(t.Context(), "k", "", nil)
	checkError(t, err, client.ErrNotFound, false, `table "default" does not exist`)
}

func TestRequestAboveFrameLimitNamesTheLimit(t *testing.T) {
	_, c := startCluster(t, nil)
	_, err := c.Put(t.Context(), "k", "", bytes.Repeat([]byte{1}, 9<<20))
	checkError(t, err, client.ErrInvalidArgument, false, "value is 9437184 bytes; the limit is 1048576 bytes")
}

func TestScanAllFollowsPageTokens(t *testing.T) {
	_, c := startCluster(t, func(_ int, request *wire.Request) *wire.Response {
		next := map[string]string{"": "b", "b": "c"}[request.Scan.PageToken]
		return &wire.Response{Scan: &keelsonv1.ScanResponse{Items: []*keelsonv1.Item{{SortKey: "<" + request.Scan.PageToken}}, NextPageToken: next}}
	})
	var sortKeys string
	for item, err := range c.ScanAll(t.Context(), "k", client.ScanOptions{}) {
		if err != nil {
			t.Fatal(err)
		}
		sortKeys += item.SortKey
	}
	if sortKeys != "<<b<c" {
		t.Fatalf("sort keys = %q", sortKeys)
	}
}

func TestListWorkflowsVisitsPartitionsUntilTheLimit(t *testing.T) {
	_, c := startCluster(t, func(_ int, request *wire.Request) *wire.Response {
		index := id.Partition(request.Partition).GetIndex()
		// Only the node knows that no recent split has created the partition of a token.
		list := &keelsonv1.ListRequest{}
		if list.UnmarshalVT(request.Workflow.Body) != nil || list.PageToken != "" && list.PageToken != fmt.Sprint(index, ".") {
			return &wire.Response{Code: wire.Code_CODE_INVALID_ARGUMENT, Message: "the partition is out of range"}
		}
		page := &keelsonv1.ListResponse{Workflows: []*keelsonv1.WorkflowSummary{{Id: fmt.Sprint(index)}}}
		if index+1 < fakecluster.PartitionCount {
			page.NextPageToken = fmt.Sprint(index+1, ".")
		}
		body, _ := page.MarshalVT()
		return &wire.Response{Body: body}
	})
	first, err := c.ListWorkflows(t.Context(), &keelsonv1.ListRequest{Limit: 4})
	if err != nil || len(first.Workflows) != 4 {
		t.Fatalf("first page = %v, %v", first, err)
	}
	last, err := c.ListWorkflows(t.Context(), &keelsonv1.ListRequest{PageToken: first.NextPageToken})
	if err != nil || len(last.Workflows) != 2 || last.Workflows[0].Id != "4" || last.NextPageToken != "" {
		t.Fatalf("last page = %v, %v", last, err)
	}
	_, err = c.ListWorkflows(t.Context(), &keelsonv1.ListRequest{PageToken: "99."})
	checkError(t, err, client.ErrInvalidArgument, false, "out of range")
}

func TestAdminHasEveryMethodOfTheService(t *testing.T) {
	methods := keelsonv1.File_keelson_v1_admin_proto.Services().ByName("AdminService").Methods()
	for index := range methods.Len() {
		if _, found := reflect.TypeFor[client.Admin]().MethodByName(string(methods.Get(index).Name())); !found {
			t.Errorf("Admin lacks the method %s", methods.Get(index).Name())
		}
	}
}

func TestNewRefusesInvalidArguments(t *testing.T) {
	for text, create := range map[string]func() (*client.Client, error){
		"at least one endpoint": func() (*client.Client, error) { return client.New(nil) },
		"HOST:PORT":             func() (*client.Client, error) { return client.New([]string{"http://127.0.0.1:1"}) },
		"requires TLS":          func() (*client.Client, error) { return client.New([]string{"127.0.0.1:1"}, client.WithToken("t")) },
	} {
		if _, err := create(); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("error = %v, expected the text %q", err, text)
		}
	}
}

func TestBulkLoaderSeesNoErrorsFromSheddingNodes(t *testing.T) {
	// The nodes accept acceptedPerPeriod requests in each period, and shed the others.
	const callerCount, writesPerCaller, acceptedPerPeriod, period = 3000, 3, 100, 20 * time.Millisecond
	var mutex sync.Mutex
	var periodStart time.Time
	var acceptedCount int
	_, c := startCluster(t, func(int, *wire.Request) *wire.Response {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(periodStart) > period {
			periodStart, acceptedCount = time.Now(), 0
		}
		if acceptedCount++; acceptedCount > acceptedPerPeriod {
			return &wire.Response{Code: wire.Code_CODE_OVERLOADED}
		}
		return makeWriteResponse()
	}, client.WithDefaultTimeout(2*time.Minute))
	var errorCount atomic.Int64
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for range writesPerCaller {
				if _, err := c.Put(t.Context(), fmt.Sprint(caller), "", nil); err != nil && errorCount.Add(1) == 1 {
					t.Errorf("first error: %v", err)
				}
			}
		})
	}
	if callers.Wait(); errorCount.Load() != 0 {
		t.Fatalf("%d of %d writes failed", errorCount.Load(), callerCount*writesPerCaller)
	}
}
