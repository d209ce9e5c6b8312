package security_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

var smallShape = devcluster.Shape{ManagerCount: 1, NodeCount: 3, RackCount: 3}

func makePut(sortKey string, valueBytes int) *keelsonv1.Mutation {
	return &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{SortKey: sortKey, Value: make([]byte, valueBytes)}}}
}

// makeWrite returns a write whose first mutation is valid, so that a partial application would be visible.
func makeWrite(mutations ...*keelsonv1.Mutation) *keelsonv1.WriteRequest {
	return &keelsonv1.WriteRequest{PartitionKey: "k", Mutations: append([]*keelsonv1.Mutation{makePut("partial", 1)}, mutations...)}
}

func TestBadInput(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: smallShape})
	c, node := cluster.NewClient(), cluster.ListNodes()[0]
	_, err := c.Put(t.Context(), "k", "text", []byte("not a number"))
	testutil.RequireNoError(t, err)
	t.Run("writes", func(t *testing.T) { checkBadWrites(t, c, node) })
	t.Run("other calls", func(t *testing.T) { checkBadCalls(t, c, node) })
	t.Run("malformed frames", func(t *testing.T) { checkMalformedFrames(t, node) })
	t.Run("refused requests", func(t *testing.T) { checkRefusedRequests(t, node) })
	t.Run("requests to a manager member", func(t *testing.T) { checkRequestsToMember(t, cluster.ListManagers()[0]) })
	t.Run("other origins", func(t *testing.T) { checkOtherOrigins(t, node) })
	page, err := c.Scan(t.Context(), "k", client.ScanOptions{})
	if err != nil || len(page.Items) != 1 || string(page.Items[0].Value) != "not a number" {
		t.Errorf("items after the bad input = %.200v, %v", page.Items, err)
	}
	t.Run("largest valid input", func(t *testing.T) { checkLargestValidInput(t, c, node) })
	for _, process := range cluster.ListProcesses() {
		parseLog(t, process.ReadLog())
	}
}

func checkBadWrites(t *testing.T, c *client.Client, node *harness.Process) {
	longKey, largest := strings.Repeat("x", 1025), makePut("a", 1<<20)
	increment := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Increment{Increment: &keelsonv1.Increment{SortKey: "text", Delta: 1}}}
	for _, test := range []struct {
		write    *keelsonv1.WriteRequest
		code     client.Code
		expected string
	}{
		{&keelsonv1.WriteRequest{Mutations: makeWrite().Mutations}, client.ErrInvalidArgument, "partition key is empty"},
		{&keelsonv1.WriteRequest{PartitionKey: longKey, Mutations: makeWrite().Mutations}, client.ErrInvalidArgument, "partition key is 1025 bytes; the limit is 1024"},
		{&keelsonv1.WriteRequest{PartitionKey: "k"}, client.ErrInvalidArgument, "write has no mutations"},
		{&keelsonv1.WriteRequest{Table: "<b>\x1b[2J\n", PartitionKey: "k", Mutations: makeWrite().Mutations}, client.ErrNotFound, "does not exist"},
		{&keelsonv1.WriteRequest{Table: longKey, PartitionKey: "k", Mutations: makeWrite().Mutations}, client.ErrNotFound, "not_found"},
		{makeWrite(makePut(longKey, 1)), client.ErrInvalidArgument, "sort key is 1025 bytes; the limit is 1024"},
		{makeWrite(makePut("a", 1<<20+1)), client.ErrInvalidArgument, "value is 1048577 bytes; the limit is 1048576"},
		{makeWrite(largest, largest, largest, largest), client.ErrInvalidArgument, "write is 4194316 bytes; the limit is 4194304"},
		{makeWrite(slices.Repeat([]*keelsonv1.Mutation{makePut("a", 1)}, 1000)...), client.ErrInvalidArgument, "1001 mutations; the limit is 1000"},
		{makeWrite(&keelsonv1.Mutation{}), client.ErrInvalidArgument, "mutation 1 has no put, delete or increment"},
		{makeWrite(increment), client.ErrConditionFailed, "text"},
	} {
		_, err := c.Do(t.Context(), &wire.Request{Write: test.write})
		if checkErrorText(t, "Go client", err, test.expected); !errors.Is(err, test.code) || client.IsOutcomeUnknown(err) {
			t.Errorf("%s: error = %v, expected the code %s", test.expected, err, test.code)
		} else if strings.Contains(err.Error(), "\x1b") {
			t.Errorf("error %q holds a control character", err)
		}
		test.write.RequestId = test.expected
		result := sendHTTP(t, http.DefaultClient, "http://"+node.HTTPAddress+writePath, protojson.Format(test.write), nil)
		checkText(t, "HTTP", result, test.expected)
		checkText(t, "HTTP", result, string(test.code))
	}
}

