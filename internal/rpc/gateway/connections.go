package gateway

import (
	"container/list"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
)

// minIdleDuration is the time that a connection has for its next request before another one may replace it.
const minIdleDuration = 20 * time.Millisecond

// connectionLimiter bounds the open connections without making a probe wait. Only an authenticated call keeps its
// connection from being replaced, and such calls cannot hold an eighth of the limit. A new connection replaces the one
// that has had no such call for the longest time.
type connectionLimiter struct {
	limit int

	mutex       sync.Mutex
	connections map[net.Conn]*openConnection
	// idle holds each *openConnection without a call, oldest first.
	idle list.List
}

type openConnection struct {
	connection net.Conn
	callCount  int
	// The connection became element of idle at idleTime.
	element  *list.Element
	idleTime time.Time
}

func newConnectionLimiter(limit int) *connectionLimiter {
	return &connectionLimiter{limit: limit, connections: map[net.Conn]*openConnection{}}
}

// recordState is a value for http.Server.ConnState. The server accepts nothing while it runs for StateNew.
func (l *connectionLimiter) recordState(connection net.Conn, state http.ConnState) {
	if state == http.StateActive || state == http.StateIdle {
		return
	}
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	for state == http.StateNew && !l.freeSlot() {
		time.Sleep(time.Millisecond)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if state == http.StateNew {
		l.connections[connection] = &openConnection{connection: connection}
		l.markIdleLocked(l.connections[connection])
	} else {
		l.removeLocked(connection)
	}
}

func (l *connectionLimiter) markIdleLocked(open *openConnection) {
	open.element, open.idleTime = l.idle.PushBack(open), time.Now()
}

func (l *connectionLimiter) removeLocked(connection net.Conn) {
	if open := l.connections[connection]; open != nil {
		l.idle.Remove(open.element)
		delete(l.connections, connection)
	}
}

// freeSlot reports whether another connection fits, after closing an idle one if necessary.
func (l *connectionLimiter) freeSlot() bool {
	l.mutex.Lock()
	hasSlot := len(l.connections) < l.limit
	var evicted net.Conn
	if !hasSlot && l.idle.Len() > 0 {
		if oldest := l.idle.Front().Value.(*openConnection); time.Since(oldest.idleTime) >= minIdleDuration {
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

func (l *connectionLimiter) getMaxActiveCount() int { return l.limit - l.limit/8 }

// beginCall returns false if the connection is closed, or too many others have a call.
func (l *connectionLimiter) beginCall(connection net.Conn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	open := l.connections[connection]
	if open == nil || open.callCount == 0 && len(l.connections)-l.idle.Len() >= l.getMaxActiveCount() {
		return false
	}
	l.idle.Remove(open.element)
	open.callCount++
	return true
}

func (l *connectionLimiter) endCall(connection net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if open := l.connections[connection]; open != nil {
		if open.callCount--; open.callCount == 0 {
			l.markIdleLocked(open)
		}
	}
}

// holdConnection keeps the connection of an authenticated request from being replaced, or refuses the request.
func (g *gateway) holdConnection(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if connection := request.Context().Value(connectionKey{}).(net.Conn); g.connections.beginCall(connection) {
			defer g.connections.endCall(connection)
			next.ServeHTTP(writer, request)
			return
		}
		g.refuseRequest(writer, request, connect.CodeUnavailable,
			fmt.Errorf("%d HTTP connections have a request in progress", g.connections.getMaxActiveCount()))
	})
}
