package retry

import (
	"math"
	"time"
)

// journal/saturated-links.md has the measurements behind these values.
const (
	// queueTarget is the time that a call may wait in the queues of the network, in both directions together. Half of the
	// path's base delay is added.
	queueTarget = 25 * time.Millisecond
	// The limit stays between these bounds. Below 1, the connection pauses after each response.
	minWindowLimit, maxWindowLimit = 1.0 / 8, 16384
	maxWindowPause                 = 500 * time.Millisecond
	// minLargeCallLimit applies after a large call, whose delay can be its own transmission.
	minLargeCallLimit = 2
	// minCutLimit is the lowest limit from which the first cut starts, so that one lost packet hardly limits a connection.
	minCutLimit = 4
	// reconnectLimit bounds the burst of the calls that have waited for a new connection.
	reconnectLimit = 256
	// A round above the target multiplies the limit by minCutFactor to maxCutFactor.
	minCutFactor, maxCutFactor = 0.5, 0.8
	// A round below the target adds limitIncrement, which equalizes the connections, and up to maxGrowth of the limit.
	limitIncrement, maxGrowth = 0.05, 0.5
	// maxCutCount consecutive cuts would have emptied any queue of the client's making, so the path itself is slower.
	maxCutCount = 8
)

// Window limits the calls in flight on one connection, so that an overload queues in the clients and not in the network.
// A node cannot shed that queue, and it would delay replication and heartbeats too.
//
// The signal is a call's round-trip time minus its time in the node, so slow disks, handlers and quotas do not lower
// the limit. The first response to a call that began in a round ends that round. It is not goroutine-safe.
type Window struct {
	limit float64
	// baseDelay is the path's delay without a queue.
	baseDelay  time.Duration
	roundStart time.Duration
	// resumeTime ends the pause of a limit below 1.
	resumeTime time.Duration
	// cutCount consecutive rounds were above the target, the fastest with minCutDelay.
	cutCount    int
	minCutDelay time.Duration
}

// RoundSample describes the response that ends a round.
type RoundSample struct {
	// NetworkDelay is the round-trip time minus the time in the node.
	NetworkDelay time.Duration
	// InFlightCount includes the answered call.
	InFlightCount int
	// IsLarge is true if the request or the response has many packets.
	IsLarge bool
}

// MakeWindow returns the Window of a first connection, which limits nothing until it has measured a queue.
func MakeWindow() Window { return Window{limit: maxWindowLimit, baseDelay: math.MaxInt64} }

// MakeSuccessor returns the Window of the connection that replaces this one's.
func (w *Window) MakeSuccessor() Window {
	return Window{limit: min(w.limit, reconnectLimit), baseDelay: w.baseDelay}
}

// HasRoom reports whether another call may start.
func (w *Window) HasRoom(now time.Duration, inFlightCount int) bool {
	return float64(inFlightCount) < w.limit && (w.limit >= 1 || now >= w.resumeTime)
}

// EndsRound reports whether the response to a call with startTime ends the round.
func (w *Window) EndsRound(startTime time.Duration) bool { return startTime >= w.roundStart }

// EndRound adjusts the limit.
func (w *Window) EndRound(now time.Duration, sample RoundSample) {
	w.baseDelay = min(w.baseDelay, sample.NetworkDelay)
	load := float64(sample.NetworkDelay-w.baseDelay) / float64(queueTarget+w.baseDelay/2)
	if load <= 1 {
		w.raiseLimit(load)
	} else {
		w.cutLimit(load, sample)
	}
	w.roundStart = now
	w.resumeTime = now + min(time.Duration(float64(sample.NetworkDelay)*(1/w.limit-1)), maxWindowPause)
}

// EndUnmeasuredRound is EndRound for a response that does not state its time in the node, as those of release 0.4.0.
func (w *Window) EndUnmeasuredRound(now time.Duration) {
	w.raiseLimit(0)
	w.roundStart, w.resumeTime = now, now
}

func (w *Window) raiseLimit(load float64) {
	w.cutCount = 0
	w.limit = min(w.limit*(1+maxGrowth*(1-load))+limitIncrement, maxWindowLimit)
}

func (w *Window) cutLimit(load float64, sample RoundSample) {
	floor := minWindowLimit
	if sample.IsLarge {
		floor = min(w.limit, minLargeCallLimit)
	}
	used := min(w.limit, float64(max(sample.InFlightCount, minCutLimit)))
	w.limit = max(used*min(max(1/math.Sqrt(load), minCutFactor), maxCutFactor), floor)
	if w.cutCount == 0 || sample.NetworkDelay < w.minCutDelay {
		w.minCutDelay = sample.NetworkDelay
	}
	if w.cutCount++; w.cutCount == maxCutCount {
		w.baseDelay, w.cutCount = w.minCutDelay, 0
	}
}
