package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
	"time"
)

// The range of reserved ports ends below Linux's ephemeral range, from which outgoing connections take their ports.
const (
	firstReservedPort    = 10000
	reservedPortCount    = 22000
	maxReserveAttempts   = 1000
	storedPortRetryDelay = 2 * time.Millisecond
	loopbackHost         = "127.0.0.1"
	firstNodePortOffset  = 2 * maxManagerCount
)

// reservePort returns a free TCP port: storedPort, or any if that is 0. It binds the UDP port of the same number as a
// lock against other clusters on this machine, which lasts while the port's server is down. The caller closes the lock.
func reservePort(storedPort int) (port int, lock io.Closer, err error) {
	for range maxReserveAttempts {
		port = cmp.Or(storedPort, firstReservedPort+rand.IntN(reservedPortCount))
		lock, err = lockPort(port)
		if err == nil {
			break
		}
		if storedPort != 0 {
			// The threads of a killed server close its sockets after the process already appears to have exited.
			time.Sleep(storedPortRetryDelay)
		}
	}
	if err != nil {
		return 0, nil, fmt.Errorf("reserve port %d: %w", port, err)
	}
	return port, lock, nil
}

func lockPort(port int) (io.Closer, error) {
	address := joinHostPort(loopbackHost, port)
	lock, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	if err := checkAddressFree(address); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func checkAddressFree(address string) error {
	// A concurrent fork would hold a copy of the listener, and so the port, until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return closeListener(listener.(*net.TCPListener))
}

// closeListener frees the port on Linux even if another process has a copy of the descriptor. The first process start
// of a Go program probes the kernel with a clone that ignores syscall.ForkLock.
func closeListener(listener *net.TCPListener) error {
	raw, err := listener.SyscallConn()
	if err == nil {
		// Other kernels refuse to shut down a listener.
		err = raw.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	}
	return errors.Join(err, listener.Close())
}

func joinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
