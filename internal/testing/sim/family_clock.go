package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The clock family makes wall clocks wrong, and lets true time pass while the whole cluster is down. It checks against
// the true time that each node's time is right, that no request ID is forgotten early and that no timer fires early.
var _ = registerFamily(family{name: "clock", setUp: setUpClock, faults: []fault{
	{"clock jump", 1, injectAlways(stepOneClock)},
	{"clock jump on many machines", 1, injectAlways(stepManyClocks)},
	{"cold start with wrong clocks", 1, injectAlways(startColdWithWrongClocks)},
	{"long outage", 1, injectAlways(simulateLongOutage)},
	{"suspend of all machines", 1, injectAlways(suspendAllMachines)},
	{"cluster time accepted", 1, acceptTime},
}})

const (
	// A canary is a timer or a delayed message that is due after canaryDelay, so within a run only after a long outage.
	methodSetCanary = "set-canary"
	methodCanary    = "canary"
	canaryDelay     = 12 * time.Hour
	longOutage      = 25 * time.Hour
	// requestRetention is the promised life of a request ID.
	requestRetention = 24 * time.Hour
	// canaryTolerance allows for wrong clocks within clustertime.StepThreshold, first behind and then ahead.
	canaryTolerance = 2 * clustertime.StepThreshold
	// plausibleOutage exceeds the sum of the long outages of a run, and is below the largest error of a clock.
	plausibleOutage = 100 * longOutage
)

type clockFaults struct {
	// shortStepDelay, if it is not 0, replaces the manager's delay of a step, which exceeds the duration of a run.
	shortStepDelay time.Duration
	// hasWrongClock is true once any node's clock has been wrong.
	hasWrongClock bool
	// hasWrongFirstClock is true if that was before the creation of the first table, or before hasHadTime.
	hasWrongFirstClock bool
	// hasHadTime is true once any node has had the time.
	hasHadTime bool
	// wrongNodes holds the nodes whose clocks have been wrong.
	wrongNodes map[*machine]bool
	// maxOutage is the manager's option. hidesClockErrors makes wrong clocks report that they are synchronized.
	maxOutage        time.Duration
	hidesClockErrors bool
	// hasSuspended is true once the machines have been suspended.
	hasSuspended bool
	// lackingNodes holds the nodes that have started without the time, or lacked it when a clock became wrong.
	lackingNodes map[*node]bool
	// errorSum adds up the largest change of a node's clock in each fault. No wrong outage is longer.
	errorSum time.Duration
	// offsets holds the offsets of each node's latest known reading.
	offsets map[*node]clockOffsets
	// canaryTimes holds the true time at which each canary was requested.
	canaryTimes []id.Time
	// requestTimes holds the true time at which each request ID was first appended to a log.
	requestTimes map[string]id.Time
	entries      map[entryName]entryTimes
}

type entryName struct{ partition, number, index uint64 }

// entryTimes holds the age in an entry, and the true time at which it was created.
type entryTimes struct{ age, trueTime id.Time }

func (w *world) getTrueTime() id.Time {
	return wallClockOrigin + clustertime.ConvertDuration(w.now+w.outageDuration)
}

// getClockStepDelay returns 0 for the default.
func (w *world) getClockStepDelay() time.Duration { return getState[clockFaults](w).shortStepDelay }

func setUpClock(w *world) {
	c := getState[clockFaults](w)
	c.maxOutage = plausibleOutage
	c.wrongNodes, c.lackingNodes = map[*machine]bool{}, map[*node]bool{}
	c.offsets = map[*node]clockOffsets{}
	c.requestTimes = map[string]id.Time{}
	c.entries = map[entryName]entryTimes{}
	w.hooks.onRecord.subscribe(func(event recordEvent) { c.checkRecord(w, event) })
	w.hooks.onRecord.subscribe(func(event recordEvent) { c.checkNodeTime(w, event.node) })
	w.hooks.onNodeStart.subscribe(func(n *node) {
		if c.hasWrongClock || w.oracle.isTableFinalized() {
			c.recordMissingTime(n)
		}
	})
	w.hooks.onTask.subscribe(func(task *keelsonv1.Task) { c.checkTask(w, task) })
	w.hooks.onStatus.subscribe(func(status *keelsonv1.GetStatusResponse) { c.checkStatus(w, status) })
	if !w.isSelected("clock") {
		return
	}
	c.shortStepDelay = chooseValue(w.random, 0, 0, time.Second, 3*time.Second)
	c.hidesClockErrors = w.drawChance(0.3)
	w.hooks.onFaultsStart.subscribe(func(*world) { c.runCanaryLoad(w) })
	w.hooks.onFinalHeal.subscribe(func(*world) {
		if w.getClockStepDelay() != 0 || !c.hasCorrectMajority() {
			setClocks(w, w.machines, 0)
		}
		if c.shortStepDelay == 0 && (c.mayTakeWrongOutage() || c.hasWrongFirstClock) {
			w.counters["path: time accepted at the final heal"]++
			c.repeatAcceptTime(w)
		}
	})
}

