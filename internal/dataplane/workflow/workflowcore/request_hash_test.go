package workflowcore

import (
	"encoding/binary"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestRepeatedSendMayOmitZeroDelay(t *testing.T) {
	for _, delays := range [][]*durationpb.Duration{{nil, {}}, {{}, nil}} {
		f := newFixture(t)
		sendMessage := func(delay *durationpb.Duration) *reply {
			request := makeSend("a", "")
			request.Send.RequestId, request.Send.Delay = "request", delay
			return f.submitRequest(request)
		}
		for _, delay := range delays {
			f.expectCode(sendMessage(delay), wire.Code_CODE_OK)
		}
		f.expectCode(sendMessage(durationpb.New(time.Second)), wire.Code_CODE_INVALID_ARGUMENT)
		testutil.RequireValue(t, "the inbox count", f.describeWorkflow("a").InboxCount, 1)
	}
}

func TestRepeatedCancelMayNameTableDifferently(t *testing.T) {
	for _, test := range []struct {
		isOfFormat3             bool
		firstTable, secondTable string
	}{
		{true, "", "default"},
		{true, "default", ""},
		{true, "orders", "orders"},
		{false, "orders", "restored"},
	} {
		f := newFixture(t)
		f.submitRequest(makeSend("a", ""))
		request := &keelsonv1.CancelRequest{Table: test.firstTable, Type: testType, Id: "a", RequestId: "request"}
		f.expectCode(f.invokeMethod(MethodCancel, request), wire.Code_CODE_OK)
		if test.isOfFormat3 {
			f.convertRequestHashToFormat3(request)
		}
		request.Table = test.secondTable
		f.expectCode(f.invokeMethod(MethodCancel, request), wire.Code_CODE_OK)
		request.Delete = true
		f.expectCode(f.invokeMethod(MethodCancel, request), wire.Code_CODE_INVALID_ARGUMENT)
	}
}

func TestRepeatedCancelOfVersion3MayNameRestoredTable(t *testing.T) {
	for originalName, expected := range map[string][2]wire.Code{
		"orders": {wire.Code_CODE_OK, wire.Code_CODE_INVALID_ARGUMENT},
		"":       {wire.Code_CODE_OUTCOME_UNKNOWN, wire.Code_CODE_OUTCOME_UNKNOWN},
	} {
		f := newFixture(t)
		f.submitRequest(makeSend("a", ""))
		request := &keelsonv1.CancelRequest{Table: "orders", Type: testType, Id: "a", RequestId: "request"}
		f.expectCode(f.invokeMethod(MethodCancel, request), wire.Code_CODE_OK)
		f.convertRequestHashToFormat3(request)
		f.changeSettings(&keelsonv1.TableSettings{Origin: &keelsonv1.TableOrigin{OriginalTableId: 1, OriginalTableName: originalName}})
		request.Table = "restored"
		f.expectCode(f.invokeMethod(MethodCancel, request), expected[0])
		request.Delete = true
		f.expectCode(f.invokeMethod(MethodCancel, request), expected[1])
		testutil.RequireValue(t, "the status", f.describeWorkflow("a").Status, record.StatusCancelled)

		request.RequestId = "request of version 4"
		f.expectCode(f.invokeMethod(MethodCancel, request), wire.Code_CODE_OK)
		request.Delete = false
		f.expectCode(f.invokeMethod(MethodCancel, request), wire.Code_CODE_INVALID_ARGUMENT)
	}
}

// convertRequestHashToFormat3 stores the result of request again, with the hash of its encoding and without a version.
func (f *fixture) convertRequestHashToFormat3(request *keelsonv1.CancelRequest) {
	hash := kv.HashBody(&wire.Invocation{Method: MethodCancel, Body: record.MakeBodyResponse(request).Body})
	f.rewriteRecords(keys.KindRequest, func(value []byte) []byte {
		stored := &wire.Response{}
		record.DecodeRecord(value[8:], stored)
		stored.RecordVersion = 0
		return append(binary.BigEndian.AppendUint64(nil, hash), record.MakeBodyResponse(stored).Body...)
	})
}
