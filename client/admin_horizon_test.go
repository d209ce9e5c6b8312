package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestChangeOfTableNamesTableID(t *testing.T) {
	listing, err := proto.Marshal(&keelsonv1.ListTablesResponse{Tables: []*keelsonv1.TableInfo{
		{Name: "default", Id: "00000000aa"}, {Name: "orders", Id: "00000000bb"},
	}})
	testutil.RequireNoError(t, err)
	_, c := startCluster(t, func(_ int, request *wire.Request) *wire.Response {
		if request.Admin.Method == "ListTables" {
			return &wire.Response{Body: listing}
		}
		return &wire.Response{Body: request.Admin.Body}
	})
	for _, test := range []struct {
		method            string
		request, expected proto.Message
	}{
		{"DropTable", &keelsonv1.DropTableRequest{Table: "orders"}, &keelsonv1.DropTableRequest{Table: "orders", TableId: "00000000bb"}},
		{"DropTable", &keelsonv1.DropTableRequest{Table: "absent"}, &keelsonv1.DropTableRequest{Table: "absent", TableId: "0000000000"}},
		{"DropTable", &keelsonv1.DropTableRequest{Table: "orders", TableId: "c"}, &keelsonv1.DropTableRequest{Table: "orders", TableId: "c"}},
		{"UpdateTable", &keelsonv1.UpdateTableRequest{}, &keelsonv1.UpdateTableRequest{TableId: "00000000aa"}},
		{"MovePrimary", &keelsonv1.MovePrimaryRequest{}, &keelsonv1.MovePrimaryRequest{TableId: "00000000aa"}},
		{"ForceRecover", &keelsonv1.ForceRecoverRequest{}, &keelsonv1.ForceRecoverRequest{TableId: "00000000aa"}},
		{"DiscardLostRanges", &keelsonv1.DiscardLostRangesRequest{}, &keelsonv1.DiscardLostRangesRequest{TableId: "00000000aa"}},
		{"SetReplicas", (*keelsonv1.SetReplicasRequest)(nil), &keelsonv1.SetReplicasRequest{TableId: "00000000aa"}},
	} {
		// The gateway passes dynamic messages.
		dynamic := dynamicpb.NewMessage(test.request.ProtoReflect().Descriptor())
		proto.Merge(dynamic, test.request)
		for _, request := range []proto.Message{test.request, dynamic} {
			original, sent := proto.Clone(request), test.expected.ProtoReflect().New().Interface()
			testutil.RequireNoError(t, c.InvokeAdmin(t.Context(), test.method, request, sent))
			if !proto.Equal(sent, test.expected) || !proto.Equal(request, original) {
				t.Errorf("%s sent {%v} and left the request {%v}, expected {%v} and {%v}", test.method, sent, request, test.expected, original)
			}
		}
	}
}

func TestDropIsNotSentWithoutTableID(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, c := startCluster(t, func(_ int, request *wire.Request) *wire.Response {
		if request.Admin.Method != "ListTables" {
			t.Errorf("the client sent %s before it had the table's ID", request.Admin.Method)
		}
		cancel()
		return &wire.Response{Code: wire.Code_CODE_UNAVAILABLE}
	})
	_, err := c.GetAdmin().DropTable(ctx, &keelsonv1.DropTableRequest{Table: "orders"})
	checkError(t, err, client.ErrCanceled, false, "canceled")
}

func TestEveryAttemptCarriesHorizonOfFirst(t *testing.T) {
	var readCount atomic.Uint64
	sessions := make(chan *wire.Session, 2)
	_, c := startCluster(t, func(_ int, request *wire.Request) *wire.Response {
		if request.Admin.Method == "GetAdminHorizon" {
			return encodeAdminResponse(t, &wire.AdminHorizon{Generation: 7, CallCount: readCount.Add(1)})
		}
		if sessions <- proto.CloneOf(request.Admin.Session); len(sessions) == 1 {
			return &wire.Response{Code: wire.Code_CODE_INTERRUPTED}
		}
		return &wire.Response{Code: wire.Code_CODE_OUTCOME_UNKNOWN, Message: "rebuilt"}
	})
	_, typedErr := c.GetAdmin().RemoveNode(t.Context(), &keelsonv1.RemoveNodeRequest{})
	checkError(t, typedErr, client.ErrUnavailable, true, "rebuilt")
	first, second := <-sessions, <-sessions
	if expected := (&wire.AdminHorizon{Generation: 7, CallCount: 1}); !proto.Equal(first.AdminHorizon, expected) || !proto.Equal(first, second) {
		t.Errorf("the attempts have the sessions {%v} and {%v}, expected one with the horizon {%v}", first, second, expected)
	}

	_, rawErr := c.Do(t.Context(), &wire.Request{Admin: &wire.Invocation{Method: "RemoveNode"}})
	checkError(t, rawErr, client.ErrUnavailable, true, "rebuilt")
	next := <-sessions
	testutil.RequireValue(t, "the call count in the horizon of Do", next.AdminHorizon.GetCallCount(), 2)
	testutil.RequireValue(t, "the reuse of the sequence", next.Sequence == first.Sequence, false)
}

func TestCallIsSentToLeaderWithoutHorizons(t *testing.T) {
	_, c := startCluster(t, func(_ int, request *wire.Request) *wire.Response {
		if request.Admin.Method == "GetAdminHorizon" || request.Admin.Session.AdminHorizon != nil {
			return &wire.Response{Code: wire.Code_CODE_INVALID_ARGUMENT, Message: "unknown admin method"}
		}
		return &wire.Response{}
	})
	_, err := c.GetAdmin().RemoveNode(t.Context(), &keelsonv1.RemoveNodeRequest{})
	testutil.RequireNoError(t, err)
}

func TestCallsThatNeedNoLeaderReadNoHorizon(t *testing.T) {
	_, c := startCluster(t, func(_ int, request *wire.Request) *wire.Response {
		if request.Admin.Method == "GetAdminHorizon" {
			t.Error("the client read a horizon")
		}
		return &wire.Response{}
	})
	for _, method := range []string{"InitCluster", "RebuildManager", "GetStatus"} {
		_, err := c.Do(t.Context(), &wire.Request{Admin: &wire.Invocation{Method: method}})
		testutil.RequireNoError(t, err)
	}
}

func TestLeaderOfVersion4GetsNoNewerSetting(t *testing.T) {
	var creationCount atomic.Uint64
	_, c := startCluster(t, func(_ int, request *wire.Request) *wire.Response {
		if request.Admin.Method == "GetAdminHorizon" {
			return &wire.Response{Code: wire.Code_CODE_INVALID_ARGUMENT}
		}
		creationCount.Add(1)
		return &wire.Response{}
	})
	_, err := c.GetAdmin().CreateTable(t.Context(), &keelsonv1.CreateTableRequest{Settings: &keelsonv1.TableSettings{PrimaryZone: "a"}})
	checkError(t, err, client.ErrConditionFailed, false, "cluster version 5")
	_, err = c.GetAdmin().CreateTable(t.Context(), &keelsonv1.CreateTableRequest{Settings: &keelsonv1.TableSettings{WorkflowsPaused: true}})
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the calls that were sent", creationCount.Load(), 1)
}