func checkBadCalls(t *testing.T, c *client.Client, node *harness.Process) {
	_, err := c.Get(t.Context(), "k", "\xff")
	checkErrorText(t, "invalid UTF-8", err, "not valid UTF-8")
	_, err = c.Put(t.Context(), "k", "", make([]byte, 20<<20))
	checkErrorText(t, "value above the frame limit", err, "value is 20971520 bytes; the limit is 1048576")
	for _, test := range []struct{ path, body, expected string }{
		{getPath, `{}`, "partition key is empty"},
		{getPath, `{"partitionKey":`, "400 Bad Request"},
		{writePath, `{"partitionKey":"k","mutations":[{"put":{"value":"not base64!"}}]}`, "invalid value for bytes field"},
		{writePath, `{"partitionKey":"k","condition":[{"version":"9"}],"mutations":[{"put":{}}]}`, "unknown field"},
		{keelsonv1connect.StoreServiceScanProcedure, `{"partitionKey":"k","limit":10001}`, "10001 items; the limit is 10000"},
		{keelsonv1connect.StoreServiceScanProcedure, `{"partitionKey":"k","pageToken":"!"}`, "page token"},
		{keelsonv1connect.WorkflowServiceCallProcedure, `{"type":"shipment","method":"get"}`, "workflow ID is empty"},
		{keelsonv1connect.WorkflowServiceSendProcedure, `{"id":"s","method":"get","requestId":"r"}`, "workflow type is empty"},
		{keelsonv1connect.WorkflowServiceDescribeProcedure, `{"type":"shipment","id":"s"}`, "not_found"},
		{keelsonv1connect.WorkflowServiceListProcedure, `{"pageToken":"x"}`, "page token"},
		{keelsonv1connect.AdminServiceDrainNodeProcedure, `{"node":"<b>\u001b[2J\n"}`, "not_found"},
	} {
		checkText(t, test.body, sendHTTP(t, http.DefaultClient, "http://"+node.HTTPAddress+test.path, test.body, nil), test.expected)
	}
}

func checkMalformedFrames(t *testing.T, node *harness.Process) {
	manyFields, err := (&wire.Request{Id: 1, Write: makeWrite(slices.Repeat([]*keelsonv1.Mutation{{}}, 1<<20)...)}).MarshalVT()
	testutil.RequireNoError(t, err)
	for expected, payload := range map[string][]byte{"malformed request": {0xff, 0xff}, "is malformed or has 1048578 fields": manyFields} {
		conn, err := credential{}.dialNative(t, node.Process, wire.Role_ROLE_CLIENT)
		testutil.RequireNoError(t, err)
		conn.Send(wire.FrameType_FRAME_TYPE_REQUEST, testutil.RawMessage(payload))
		response := &wire.Response{}
		_ = conn.ReadFrames(func(frames []transport.Frame) { conn.CloseWithError(response.UnmarshalVT(frames[0].Payload)) })
		checkText(t, "native request", response.String(), expected)
	}
	wrongPort, err := client.New([]string{node.HTTPAddress})
	testutil.RequireNoError(t, err)
	defer wrongPort.Close()
	_, err = wrongPort.Get(t.Context(), "k", "")
	checkErrorText(t, "Go client on the HTTP port", err, "does not speak the native protocol")
}

// exchangeFrames sends the payloads on one connection, and returns the responses that precede its end, by their IDs.
func exchangeFrames(t *testing.T, server *harness.Process, payloads ...[]byte) map[uint64]string {
	conn, err := credential{}.dialNative(t, server.Process, wire.Role_ROLE_CLIENT)
	testutil.RequireNoError(t, err)
	defer time.AfterFunc(harness.RecoveryTimeout, func() { conn.CloseWithError(context.DeadlineExceeded) }).Stop()
	for _, payload := range payloads {
		conn.Send(wire.FrameType_FRAME_TYPE_REQUEST, testutil.RawMessage(payload))
	}
	responses := map[uint64]string{}
	_ = conn.ReadFrames(func(frames []transport.Frame) {
		for _, frame := range frames {
			response := &wire.Response{}
			testutil.RequireNoError(t, response.UnmarshalVT(frame.Payload))
			responses[response.Id] = response.Code.String() + ": " + response.Message
		}
		if len(responses) == len(payloads) {
			conn.CloseWithError(io.EOF)
		}
	})
	return responses
}

