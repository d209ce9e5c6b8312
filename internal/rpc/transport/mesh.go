package transport

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// After a failed dial a link drops frames for a delay that doubles between these bounds.
	minRedialDelay = 5 * time.Millisecond
	maxRedialDelay = 100 * time.Millisecond
	// dialQueueBytes bounds the frames that wait for a dial.
	dialQueueBytes = 4 << 20
	// Two connections of one link that complete within this time result from both ends dialling at once.
	simultaneousDialWindow = time.Second
)

// Peer identifies the remote end of a Link: by node ID or, if its Hello has none, by address.
type Peer struct {
	// Node is 0 if Address is set.
	Node         id.Node
	Address      string
	TrafficClass wire.TrafficClass
}

// MeshConfig configures a Mesh. The callbacks run concurrently for different connections, OnFrames and OnDisconnect
// without any lock of the Mesh.
type MeshConfig struct {
	Config
	// Resolve returns the address of a node, or "" if it is unknown.
	Resolve func(node id.Node) string
	// IsSuperseded, which may be nil, reports whether remote is not the registered process of its node. Like Resolve, it
	// must not block or call the Mesh. SelectConnections follows each change of its results.
	IsSuperseded func(remote *wire.Hello) bool
	// OnFrames receives each batch of frames, as in Conn.ReadFrames.
	OnFrames func(conn *Conn, frames []Frame)
	// OnDisconnect, which may be nil, runs when a connection closes or a dial fails. Frames may have been lost.
	OnDisconnect func(peer Peer, reason error)
}

// Mesh maintains one bidirectional connection per peer and traffic class, dialled on demand.
type Mesh struct {
	callbacks MeshConfig
	config    *Config
	lifetime  context.Context // It ends the dials and connections that the Mesh owns.
	cancel    context.CancelFunc

	minWireVersion atomic.Uint32

	// mutex guards only memory, so a shard may take it.
	mutex    sync.Mutex
	links    map[Peer]*Link
	diallers sync.WaitGroup
}

// NewMesh returns a Mesh without connections.
func NewMesh(config MeshConfig) *Mesh {
	lifetime, cancel := context.WithCancel(context.Background())
	return &Mesh{callbacks: config, config: config.applyDefaults(), lifetime: lifetime, cancel: cancel, links: map[Peer]*Link{}}
}

// GetNodeLink returns the link to a node. Callers may keep it for the lifetime of the Mesh.
func (m *Mesh) GetNodeLink(node id.Node, trafficClass wire.TrafficClass) *Link {
	return m.GetLink(Peer{Node: node, TrafficClass: trafficClass})
}

// GetAddressLink returns the link to the peer at address, on the default traffic class.
func (m *Mesh) GetAddressLink(address string) *Link { return m.GetLink(Peer{Address: address}) }

// GetLink returns the link to peer.
func (m *Mesh) GetLink(peer Peer) *Link {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.links[peer] == nil {
		m.links[peer] = &Link{mesh: m, peer: peer}
	}
	return m.links[peer]
}

// Serve adopts an accepted connection from a node or a manager member, and reads it until it closes.
func (m *Mesh) Serve(conn *Conn) {
	peer := Peer{Address: conn.remote.Address, TrafficClass: conn.remote.TrafficClass}
	if conn.remote.NodeId != 0 {
		peer = Peer{Node: id.Node(conn.remote.NodeId), TrafficClass: conn.remote.TrafficClass}
	}
	m.GetLink(peer).serveConnection(conn, false)
}

// RequireWireVersion closes the connections of peers that do not support version. The handshake refuses new ones, but
// a process that was paused during an upgrade still has its old ones.
func (m *Mesh) RequireWireVersion(version uint32) {
	m.minWireVersion.Store(version)
	m.visitLinks(func(link *Link) {
		for _, conn := range link.connections {
			m.closeIfOutdated(conn)
		}
	})
}

// SelectConnections applies MeshConfig.IsSuperseded to the open connections.
func (m *Mesh) SelectConnections() { m.visitLinks((*Link).selectConnections) }

