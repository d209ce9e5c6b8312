package manager

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxDeferredCount bounds the inputs that wait for the Leader's first command.
	maxDeferredCount = 16384
	// maxReconcileCount and maxLoadCount bound the partitions that one Flush handles, so that its caller can send
	// the heartbeats of the consensus protocol in between.
	maxReconcileCount = 2048
	maxLoadCount      = 16384
)

const (
	// tickInterval paces the work that no failover waits for: expiry, marks, inventories and balance.
	tickInterval = 100 * time.Millisecond
	// never is a time before any input.
	never = -1000 * time.Hour
)

// Leader is the logic of one leadership term.
//
// Once its first command is applied, it copies the records of State and from then on decides on that copy, which runs
// ahead of State by the commands in flight. Nothing that depends on a change leaves the Leader before State has applied
// it. An input only marks the partitions that it affects, and Flush reconciles those, so the work is proportional to
// what changed.
type Leader struct {
	state   *State
	options Options
	output  Output
	random  *rand.Rand
	now     time.Duration

	commands  commandLog
	estimator *clustertime.Estimator
	// proposed is the latest reading that the Leader has put in a command, at proposalTime.
	proposed     *wire.ClusterTime
	proposalTime time.Duration
	observer     Observer
	// isStoreAwaited reports whether a manager rebuild waits for a store.
	isStoreAwaited func(store uint64) bool
	// deferred holds the inputs that arrive before isLoaded is set.
	deferred           []func()
	isLoaded           bool
	loadTime           time.Duration
	nextTick           time.Duration
	nextHighWaterMarks time.Duration
	// failoverTime is the last time at which an unavailable partition became available.
	failoverTime time.Duration

	// inheritsObservations, verdictTimes and followerTime are set by InheritObservations.
	inheritsObservations bool
	verdictTimes         map[id.Node]time.Duration
	followerTime         time.Duration

	isBootstrapped bool
	// runID is wire.HeartbeatResponse.RunId, or 0 before the first admission.
	runID uint64
	// proposedClusterVersion runs ahead of State.clusterVersion, which alone permits a format.
	proposedClusterVersion id.ClusterVersion
	// highestGeneration is the highest generation that a node has reported.
	highestGeneration id.Generation
	// isOutdated is true once a replica has proved that the records are not the latest of this generation: the Leader
	// is superseded, or all manager members were rolled back. Its next numbers may then be in use.
	isOutdated bool
	nodesByID  map[id.Node]*node
	nodes      []*node
	// loads[i] is &nodes[i].Node.
	loads         []*placement.Node
	tablesByID    map[id.Table]*table
	tables        []*table
	droppedTables map[id.Table]bool
	drops         []*tableDrop
	adminCalls    adminCallLog
	// tableRevision is the highest revision of any table.
	tableRevision uint64

	dirty []*partitionState
	// active lists the partitions that have a task.
	active          []*partitionState
	timers          timerHeap
	window          attemptWindow
	stalls          stallLimiter
	replicaCommands commandQueue
	stopping        []*node
	// downStores is HeartbeatResponse.RequestedMarks.
	downStores []*wire.PeerMark

	storeList         storeListState
	rebuildWait       rebuildWait
	nextAbandonedSeal time.Duration

	rateController changeRateController
	repairs        repairQueue
	balancer       balancer
	calls          []*adminCall
}

// NewLeader starts a term. state may still lack committed commands: the Leader waits until its own first command is
// applied. It assumes that nodes keep the liveness that state records until SetAlive says otherwise.
func NewLeader(now time.Duration, state *State, options Options, output Output, random *rand.Rand) *Leader {
	l := &Leader{
		state: state, options: options.withDefaults(), output: output, random: random, now: now,
		commands:  commandLog{leaderID: random.Uint64() | 1},
		nodesByID: map[id.Node]*node{}, tablesByID: map[id.Table]*table{},
		window: attemptWindow{timeoutCounts: map[nodePair]int{}},
	}
	l.observer, l.isStoreAwaited = l, l.IsStoreAwaited
	l.RaiseClusterVersion(cmp.Or(options.ClusterVersion, id.NewestClusterVersion))
	l.commands.runAfterCommit(l.loadState)
	return l
}

// loadState copies the nodes and tables of State.
func (l *Leader) loadState() {
	l.loadTime = l.now
	l.loadStoreList()
	l.loadClock()
	l.loadCallRecords()
	l.isBootstrapped = l.state.isBootstrapped
	l.droppedTables = maps.Clone(l.state.droppedTables)
	l.loadNodes()
	l.countRacks()
	l.balancer.nextTime = l.now + l.options.BalanceDelay
	for _, tableID := range slices.Sorted(maps.Keys(l.state.tables)) {
		l.addTable(l.state.tables[tableID].TableRecord)
	}
}

