package client_test

import (
	"context"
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
