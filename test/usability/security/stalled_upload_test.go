package security_test

import (
	"context"
	"crypto/tls"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestStalledUploadsOfOneIdentityFailNoOther(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, func(*securedCluster) {})
	stalling := c.issueCertificate(t, "stalling", "--grant", "reader:other").makeTLSConfig(t)
	sendPrefix := func(address string, prefix []byte) {
		conn, err := (&tls.Dialer{Config: stalling}).DialContext(t.Context(), "tcp", address)
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = conn.Write(prefix)
		testutil.RequireNoError(t, err)
	}
	// The smaller sizes fill what the largest leave.
	sizes := slices.Repeat([]int{8_000_000}, 64)
	for size := 4 << 20; size >= 16<<10; size /= 2 {
		sizes = append(sizes, size, size)
	}
	for _, size := range sizes {
		for _, name := range []string{"node-0", "node-1", "node-2"} {
			sendPrefix(c.FindProcess(name).Address, append(makeHelloFrame(t), makeFrameHeader(wire.FrameType_FRAME_TYPE_REQUEST, size)...))
		}
		sendPrefix(c.node.HTTPAddress, makeHTTPHeader(c.node.HTTPAddress, size))
	}
	writer := c.issueCertificate(t, "writer", "--grant", "writer")
	write := makeWrite(makePut("large", 1<<20))
	write.RequestId = "large"
	checkText(t, "the write over HTTP", writer.sendHTTP(t, c.node, writePath, protojson.Format(write)), "200 OK")
	ctx, cancel := context.WithTimeout(t.Context(), harness.RecoveryTimeout)
	defer cancel()
	_, err := c.newClient(t, writer).Put(ctx, "k", "native", make([]byte, 1<<20))
	testutil.RequireNoError(t, err)
}