// visitLinks calls visit under each link's mutex.
func (m *Mesh) visitLinks(visit func(link *Link)) {
	m.mutex.Lock()
	links := slices.Collect(maps.Values(m.links))
	m.mutex.Unlock()
	for _, link := range links {
		link.mutex.Lock()
		visit(link)
		link.mutex.Unlock()
	}
}

func (m *Mesh) closeIfOutdated(conn *Conn) {
	if required := m.minWireVersion.Load(); conn.version < required {
		conn.CloseWithError(fmt.Errorf("%w: the peer has wire version %d, and the cluster needs %d", ErrRefused, conn.version, required))
	}
}

// Close closes all connections, and waits for the goroutines of the dialled ones.
func (m *Mesh) Close() {
	m.mutex.Lock()
	m.cancel()
	m.mutex.Unlock()
	m.diallers.Wait()
}

// startDialler returns false if the Mesh is closed.
func (m *Mesh) startDialler(run func()) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lifetime.Err() != nil {
		return false
	}
	m.diallers.Go(run)
	return true
}

// Link sends frames to one peer. Its methods are goroutine-safe and never block.
type Link struct {
	mesh *Mesh
	peer Peer
	// current is the connection for sending, and superseded the newest one of a superseded process. Each may be nil, and
	// changes under mutex.
	current, superseded atomic.Pointer[Conn]

	mutex sync.Mutex
	// connections lists all open connections. Each is read until it closes, so that a duplicate loses no frame.
	connections []*Conn
	connectTime time.Time
	dialling    bool
	dialQueue   sendQueue
	redialTime  time.Time
	redialDelay time.Duration
}

// GetConn returns the link's current connection, or nil.
func (l *Link) GetConn() *Conn { return l.current.Load() }

