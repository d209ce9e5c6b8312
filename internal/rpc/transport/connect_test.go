package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// answerQuery answers one DNS query on a stream after delay: type A with 127.0.0.1, and any other with no record.
func answerQuery(ctx context.Context, connection net.Conn, delay time.Duration) {
	defer connection.Close()
	var length uint16
	if binary.Read(connection, binary.BigEndian, &length) != nil {
		return
	}
	query := make([]byte, length)
	if _, err := io.ReadFull(connection, query); err != nil || !wait.Sleep(ctx, delay) {
		return
	}
	question := query[12 : 12+slices.Index(query[12:], 0)+5]
	answer := slices.Concat(query[:2], []byte{0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, question)
	if question[len(question)-3] == 1 {
		answer[7] = 1
		answer = append(answer, 0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 30, 0, 4, 127, 0, 0, 1)
	}
	// The resolver may have given up.
	_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
}

func useNameServer(t *testing.T, delay time.Duration) {
	previous := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = previous })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		go answerQuery(t.Context(), remote, delay)
		return local, nil
	}}
}

func TestSlowLookupEndsNoDialOrAddressCheck(t *testing.T) {
	useNameServer(t, max(connectTimeout, addressCheckTimeout)+connectInterval)
	nameHost := func(address string) string {
		_, port, _ := net.SplitHostPort(address)
		return net.JoinHostPort("node.keelson.test.", port)
	}
	address, _ := startEchoServer(t, makeConfig(wire.Role_ROLE_NODE))
	dialServer(t, nameHost(address), makeConfig(wire.Role_ROLE_CLIENT))

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), lookupTimeout)
	defer cancel()
	testutil.RequireNoError(t, VerifyAddress(ctx, listener, nameHost(listener.Addr().String()), slog.New(slog.DiscardHandler)))
}

func TestFurtherLookupSkipsEarlierNameServers(t *testing.T) {
	useNameServer(t, 0)
	resolver := skipNameServers(net.DefaultResolver, 2)
	for _, address := range []string{"first", "first", "second", "third", "first", "third"} {
		connection, err := resolver.Dial(t.Context(), "udp", address)
		testutil.RequireValue(t, "whether the "+address+" server is asked", err == nil, address == "third")
		if err == nil {
			_ = connection.Close()
		}
	}
}

func TestConnectTriesEachAddress(t *testing.T) {
	errRefused := errors.New("refused")
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		switch address[0] {
		case 's':
			<-ctx.Done()
			return nil, ctx.Err()
		case 'r':
			return nil, errRefused
		default:
			connection, _ := net.Pipe()
			return connection, nil
		}
	}
	for _, test := range []struct {
		addresses []string
		expected  error
	}{
		{[]string{"silent", "open"}, nil},
		{[]string{"refusing", "silent", "refusing too", "silent too", "open"}, nil},
		{[]string{"refusing", "refusing too"}, errRefused},
		{[]string{"silent", "silent too"}, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), connectTimeout)
			defer cancel()
			_, err := connectAny(ctx, test.addresses, dial)
			testutil.RequireValue(t, "the result", err, test.expected)
		})
	}
}
