package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxUnsentBytes bounds what a client's kernel holds beyond TCP's window. The rest stays in the send queue, which drops
// expired requests.
const maxUnsentBytes = 256 << 10

// socket is a TCP connection with optional TLS and a non-blocking write.
type socket struct {
	// tcp serves the handshake. After it, only direct may be used for I/O.
	tcp    *net.TCPConn
	direct *directConn
	// stream is direct, or the TLS connection on top of it.
	stream net.Conn
	// recorder is nil without TLS.
	recorder *ciphertextRecorder
}

func newSocket(connection net.Conn, acknowledgeTimeout time.Duration) (*socket, error) {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return nil, fmt.Errorf("connection has type %T, expected *net.TCPConn", connection)
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	if err := setAcknowledgeTimeout(raw, acknowledgeTimeout); err != nil {
		return nil, err
	}
	direct := newDirectConn(tcp, raw)
	return &socket{tcp: tcp, direct: direct, stream: direct}, nil
}

// startTLS wraps the socket with tls.Client or tls.Server.
func (s *socket) startTLS(wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *tls.Conn {
	config = config.Clone()
	config.DynamicRecordSizingDisabled = true
	s.recorder = &ciphertextRecorder{Conn: s.stream}
	secured := wrap(s.recorder, config)
	s.stream = secured
	return secured
}

// selectKeepAlive returns the probes that find a half-open connection without data. A node has thousands of clients and
// closes the idle ones anyway, so only the client probes such a connection, and rarely.
func selectKeepAlive(local, remote wire.Role) net.KeepAliveConfig {
	config := net.KeepAliveConfig{Enable: IsPeerRole(remote), Idle: 15 * time.Second, Interval: time.Second, Count: 3}
	if !IsPeerRole(local) {
		config.Idle = time.Minute
	}
	return config
}

// finishHandshake clears the deadline, and sets the options for the roles of both ends. From here on, writes must go
// through encrypt.
func (s *socket) finishHandshake(local, remote wire.Role) error {
	if err := s.tcp.SetKeepAliveConfig(selectKeepAlive(local, remote)); err != nil {
		return err
	}
	if local == wire.Role_ROLE_CLIENT {
		raw, err := s.tcp.SyscallConn()
		if err != nil {
			return err
		}
		if err := limitUnsentBytes(raw, maxUnsentBytes); err != nil {
			return err
		}
	}
	if s.recorder != nil {
		s.recorder.recording = true
	}
	return s.tcp.SetDeadline(time.Time{})
}

// encryptData returns the bytes to write for plaintext. If owner is not nil, the caller releases it after the write.
func (s *socket) encryptData(plaintext []byte) (data []byte, owner *buffer, err error) {
	if s.recorder == nil || len(plaintext) == 0 {
		return plaintext, nil, nil
	}
	s.recorder.reserveBytes(len(plaintext) + len(plaintext)/tlsOverheadDivisor + tlsOverheadBytes)
	if _, err := s.stream.Write(plaintext); err != nil {
		return nil, nil, err
	}
	owner = s.recorder.takeCiphertext()
	return owner.data, owner, nil
}

// readData blocks until data is available. crypto/tls returns one record at a time, so with TLS it continues with the
// records that are already in memory: one batch of frames then corresponds to one system call, as without TLS.
func (s *socket) readData(buffer []byte) (int, error) {
	count, err := s.stream.Read(buffer)
	if s.recorder == nil || err != nil {
		return count, err
	}
	s.recorder.readsSuspended = true
	for err == nil && count < len(buffer) { // crypto/tls repeats a permanent error on the next read.
		var recordBytes int
		recordBytes, err = s.stream.Read(buffer[count:])
		count += recordBytes
	}
	s.recorder.readsSuspended = false
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	return count, err
}

// A TLS 1.3 record adds 22 bytes to at most 16 KiB.
const (
	tlsOverheadDivisor = 512
	tlsOverheadBytes   = 64
)

// ciphertextRecorder collects the output of crypto/tls in memory once the handshake is complete. Encryption therefore
// never blocks, and many records share one system call.
type ciphertextRecorder struct {
	net.Conn
	recording bool
	// readsSuspended makes Read fail with a temporary error, which leaves the TLS connection usable.
	readsSuspended bool
	// mutex is necessary because tls.Conn.Read writes too, to answer a key update.
	mutex      sync.Mutex
	ciphertext *buffer
}

func (r *ciphertextRecorder) Read(buffer []byte) (int, error) {
	if r.readsSuspended {
		return 0, os.ErrDeadlineExceeded
	}
	return r.Conn.Read(buffer)
}

func (r *ciphertextRecorder) Write(data []byte) (int, error) {
	if !r.recording {
		return r.Conn.Write(data)
	}
	r.reserveBytes(len(data))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ciphertext == nil { // takeCiphertext ran after reserve.
		r.ciphertext = acquireBuffer(len(data))
	}
	r.ciphertext.data = append(r.ciphertext.data, data...)
	return len(data), nil
}

// reserveBytes makes room for byteCount more bytes in a pooled buffer.
func (r *ciphertextRecorder) reserveBytes(byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.ciphertext
	if previous == nil {
		r.ciphertext = acquireBuffer(max(byteCount, smallBufferBytes))
	} else if cap(previous.data)-len(previous.data) < byteCount {
		r.ciphertext = acquireBuffer(len(previous.data) + byteCount)
		r.ciphertext.data = append(r.ciphertext.data, previous.data...)
		previous.releaseToPool()
	}
}

func (r *ciphertextRecorder) takeCiphertext() *buffer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ciphertext := r.ciphertext
	r.ciphertext = nil
	return ciphertext
}
