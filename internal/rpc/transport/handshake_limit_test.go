package transport

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
)

// Three silent connections precede a peer's. See journal/isolation.md.
func TestSilentConnectionsDelayPeerByOneGracePeriod(t *testing.T) {
	s := &server{config: &Config{Limits: Limits{MaxHandshakes: 1}}}
	start := time.Now()
	for range 4 {
		connection, _ := net.Pipe()
		s.registerHandshake(connection)
	}
	var violation error
	if delay := time.Since(start); delay > 2*handshakeGracePeriod {
		violation = fmt.Errorf("the last handshake started after %v", delay)
	}
	knownbug.ExpectFailure(t, violation)
}
