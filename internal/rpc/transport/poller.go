package transport

import (
	"errors"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/dilworth-freight/keelson/internal/base/cpucache"
)

// maxPolledReads is the number of full buffers after which a connection waits for its next turn.
const maxPolledReads = 4

// Poller tells an event loop which connections have input, so that no goroutine wakes for a message.
//
// A connection joins after its first read: its goroutine lends the reader and sleeps. It leaves for anything that has
// to wait, such as a large frame. Without epoll no connection joins, and a Poller only waits for Wake.
// journal/event-loop.md has the measurements.
//
// The connections are divided evenly among groups, each with an epoll instance, so that threads that poll different
// groups share no lock.
type Poller struct {
	sockets *socketSet
	groups  []sourceGroup

	// mutex guards peers and the changes of the groups.
	mutex sync.Mutex
	// peers holds the urgent connections. Its elements are never overwritten, so a copy of the slice needs no mutex.
	peers   []*Source
	nextKey int32
}

type sourceGroup struct {
	// mutex guards sources against a poll.
	mutex   sync.Mutex
	sources map[int32]*Source
	// urgentCount is the number of urgent sources.
	urgentCount int
	_           cpu.CacheLinePad
}

// Source is a connection or another descriptor of a Poller.
type Source struct {
	// eventCount is not 0 from the time at which a poll returns the Source until its input is handled.
	eventCount atomic.Int32
	// hasEnded is true once the remote has closed the connection. A short read then does not prove that nothing is left.
	hasEnded atomic.Bool
	isUrgent bool
	group    int
	// handle is set for a descriptor that is not a connection.
	handle func()
	state  connectionState

	// mutex is held during a read. reader is nil once it has been returned.
	mutex    sync.Mutex
	reader   *reader
	err      error
	returned chan struct{}
}

// NewPoller returns a Poller with groupCount groups and no connections. Its owner must poll for as long as any
// connection is open.
func NewPoller(groupCount int) (*Poller, error) {
	sockets, err := newSocketSet(groupCount)
	p := &Poller{sockets: sockets, groups: make([]sourceGroup, groupCount)}
	for index := range p.groups {
		p.groups[index].sources = map[int32]*Source{}
	}
	return p, err
}

// Close frees the Poller after all of its connections have closed and all calls have returned.
func (p *Poller) Close() { p.sockets.closeSet() }

// AddDescriptor makes descriptor, such as an eventfd, an urgent Source. handle runs after each time that descriptor is
// signalled, and its calls do not overlap. The readiness is edge-triggered, so an eventfd need not be read.
func (p *Poller) AddDescriptor(descriptor int, handle func()) error {
	return p.sockets.addSocket(descriptor, p.addSource(&Source{handle: handle, isUrgent: true}))
}

// addSource puts source into the group with the fewest of its kind. An urgent one has the traffic of many clients.
func (p *Poller) addSource(source *Source) socketKey {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	countSources := func(group *sourceGroup) int {
		if source.isUrgent {
			return group.urgentCount
		}
		return len(group.sources)
	}
	for index := range p.groups {
		if countSources(&p.groups[index]) < countSources(&p.groups[source.group]) {
			source.group = index
		}
	}
	group := &p.groups[source.group]
	group.mutex.Lock()
	defer group.mutex.Unlock()
	for p.nextKey++; p.nextKey == wakeKey || group.sources[p.nextKey] != nil; {
		p.nextKey++
	}
	group.sources[p.nextKey] = source
	if source.isUrgent {
		group.urgentCount++
		if source.handle == nil {
			p.peers = append(p.peers, source)
		}
	}
	return socketKey{source.group, p.nextKey}
}

func (p *Poller) removeSource(source *Source, key socketKey) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	group := &p.groups[key.group]
	group.mutex.Lock()
	defer group.mutex.Unlock()
	delete(group.sources, key.number)
	if source.isUrgent {
		group.urgentCount--
		p.peers = slices.DeleteFunc(slices.Clone(p.peers), func(peer *Source) bool { return peer == source })
	}
}

// Poll appends the sources with new input to ready. The caller must pass each to HandleInputs until it is finished.
// If there is none, Poll waits for up to timeout, a signal or Wake. The goroutine keeps its processor, so timeout must
// be a few milliseconds at most. Calls may be concurrent, but only one may wait.
func (p *Poller) Poll(ready []*Source, timeout time.Duration) []*Source {
	if len(p.groups) == 1 {
		return p.pollGroup(ready, 0, timeout)
	}
	for groups := p.sockets.waitForGroups(timeout); groups != 0; groups &= groups - 1 {
		ready = p.pollGroup(ready, bits.TrailingZeros64(groups), 0)
	}
	return ready
}

// PollGroup is Poll for one group, without a wait.
func (p *Poller) PollGroup(ready []*Source, index int) []*Source { return p.pollGroup(ready, index, 0) }

