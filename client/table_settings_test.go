package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func makePausedTable(updatingCount uint32) *keelsonv1.TableInfo {
	return &keelsonv1.TableInfo{Name: "default", Id: "aa", PartitionsUpdating: updatingCount, Settings: &keelsonv1.TableSettings{WorkflowsPaused: true}}
}

func makePauseRequest() *keelsonv1.UpdateTableRequest {
	return &keelsonv1.UpdateTableRequest{TableId: "aa", Settings: makePausedTable(0).Settings, Fields: []string{"workflows_paused"}}
}

func encodeAdminResponse(t *testing.T, result proto.Message) *wire.Response {
	body, err := proto.Marshal(result)
	if err != nil {
		t.Error(err)
	}
	return &wire.Response{Body: body}
}

func encodeListing(t *testing.T, tables ...*keelsonv1.TableInfo) *wire.Response {
	return encodeAdminResponse(t, &keelsonv1.ListTablesResponse{Tables: tables})
}

// startUpdatingCluster lists partitions with the earlier settings twice, and then answers with listFinalTables.
func startUpdatingCluster(t *testing.T, listFinalTables func() *wire.Response) *client.Client {
	var pollCount atomic.Int32
	_, c := startCluster(t, func(_ int, request *wire.Request) *wire.Response {
		switch {
		case request.Admin.Method == "GetAdminHorizon":
			return encodeAdminResponse(t, &wire.AdminHorizon{Generation: 1})
		case request.Admin.Method == "UpdateTable":
			return encodeAdminResponse(t, &keelsonv1.UpdateTableResponse{Table: makePausedTable(2)})
		case pollCount.Add(1) <= 2:
			return encodeListing(t, makePausedTable(1))
		default:
			return listFinalTables()
		}
	}, client.WithDefaultTimeout(time.Minute))
	return c
}

func TestUpdateTableWaitsWithReadOnlyCalls(t *testing.T) {
	c := startUpdatingCluster(t, func() *wire.Response { return encodeListing(t, makePausedTable(0)) })
	// The gateway passes dynamic messages.
	expected := &keelsonv1.UpdateTableResponse{Table: makePausedTable(0)}
	request, response := dynamicpb.NewMessage(makePauseRequest().ProtoReflect().Descriptor()), dynamicpb.NewMessage(expected.ProtoReflect().Descriptor())
	proto.Merge(request, makePauseRequest())
	testutil.RequireNoError(t, c.InvokeAdmin(t.Context(), "UpdateTable", request, response))
	if !proto.Equal(response, expected) {
		t.Errorf("the response is {%v}, expected {%v}", response, expected)
	}
}

func TestUpdateTableWithSkipWaitReturnsAtCommit(t *testing.T) {
	request := makePauseRequest()
	request.SkipWait = true
	response, err := startUpdatingCluster(t, func() *wire.Response { return encodeListing(t) }).GetAdmin().UpdateTable(t.Context(), request)
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "partitions_updating", response.Table.PartitionsUpdating, 2)
}

func TestFailedWaitOfUpdateTableHasUnknownOutcome(t *testing.T) {
	for expectedText, listFinalTables := range map[string]func() *wire.Response{
		"dropped": func() *wire.Response { return encodeListing(t, &keelsonv1.TableInfo{Name: "default", Id: "bb"}) },
		"undone":  func() *wire.Response { return encodeListing(t, &keelsonv1.TableInfo{Name: "default", Id: "aa"}) },
		"revoked": func() *wire.Response {
			return &wire.Response{Code: wire.Code_CODE_PERMISSION_DENIED, Message: "revoked"}
		},
	} {
		_, err := startUpdatingCluster(t, listFinalTables).GetAdmin().UpdateTable(t.Context(), makePauseRequest())
		checkError(t, err, client.ErrUnavailable, true, expectedText)
	}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := startUpdatingCluster(t, func() *wire.Response {
		cancel()
		return encodeListing(t, makePausedTable(1))
	}).GetAdmin().UpdateTable(ctx, makePauseRequest())
	checkError(t, err, client.ErrCanceled, true, "1 partitions did not have them yet")
}
