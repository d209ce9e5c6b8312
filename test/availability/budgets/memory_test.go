package budgets

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The items of one key exceed a page, and those of all keys exceed the row cache.
const pageKeyCount, pageItemCount, pageValueBytes = 60, 850, 5000

func TestConcurrentScansStayWithinMemory(t *testing.T) {
	const scanCount = 500
	f := startFixture(t)
	f.writeItems(pageKeyCount, pageItemCount, pageValueBytes)
	f.runConcurrently(scanCount, scanCount, func(index int) error {
		page, err := f.client.Scan(t.Context(), strconv.Itoa(index%pageKeyCount), client.ScanOptions{})
		if err == nil && len(page.Items) < 800 {
			return fmt.Errorf("the page has %d items, expected at least 800", len(page.Items))
		}
		return err
	})
	f.requireMemoryWithinBudget()
}

func TestUnreadResponsesStayWithinMemory(t *testing.T) {
	const connectionCount = 2000
	f := startFixture(t)
	f.writeItems(pageKeyCount, pageItemCount, pageValueBytes)
	layout, err := f.client.GetLayout(t.Context())
	testutil.RequireNoError(t, err)
	connections := make([]*transport.Conn, connectionCount)
	f.runConcurrently(connectionCount, 8, func(index int) (err error) {
		connections[index], err = transport.Dial(t.Context(), f.node.Address, transport.Config{
			Hello: func() *wire.Hello { return &wire.Hello{Role: wire.Role_ROLE_CLIENT} },
		})
		return err
	})
	for index, conn := range connections {
		defer conn.Close()
		key := strconv.Itoa(index % pageKeyCount)
		conn.Send(wire.FrameType_FRAME_TYPE_REQUEST, &wire.Request{
			Id: 1, Partition: uint64(id.MakePartition(id.Table(layout.TableID), uint32(layout.FindPartitionIndex(key)))),
			Scan: &keelsonv1.ScanRequest{Table: "default", PartitionKey: key},
		})
	}
	// These scans wait behind the others.
	f.runConcurrently(pageKeyCount, 4, func(index int) error {
		_, err := f.client.Scan(t.Context(), strconv.Itoa(index), client.ScanOptions{})
		return err
	})
	f.requireMemoryWithinBudget()
}
