package client

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/retry"
)

// One timer for the process replaces a timer and a select for each call. Its period bounds how late a call notices that
// its context has ended. Timeouts count ticks, so a pause of this process does not look like a silent node.
const (
	tickInterval = 20 * time.Millisecond
	silenceTicks = uint64(retry.SilenceTimeout / tickInterval)
	slowTicks    = uint64(retry.SlowTimeout / tickInterval)
	// pingTicks is the period of pings on a silent connection with pending calls. They make TCP detect a half-open one.
	pingTicks = uint64(400 * time.Millisecond / tickInterval)
	// unresponsiveTicks is the silence after which a call that any node can serve moves to another node.
	unresponsiveTicks = 2 * pingTicks
	// idleTicks is how long a connection without calls stays monitored, so that light traffic rarely takes the
	// monitor's lock.
	idleTicks = uint64(time.Second / tickInterval)
)

// callMonitor checks the connections with recent calls once per tick. Its timer runs only while there are any.
type callMonitor struct {
	mutex   sync.Mutex
	running bool
	added   []*connection
	// watched belongs to runTick.
	watched []*connection
}

// monitor serves all clients, because a process may have hundreds of them, each with few calls on many connections.
var monitor callMonitor

func (m *callMonitor) watchConnection(watched *connection) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.added = append(m.added, watched)
	if !m.running {
		m.running = true
		time.AfterFunc(tickInterval, m.runTick)
	}
}

func (m *callMonitor) runTick() {
	// Responses that have arrived are delivered first, so that a lack of CPU time does not look like a silent node.
	runtime.Gosched()
	m.mutex.Lock()
	watched := append(m.watched, m.added...)
	m.added = nil
	m.mutex.Unlock()
	watched = slices.DeleteFunc(watched, func(c *connection) bool { return !c.checkPendingCalls() })
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.watched = watched
	m.running = len(watched)+len(m.added) != 0
	if m.running {
		time.AfterFunc(tickInterval, m.runTick)
	}
}
