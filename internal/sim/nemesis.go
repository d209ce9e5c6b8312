package sim

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxFaultDuration bounds a crash, a pause, a partition and a disk fault.
const maxFaultDuration = 3 * time.Second

// nemesis injects the faults.
type nemesis struct {
	world     *world
	isEnabled bool
	// faults holds each enabled fault as often as its weight.
	faults []fault
	// suspensionCount is the number of disk rollbacks whose witnesses must stay reachable.
	suspensionCount int
	hasLostManager  bool
	// resigned is the process of the latest leader that has resigned, or nil.
	resigned *process
	// nextTriggerTime keeps the faults that reconfigurations trigger from preventing all progress.
	nextTriggerTime time.Duration
}

type fault struct {
	name   string
	weight int
	// inject returns false if the fault is not possible now.
	inject func(n *nemesis) bool
}

func listFaults() []fault {
	withServer := func(inject func(*nemesis, *machine)) func(*nemesis) bool {
		return func(n *nemesis) bool {
			inject(n, n.chooseVictim())
			return true
		}
	}
	always := func(inject func(*world)) func(*nemesis) bool {
		return func(n *nemesis) bool {
			inject(n.world)
			return true
		}
	}
	return []fault{
		{"process killed", 3, withServer((*nemesis).killProcess)},
		{"power loss", 3, withServer((*nemesis).cutPower)},
		{"pause", 2, withServer((*nemesis).pauseProcess)},
		{"machine isolated", 2, withServer((*nemesis).isolateMachine)},
		{"one-way isolation", 1, withServer((*nemesis).isolateOneWay)},
		{"network split", 2, always(splitNetwork)},
		{"partial partition", 2, always(cutRandomLinks)},
		{"power loss on all machines", 1, always(cutAllPower)},
		{"clock jump", 1, always(stepClock)},
		{"handover and restart", 1, (*nemesis).restartGracefully},
		{"disk stall", 1, (*nemesis).stallDisk},
		{"disk full", 1, (*nemesis).fillDisk},
		{"I/O error", 1, (*nemesis).failDiskOperation},
		{"empty node disk", 1, (*nemesis).eraseNodeDisk},
		{"old node disk", 2, (*nemesis).rollBackNodeDisk},
		{"corrupt node WAL", 1, (*nemesis).corruptNodeDisk},
		{"empty, old or corrupt manager disk", 2, (*nemesis).damageManagerDisk},
		{"all manager disks erased", 1, (*nemesis).eraseManager},
		{"primary moved", 2, always(func(w *world) { w.operator.movePrimary() })},
		{"replica count changed", 3, always(func(w *world) { w.operator.changeReplicaCount() })},
		{"node drained", 4, always(func(w *world) { w.operator.drainNode() })},
		{"node removed", 1, func(n *nemesis) bool { return n.world.operator.replaceNode() }},
		{"manager member removed", 1, func(n *nemesis) bool { return n.world.operator.removeManager() }},
		{"table created and dropped", 1, func(n *nemesis) bool { return n.world.operator.createExtraTable() }},
		{"leadership transferred", 1, (*nemesis).transferLeadership},
		{"scrub", 1, runOnNode(func(n *node) { n.setTime(chooseValue(n.world.random, n.shards...)).StartScrub() })},
		{"worker drained", 1, runOnNode((*node).drainWorker)},
	}
}

// startFaults enables a random subset of the faults.
func (n *nemesis) startFaults() {
	w := n.world
	for len(n.faults) == 0 {
		share := chooseValue(w.random, 0.3, 0.6, 1)
		for _, candidate := range listFaults() {
			if w.drawChance(share) {
				n.faults = append(n.faults, slices.Repeat([]fault{candidate}, candidate.weight)...)
			}
		}
	}
	n.isEnabled, w.network.isUnreliable = true, true
	n.injectFaults()
}

func (n *nemesis) isActive() bool { return n.isEnabled && n.suspensionCount == 0 }

// canSuspendFaults is false while an earlier fault still has to end a process.
func (n *nemesis) canSuspendFaults() bool {
	return n.isActive() && (n.resigned == nil || n.resigned.machine.process != n.resigned)
}

func (n *nemesis) injectFaults() {
	w := n.world
	if !n.isEnabled {
		return
	}
	w.runAfter(w.drawDelay(w.faultInterval), n.injectFaults)
	if chosen := chooseValue(w.random, n.faults...); n.isActive() && chosen.inject(n) {
		w.writeTrace("FAULT %s", chosen.name)
		w.counters["fault: "+chosen.name]++
	}
}

func (n *nemesis) drawDuration() time.Duration {
	return chooseValue(n.world.random, n.world.drawTailDelay(maxFaultDuration), n.world.drawDelay(maxFaultDuration/3))
}

// chooseVictim returns any machine but a client, with a preference for the manager leader.
func (n *nemesis) chooseVictim() *machine {
	w := n.world
	if leader := w.findLeader(); leader != nil && w.drawChance(0.1) {
		return leader.machine
	}
	if w.drawChance(0.5) {
		return chooseValue(w.random, w.nodes...).machine
	}
	return chooseValue(w.random, w.machines[:len(w.machines)-len(w.clients)]...)
}

func (n *nemesis) killProcess(victim *machine) { victim.restartAfter(n.drawDuration(), false) }

func (n *nemesis) cutPower(victim *machine) { victim.restartAfter(n.drawDuration(), true) }

func (n *nemesis) pauseProcess(victim *machine) {
	if paused := victim.process; paused != nil {
		n.world.writeTrace("%s pauses", victim.name)
		paused.isPaused = true
		n.world.runAfter(n.drawDuration(), paused.resumeActions)
	}
}

