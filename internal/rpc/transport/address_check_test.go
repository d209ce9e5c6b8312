package transport

import (
	"context"
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestDialCheckFailsOnlyForClosedPort(t *testing.T) {
	mesh := NewMesh(MeshConfig{})
	defer mesh.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	// The listener accepts nothing, like a busy process. No server can listen on port 0.
	for address, expected := range map[string]bool{listener.Addr().String(): false, "127.0.0.1:0": true} {
		results := make(chan bool, 1)
		mesh.StartDialCheck(address, func(hasFailed bool) { results <- hasFailed })
		testutil.RequireValue(t, "whether the dial of "+address+" has failed", <-results, expected)
	}
}

func TestFaultOfDiallerOrNameServerAccusesNoAddress(t *testing.T) {
	for err, expected := range map[error]bool{
		context.DeadlineExceeded:                     true,
		&net.DNSError{IsNotFound: true}:              true,
		&net.DNSError{IsTimeout: true}:               false,
		&net.DNSError{IsTemporary: true}:             false,
		os.NewSyscallError("socket", syscall.EMFILE): false,
	} {
		testutil.RequireValue(t, "whether the address is at fault after "+err.Error(), isAddressFault(err), expected)
	}
}
