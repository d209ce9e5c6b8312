// Package proxy checks the HTTP port behind a proxy that sends each request twice.
package proxy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

const waitTimeout = time.Minute

func TestMain(m *testing.M) { harness.Main(m) }

type fixture struct {
	*testing.T
	cluster  *harness.Cluster
	client   *client.Client
	proxyURL string
	// betweenAttempts runs after the first attempt of a request has ended.
	betweenAttempts func()
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, WorkerCount: 1, PartitionCount: 2}})
	f := &fixture{T: t, cluster: cluster, client: cluster.NewClient(), betweenAttempts: func() {}}
	server := httptest.NewServer(http.HandlerFunc(f.forwardTwice))
	t.Cleanup(server.Close)
	f.proxyURL = server.URL
	return f
}

// forwardTwice discards the first response, like a proxy whose connection was reset, and resends to another node.
func (f *fixture) forwardTwice(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	for attempt, node := range f.cluster.ListNodes()[:2] {
		response, err := http.Post(node.GetURL()+request.URL.Path, "application/json", bytes.NewReader(body))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
			return
		}
		responseBody, _ := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if attempt == 0 {
			f.betweenAttempts()
			continue
		}
		writer.Header().Set("Keelson-Outcome", response.Header.Get("Keelson-Outcome"))
		writer.WriteHeader(response.StatusCode)
		_, _ = writer.Write(responseBody)
	}
}

// postJSON returns the status code, the outcome header and the body as one string.
func (f *fixture) postJSON(method string, body map[string]any) string {
	f.Helper()
	encoded, err := json.Marshal(body)
	testutil.RequireNoError(f, err)
	response, err := http.Post(f.proxyURL+"/keelson.v1."+method, "application/json", bytes.NewReader(encoded))
	testutil.RequireNoError(f, err)
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	testutil.RequireNoError(f, err)
	return fmt.Sprintf("%d %s %s", response.StatusCode, response.Header.Get("Keelson-Outcome"), responseBody)
}

func (f *fixture) expectSuccess(method string, body map[string]any) {
	f.Helper()
	if response := f.postJSON(method, body); !strings.HasPrefix(response, "200 ") {
		f.Fatalf("%s %v returned %s", method, body, response)
	}
}

// postWithoutAndWithRequestID expects a refusal and then a success.
func (f *fixture) postWithoutAndWithRequestID(method string, body map[string]any) {
	f.Helper()
	if response := f.postJSON(method, body); !strings.HasPrefix(response, "400 not-applied") || !strings.Contains(response, "requestId") {
		f.Errorf("%s without a requestId returned %s, expected a refusal that names requestId", method, response)
	}
	body["requestId"] = method
	f.expectSuccess(method, body)
}

func makeMessage(workflowID, method, input string) map[string]any {
	return map[string]any{"type": freight.ShipmentType, "id": workflowID, "method": method, "input": []byte(input)}
}

func TestResentChangesAreAppliedOnce(t *testing.T) {
	f := startFixture(t)
	f.postWithoutAndWithRequestID("StoreService/Write", map[string]any{
		"partitionKey": "depot", "mutations": json.RawMessage(`[{"put": {"sortKey": "a"}}, {"increment": {"sortKey": "parcels", "delta": "1"}}]`),
	})
	if counter, err := f.client.Get(t.Context(), "depot", "parcels"); err != nil || string(counter.Value) != "1" {
		t.Errorf("the counter is %q (error: %v), expected 1", counter.Value, err)
	}
	for _, method := range []string{"Call", "Send"} {
		f.postWithoutAndWithRequestID("WorkflowService/"+method, makeMessage(method, "charge", `{"cents": 500}`))
		if status, err := freight.Get.Call(t.Context(), f.client, method, struct{}{}); err != nil || status.BilledCents != 500 {
			t.Errorf("%s billed %d cents (error: %v), expected 500", method, status.BilledCents, err)
		}
	}
	// Idempotent requests need no ID.
	f.expectSuccess("WorkflowService/Call", makeMessage("Call", "get", ""))
	f.expectSuccess("StoreService/Write", map[string]any{"partitionKey": "depot", "mutations": json.RawMessage(`[{"delete": {"sortKey": "a"}}]`)})
}

func TestResentRetrySkipsOneMessage(t *testing.T) {
	f := startFixture(t)
	for range 5 {
		testutil.RequireNoError(t, freight.Charge.Send(t.Context(), f.client, "failing", freight.Amount{Cents: -1}))
	}
	var description *keelsonv1.DescribeResponse
	waitForFailure := func() {
		f.cluster.WaitUntil(waitTimeout, "the first message has failed", func() (err error) {
			description, err = f.client.DescribeWorkflow(t.Context(), &keelsonv1.DescribeRequest{Type: freight.ShipmentType, Id: "failing"})
			if err == nil && description.FailureCount == 0 {
				err = errors.New("the failure count is 0")
			}
			return err
		})
	}
	waitForFailure()
	f.betweenAttempts = waitForFailure
	f.postWithoutAndWithRequestID("WorkflowService/Retry", map[string]any{"type": freight.ShipmentType, "id": "failing", "skipMessage": true})
	waitForFailure()
	testutil.RequireEqual(t, description.InboxCount, 4)
}

// The proxy does not number its attempts. The first one creates the item, and so fails the condition of the second.
func TestRefusalOfResentWriteIsNotReportedAsNotApplied(t *testing.T) {
	f := startFixture(t)
	write := map[string]any{
		"partitionKey": "depot", "conditions": json.RawMessage(`[{"sortKey": "a", "version": "0"}]`),
		"mutations": json.RawMessage(`[{"put": {"sortKey": "a", "value": "MQ=="}}]`),
	}
	if response := f.postJSON("StoreService/Write", write); !strings.HasPrefix(response, "400 attempt-not-applied ") {
		t.Errorf("the applied write returned %s, expected attempt-not-applied", response)
	}
	if item, err := f.client.Get(t.Context(), "depot", "a"); err != nil || string(item.Value) != "1" {
		t.Errorf("the item is %q (error: %v), expected 1", item.Value, err)
	}
	write["requestId"] = "logged"
	if response := f.postJSON("StoreService/Write", write); !strings.HasPrefix(response, "400 not-applied ") {
		t.Errorf("the write whose attempts both failed returned %s, expected not-applied", response)
	}
}
