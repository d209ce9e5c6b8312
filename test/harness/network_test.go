package harness

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

func newTestHost(t *testing.T) *sandbox.Host {
	RequireFeature(t, "namespaces", errNoSandbox)
	host, err := sandbox.NewHost()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, host.Close()) })
	return host
}

func isDelivered(t *testing.T, sender, receiver net.Conn, timeout time.Duration) bool {
	_, err := sender.Write([]byte{1})
	testutil.RequireNoError(t, errors.Join(err, receiver.SetReadDeadline(time.Now().Add(timeout))))
	if _, err = receiver.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	testutil.RequireNoError(t, err)
	return true
}

func TestDroppedLinkIsSilentAndOneWay(t *testing.T) {
	host := newTestHost(t)
	listener, err := net.Listen("tcp", net.JoinHostPort(sandbox.RouterAddress.String(), "0"))
	testutil.RequireNoError(t, err)
	defer listener.Close()
	inner, err := host.Dial(t.Context(), "tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer inner.Close()
	outer, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer outer.Close()

	links := []sandbox.Link{{From: host.Address, To: sandbox.RouterAddress}}
	testutil.RequireNoError(t, sandbox.SetDropped(links, true))
	if isDelivered(t, inner, outer, 100*time.Millisecond) {
		t.Fatal("a byte crossed the dropped direction")
	}
	if !isDelivered(t, outer, inner, RecoveryTimeout) {
		t.Fatal("no byte crossed the other direction")
	}
	testutil.RequireNoError(t, sandbox.SetDropped(links, false))
	if !isDelivered(t, inner, outer, RecoveryTimeout) {
		t.Fatal("no byte crossed the healed direction")
	}
}

func TestCommandPrefixEntersHost(t *testing.T) {
	host := newTestHost(t)
	argv := append(host.GetCommandPrefix(), "cat", "/proc/self/net/fib_trie")
	output, err := exec.CommandContext(t.Context(), argv[0], argv[1:]...).CombinedOutput()
	if err != nil || !strings.Contains(string(output), host.Address.String()) || strings.Contains(string(output), sandbox.RouterAddress.String()) {
		t.Fatalf("expected only the addresses of host %v, got %v: %s", host.Address, err, output)
	}
}
