package gateway

import (
	"container/list"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// minIdleDuration is the time that a connection has for its next request before another one may replace it.
const minIdleDuration = 20 * time.Millisecond

// connectionLimiter bounds the open connections without making a probe wait. A new connection replaces the one that has
// had no request for the longest time, and an eighth of the limit cannot be held by calls.
type connectionLimiter struct {
	limit int
	// activeCount is the number of connections with a request in progress.
	activeCount atomic.Int64

	mutex sync.Mutex
	// connections has each open connection's element of idle, or nil if it is active.
	connections map[net.Conn]*list.Element
	// idle holds idleConnection values, oldest first.
	idle list.List
}

type idleConnection struct {
	connection net.Conn
	startTime  time.Time
}

func newConnectionLimiter(limit int) *connectionLimiter {
	return &connectionLimiter{limit: limit, connections: map[net.Conn]*list.Element{}}
}

// recordState is a value for http.Server.ConnState. The server accepts nothing while it runs for StateNew.
func (l *connectionLimiter) recordState(connection net.Conn, state http.ConnState) {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	if state == http.StateNew {
		for !l.freeSlot() {
			time.Sleep(time.Millisecond)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if wasOpen := l.removeLocked(connection); !wasOpen && state != http.StateNew {
		return
	}
	switch state {
	case http.StateNew, http.StateIdle:
		l.connections[connection] = l.idle.PushBack(idleConnection{connection, time.Now()})
	case http.StateActive:
		l.connections[connection] = nil
		l.activeCount.Add(1)
	case http.StateHijacked, http.StateClosed:
	}
}

func (l *connectionLimiter) removeLocked(connection net.Conn) (wasOpen bool) {
	element, wasOpen := l.connections[connection]
	delete(l.connections, connection)
	if element != nil {
		l.idle.Remove(element)
	} else if wasOpen {
		l.activeCount.Add(-1)
	}
	return wasOpen
}

// freeSlot reports whether another connection fits, after closing an idle one if necessary.
func (l *connectionLimiter) freeSlot() bool {
	l.mutex.Lock()
	hasSlot := len(l.connections) < l.limit
	var evicted net.Conn
	if !hasSlot && l.idle.Len() > 0 {
		if oldest := l.idle.Front().Value.(idleConnection); time.Since(oldest.startTime) >= minIdleDuration {
			evicted = oldest.connection
			l.removeLocked(evicted)
		}
	}
	l.mutex.Unlock()
	if evicted != nil {
		go func() { _ = evicted.Close() }() // Close may wait for queued output.
	}
	return hasSlot || evicted != nil
}

func (l *connectionLimiter) getMaxActiveCount() int64 { return int64(l.limit - l.limit/8) }

// reserveForProbes refuses all but health checks while nearly all connections have a request in progress.
func (l *connectionLimiter) reserveForProbes(next http.Handler) http.Handler {
	maxActiveCount := l.getMaxActiveCount()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if l.activeCount.Load() <= maxActiveCount || isProbe(request) {
			next.ServeHTTP(writer, request)
			return
		}
		if request.ProtoMajor == 1 {
			// The server would otherwise hold the connection while it discards the rest of the body.
			writer.Header().Set("Connection", "close")
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now())
		}
		message := fmt.Sprintf("over %d HTTP connections have a request in progress", maxActiveCount)
		http.Error(writer, message, http.StatusServiceUnavailable)
	})
}
