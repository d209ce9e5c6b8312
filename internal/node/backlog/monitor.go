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
	startTime := time.Now()
	meters, updated, delays := map[*transport.Conn]linkMeter{}, map[*transport.Conn]linkMeter{}, Delays{}
	for idleCount := 0; idleCount < idleSampleCount; idleCount++ {
		clear(updated)
		clear(delays)
		wasCongested := false
		for node, conn := range m.mesh.ListNodeConns() {
			meter := meters[conn]
			if delay, isInUse := meter.addSample(time.Since(startTime), conn.ReadOutputState()); isInUse {
				delays[node] = delay
			} else if delay.WasCongested {
				delay.Backlog = delay.LiveBacklog
				delays[node] = delay
			}
			wasCongested = wasCongested || delays[node].WasCongested
			updated[conn] = meter
		}
		meters, updated = updated, meters
		if delays.addMedian() {
			m.delays.Store(new(maps.Clone(delays)))
		} else {
			m.delays.Store(nil)
		}
		if m.hasSlowRequest.Swap(false) || wasCongested || delays[medianKey].Backlog != 0 {
			idleCount = 0
		}
		time.Sleep(sampleInterval)
	}
}