// Enqueue queues a frame, and starts a dial if there is no connection. It returns false if it dropped the frame
// because the queue is full or the last dial has just failed.
func (l *Link) Enqueue(frameType wire.FrameType, message Message) bool {
	if conn := l.current.Load(); conn != nil {
		accepted := conn.Enqueue(frameType, message)
		if l.current.Load() != conn {
			go conn.Flush() // The caller's Flush goes to the connection that has just replaced this one.
		}
		return accepted
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if conn := l.current.Load(); conn != nil {
		return conn.Enqueue(frameType, message)
	}
	payloadBytes := message.SizeVT()
	return l.startDial() && payloadBytes <= MaxPeerFrameBytes && l.dialQueue.appendFrame(frameType, message, payloadBytes, dialQueueBytes, time.Time{})
}

// startDial reports whether a dial is running. It requires the mutex.
func (l *Link) startDial() bool {
	if !l.dialling && !time.Now().Before(l.redialTime) {
		hadSuperseded := l.superseded.Load() != nil
		l.dialling = l.mesh.startDialler(func() { l.runDialler(hadSuperseded) })
	}
	return l.dialling
}

// Flush is Conn.Flush. Frames that wait for a dial are flushed when it completes.
func (l *Link) Flush() {
	if conn := l.current.Load(); conn != nil {
		conn.Flush()
	}
}

// Send is Enqueue followed by Flush.
func (l *Link) Send(frameType wire.FrameType, message Message) bool {
	accepted := l.Enqueue(frameType, message)
	l.Flush()
	return accepted
}

// SendIncludingSuperseded is Send for a frame that a superseded process gets too: a node that has moved needs responses
// before its new address is registered.
func (l *Link) SendIncludingSuperseded(frameType wire.FrameType, message Message) {
	if superseded := l.superseded.Load(); superseded != nil {
		superseded.Send(frameType, message)
	}
	l.Send(frameType, message)
}

// runDialler takes whether the link had a superseded connection at the start of the dial.
func (l *Link) runDialler(hadSuperseded bool) {
	conn, err := l.dialPeer()
	if err == nil {
		l.serveConnection(conn, true)
		return
	}
	l.mutex.Lock()
	l.dialling = false
	l.dialQueue.chunks = l.dialQueue.releaseChunks(l.dialQueue.chunks)
	l.redialDelay = min(max(2*l.redialDelay, minRedialDelay), maxRedialDelay)
	l.redialTime = time.Now().Add(l.redialDelay)
	l.mutex.Unlock()
	// A node that has moved is not down because its previous address refuses the dial, even if the new one is registered by now.
	if !hadSuperseded && l.superseded.Load() == nil {
		l.reportDisconnect(err)
	}
}

func (l *Link) dialPeer() (*Conn, error) {
	address := l.peer.Address
	if l.peer.Node != 0 && l.mesh.callbacks.Resolve != nil {
		address = l.mesh.callbacks.Resolve(l.peer.Node)
	}
	if address == "" {
		return nil, fmt.Errorf("address of node %016x is unknown", uint64(l.peer.Node))
	}
	local := makeLocalHello(l.mesh.config)
	local.TrafficClass = l.peer.TrafficClass
	conn, err := dialWithHello(l.mesh.lifetime, address, l.mesh.config, local)
	if err != nil {
		return nil, err
	}
	if l.peer.Node != 0 && id.Node(conn.remote.NodeId) != l.peer.Node {
		conn.Close()
		return nil, fmt.Errorf("address %s belongs to node %016x, expected %016x", address, conn.remote.NodeId, uint64(l.peer.Node))
	}
	if l.isSuperseded(conn) {
		conn.Close()
		return nil, fmt.Errorf("the process at %s advertises %s, which is not the address of node %016x", address, conn.remote.Address, uint64(l.peer.Node))
	}
	return conn, nil
}

// isSuperseded exempts the address that a dial would reach, which can be newer than the registered one.
func (l *Link) isSuperseded(conn *Conn) bool {
	callbacks := &l.mesh.callbacks
	return l.peer.Node != 0 && callbacks.IsSuperseded != nil && callbacks.IsSuperseded(conn.remote) &&
		conn.remote.Address != callbacks.Resolve(l.peer.Node)
}

func (l *Link) serveConnection(conn *Conn, dialled bool) {
	defer context.AfterFunc(l.mesh.lifetime, conn.Close)()
	l.addConnection(conn, dialled)
	conn.Flush()
	reason := conn.ReadFrames(func(frames []Frame) { l.mesh.callbacks.OnFrames(conn, frames) })
	l.removeConnection(conn)
	if !l.isSuperseded(conn) || l.current.Load() == nil {
		l.reportDisconnect(reason)
	}
}

// addConnection prefers the newest connection, because a remote dials only when it has none: the older one is then
// half-open. After a simultaneous dial both ends prefer the one that the lower address dialled, so that requests and
// responses share TCP segments.
func (l *Link) addConnection(conn *Conn, dialled bool) {
	isPreferredDirection := dialled == (l.mesh.config.Hello().Address < conn.remote.Address)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if dialled {
		l.dialling = false
	}
	l.mesh.closeIfOutdated(conn)
	l.connections = append(l.connections, conn)
	if l.isSuperseded(conn) {
		l.superseded.Store(conn)
		return
	}
	l.redialDelay = 0
	l.redialTime = time.Time{}
	if l.current.Load() == nil || isPreferredDirection || time.Since(l.connectTime) > simultaneousDialWindow {
		conn.prependQueue(&l.dialQueue)
		l.connectTime = time.Now()
		if previous := l.current.Swap(conn); previous != nil {
			previous.Flush()
		}
	}
}

func (l *Link) removeConnection(conn *Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections = slices.DeleteFunc(l.connections, func(other *Conn) bool { return other == conn })
	l.selectConnections()
}

// selectConnections keeps the current connection while it is open and not superseded. It requires the mutex.
func (l *Link) selectConnections() {
	previous := l.current.Load()
	var current, superseded *Conn
	for _, conn := range l.connections {
		if l.isSuperseded(conn) {
			superseded = conn
		} else if current == nil || current != previous {
			current = conn
		}
	}
	l.superseded.Store(superseded)
	l.current.Store(current)
}

func (l *Link) reportDisconnect(reason error) {
	if onDisconnect := l.mesh.callbacks.OnDisconnect; onDisconnect != nil && l.mesh.lifetime.Err() == nil {
		onDisconnect(l.peer, reason)
	}
}
