// Package loadmeter measures the signals from which the manager derives a node's primary weight.
package loadmeter

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// minWindowDuration lets heartbeats in quick succession share a report. It is just below their usual interval.
	minWindowDuration = 800 * time.Millisecond
	// Each window keeps this share of the earlier sums. An overloaded node has quiet seconds while its clients back off.
	decay, segmentDecay = 0.7, 0.8
	// minCost is the decayed cost below which a partition is forgotten.
	minCost = float64(time.Microsecond)
	// maxReportedPartitionCount bounds the size of a heartbeat.
	maxReportedPartitionCount = 8
	// minSegmentCount is the decayed count below which a link has no retransmission share.
	minSegmentCount = 40
)

// Segments counts the TCP segments with data that a connection has sent, and those of them that were lost.
type Segments struct{ SentCount, LostCount uint32 }

type link struct {
	last                 Segments
	sentCount, lostCount float64
}

// Meter builds a node's LoadReport. RecordBusyTime is goroutine-safe; the caller serializes the other methods.
type Meter struct {
	// ThreadCount is the number of event loop threads that can run at once.
	ThreadCount int

	// busyMicros and squaredMicros sum the durations of the window's busy periods, and their squares.
	busyMicros, squaredMicros atomic.Int64

	windowStart time.Duration
	// These are decayed sums of nanoseconds, and for squaredTime of their squares.
	duration, busyTime, squaredTime float64
	costs                           map[id.Partition]float64
	links                           map[id.Node]link
	report                          *wire.LoadReport
}

// RecordBusyTime takes a period in which a thread of the event loop could not poll: a cycle, or the lateness of a
// wake-up. It is elapsed time, so it includes the time for which the thread was throttled, preempted or stolen.
func (m *Meter) RecordBusyTime(duration time.Duration) {
	micros := min(duration, time.Second).Microseconds()
	m.busyMicros.Add(micros)
	m.squaredMicros.Add(micros * micros)
}

// RecordBacklog follows RecordBusyTime if the requests of that time have also waited for delay in their sockets. It is
// goroutine-safe.
func (m *Meter) RecordBacklog(duration, delay time.Duration) {
	m.squaredMicros.Add(2 * min(duration, time.Second).Microseconds() * min(delay, time.Second).Microseconds())
}

// AddCost takes the estimated processor time of requests that the primary of partition has received.
func (m *Meter) AddCost(partition id.Partition, cost time.Duration) {
	if m.costs == nil {
		m.costs = map[id.Partition]float64{}
	}
	m.costs[partition] += float64(cost)
}

// GetReport returns the immutable summary of the last seconds. segments has the connection to each peer.
func (m *Meter) GetReport(now time.Duration, segments map[id.Node]Segments) *wire.LoadReport {
	elapsed := now - m.windowStart
	if elapsed < minWindowDuration {
		return m.report
	}
	m.windowStart = now
	m.duration = m.duration*decay + float64(elapsed)
	m.busyTime = m.busyTime*decay + float64(m.busyMicros.Swap(0))*1e3
	m.squaredTime = m.squaredTime*decay + float64(m.squaredMicros.Swap(0))*1e6
	threadTime := m.duration * float64(m.ThreadCount)
	m.report = &wire.LoadReport{
		BusyShare: float32(min(m.busyTime/threadTime, 1)),
		// A message arrives in a period with a probability proportional to its duration, and waits for half of it.
		QueueDelay:          int64(m.squaredTime / 2 / threadTime),
		RetransmissionShare: float32(m.measureRetransmissions(segments)),
	}
	m.reportCosts()
	return m.report
}

// measureRetransmissions returns the lower median of the links, so that one lossy peer does not count.
func (m *Meter) measureRetransmissions(connections map[id.Node]Segments) float64 {
	var shares []float64
	links := map[id.Node]link{}
	for node, segments := range connections {
		l, isKnown := m.links[node]
		// The counters wrap around, and restart with a new connection. LostCount falls if a retransmission was needless.
		if sentCount := int32(segments.SentCount - l.last.SentCount); isKnown && sentCount >= 0 {
			l.sentCount = l.sentCount*segmentDecay + float64(sentCount)
			l.lostCount = l.lostCount*segmentDecay + float64(int32(segments.LostCount-l.last.LostCount))
		}
		l.last = segments
		links[node] = l
		if l.sentCount >= minSegmentCount {
			shares = append(shares, max(l.lostCount, 0)/l.sentCount)
		}
	}
	m.links = links
	if len(shares) == 0 {
		return 0
	}
	slices.Sort(shares)
	return shares[(len(shares)-1)/2]
}

func (m *Meter) reportCosts() {
	var costliest []*wire.PartitionCost
	for partition, cost := range m.costs {
		cores := float32(cost / m.duration)
		m.report.Cost += cores
		if count := len(costliest); count < maxReportedPartitionCount || cores > costliest[count-1].Cost {
			costliest = append(costliest[:min(count, maxReportedPartitionCount-1)],
				&wire.PartitionCost{Partition: uint64(partition), Cost: cores})
			slices.SortFunc(costliest, func(a, b *wire.PartitionCost) int { return cmp.Compare(b.Cost, a.Cost) })
		}
		if m.costs[partition] = cost * decay; cost < minCost {
			delete(m.costs, partition)
		}
	}
	m.report.CostliestPartitions = costliest
}

// ForgetPartition follows the end of the partition's primary on this node.
func (m *Meter) ForgetPartition(partition id.Partition) { delete(m.costs, partition) }
