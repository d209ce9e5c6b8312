package isolation

import (
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	descriptorLimit = 256
	connectionCount = descriptorLimit + 50
)

// openConnections sends text on each of connectionCount connections, and leaves them open.
func openConnections(t *testing.T, address, text string) {
	dialer := net.Dialer{Timeout: harness.RecoveryTimeout}
	for range connectionCount {
		connection, err := dialer.DialContext(t.Context(), "tcp", address)
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, _ = connection.Write([]byte(text)) // The server may have closed the connection.
	}
}

// openIdleClients completes handshakes until the server refuses one.
func openIdleClients(t *testing.T, address string) {
	config := transport.Config{Hello: func() *wire.Hello { return &wire.Hello{Role: wire.Role_ROLE_CLIENT} }}
	for count := range connectionCount {
		conn, err := transport.Dial(t.Context(), address, config)
		if err != nil {
			t.Logf("%s accepted %d clients: %v", address, count, err)
			return
		}
		t.Cleanup(conn.Close)
	}
}

func TestIdleConnectionsLeaveDescriptorsForStoragePeersAndProbes(t *testing.T) {
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 2, RackCount: 2, ReplicaCount: 1},
		Configure: func(spec *devcluster.Spec) {
			spec.Prefix = []string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptorLimit), "sh"}
		},
	})
	store := cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout))
	writeKeys(t, store, 32, 1)
	nodes := cluster.ListNodes()
	for _, process := range []*harness.Process{nodes[0], cluster.ListManagers()[0]} {
		openIdleClients(t, process.Address)
		openConnections(t, process.HTTPAddress, "")
		openConnections(t, process.HTTPAddress, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
		openConnections(t, process.HTTPAddress,
			"POST /keelson.v1.StoreService/Get HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 9\r\n\r\n")
		openConnections(t, process.HTTPAddress, "GET /healthz HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n")
		// The server's own timeouts would free connections after a longer wait.
		_, err := process.FetchPageWithin(20*time.Second, "/healthz")
		testutil.RequireNoError(t, err)
		openConnections(t, process.Address, "")
		entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", process.GetPID()))
		harness.RequireFeature(t, "/proc/PID/fd", err)
		if len(entries) > descriptorLimit*3/4 {
			t.Errorf("%s uses %d of %d descriptors", process, len(entries), descriptorLimit)
		}
	}
	// The writes need new WAL segments, and the restarted node needs a new connection to the manager.
	cluster.Restart(nodes[1])
	writeKeys(t, store, 160, 1<<20)
}
