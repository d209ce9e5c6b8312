package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"github.com/dilworth-freight/keelson/internal/rpc/coalesce"
)

// bufferedListener gives each connection a read buffer. Without TLS, Go's HTTP/2 server otherwise makes one system
// call for each frame header and another for each payload.
type bufferedListener struct{ net.Listener }

func (l bufferedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &bufferedConn{Conn: connection, reader: bufio.NewReader(connection)}, nil
}

type bufferedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c *bufferedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// coalescingListener returns each connection as a *coalesce.Conn, which coalesceHTTP2 enables.
type coalescingListener struct{ net.Listener }

func (l coalescingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return coalesce.NewConn(connection, bodyTimeout), nil
}

type connectionKey struct{}

// storeConnection is a value for http.Server.ConnContext.
func storeConnection(ctx context.Context, connection net.Conn) context.Context {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// coalesceHTTP2 leaves HTTP/1 connections alone, because they have one write for each response.
func coalesceHTTP2(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor == 2 {
			request.Context().Value(connectionKey{}).(*coalesce.Conn).Enable()
		}
		next.ServeHTTP(writer, request)
	})
}
