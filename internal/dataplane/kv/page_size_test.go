package kv

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestEncodedPageFitsDefaultGRPCLimit(t *testing.T) {
	const grpcLimitBytes = 4 << 20
	for _, shape := range []struct{ keyBytes, valueBytes int }{{8, 504}, {limits.MaxKeyBytes, 0}, {limits.MaxKeyBytes, 1<<20 - limits.MaxKeyBytes - 64}} {
		p := newTestPrimary()
		for index := range grpcLimitBytes/(shape.keyBytes+shape.valueBytes) + 1 {
			p.sendWrite(p.makeRequest(makePut(fmt.Sprintf("%0*d", shape.keyBytes, index), strings.Repeat("v", shape.valueBytes))), false)
		}
		page, _, err := p.service.ScanItems(p, p.service.OpenReadSet(1, "shipment"), &keelsonv1.ScanRequest{PartitionKey: "shipment", Limit: limits.MaxScanItems})
		testutil.RequireNoError(t, err)
		for _, item := range page.Items {
			item.Version, item.ExpireTime = math.MaxUint64, &timestamppb.Timestamp{Seconds: math.MaxInt64, Nanos: 999_999_999}
		}
		if size := page.SizeVT(); size > grpcLimitBytes || size < grpcLimitBytes/2 || page.NextPageToken == "" {
			t.Errorf("%+v: the page has %d bytes and a token of %d bytes", shape, size, len(page.NextPageToken))
		}
	}
}
