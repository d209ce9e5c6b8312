package gateway

import (
	"context"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (g *gateway) ScanTable(ctx context.Context, request *keelsonv1.ScanTableRequest) (*keelsonv1.ScanTableResponse, error) {
	denial := g.authorizeAndAudit(ctx, &wire.Request{ScanTable: request}, request.Table)
	return executeCall(ctx, g, denial, request, (*client.Client).ScanTablePage)
}
