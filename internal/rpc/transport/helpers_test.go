package transport

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	testTimeout = 20 * time.Second
	requestType = wire.FrameType_FRAME_TYPE_REQUEST
	peerType    = wire.FrameType_FRAME_TYPE_PEER
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func makeConfig(role wire.Role) Config {
	return Config{Hello: func() *wire.Hello { return &wire.Hello{Role: role, ClusterId: 1} }}
}

func openListener(t *testing.T, address string) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

func startServer(t *testing.T, listener net.Listener, config Config, handle func(*Conn)) (stop func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	var server sync.WaitGroup
	server.Go(func() {
		if err := Serve(ctx, listener, config, handle); err != nil {
			t.Error(err)
		}
	})
	stop = func() {
		cancel()
		server.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// startEchoServer returns the server's address and the reasons for which its connections close.
func startEchoServer(t *testing.T, config Config) (string, <-chan error) {
	t.Helper()
	listener, reasons := openListener(t, "127.0.0.1:0"), make(chan error, 100)
	startServer(t, listener, config, func(conn *Conn) {
		reasons <- conn.ReadFrames(func(frames []Frame) {
			for _, frame := range frames {
				if !conn.Enqueue(wire.FrameType_FRAME_TYPE_RESPONSE, testutil.RawMessage(frame.Payload)) && conn.Err() == nil {
					t.Errorf("echo of %d bytes was dropped", len(frame.Payload))
				}
			}
			conn.Flush()
		})
	})
	return listener.Addr().String(), reasons
}

func dialServer(t *testing.T, address string, config Config) *Conn {
	t.Helper()
	conn, err := Dial(t.Context(), address, config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Close)
	return conn
}

func receiveValue[Value any](t *testing.T, channel <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatalf("nothing was received within %v", testTimeout)
	}
	return value
}

func createAuthority(t *testing.T) string {
	t.Helper()
	directory := t.TempDir()
	if _, err := security.CreateAuthority(directory, time.Hour); err != nil {
		t.Fatal(err)
	}
	return directory
}

func issueCredentials(t *testing.T, directory string, role security.Role) *security.Config {
	t.Helper()
	request := security.CertificateRequest{Name: string(role), Grants: []security.Grant{{Role: role}}, Validity: time.Hour, Overwrite: true}
	if role == security.RoleNode {
		request.Hosts = []string{"127.0.0.1"}
	}
	files, err := security.IssueCertificate(directory, request)
	if err != nil {
		t.Fatal(err)
	}
	config, err := security.Load(files, nil)
	if err != nil {
		t.Fatal(err)
	}
	return config
}
