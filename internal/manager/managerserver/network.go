package managerserver

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/managercore"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// network is a managercore.Network on a transport.Mesh.
type network struct {
	server *server
	mesh   *transport.Mesh
	// addresses maps id.Node to string, for the goroutines that dial.
	addresses sync.Map
	processes processConnections
	// unflushed belongs to the event loop.
	unflushed []frameSender
}

// frameSender is a transport.Link or a transport.Conn.
type frameSender interface {
	Enqueue(frameType wire.FrameType, message transport.Message) bool
	Flush()
}

func newNetwork(s *server, config transport.Config) *network {
	n := &network{server: s, processes: processConnections{connections: map[uint64]*transport.Conn{}}}
	n.mesh = transport.NewMesh(transport.MeshConfig{
		Config: config, Resolve: n.lookupAddress, OnFrames: n.handleFrames, OnDisconnect: n.handleDisconnect,
	})
	return n
}

func (n *network) lookupAddress(node id.Node) string {
	stored, _ := n.addresses.Load(node)
	address, _ := stored.(string)
	return address
}

// SendConsensus flushes at once, so that replication overlaps with the rest of the step.
func (n *network) SendConsensus(address string, message *wire.ConsensusMessage) bool {
	return n.mesh.GetAddressLink(address).Send(wire.FrameType_FRAME_TYPE_CONSENSUS, message)
}

func (n *network) SendToNode(node id.Node, address string, message *wire.ControlMessage) {
	link := n.mesh.GetNodeLink(node, wire.TrafficClass_TRAFFIC_CLASS_DEFAULT)
	if link.GetConn() == nil {
		n.addresses.Store(node, address)
	}
	var sender frameSender = link
	if conn := n.processes.findConnection(message.Incarnation); conn != nil {
		sender = conn
	}
	sender.Enqueue(wire.FrameType_FRAME_TYPE_CONTROL, message)
	if message.Probe {
		sender.Flush()
	} else {
		n.unflushed = append(n.unflushed, sender)
	}
}

func (n *network) flushLinks() {
	for _, sender := range n.unflushed {
		sender.Flush()
	}
	clear(n.unflushed)
	n.unflushed = n.unflushed[:0]
}

func (n *network) serveConnection(conn *transport.Conn) {
	if transport.IsPeerRole(conn.GetRemoteHello().Role) {
		n.mesh.Serve(conn)
		return
	}
	// The error of ReadFrames only tells why the client left.
	_ = conn.ReadFrames(func(frames []transport.Frame) {
		for _, frame := range frames {
			if frame.Type == wire.FrameType_FRAME_TYPE_REQUEST {
				conn.Respond(&wire.Response{
					Id: wire.FindRequestID(frame.Payload), Code: wire.Code_CODE_UNAVAILABLE,
					Message: n.server.config.AdvertiseAddress + " is a manager member; clients and workers connect to nodes",
				})
			}
		}
		conn.Flush()
	})
}

func (n *network) handleFrames(conn *transport.Conn, frames []transport.Frame) {
	for _, frame := range frames {
		if err := n.postFrame(conn, frame); err != nil {
			conn.CloseWithError(fmt.Errorf("%w: frame of type %v: %w", transport.ErrProtocol, frame.Type, err))
			return
		}
	}
}

func (n *network) postFrame(conn *transport.Conn, frame transport.Frame) error {
	s := n.server
	switch frame.Type {
	case wire.FrameType_FRAME_TYPE_CONSENSUS:
		message := &wire.ConsensusMessage{}
		if err := message.UnmarshalVT(frame.Payload); err != nil {
			return err
		}
		s.postEvent(s.urgentEvents, func(now time.Duration, member *managercore.Member) { member.HandleConsensus(now, message) })
	case wire.FrameType_FRAME_TYPE_CONTROL:
		message := &wire.ControlMessage{}
		if err := message.UnmarshalVT(frame.Payload); err != nil {
			return err
		}
		n.processes.setConnection(message.GetSenderIncarnation(), conn)
		queue := s.events
		if message.ProbeResponse || message.Suspicion != nil {
			queue = s.urgentEvents
		}
		s.postEvent(queue, func(now time.Duration, member *managercore.Member) { member.HandleControl(now, message) })
	default:
		return fmt.Errorf("a manager member accepts only %v and %v", wire.FrameType_FRAME_TYPE_CONSENSUS, wire.FrameType_FRAME_TYPE_CONTROL)
	}
	return nil
}

// handleDisconnect queues the event behind the peer's last messages, which would otherwise count as signs of life.
func (n *network) handleDisconnect(peer transport.Peer, reason error) {
	s := n.server
	switch {
	case errors.Is(reason, transport.ErrRefused) && security.IsRemovedKeyError(reason):
		s.postEvent(s.events, func(_ time.Duration, member *managercore.Member) { member.GetConsensus().HandleRefusedKey(reason) })
	case peer.TrafficClass != wire.TrafficClass_TRAFFIC_CLASS_DEFAULT || n.mesh.GetLink(peer).GetConn() != nil:
	case peer.Node != 0:
		s.postEvent(s.events, func(now time.Duration, member *managercore.Member) { member.HandleNodeDisconnect(now, peer.Node) })
	default:
		s.postEvent(s.urgentEvents, func(now time.Duration, member *managercore.Member) {
			member.HandleMemberDisconnect(now, peer.Address)
		})
	}
}
