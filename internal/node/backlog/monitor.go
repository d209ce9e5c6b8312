package backlog

import (
	"maps"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/rpc/transport"
)

const (
	sampleInterval = 20 * time.Millisecond
	// The Monitor runs from a request that took minSlowLatency until idleSampleCount samples have had neither that nor a backlog.
	minSlowLatency  = 10 * time.Millisecond
	idleSampleCount = 25
)

// Monitor samples the links of a node while its requests are slow, and costs nothing otherwise. It is goroutine-safe.
type Monitor struct {
	mesh                      *transport.Mesh
	isRunning, hasSlowRequest atomic.Bool
	delays                    atomic.Pointer[Delays]
	isTransient               atomic.Bool
}

// NewMonitor returns a Monitor of the links of mesh.
func NewMonitor(mesh *transport.Mesh) *Monitor { return &Monitor{mesh: mesh} }

// GetDelays returns nil if no link has a delay.
func (m *Monitor) GetDelays() Delays {
	if delays := m.delays.Load(); delays != nil {
		return *delays
	}
	return nil
}

// IsTransientlyCongested reports whether most links are congested, and clients may not have reacted yet. A stall of a
// primary is then no reason to replace it: the reconfiguration would wait in the same queues, and add to them.
func (m *Monitor) IsTransientlyCongested() bool { return m.isTransient.Load() }

// RecordLatency takes the time that a request has spent in the node. It does not block.
func (m *Monitor) RecordLatency(latency time.Duration) {
	if latency < minSlowLatency || m.hasSlowRequest.Load() && m.isRunning.Load() {
		return
	}
	if m.hasSlowRequest.Store(true); !m.isRunning.Swap(true) {
		go m.sampleLinks()
	}
}

func (m *Monitor) sampleLinks() {
	defer m.isRunning.Store(false)
	defer m.delays.Store(nil)
	var congestion episode
	startTime := time.Now()
	meters, updated, delays := map[*transport.Conn]linkMeter{}, map[*transport.Conn]linkMeter{}, Delays{}
	for idleCount := 0; idleCount < idleSampleCount; idleCount++ {
		clear(updated)
		clear(delays)
		for node, conn := range m.mesh.ListNodeConns() {
			meter := meters[conn]
			if delay, isInUse := meter.addSample(time.Since(startTime), conn.ReadOutputState()); isInUse {
				delays[node] = delay
			}
			updated[conn] = meter
		}
		meters, updated = updated, meters
		if delays.addMedian() {
			m.delays.Store(new(maps.Clone(delays)))
		} else {
			m.delays.Store(nil)
		}
		m.isTransient.Store(congestion.addSample(time.Since(startTime), delays[medianKey]))
		if m.hasSlowRequest.Swap(false) || m.isTransient.Load() || delays[medianKey].Backlog != 0 {
			idleCount = 0
		}
		time.Sleep(sampleInterval)
	}
}
