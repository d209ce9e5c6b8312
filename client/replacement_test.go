package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestClientFollowsClusterThatWasRestored(t *testing.T) {
	t.Parallel()
	var hint atomic.Pointer[wire.PrimaryHint]
	cluster, c := startCluster(t, func(node int, _ *wire.Request) *wire.Response {
		if uint64(node+1) != hint.Load().NodeId {
			return &wire.Response{Code: wire.Code_CODE_NOT_PRIMARY, Primary: hint.Load()}
		}
		return makeWriteResponse()
	}, client.WithDefaultTimeout(time.Minute))
	for _, primary := range []*wire.PrimaryHint{{Number: 9, NodeId: 2}, {Number: 2, NodeId: 3}} {
		hint.Store(primary)
		cluster.Hint.Store(primary)
		_, err := c.Put(t.Context(), findKey(), "", nil)
		testutil.RequireNoError(t, err)
	}
}
