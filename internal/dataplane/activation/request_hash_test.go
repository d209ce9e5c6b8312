package activation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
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
		firstVersion            id.ClusterVersion
		firstTable, secondTable string
	}{
		{id.ClusterVersion3, "", "default"},
		{id.ClusterVersion3, "default", ""},
		{id.ClusterVersion3, "orders", "orders"},
		{id.ClusterVersion4, "orders", "restored"},
	} {
		f := newFixture(t)
		f.primary.ClusterVersion = test.firstVersion
		f.submitRequest(makeSend("a", ""))
		request := &keelsonv1.CancelRequest{Table: test.firstTable, Type: testType, Id: "a", RequestId: "request"}
		f.expectCode(f.invokeMethod(MethodCancel, request), wire.Code_CODE_OK)
		f.primary.ClusterVersion = id.ClusterVersion4
		request.Table = test.secondTable
		f.expectCode(f.invokeMethod(MethodCancel, request), wire.Code_CODE_OK)
		request.Delete = true
		f.expectCode(f.invokeMethod(MethodCancel, request), wire.Code_CODE_INVALID_ARGUMENT)
	}
}

func TestRepeatedCancelOfVersion3MayNameRestoredTable(t *testing.T) {
	f := newFixture(t)
	f.primary.ClusterVersion = id.ClusterVersion3
	f.submitRequest(makeSend("a", ""))
	request := &keelsonv1.CancelRequest{Table: "orders", Type: testType, Id: "a", RequestId: "request"}
	f.expectCode(f.invokeMethod(MethodCancel, request), wire.Code_CODE_OK)
	f.primary.ClusterVersion = id.ClusterVersion4
	request.Table = "restored"
	response := f.invokeMethod(MethodCancel, request)
	f.primary.Commit()
	var violation error
	if code := response.Code; code != wire.Code_CODE_OK {
		violation = fmt.Errorf("the repeated Cancel returned %v, expected CODE_OK", code)
	}
	knownbug.ExpectFailure(t, violation)
}
