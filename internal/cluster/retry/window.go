package retry

import "time"

// journal/overload-signals.md has the measurements behind these values.
const (
	// A primary is congested if it reports more than backlogTarget or lossTargetPercent.
	backlogTarget     = 20 * time.Millisecond
	lossTargetPercent = 20
	// The connection's own path is congested if its queues hold a call for half of its timeout, within these bounds.
	// A lower target would take a longer path or a pause for a queue.
	minQueueDelay, maxQueueDelay = 100 * time.Millisecond, time.Second
	// congestedQueueDelay replaces it while the primary reports that it was congested, and cuts the limit to at least 1.
	// No delay renews that report.
	congestedQueueDelay = 50 * time.Millisecond
	// The limit stays between these bounds. Below 1, the connection pauses after each response.
	minWindowLimit, maxWindowLimit = 1.0 / 32, 16384
	maxWindowPause                 = 500 * time.Millisecond
	// Only a primary's report cuts the limit below minUnreportedLimit. That of a large call does not, which may have
	// caused it alone.
	minUnreportedLimit = 4.0
	// reconnectLimit bounds the burst of the calls that have waited for a new connection.
	reconnectLimit = 256
	// A congested round multiplies the limit by minCutFactor to maxCutFactor. Below 1, it at most halves it.
	minCutFactor, maxCutFactor = 0.25, 0.8
	// Another round adds limitIncrement, which equalizes the connections, and a part of the limit. That part reaches
	// maxGrowth congestionMemory after the latest cut.
	limitIncrement, maxGrowth = 0.05, 0.5
	congestionMemory          = time.Second
	// Losses that last for lossProbeDuration at minWindowLimit have another cause than the calls. They are then ignored
	// until none has been reported for foreignLossMemory.
	lossProbeDuration, foreignLossMemory = 2 * time.Second, 10 * time.Second
	// congestedLocateInterval separates the locate requests on a congested connection.
	congestedLocateInterval = time.Second
)

// Window limits the calls in flight on one connection, so that an overload queues in the clients and not in the network.
// A node cannot shed that queue, and it would delay replication and heartbeats too.
//
// It follows what TCP tells the primary about its links, because one client's delays do not distinguish a queue from a
// pause or a longer path. The first response to a call that began in a round ends that round. It is not goroutine-safe.
type Window struct {
	limit float64
	// threshold is half of the limit in use before the latest run of cuts. Below it the limit doubles, as in TCP's slow start.
	threshold  float64
	base       baseDelay
	roundStart time.Duration
	// followsCut is true if the round began with a cut.
	followsCut bool
	// resumeTime ends the pause of a limit below 1.
	resumeTime time.Duration
	cutTime    time.Duration
	// congestedUntil is congestionMemory after the expected end of the latest round with a cut or a pause.
	congestedUntil time.Duration
	nextLocateTime time.Duration
	// lossProbeStart is the time of the last sample above minWindowLimit or without losses.
	lossProbeStart, foreignLossUntil time.Duration
}

// RoundSample describes a response.
type RoundSample struct {
	// Timeout is that of the whole operation.
	StartTime, Timeout time.Duration
	// NetworkDelay is the round-trip time minus the time in the node.
	NetworkDelay time.Duration
	// Backlog, LossPercent and WasCongested are those of the wire.Response.
	Backlog      time.Duration
	LossPercent  int
	WasCongested bool
	// InFlightCount includes the answered call.
	InFlightCount int
	// IsLarge is true if the request or the response has many packets.
	IsLarge bool
}

// MakeWindow returns the Window of a first connection, which limits nothing until it meets congestion.
func MakeWindow() Window { return Window{limit: maxWindowLimit, base: makeBaseDelay()} }

// MakeSuccessor returns the Window of the connection that replaces this one's.
func (w *Window) MakeSuccessor() Window {
	return Window{limit: min(w.limit, reconnectLimit), base: w.base}
}