// repeatAcceptTime ends the wait of corrected clocks that contradict a wrong stored time, which outlasts a run.
func (c *clockFaults) repeatAcceptTime(w *world) {
	w.operator.callAdmin("AcceptTime", &keelsonv1.AcceptTimeRequest{}, nil)
	w.runAfter(5*time.Second, func() { c.repeatAcceptTime(w) })
}

func (n *node) lacksTime() bool { return n.core == nil || !n.core.ReadClock().IsKnown }

func (c *clockFaults) recordMissingTime(nodes ...*node) {
	for _, n := range nodes {
		if n.lacksTime() {
			c.lackingNodes[n] = true
		}
	}
}

func setClocks(w *world, machines []*machine, offset time.Duration) {
	c := getState[clockFaults](w)
	var largestChange time.Duration
	for _, stepped := range machines {
		w.writeTrace("the clock of %s is off by %v", stepped.name, offset)
		_, isNode := stepped.program.(*node)
		if isNode {
			largestChange = max(largestChange, (offset - convertTime(stepped.wallOffset)).Abs())
		}
		stepped.wallOffset, stepped.hidesClockError = clustertime.ConvertDuration(offset), c.hidesClockErrors
		if isNode && offset != 0 {
			c.hasWrongClock, c.wrongNodes[stepped] = true, true
			c.recordMissingTime(w.nodes...)
			c.hasHadTime = c.hasHadTime || slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.lacksTime() })
			// A new cluster takes its first time from any wall clocks, and follows a step at once while it has no table.
			c.hasWrongFirstClock = c.hasWrongFirstClock || !w.oracle.isTableFinalized() || !c.hasHadTime
		}
	}
	c.errorSum += largestChange
}

// hasCorrectMajority reports whether wrong clocks cannot have been a majority, whichever nodes were registered.
func (c *clockFaults) hasCorrectMajority() bool {
	return len(c.wrongNodes) <= 1 && !c.hasWrongFirstClock
}

// mayTakeWrongOutage reports whether the assumption of the cluster's time may be violated: most wall clocks were wrong,
// they had a vote, and nodes were without a running clock.
func (c *clockFaults) mayTakeWrongOutage() bool {
	haveVotes := c.hidesClockErrors || c.shortStepDelay != 0 || c.hasSuspended || c.hasWrongFirstClock
	return !c.hasCorrectMajority() && haveVotes && (c.hasSuspended || len(c.lackingNodes) > 1)
}

// getTolerance returns by how much wrong clocks may have moved the steady time.
func (c *clockFaults) getTolerance() time.Duration {
	if c.mayTakeWrongOutage() {
		return canaryTolerance + c.errorSum
	}
	return canaryTolerance
}

func drawClockOffset(w *world) time.Duration {
	offset := chooseValue(w.random, 10*time.Millisecond, time.Second, 40*time.Second, time.Hour, longOutage, longOutage, 365*24*time.Hour)
	return chooseValue(w.random, offset, offset, -offset)
}

func stepOneClock(w *world) {
	setClocks(w, []*machine{chooseValue(w.random, w.machines...)}, drawClockOffset(w))
}

// stepManyClocks steps most or all machines, and may correct them later.
func stepManyClocks(w *world) {
	share := chooseValue(w.random, 0.7, 1)
	stepped := slices.DeleteFunc(slices.Clone(w.machines), func(*machine) bool { return !w.drawChance(share) })
	setClocks(w, stepped, drawClockOffset(w))
	if w.drawChance(0.7) {
		w.runAfter(w.drawDelay(2*time.Second), func() { setClocks(w, stepped, 0) })
	}
}

func startColdWithWrongClocks(w *world) {
	cutAllPower(w)
	stepManyClocks(w)
}

func simulateLongOutage(w *world) {
	cutAllPower(w)
	w.outageDuration += longOutage
}

func suspendAllMachines(w *world) {
	suspendAllMachinesFor(w, chooseValue(w.random, 3*time.Second, time.Hour, longOutage))
}

// suspendAllMachinesFor stops every monotonic clock, and the messages in flight.
func suspendAllMachinesFor(w *world, duration time.Duration) {
	w.writeTrace("all machines are suspended for %v", duration)
	getState[clockFaults](w).hasSuspended = true
	w.outageDuration += duration
	for _, suspended := range w.machines {
		suspended.suspendedTime += duration
	}
}