// loadNodes copies the node records of State.
func (l *Leader) loadNodes() {
	for _, nodeID := range slices.Sorted(maps.Keys(l.state.nodes)) {
		n := l.getNode(nodeID)
		n.record = proto.CloneOf(l.state.nodes[nodeID])
		n.isActive = true
		n.Rack = n.record.Rack
		n.committedHighWaterMark = n.record.HighWaterMark
		l.loadRestartWait(n)
		l.refreshNode(n)
		n.reachableSince = never
		n.flaps = flapBackoff{}
	}
}

// loadPartitions copies a part of the partition records, and handles the deferred inputs after the last part. Every
// partition is reconciled once, which restarts the reconfigurations that an earlier Leader left pending.
func (l *Leader) loadPartitions() {
	budget := maxLoadCount
	for _, t := range l.tables {
		records := l.state.tables[id.Table(t.info.Id)].records
		for ; t.loadedCount < len(records); t.loadedCount++ {
			budget--
			if budget < 0 {
				return
			}
			p := &t.partitions[t.loadedCount]
			l.replaceRecord(p, records[t.loadedCount])
			if p.change == noChange && l.hasPrimary(p) {
				l.reconcilePartition(p)
			} else {
				// This one may need a proposal, which should know the detector's deferred verdicts.
				l.updateHealth(p)
				l.markDirty(p)
			}
		}
	}
	l.resumeRecordedDrops()
	l.isLoaded = true
	for _, input := range l.deferred {
		input()
	}
	l.deferred = nil
}

// deferInput queues input until the records are loaded, and reports whether there was room.
func (l *Leader) deferInput(input func()) bool {
	if len(l.deferred) >= maxDeferredCount {
		return false
	}
	l.deferred = append(l.deferred, input)
	return true
}

// Flush acts on all inputs and applied commands since the last call, and returns the time by which it must be called
// again; that is now while work remains. Call it after every batch of inputs and of State.Apply calls.
func (l *Leader) Flush(now time.Duration) (deadline time.Duration) {
	l.now = now
	for applied := l.commands.popApplied(now, l.state); applied != nil; applied = l.commands.popApplied(now, l.state) {
		for _, p := range applied.partitions {
			l.markDirty(p)
		}
		for _, callback := range applied.callbacks {
			callback()
		}
	}
	deadline = now + tickInterval
	if !l.isLoaded && l.commands.appliedSequence > 0 {
		l.loadPartitions()
		deadline = now
	} else if l.isLoaded {
		l.fireTimers()
		l.advanceWindow()
		l.advanceStalls()
		l.refillCredit()
		l.reconcileDirty()
		l.scheduleRepairs()
		isTick := now >= l.nextTick
		if isTick {
			l.handleTick()
		}
		l.advanceStoreList(isTick)
		if isTick {
			l.maybeEndRebuildWait()
		}
		for _, t := range l.tables {
			l.placePartitions(t)
		}
		l.advanceDrops()
		l.completeHandovers()
		l.pollCalls()
		deadline = min(l.nextTick, l.repairs.getDeadline(l.nextTick))
		if len(l.dirty) > 0 {
			deadline = now
		}
	}
	l.commands.proposeCommands(now, l.output)
	l.sendCommands(l.countUsedSlots(), l.encodeCommittedReading)
	if len(l.timers) > 0 {
		deadline = min(deadline, l.timers[0].time)
	}
	return deadline
}

func (l *Leader) handleTick() {
	l.nextTick = l.now + tickInterval
	l.refreshNodes()
	l.commitHighWaterMarks()
	l.updateDownStores()
	l.updateClock()
	l.requestInventories()
	l.sealAbandonedReplicas()
	l.bootstrapCluster()
	l.balanceCluster()
}

// Stop ends the term and fails the admin calls in progress.
func (l *Leader) Stop() { l.interruptCalls() }

func (l *Leader) markDirty(p *partitionState) {
	if !p.isDirty {
		p.isDirty = true
		l.dirty = append(l.dirty, p)
	}
}

func (l *Leader) reconcileDirty() {
	count := min(len(l.dirty), maxReconcileCount)
	for _, p := range l.dirty[:count] {
		p.isDirty = false
		if !p.table.isDropped {
			l.reconcilePartition(p)
		}
	}
	clear(l.dirty[:count])
	l.dirty = l.dirty[count:]
}

func (l *Leader) getGeneration() id.Generation { return l.state.identity.Generation }