func (p *Poller) pollGroup(ready []*Source, index int, timeout time.Duration) []*Source {
	group := &p.groups[index]
	p.sockets.pollEvents(index, timeout, func(events []socketEvent) {
		group.mutex.Lock()
		defer group.mutex.Unlock()
		for _, event := range events {
			source := group.sources[event.number]
			if source != nil && event.hasEnded {
				source.hasEnded.Store(true)
			}
			if source != nil && source.eventCount.Add(1) == 1 {
				ready = append(ready, source)
			}
		}
	})
	return ready
}

// ReleaseInput must be called several times a second. The last input of a peer stays in its socket until more arrives,
// and in a very small receive buffer it could keep that from happening.
func (p *Poller) ReleaseInput() {
	p.mutex.Lock()
	peers := p.peers
	p.mutex.Unlock()
	for _, source := range peers {
		if source.mutex.TryLock() {
			if source.reader != nil {
				source.reader.conn.socket.direct.releaseInput()
			}
			source.mutex.Unlock()
		}
	}
}

// Park waits in the scheduler for input, Wake or deadline, unless that is zero. It must not overlap with another wait.
func (p *Poller) Park(deadline time.Time) { p.sockets.parkUntil(deadline) }

// LeaveScheduler undoes a lasting effect of Park: until this call, input also wakes a thread of the runtime. It must not
// overlap with Park.
func (p *Poller) LeaveScheduler() { p.sockets.setGate(false) }

// Wake ends the present or the next wait.
func (p *Poller) Wake() { p.sockets.wakeWaiter() }

// IsUrgent reports whether the source is anything but the connection of a client or a worker.
func (s *Source) IsUrgent() bool { return s.isUrgent }

// GetGroup returns the index of the source's group.
func (s *Source) GetGroup() int { return s.group }

// HandleInputs passes a bounded amount of the input of each of sources to its handler. It appends those that may have
// more to unfinished. delay is the time since the poll that has returned them.
func HandleInputs(sources, unfinished []*Source, delay time.Duration) []*Source {
	for _, source := range sources {
		source.state.prefetchState()
	}
	for _, source := range sources {
		if source.handleInput(delay) {
			unfinished = append(unfinished, source)
		}
	}
	return unfinished
}

// connectionState points to what a read needs, or to nothing for a descriptor. With hundreds of connections, that has left
// the processor's cache since the last read, and each part would be a cache miss that depends on the previous one.
type connectionState struct {
	reader *reader
	conn   *Conn
	socket *socket
	direct *directConn
}

func (s *connectionState) prefetchState() {
	if s.reader != nil {
		cpucache.PrefetchValue(s.reader)
		cpucache.PrefetchValue(s.conn)
		cpucache.PrefetchValue(s.socket)
		cpucache.PrefetchValue(s.direct)
	}
}

func (s *Source) handleInput(delay time.Duration) (hasMore bool) {
	eventCount := s.eventCount.Load()
	if s.handle != nil {
		s.handle()
	} else if s.readInput(delay) {
		return true
	}
	return s.eventCount.Add(-eventCount) != 0
}

func (s *Source) readInput(delay time.Duration) (hasMore bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.reader == nil {
		return false
	}
	s.reader.conn.inputDelay = delay
	scratch := readScratchPool.Get().(*readScratch)
	defer readScratchPool.Put(scratch)
	for range maxPolledReads {
		err := s.reader.readBatchInto(scratch)
		switch {
		case errors.Is(err, syscall.EAGAIN):
			return false
		case err != nil || s.reader.largeFrameLength != 0:
			s.err = err
			s.reader = nil
			close(s.returned)
			return false
		case s.reader.isDrained && !s.hasEnded.Load():
			return false
		}
	}
	return true
}

// lendReader lets the Poller read the connection, until the connection needs its own goroutine again.
func (p *Poller) lendReader(r *reader) error {
	socket := r.conn.socket.direct
	r.frames = nil // Polled reads use those of readScratch.
	source := &Source{reader: r, returned: make(chan struct{}), isUrgent: IsPeerRole(r.conn.remote.Role)}
	source.state = connectionState{r, r.conn, r.conn.socket, socket}
	var idleTimeout <-chan time.Time
	if !r.idleDeadline.IsZero() {
		idleTimeout = time.After(time.Until(r.idleDeadline))
	}
	source.mutex.Lock()
	key := p.addSource(source)
	isDetached := socket.detachSocket(p.sockets, key, source.isUrgent)
	if !isDetached {
		source.reader = nil
	}
	source.mutex.Unlock()
	if isDetached {
		select {
		case <-source.returned:
		case <-r.conn.Done():
		case <-idleTimeout:
		}
	}
	p.removeSource(source, key)
	source.mutex.Lock()
	defer source.mutex.Unlock()
	source.reader, r.conn.inputDelay = nil, 0
	if source.err != nil || !isDetached {
		return source.err
	}
	if err := socket.attachSocket(p.sockets, key); err != nil {
		return err
	}
	return socket.SetReadDeadline(r.idleDeadline)
}

// wakeKey is the number of no Source.
const wakeKey = 0

// socketKey identifies a descriptor of a socketSet.
type socketKey struct {
	group  int
	number int32
}

// socketEvent reports that the descriptor with the key's number has new input.
type socketEvent struct {
	number   int32
	hasEnded bool
}