// acceptTime is the operator's command. A delayed request can arrive after any later step of the clocks.
func acceptTime(i *injector) bool {
	if i.world.getClockStepDelay() == 0 {
		return false
	}
	i.world.operator.callAdmin("AcceptTime", &keelsonv1.AcceptTimeRequest{}, nil)
	return true
}

func (c *clockFaults) runCanaryLoad(w *world) {
	if !w.injector.isEnabled || len(w.workers) == 0 {
		return
	}
	w.runAfter(w.drawDelay(500*time.Millisecond), func() { c.runCanaryLoad(w) })
	if len(w.oracle.partitions) > 0 {
		c.sendCanary(w, w.drawChance(0.5), func(bool) {})
	}
}

// sendCanary asks a handler to set a timer, or else sends a delayed message.
func (c *clockFaults) sendCanary(w *world, isTimer bool, done func(succeeded bool)) {
	send := &keelsonv1.SendRequest{
		Type: relayType, Id: fmt.Sprint("canary-", w.random.IntN(activeKeyCount)), Method: methodSetCanary,
		Input: binary.BigEndian.AppendUint64(nil, uint64(len(c.canaryTimes))),
	}
	if !isTimer {
		send.Method = methodCanary
		send.Delay = durationpb.New(canaryDelay)
	}
	c.canaryTimes = append(c.canaryTimes, w.getTrueTime())
	request := &wire.Request{Partition: uint64(w.findPartition(send.Id)), Send: send}
	w.clients[0].startCall(request, operationTimeout, func(response *wire.Response, _ bool) {
		done(response != nil && response.Code == wire.Code_CODE_OK)
	})
}

func makeCanaryTimer(task *keelsonv1.Task) *keelsonv1.TimerChange {
	return &keelsonv1.TimerChange{
		Name: fmt.Sprintf("%x", task.Input), DueTime: task.Time + canaryDelay.Microseconds(), Relative: true, Method: methodCanary, Input: task.Input,
	}
}

func convertTime(difference id.Time) time.Duration {
	return time.Duration(difference) * time.Microsecond
}

func (c *clockFaults) checkTask(w *world, task *keelsonv1.Task) {
	if lead := convertTime(id.Time(task.Time) - w.getTrueTime()); !c.hasWrongClock && lead > 10*time.Millisecond {
		w.reportViolation("time ahead: every clock is right, but a task has the true time plus %v", lead)
	}
	if task.Method != methodCanary {
		return
	}
	w.counters["path: timer fired after a long outage"]++
	elapsed := convertTime(w.getTrueTime() - c.canaryTimes[binary.BigEndian.Uint64(task.Input)])
	if elapsed < canaryDelay-c.getTolerance() {
		w.reportViolation("early timer: workflow %q ran a delay of %v after %v", task.WorkflowId, canaryDelay, elapsed)
	}
}

// checkNodeTime requires the exact time if every clock is right. A wrong minority may move it by the tolerance, and
// a wrong majority may move only the date.
func (c *clockFaults) checkNodeTime(w *world, checked *node) {
	if checked.process == nil || checked.core == nil {
		return
	}
	reading := checked.core.ReadClock()
	offset := convertTime(reading.Time - w.getTrueTime())
	c.hasHadTime = c.hasHadTime || reading.IsKnown
	c.recordOffsets(w, checked)
	steadyOffset := offset - convertTime(reading.StepTotal)
	switch {
	case !reading.IsKnown:
		w.counters["path: record without the time"]++
	case !c.hasWrongClock && offset.Abs() > expiryTolerance, c.hasCorrectMajority() && offset.Abs() > canaryTolerance:
		w.reportViolation("wrong time: %s has the true time plus %v", checked.name, offset)
	case steadyOffset.Abs() > c.getTolerance() && !c.hasWrongFirstClock:
		w.reportViolation("steady time stepped: %s has the true time plus %v", checked.name, steadyOffset)
	}
}

// clockOffsets bounds the nodes' times minus the true time.
type clockOffsets struct {
	minExpiry, maxExpiry, minLifetimeStart id.Time
	isKnown, hasUnsettledOutage            bool
}

func (o clockOffsets) mergeOffsets(other clockOffsets) clockOffsets {
	if !o.isKnown || !other.isKnown {
		return cmp.Or(o, other)
	}
	return clockOffsets{
		minExpiry: min(o.minExpiry, other.minExpiry), maxExpiry: max(o.maxExpiry, other.maxExpiry),
		minLifetimeStart: min(o.minLifetimeStart, other.minLifetimeStart),
		isKnown:          true, hasUnsettledOutage: o.hasUnsettledOutage || other.hasUnsettledOutage,
	}
}

