package gateway

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestDropTableRequiresTableID(t *testing.T) {
	g := startGatewayWith(t, 0, func(int, *wire.Request) *wire.Response {
		return &wire.Response{Code: wire.Code_CODE_NOT_FOUND}
	})
	admin := keelsonv1connect.NewAdminServiceClient(g.http1, g.url)
	_, err := admin.DropTable(t.Context(), &keelsonv1.DropTableRequest{Table: "orders"})
	testutil.RequireValue(t, "the code without a table ID", connect.CodeOf(err), connect.CodeInvalidArgument)
	_, err = admin.DropTable(t.Context(), &keelsonv1.DropTableRequest{Table: "orders", TableId: "00000000bb"})
	testutil.RequireValue(t, "the code with a table ID", connect.CodeOf(err), connect.CodeNotFound)
}
