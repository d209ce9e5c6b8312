package transport

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// OutputState is the state of a connection's sending direction. It is zero where the kernel does not report it.
type OutputState struct {
	// SentBytes and AcknowledgedBytes count each byte once, from the start of the connection.
	SentBytes, AcknowledgedBytes uint64
	// UnsentBytes wait in the kernel, or behind those in the send queue.
	UnsentBytes uint64
	// QueueDelay is the part of TCP's recent round-trip time that exceeds its minimum.
	QueueDelay time.Duration
	// SegmentCount counts the segments with data, and LostCount those that were retransmitted and no duplicates.
	SegmentCount, LostCount uint32
	// IsWindowReduced is true while TCP reacts to a packet that this machine's queue has dropped, or that any queue has marked.
	IsWindowReduced bool
	// IsRecovering is true while TCP retransmits a packet that was lost in the network. It is false after a
	// retransmission timeout, which a pause of the peer causes too.
	IsRecovering bool
}

// ReadOutputState makes a system call.
func (c *Conn) ReadOutputState() OutputState {
	state := c.socket.direct.readOutputState()
	// While the kernel has nothing to send, the send queue waits for a processor and not for the network.
	if state.UnsentBytes != 0 {
		state.UnsentBytes += uint64(c.GetQueuedBytes())
	}
	return state
}

// FindNodeConn returns the current connection to node, or nil.
func (m *Mesh) FindNodeConn(node id.Node, trafficClass wire.TrafficClass) *Conn {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if link := m.links[Peer{Node: node, TrafficClass: trafficClass}]; link != nil {
		return link.GetConn()
	}
	return nil
}

// ListNodeConns returns the current connections to nodes in the default traffic class.
func (m *Mesh) ListNodeConns() map[id.Node]*Conn {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	conns := map[id.Node]*Conn{}
	for peer, link := range m.links {
		if conn := link.GetConn(); conn != nil && peer.Node != 0 && peer.TrafficClass == wire.TrafficClass_TRAFFIC_CLASS_DEFAULT {
			conns[peer.Node] = conn
		}
	}
	return conns
}