// HasRoom reports whether another call may start.
func (w *Window) HasRoom(now time.Duration, inFlightCount int) bool {
	return float64(inFlightCount) < w.limit && (w.limit >= 1 || now >= w.resumeTime)
}

// IsCongested reports whether the limit has recently been cut. Silence then suggests lost packets, not a failure.
func (w *Window) IsCongested(now time.Duration) bool { return now < w.congestedUntil }

// AdmitLocate reports whether a locate request may be sent. On congested links every slow call starts a search, and
// their requests would displace the calls.
func (w *Window) AdmitLocate(now time.Duration) bool {
	if w.IsCongested(now) && now < w.nextLocateTime {
		return false
	}
	w.nextLocateTime = now + congestedLocateInterval
	return true
}

// NeedsSample reports whether AddSample should follow the response to a call with startTime. The first cut does not wait
// for the end of the round, because a queue grows by several times in each.
func (w *Window) NeedsSample(now, startTime time.Duration) bool {
	return startTime >= w.roundStart || !w.followsCut && now-startTime > backlogTarget
}

// computeLoad returns the highest ratio of a signal to its target, and the lowest limit that the signals justify.
func (s *RoundSample) computeLoad(queueDelay time.Duration) (load, floor float64) {
	reportedLoad := max(float64(s.Backlog)/float64(backlogTarget), float64(s.LossPercent)/lossTargetPercent)
	target, floor := min(max(s.Timeout/2, minQueueDelay), maxQueueDelay), minUnreportedLimit
	if s.WasCongested {
		target, floor = min(target, congestedQueueDelay), 1
	}
	if s.IsLarge {
		floor = minUnreportedLimit
	} else if reportedLoad > 1 {
		floor = minWindowLimit
	}
	return max(reportedLoad, float64(queueDelay)/float64(target)), floor
}

// classifyLosses reports whether no cut can end the reported losses, as on a faulty link.
func (w *Window) classifyLosses(now time.Duration, lossPercent int) (isForeign bool) {
	hasLosses := lossPercent > lossTargetPercent
	if !hasLosses || w.limit > minWindowLimit {
		w.lossProbeStart = now
	}
	if hasLosses && (now < w.foreignLossUntil || now-w.lossProbeStart > lossProbeDuration) {
		w.foreignLossUntil = now + foreignLossMemory
	}
	return now < w.foreignLossUntil
}

// AddSample adjusts the limit.
func (w *Window) AddSample(now time.Duration, sample RoundSample) {
	if w.classifyLosses(now, sample.LossPercent) {
		sample.LossPercent = 0
	}
	// A delay that remains at the lowest limit without a report is that of the path.
	isUncongested := w.limit == maxWindowLimit || w.limit <= minUnreportedLimit && !sample.WasCongested
	base := w.base.addSample(now, sample.NetworkDelay, isUncongested)
	load, floor := sample.computeLoad(sample.NetworkDelay - base)
	switch {
	case load > 1:
		usedLimit := min(w.limit, max(float64(sample.InFlightCount), minUnreportedLimit))
		if !w.followsCut {
			w.threshold = usedLimit / 2
		}
		w.limit = max(usedLimit*min(max(1/load, minCutFactor), maxCutFactor), min(usedLimit/2, 1), min(w.limit, floor))
		w.cutTime = now
	case sample.StartTime >= w.roundStart:
		recovery := min(float64(now-w.cutTime)/float64(congestionMemory), 1)
		w.limit = min(max(w.limit*(1+maxGrowth*recovery*(1-load))+limitIncrement, min(2*w.limit, w.threshold)), maxWindowLimit)
	default:
		return
	}
	w.roundStart, w.followsCut = now, load > 1
	if w.followsCut || w.limit < 1 {
		w.congestedUntil = now + maxWindowPause + (now - sample.StartTime) + congestionMemory
	}
	w.resumeTime = now + min(time.Duration(float64(sample.NetworkDelay+sample.Backlog)*(1/w.limit-1)), maxWindowPause)
}
