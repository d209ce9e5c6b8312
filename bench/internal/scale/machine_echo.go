package scale

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

const (
	// These are about the mean sizes of a request and a response of the workload tracking.
	echoRequestBytes, echoResponseBytes = 300, 1500
	maxIdleEchoConnections              = 16
	echoWindow                          = 10 * time.Second
)

// planEcho measures the limit of the machines and their network: each call is one exchange with a random machine, without
// replication or storage.
func (m *machine) planEcho() machinePhase {
	return machinePhase{duration: time.Duration(len(m.echoRates)) * echoWindow, window: echoWindow, rates: m.echoRates, isEcho: true}
}

// serveEcho returns when listener is closed.
func serveEcho(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			var buffer [echoResponseBytes]byte
			for err := error(nil); err == nil; {
				if _, err = io.ReadFull(connection, buffer[:echoRequestBytes]); err == nil {
					_, err = connection.Write(buffer[:])
				}
			}
		}()
	}
}

// echoClient has one exchange at a time on each connection.
type echoClient struct {
	addresses       []string
	idleConnections []chan net.Conn
}

func newEchoClient(addresses []string) *echoClient {
	c := &echoClient{addresses: addresses}
	for range addresses {
		c.idleConnections = append(c.idleConnections, make(chan net.Conn, maxIdleEchoConnections))
	}
	return c
}

func (c *echoClient) newWorkload() loadgen.Workload { return loadgen.ProbeWorkload(c.callRandomServer) }

func (c *echoClient) callRandomServer(ctx context.Context) (err error) {
	index := rand.IntN(len(c.addresses))
	var connection net.Conn
	select {
	case connection = <-c.idleConnections[index]:
	default:
		if connection, err = (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", c.addresses[index]); err != nil {
			return err
		}
	}
	deadline, _ := ctx.Deadline()
	var buffer [echoResponseBytes]byte
	if err = connection.SetDeadline(deadline); err == nil {
		_, err = connection.Write(buffer[:echoRequestBytes])
	}
	if err == nil {
		_, err = io.ReadFull(connection, buffer[:])
	}
	if err == nil {
		select {
		case c.idleConnections[index] <- connection:
			return nil
		default:
		}
	}
	return errors.Join(err, connection.Close())
}

// closeConnections requires that every call has ended.
func (c *echoClient) closeConnections() {
	for _, connections := range c.idleConnections {
		for len(connections) > 0 {
			_ = (<-connections).Close() // The connection has no data in transit.
		}
	}
}