// isolateMachine leaves the victim reachable for some clients, which then talk to a stale primary.
func (n *nemesis) isolateMachine(victim *machine) {
	w := n.world
	w.writeTrace("%s is isolated", victim.name)
	companion := chooseValue(w.random, w.clients...).machine
	w.cutLinks(n.drawDuration(), func(from, to *machine) bool {
		return (from == victim || to == victim) && from != companion && to != companion
	})
}

func (n *nemesis) isolateOneWay(victim *machine) {
	isOutbound := n.world.drawChance(0.5)
	n.world.writeTrace("%s is isolated, outbound: %v", victim.name, isOutbound)
	n.world.cutLinks(n.drawDuration(), func(from, to *machine) bool { return isOutbound && from == victim || !isOutbound && to == victim })
}

// isolateFromNodes leaves the victim's links to the manager and the clients intact.
func (n *nemesis) isolateFromNodes(victim *machine) {
	n.world.writeTrace("%s is cut off from most nodes", victim.name)
	companion := chooseValue(n.world.random, n.world.nodes...).machine
	n.world.cutLinks(n.drawDuration(), func(from, to *machine) bool {
		_, isToNode := to.program.(*node)
		return from == victim && isToNode && to != companion
	})
}

func splitNetwork(w *world) {
	sides := w.random.Uint64()
	w.cutLinks(w.nemesis.drawDuration(), func(from, to *machine) bool { return sides>>from.index&1 != sides>>to.index&1 })
}

func cutRandomLinks(w *world) {
	share := chooseValue(w.random, 0.1, 0.3)
	w.cutLinks(w.nemesis.drawDuration(), func(_, _ *machine) bool { return w.drawChance(share) })
}

func cutAllPower(w *world) {
	for _, victim := range w.machines[:len(w.managers)+len(w.nodes)] {
		victim.restartAfter(w.drawTailDelay(time.Second), true)
	}
}

func stepClock(w *world) {
	victim := chooseValue(w.random, w.machines...)
	step := chooseValue(w.random, 10*time.Millisecond, time.Second, time.Minute, time.Hour)
	step = chooseValue(w.random, step, -step)
	victim.wallOffset = id.Time(step / time.Microsecond)
	w.writeTrace("the clock of %s is off by %v", victim.name, step)
}

// runOnNode returns a fault that runs action on an active node.
func runOnNode(action func(*node)) func(*nemesis) bool {
	return func(n *nemesis) bool {
		target := chooseValue(n.world.random, n.world.nodes...)
		if !target.isRunning() || !target.isActive {
			return false
		}
		target.process.runAction(func() { action(target) })
		return true
	}
}

func (n *nemesis) restartGracefully() bool {
	w := n.world
	return runOnNode(func(target *node) {
		target.agent.BeginHandover(target.process.getTime())
		deadline := w.now + time.Second
		var poll func()
		poll = func() {
			if n.suspensionCount == 0 && (target.agent.IsHandoverComplete() || w.now > deadline) {
				target.process.exitAndRestart()
			}
			target.process.runAfter(20*time.Millisecond, poll)
		}
		target.process.runAfter(time.Millisecond, poll)
	})(n)
}

func (n *nemesis) transferLeadership() bool {
	leader := n.world.findLeader()
	if leader != nil {
		leader.process.runAction(func() { leader.member.GetConsensus().Resign(leader.process.getTime()) })
		// A member that has resigned never campaigns again, so it must exit.
		n.resigned = leader.process
		leader.process.runAfter(n.world.drawDelay(50*time.Millisecond), leader.process.exitAndRestart)
	}
	return leader != nil
}

// observeOrder and observeReport aim faults at the steps of a reconfiguration, which last only milliseconds.
func (n *nemesis) observeOrder(leader *managerMachine, receiver *node, order *wire.Order) {
	if order.Type == wire.OrderType_ORDER_TYPE_PROMOTE || order.Type == wire.OrderType_ORDER_TYPE_FINALIZE {
		n.triggerFault(chooseValue(n.world.random, leader.machine, receiver.machine, receiver.machine))
	}
}

func (n *nemesis) observeReport(sender *node, report *wire.Report) {
	if report.Type == wire.ReportType_REPORT_TYPE_READY || report.Type == wire.ReportType_REPORT_TYPE_SEALED && n.world.drawChance(0.3) {
		n.triggerFault(sender.machine)
	}
}

func (n *nemesis) triggerFault(victim *machine) {
	w := n.world
	if !n.isActive() || w.now < n.nextTriggerTime || !w.drawChance(w.triggerRate) {
		return
	}
	n.nextTriggerTime = w.now + w.drawTailDelay(time.Second)
	w.runAfter(w.drawDelay(2*(w.networkDelay+w.syncDelay)), func() {
		if n.isActive() {
			w.writeTrace("FAULT during a reconfiguration")
			w.counters["fault: aimed at a reconfiguration step"]++
			chooseValue(w.random, n.killProcess, n.cutPower, n.pauseProcess, n.isolateMachine, n.isolateOneWay, n.isolateFromNodes)(victim)
		}
	})
}

// healAll ends every fault except clock offsets and the damage to disks, and starts every machine that is not held down.
func (w *world) healAll() {
	w.writeTrace("HEAL")
	w.healNetwork()
	for _, device := range w.listDevices() {
		device.stalledUntil, device.fullUntil = 0, 0
		device.files.FailOperation(0)
	}
	for _, healed := range w.machines {
		if healed.process != nil {
			healed.process.resumeActions()
		}
		healed.startMachine()
	}
}