func (c *clockFaults) recordOffsets(w *world, n *node) {
	if n.process != nil && !n.lacksTime() {
		reading, trueTime := n.core.ReadClock(), w.getTrueTime()
		c.offsets[n] = clockOffsets{
			minExpiry: reading.ExpiryTime - trueTime, maxExpiry: reading.ExpiryTime - trueTime,
			minLifetimeStart: reading.LifetimeStart - trueTime, isKnown: true, hasUnsettledOutage: reading.UnsettledOutage > 0,
		}
	}
}

// measureClockOffsets merges the latest offsets of all nodes.
func (w *world) measureClockOffsets() (merged clockOffsets) {
	c := getState[clockFaults](w)
	for _, n := range w.nodes {
		c.recordOffsets(w, n)
		merged = merged.mergeOffsets(c.offsets[n])
	}
	return merged
}

// mayDeleteEarly reports whether wrong clocks can delete an item. An older cluster version has no field for an unsettled outage.
func (c *clockFaults) mayDeleteEarly(w *world) bool {
	return c.hasWrongFirstClock || w.creationVersion != 0 && c.mayTakeWrongOutage()
}

// checkStatus requires that pauses, delays, restarts and outages never look like a step.
func (c *clockFaults) checkStatus(w *world, status *keelsonv1.GetStatusResponse) {
	if status.PendingClockStepSeconds == 0 {
		return
	}
	w.counters["path: clock step pending"]++
	if !c.hasWrongClock {
		w.reportViolation("false step: every clock is right, but the status has a pending step of %v s", status.PendingClockStepSeconds)
	}
}

func (c *clockFaults) checkRecord(w *world, event recordEvent) {
	entry := event.record.Entry
	partitionID := event.record.Partition
	if entry == nil {
		return
	}
	name := entryName{partitionID, entry.Number, entry.Index}
	if _, isKnown := c.entries[name]; isKnown {
		return
	}
	created := entryTimes{age: id.Time(entry.Time), trueTime: w.getTrueTime()}
	c.entries[name] = created
	previousNumber := w.findPredecessorNumber(event.node, id.Partition(partitionID), id.Index(entry.Index))
	if previous := c.entries[entryName{partitionID, previousNumber, entry.Index - 1}]; previous.age != 0 {
		const roundingError = 2
		if rise := created.age - previous.age; rise < 0 || rise > created.trueTime-previous.trueTime+roundingError {
			w.reportViolation("age jump: entry %d of partition %v on %s is %v older than its predecessor, which was created %v ago",
				entry.Index, id.Partition(partitionID), event.node.name, convertTime(rise), convertTime(created.trueTime-previous.trueTime))
		}
	}
	if entry.Kind == wire.EntryKind_ENTRY_KIND_WRITE {
		c.checkRequestRecords(w, entry.Payload)
	}
	if entry.Kind == wire.EntryKind_ENTRY_KIND_EXPIRY {
		c.checkExpiryBounds(w, entry.Payload)
	}
}

// checkExpiryBounds requires that no wrong outage deletes an item. No run lasts until an outage or a step settles.
func (c *clockFaults) checkExpiryBounds(w *world, bounds partition.Horizon) {
	item := partition.ItemHeader{Version: 1, ExpireTime: w.getTrueTime() + clustertime.ConvertDuration(canaryTolerance)}
	if bounds.CoversItem(item) && !c.mayDeleteEarly(w) {
		w.reportViolation("item deleted early: the bounds %x cover an item that expires at %d", []byte(bounds), item.ExpireTime)
	}
}

// findPredecessorNumber returns the number of the entry before index in a node's WAL, or 0 if the log starts at index.
// The oracle's record omits the overwrites that a crash has lost.
func (w *world) findPredecessorNumber(n *node, partitionID id.Partition, index id.Index) uint64 {
	written := w.oracle.getStore(n.storeID).getReplica(partitionID)
	end := n.device.log.GetEnd()
	if id.Index(findDurableValue(written.bases, end)) >= index-1 {
		return 0
	}
	return findDurableValue(written.entries[index-1], end)
}

func (c *clockFaults) checkRequestRecords(w *world, batch partition.Batch) {
	for mutation := range batch.IterateMutations() {
		length := keys.MeasurePrefix(mutation.Key)
		if length == 0 || keys.Kind(mutation.Key[length-1]) != keys.KindRequest {
			continue
		}
		storeTime, isStored := c.requestTimes[string(mutation.Key)]
		if !isStored {
			c.requestTimes[string(mutation.Key)] = w.getTrueTime()
		} else if life := convertTime(w.getTrueTime() - storeTime); mutation.Operation == partition.OperationDelete && life < requestRetention {
			w.reportViolation("request ID forgotten: %q is deleted after %v", mutation.Key[length:], life)
		}
	}
}
