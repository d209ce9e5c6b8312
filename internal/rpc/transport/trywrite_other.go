//go:build !unix

package transport

// tryWrite leaves all data to the blocking write, because Go's sockets on Windows have no non-blocking one.
func (*directConn) tryWrite(data []byte) []byte { return data }
