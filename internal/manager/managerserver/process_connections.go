package managerserver

import (
	"maps"
	"sync"

	"github.com/dilworth-freight/keelson/internal/rpc/transport"
)

// processConnections maps the incarnation of a node's process to the connection on which it last sent. The mesh has one
// link for each node ID, which the newest process of that name would otherwise take from the admitted one.
type processConnections struct {
	mutex       sync.Mutex
	connections map[uint64]*transport.Conn
}

func (p *processConnections) setConnection(incarnation uint64, conn *transport.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if incarnation == 0 {
		return
	}
	// A sweep for each new process bounds the map, at no cost to the disconnects of a failing rack.
	if p.connections[incarnation] == nil {
		maps.DeleteFunc(p.connections, func(_ uint64, known *transport.Conn) bool { return known.Err() != nil })
	}
	p.connections[incarnation] = conn
}

// findConnection returns nil if the process has no open connection.
func (p *processConnections) findConnection(incarnation uint64) *transport.Conn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if conn := p.connections[incarnation]; conn != nil && conn.Err() == nil {
		return conn
	}
	return nil
}
