package gateway

import (
	"bufio"
	"net"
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
