package transport

import (
	"net"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// With a grace period for each silent connection in turn, the peer's handshake would time out.
func TestSilentConnectionsDelayPeerByOneGracePeriod(t *testing.T) {
	config := makeConfig(wire.Role_ROLE_NODE)
	config.Limits.MaxHandshakes = 1
	address, _ := startEchoServer(t, config)
	for range 50 {
		connection, err := net.Dial("tcp", address)
		testutil.RequireNoError(t, err)
		defer connection.Close()
	}
	dialServer(t, address, makeConfig(wire.Role_ROLE_NODE))
}
