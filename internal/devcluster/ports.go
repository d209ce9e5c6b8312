package devcluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
)

// The range of reserved ports ends below Linux's ephemeral range, from which outgoing connections take their ports.
const (
	firstReservedPort   = 10000
	reservedPortCount   = 22000
	maxReserveAttempts  = 1000
	loopbackHost        = "127.0.0.1"
	firstNodePortOffset = 2 * maxManagerCount
)

// reservePort returns a free TCP port. It binds the UDP port of the same number as a lock against other clusters on
// this machine, which lasts while the port's server is down. The caller closes the lock.
func reservePort() (int, io.Closer, error) {
	for range maxReserveAttempts {
		port := firstReservedPort + rand.IntN(reservedPortCount)
		address := joinHostPort(loopbackHost, port)
		lock, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		if checkAddressFree(address) == nil {
			return port, lock, nil
		}
		_ = lock.Close()
	}
	return 0, nil, fmt.Errorf("no free port found in %d attempts", maxReserveAttempts)
}

func checkAddressFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

func joinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
