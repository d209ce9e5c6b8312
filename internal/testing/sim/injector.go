package sim

import (
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxFaultDuration bounds a crash, a pause, a partition and a disk fault.
const maxFaultDuration = 3 * time.Second

// injector injects the faults.
type injector struct {
	world     *world
	isEnabled bool
	// faults holds each enabled fault as often as its weight.
	faults []fault
	// suspensionCount is the number of disk rollbacks whose holders must stay reachable.
	suspensionCount int
	hasLostManager  bool
	// hasLostMarks is true once a rollback of the manager may have undone a commit of high-water marks.
	hasLostMarks bool
	// resigned is the process of the latest leader that has resigned, or nil.
	resigned *process
	// lastExitTime is the latest time at which hooks.explainsNodeExit has attributed the exit of a node to a fault.
	lastExitTime time.Duration
	// nextTriggerTime keeps the faults that reconfigurations trigger from preventing all progress.
	nextTriggerTime time.Duration
}

// injectOnServer returns a fault that always applies, to any machine but a client.
func injectOnServer(inject func(*injector, *machine)) func(*injector) bool {
	return func(i *injector) bool {
		inject(i, i.chooseFaultTarget())
		return true
	}
}

// injectAlways returns a fault that always applies.
func injectAlways(inject func(*world)) func(*injector) bool {
	return func(i *injector) bool {
		inject(i.world)
		return true
	}
}

var _ = registerFamily(family{name: "process", faults: []fault{
	{"process killed", 3, injectOnServer((*injector).killProcess)},
	{"power loss", 3, injectOnServer((*injector).cutPower)},
	{"pause", 2, injectOnServer((*injector).pauseProcess)},
	{"power loss on all machines", 1, injectAlways(cutAllPower)},
	{"handover and restart", 1, (*injector).restartGracefully},
	{"leadership transferred", 1, (*injector).transferLeadership},
	{"worker drained", 1, runOnNode((*node).drainWorker)},
}})

var _ = registerFamily(family{name: "network", faults: []fault{
	{"machine isolated", 2, injectOnServer((*injector).isolateMachine)},
	{"one-way isolation", 1, injectOnServer((*injector).isolateOneWay)},
	{"network split", 2, injectAlways(splitNetwork)},
	{"partial partition", 2, injectAlways(cutRandomLinks)},
}})

// selectFaults enables a random subset of the faults. The selected families may have none.
func (i *injector) selectFaults() {
	const maxDrawCount = 20
	for drawCount := 0; len(i.faults) == 0 && drawCount < maxDrawCount; drawCount++ {
		i.faults = i.world.drawFaults()
	}
}

func (i *injector) startFaults() {
	w := i.world
	i.selectFaults()
	i.isEnabled = true
	w.network.isUnreliable = true
	w.hooks.onFaultsStart.notify(w)
	if len(i.faults) > 0 {
		i.injectFaults()
	}
}

func (i *injector) isActive() bool { return i.isEnabled && i.suspensionCount == 0 }

// canSuspendFaults is false while an earlier fault still has to end a process.
func (i *injector) canSuspendFaults() bool {
	return i.isActive() && (i.resigned == nil || i.resigned.machine.process != i.resigned)
}

func (i *injector) injectFaults() {
	w := i.world
	if !i.isEnabled {
		return
	}
	w.runAfter(w.drawDelay(w.faultInterval), i.injectFaults)
	i.injectFault()
}

func (i *injector) injectFault() {
	w := i.world
	if chosen := chooseValue(w.random, i.faults...); i.isActive() && chosen.inject(i) {
		w.writeTrace("FAULT %s", chosen.name)
		w.counters["fault: "+chosen.name]++
	}
}

func (i *injector) drawDuration() time.Duration {
	return chooseValue(i.world.random, i.world.drawTailDelay(maxFaultDuration), i.world.drawDelay(maxFaultDuration/3))
}

// chooseFaultTarget returns any machine but a client, with a preference for the manager leader.
func (i *injector) chooseFaultTarget() *machine {
	w := i.world
	if leader := w.findLeader(); leader != nil && w.drawChance(0.1) {
		return leader.machine
	}
	if w.drawChance(0.5) {
		return chooseValue(w.random, w.nodes...).machine
	}
	return chooseValue(w.random, w.machines[:len(w.machines)-len(w.clients)]...)
}

func (i *injector) killProcess(faultTarget *machine) {
	faultTarget.restartAfter(i.drawDuration(), false)
}

func (i *injector) cutPower(faultTarget *machine) { faultTarget.restartAfter(i.drawDuration(), true) }

func (i *injector) pauseProcess(faultTarget *machine) {
	if paused := faultTarget.process; paused != nil {
		i.world.writeTrace("%s pauses", faultTarget.name)
		paused.isPaused = true
		i.world.runAfter(i.drawDuration(), paused.resumeActions)
	}
}

// isolateMachine leaves the target reachable for some clients, which then talk to a stale primary.
func (i *injector) isolateMachine(faultTarget *machine) {
	w := i.world
	w.writeTrace("%s is isolated", faultTarget.name)
	companion := chooseValue(w.random, w.clients...).machine
	w.network.cutLinks(i.drawDuration(), func(from, to *machine) bool {
		return (from == faultTarget || to == faultTarget) && from != companion && to != companion
	})
}

func (i *injector) isolateOneWay(faultTarget *machine) {
	isOutbound := i.world.drawChance(0.5)
	i.world.writeTrace("%s is isolated, outbound: %v", faultTarget.name, isOutbound)
	i.world.network.cutLinks(i.drawDuration(), func(from, to *machine) bool {
		return isOutbound && from == faultTarget || !isOutbound && to == faultTarget
	})
}

// isolateFromNodes leaves the target's links to the manager and the clients intact.
func (i *injector) isolateFromNodes(faultTarget *machine) {
	i.world.writeTrace("%s is cut off from most nodes", faultTarget.name)
	companion := chooseValue(i.world.random, i.world.nodes...).machine
	i.world.network.cutLinks(i.drawDuration(), func(from, to *machine) bool {
		_, isToNode := to.program.(*node)
		return from == faultTarget && isToNode && to != companion
	})
}

func splitNetwork(w *world) {
	sides := w.random.Uint64()
	w.network.cutLinks(w.injector.drawDuration(), func(from, to *machine) bool { return sides>>from.index&1 != sides>>to.index&1 })
}

func cutRandomLinks(w *world) {
	share := chooseValue(w.random, 0.1, 0.3)
	w.network.cutLinks(w.injector.drawDuration(), func(_, _ *machine) bool { return w.drawChance(share) })
}

func cutAllPower(w *world) {
	for _, faultTarget := range w.listServers() {
		faultTarget.restartAfter(w.drawTailDelay(time.Second), true)
	}
}

// runOnNode returns a fault that runs action on an active node.
func runOnNode(action func(*node)) func(*injector) bool {
	return func(i *injector) bool {
		target := chooseValue(i.world.random, i.world.nodes...)
		if !target.isRunning() || !target.isActive {
			return false
		}
		target.process.runAction(func() { action(target) })
		return true
	}
}

func (i *injector) restartGracefully() bool {
	w := i.world
	return runOnNode(func(target *node) {
		target.isStopping = true
		target.agent.BeginHandover(target.process.getTime())
		deadline := w.now + time.Second
		var poll func()
		poll = func() {
			if i.suspensionCount == 0 && (target.agent.IsHandoverComplete() || w.now > deadline) {
				target.process.exitAndRestart()
			}
			target.process.runAfter(20*time.Millisecond, poll)
		}
		target.process.runAfter(time.Millisecond, poll)
	})(i)
}

func (i *injector) transferLeadership() bool {
	leader := i.world.findLeader()
	if leader != nil {
		leader.process.runAction(func() { leader.member.GetConsensus().Resign(leader.process.getTime()) })
		// A member that has resigned never campaigns again, so it must exit.
		i.resigned = leader.process
		leader.process.runAfter(i.world.drawDelay(50*time.Millisecond), leader.process.exitAndRestart)
	}
	return leader != nil
}

// observeCommand and observeResponse aim faults at the steps of a reconfiguration, which last only milliseconds.
func (i *injector) observeCommand(leader *managerMachine, receiver *node, command *wire.ReplicaCommand) {
	if command.Type == wire.CommandType_COMMAND_TYPE_PROMOTE || command.Type == wire.CommandType_COMMAND_TYPE_FINALIZE ||
		command.Type == wire.CommandType_COMMAND_TYPE_SPLIT {
		i.triggerFault(chooseValue(i.world.random, leader.machine, receiver.machine, receiver.machine))
	}
}

func (i *injector) observeResponse(sender *node, response *wire.ReplicaResponse) {
	if response.Type == wire.ResponseType_RESPONSE_TYPE_READY || response.Type == wire.ResponseType_RESPONSE_TYPE_SPLIT_COMMITTED ||
		response.Type == wire.ResponseType_RESPONSE_TYPE_SEALED && i.world.drawChance(0.3) {
		i.triggerFault(sender.machine)
	}
}

func (i *injector) triggerFault(faultTarget *machine) {
	w := i.world
	if !i.isActive() || w.now < i.nextTriggerTime || !w.drawChance(w.triggerRate) {
		return
	}
	i.nextTriggerTime = w.now + w.drawTailDelay(time.Second)
	w.runAfter(w.drawDelay(2*(w.networkDelay+w.syncDelay)), func() {
		if i.isActive() {
			w.writeTrace("FAULT during a reconfiguration")
			w.counters["fault: aimed at a reconfiguration step"]++
			chooseValue(w.random, i.killProcess, i.cutPower, i.pauseProcess, i.isolateMachine, i.isolateOneWay, i.isolateFromNodes)(faultTarget)
		}
	})
}

// healAll ends every fault except clock offsets and the damage to disks, and starts every machine that is not held down.
func (w *world) healAll() {
	w.writeTrace("HEAL")
	w.network.healNetwork()
	w.hooks.onHeal.notify(w)
	for _, device := range w.listDevices() {
		device.stalledUntil = 0
		device.fullUntil = min(device.fullUntil, device.machine.world.now)
		device.files.FailOperation(0)
	}
	for _, healed := range w.machines {
		if healed.process != nil {
			healed.process.resumeActions()
		}
		healed.startMachine()
	}
}