func encodeRequest(t *testing.T, request *wire.Request) []byte {
	encoded, err := request.MarshalVT()
	testutil.RequireNoError(t, err)
	return encoded
}

// makeMalformedWrite ends with a group that has another field's end tag. The gateway's decoder accepts and forwards it.
func makeMalformedWrite() *keelsonv1.WriteRequest {
	write := makeWrite()
	write.RequestId = "malformed"
	write.ProtoReflect().SetUnknown([]byte{0x7b, 0x74})
	return write
}

func checkRefusedRequests(t *testing.T, node *harness.Process) {
	longName := "x" + strings.Repeat(".", 2<<20)
	responses := exchangeFrames(t, node,
		encodeRequest(t, &wire.Request{Id: 1, Write: makeMalformedWrite()}),
		encodeRequest(t, &wire.Request{Id: 2, Admin: &wire.Invocation{Method: longName}}),
		encodeRequest(t, &wire.Request{Id: 3, Admin: &wire.Invocation{Method: "ListNodes"}}))
	for index, expected := range []string{"CODE_INVALID_ARGUMENT", "the limit is 1024 bytes", "CODE_OK"} {
		checkText(t, fmt.Sprint("request ", index+1), responses[uint64(index+1)], expected)
	}
	body, err := makeMalformedWrite().MarshalVT()
	testutil.RequireNoError(t, err)
	result := sendHTTP(t, http.DefaultClient, "http://"+node.HTTPAddress+writePath, string(body), map[string]string{"Content-Type": "application/proto"})
	checkText(t, "malformed write over HTTP", result, "invalid_argument")
}

// A member that decoded a body would not answer a malformed one, and would allocate 80 bytes for each empty mutation.
func checkRequestsToMember(t *testing.T, member *harness.Process) {
	write := makeWrite()
	write.ProtoReflect().SetUnknown([]byte{0xff})
	checkText(t, "response", exchangeFrames(t, member, encodeRequest(t, &wire.Request{Id: 7, Write: write}))[7], "is a manager member")
}

func checkOtherOrigins(t *testing.T, node *harness.Process) {
	for name, headers := range map[string]map[string]string{
		"cross-origin fetch": {"Origin": "http://page.test", "Sec-Fetch-Site": "cross-site"},
		"other local port":   {"Origin": "http://127.0.0.1:1"},
		"form":               {"Origin": "http://page.test", "Content-Type": "text/plain"},
		"DNS rebinding":      {"Origin": "http://page.test", "Host": "page.test"},
	} {
		for path, body := range map[string]string{getPath: getBody, writePath: writeBody} {
			checkText(t, name, sendHTTP(t, http.DefaultClient, "http://"+node.HTTPAddress+path, body, headers), "403 Forbidden")
		}
	}
}

func checkLargestValidInput(t *testing.T, c *client.Client, node *harness.Process) {
	key := "<script>\x00\x1b" + strings.Repeat("é", 507)
	write := &keelsonv1.WriteRequest{PartitionKey: key}
	for index := range 4 {
		write.Mutations = append(write.Mutations, makePut(fmt.Sprint(index), 1<<20-1))
	}
	checkText(t, "write of 4 MiB", sendHTTP(t, http.DefaultClient, "http://"+node.HTTPAddress+writePath, protojson.Format(write), nil), "200 OK")
	value := []byte(strings.Repeat("v", 1<<20))
	_, err := c.Put(t.Context(), key, key, value)
	testutil.RequireNoError(t, err)
	get := protojson.Format(&keelsonv1.GetRequest{PartitionKey: key, SortKey: key})
	if !strings.Contains(sendHTTP(t, http.DefaultClient, "http://"+node.HTTPAddress+getPath, get, nil), base64.StdEncoding.EncodeToString(value)) {
		t.Error("HTTP get does not return the value of 1 MiB")
	}
	itemCount := 0
	for _, err := range c.ScanAll(t.Context(), key, client.ScanOptions{}) {
		testutil.RequireNoError(t, err)
		itemCount++
	}
	if itemCount != 5 {
		t.Errorf("item count = %d, expected 5", itemCount)
	}
}
