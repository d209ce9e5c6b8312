package transport

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// maxPolledReads is the number of full buffers after which a connection returns to its own goroutine.
const maxPolledReads = 4

// Poller reads many connections in one goroutine, at the times that its owner chooses.
//
// A packet for a connection's own goroutine wakes a thread, which costs the sender and the receiver more than the
// request does. While a Poller is started, connections with light traffic join it after their next read, and their
// packets wake nothing. A connection leaves for anything that has to wait. journal/batch-loop.md has the measurements.
type Poller struct {
	groups          []*pollGroup
	connectionCount atomic.Int64
	nextKey         atomic.Int32
	// stopped is nil or a channel that Stop closes.
	stopped atomic.Pointer[chan struct{}]
}

// pollGroup holds the connections of one polling goroutine.
type pollGroup struct {
	sockets *socketSet
	mutex   sync.Mutex
	members map[int32]*pollMember
}

// pollMember is a connection whose goroutine has lent its reader to a pollGroup.
type pollMember struct {
	// mutex is held during a read. reader is nil once it has been returned.
	mutex    sync.Mutex
	reader   *reader
	err      error
	returned chan struct{}
}

// NewPoller returns a stopped Poller for groupCount goroutines. It returns errors.ErrUnsupported except on Linux.
func NewPoller(groupCount int) (*Poller, error) {
	p := &Poller{}
	for range groupCount {
		sockets, err := newSocketSet()
		if err != nil {
			p.Close()
			return nil, err
		}
		p.groups = append(p.groups, &pollGroup{sockets: sockets, members: map[int32]*pollMember{}})
	}
	return p, nil
}

// Close frees the Poller after all of its connections have closed.
func (p *Poller) Close() {
	for _, group := range p.groups {
		group.sockets.closeSet()
	}
}

// CountConnections returns the number of open connections that could join.
func (p *Poller) CountConnections() int { return int(p.connectionCount.Load()) }

// Start lets connections join. Until Stop, the caller must call ReadReady regularly for each group.
func (p *Poller) Start() { p.stopped.CompareAndSwap(nil, new(make(chan struct{}))) }

// Stop returns all connections to their goroutines. It does not wait for a ReadReady whose handler blocks.
func (p *Poller) Stop() {
	if stopped := p.stopped.Swap(nil); stopped != nil {
		close(*stopped)
	}
}

// ReadReady runs the handlers of a group's connections that have input, and sets hasProgressed after each. Calls for
// one group must not be concurrent.
func (p *Poller) ReadReady(groupIndex int, hasProgressed *atomic.Bool) {
	group := p.groups[groupIndex]
	group.sockets.visitReady(func(key int32) {
		group.mutex.Lock()
		member := group.members[key]
		group.mutex.Unlock()
		if member != nil {
			member.readInput()
			hasProgressed.Store(true)
		}
	})
}

func (m *pollMember) readInput() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.reader == nil {
		return
	}
	for range maxPolledReads {
		m.err = m.reader.readBatch()
		if errors.Is(m.err, syscall.EAGAIN) || m.err == nil && m.reader.isDrained {
			m.err = nil
			return
		}
		if m.err != nil || m.reader.largeFrameLength != 0 {
			break
		}
	}
	m.reader = nil
	close(m.returned)
}

// lendReader lets a started Poller read the connection, until the connection needs its own goroutine again.
func (p *Poller) lendReader(r *reader) error {
	stopped := p.stopped.Load()
	if stopped == nil {
		return nil
	}
	if r.pollKey == 0 {
		r.pollKey = p.nextKey.Add(1)
	}
	group := p.groups[uint32(r.pollKey)%uint32(len(p.groups))]
	socket := r.conn.socket.direct
	if !socket.detachSocket(group.sockets, r.pollKey) {
		return nil
	}
	member := &pollMember{reader: r, returned: make(chan struct{})}
	var idleTimeout <-chan time.Time
	if !r.idleDeadline.IsZero() {
		idleTimeout = time.After(time.Until(r.idleDeadline))
	}
	group.mutex.Lock()
	group.members[r.pollKey] = member
	group.mutex.Unlock()
	select {
	case <-member.returned:
	case <-*stopped:
	case <-r.conn.Done():
	case <-idleTimeout:
	}
	group.mutex.Lock()
	delete(group.members, r.pollKey)
	group.mutex.Unlock()
	member.mutex.Lock()
	defer member.mutex.Unlock()
	member.reader = nil
	if member.err != nil {
		return member.err
	}
	if err := socket.attachSocket(group.sockets); err != nil {
		return err
	}
	return socket.SetReadDeadline(r.idleDeadline)
}
