package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	addressCheckTimeout     = 2 * time.Second
	addressCheckInterval    = 100 * time.Millisecond
	addressCheckLogInterval = 10 * time.Second
)

// ErrAddressTaken means that another process answers at the address that this one advertises.
var ErrAddressTaken = errors.New("another process answers at the advertised address")

// VerifyAddress waits until a connection to address arrives at listener, which nothing else may accept from meanwhile.
// It closes all other connections. A process that advertised an address that is not its own, such as a copy of another
// server, would take that server's place on every connection that it dials.
func VerifyAddress(ctx context.Context, listener net.Listener, address string, logger *slog.Logger) error {
	token := "keelson address check " + rand.Text() + "\n"
	waiting, confirm := context.WithCancel(ctx)
	defer confirm()
	stopAccepting := startAccepting(listener, func(connection net.Conn) {
		received := make([]byte, len(token))
		// Any failure leaves received different from token.
		_ = connection.SetDeadline(time.Now().Add(addressCheckTimeout))
		_, _ = io.ReadFull(connection, received)
		if string(received) == token {
			confirm()
		}
	})
	err := repeatToken(waiting, address, token, logger)
	return errors.Join(err, stopAccepting(), ctx.Err())
}

// StartDialCheck opens and closes a TCP connection to address, and then calls done unless the Mesh is closed. The remote's
// kernel completes the connection, so a busy process passes.
func (m *Mesh) StartDialCheck(address string, done func(hasFailed bool)) {
	m.startDialler(func() {
		connection, err := connectTCP(m.lifetime, address, nil)
		if err == nil {
			_ = connection.Close()
		}
		if m.lifetime.Err() == nil {
			done(err != nil && isAddressFault(err))
		}
	})
}

// isAddressFault is false for a lack of local resources, and for an outage of the name servers, which would accuse every node.
func isAddressFault(err error) bool {
	if lookupError, isLookup := errors.AsType[*net.DNSError](err); isLookup {
		return lookupError.IsNotFound
	}
	return !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) && !errors.Is(err, syscall.EADDRNOTAVAIL)
}

// CloseNewConnections closes each connection of listener until stopClosing is called. In the backlog of a server that is
// not ready, a client would wait for its silence timeout before it asks another.
func CloseNewConnections(listener net.Listener) (stopClosing func() error) {
	return startAccepting(listener, func(net.Conn) {})
}

func startAccepting(listener net.Listener, handle func(net.Conn)) (stopAccepting func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	var acceptor sync.WaitGroup
	acceptor.Go(func() { acceptConnections(ctx, listener, handle) })
	return func() error {
		cancel()
		// The deadline interrupts Accept, and leaves the later connections in the backlog.
		tcpListener := listener.(*net.TCPListener)
		err := tcpListener.SetDeadline(time.Now())
		acceptor.Wait()
		return errors.Join(err, tcpListener.SetDeadline(time.Time{}))
	}
}

// acceptConnections closes each connection after handle.
func acceptConnections(ctx context.Context, listener net.Listener, handle func(net.Conn)) {
	for ctx.Err() == nil {
		connection, err := listener.Accept()
		if err != nil {
			select {
			case <-ctx.Done():
			case <-time.After(acceptRetryDelay):
			}
			continue
		}
		go func() {
			defer connection.Close()
			handle(connection)
		}()
	}
}

// repeatToken sends token to address until ctx is done or another process answers.
func repeatToken(ctx context.Context, address, token string, logger *slog.Logger) error {
	logTime := time.Now().Add(addressCheckTimeout)
	for {
		err := sendToken(ctx, address, token)
		if errors.Is(err, ErrAddressTaken) {
			return fmt.Errorf("%w %s; stop that process or correct --advertise", err, address)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(addressCheckInterval):
		}
		if time.Now().After(logTime) {
			logTime = time.Now().Add(addressCheckLogInterval)
			logger.Warn("the server waits until its advertised address reaches it", "address", address, "error", err)
		}
	}
}

func sendToken(ctx context.Context, address, token string) error {
	connection, err := connectTCP(ctx, address, nil)
	if err != nil {
		return err
	}
	defer connection.Close()
	if connection.LocalAddr().String() == connection.RemoteAddr().String() {
		return errors.New("nothing listens there, and the kernel connected the socket to itself")
	}
	ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	if _, err := io.WriteString(connection, token); err != nil {
		return err
	}
	if _, err := connection.Read(make([]byte, 1)); err != nil {
		return err
	}
	return ErrAddressTaken
}
