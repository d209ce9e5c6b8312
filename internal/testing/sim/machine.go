package sim

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
)

const (
	// wallClockOrigin is the true wall-clock time at the start of a run.
	wallClockOrigin id.Time = 1_800_000_000_000_000
	// maxMachineCount exceeds the number of machines of any run.
	maxMachineCount = 24
)

// program is the software of a machine.
type program interface {
	// startProcess recovers from the disk and creates the state of a new process.
	startProcess(started *process)
	// handleStop applies the loss of the process, or of the power, to the disk.
	handleStop(losesPower bool)
	// flushProcess runs after each batch of events. It returns the monotonic time of the next call, or 0.
	flushProcess() time.Duration
	// handleDisconnect reports a reset or refused connection.
	handleDisconnect(peer *machine)
}

// machine is one host. It runs at most one process at a time.
type machine struct {
	world   *world
	index   int
	name    string
	program program
	// process is nil while the machine is down.
	process *process
	// isSilent means that a machine which is down does not refuse connections.
	isSilent bool
	// isHeldDown prevents a restart.
	isHeldDown     bool
	wallOffset     id.Time
	powerLossCount uint64
	// bootTime is the simulated time of the last power loss, and suspendedTime the true time of the suspends since then.
	bootTime, suspendedTime time.Duration
	// hidesClockError makes the kernel report a wrong wall clock as synchronized.
	hidesClockError bool
}

func (w *world) addMachine(name string, software program) *machine {
	added := &machine{world: w, index: len(w.machines), name: name, program: software}
	w.machines = append(w.machines, added)
	return added
}

// listServers returns the machines of the manager members, followed by those of the nodes.
func (w *world) listServers() []*machine {
	return slices.Clone(w.machines[:len(w.managers)+len(w.nodes)])
}

func (m *machine) getWallTime() id.Time {
	return m.world.getTrueTime() + m.wallOffset
}

// getBoot returns the monotonic clock that the machine's processes share until it loses power.
func (m *machine) getBoot() clustertime.Boot {
	return clustertime.Boot{
		ID: ((m.powerLossCount+1)*maxMachineCount + uint64(m.index)) << 32, Offset: m.process.origin,
		ReadSuspendedTime: func() time.Duration { return m.suspendedTime },
		ReadWallClockState: func() (isSynchronized bool, uptime time.Duration) {
			return m.wallOffset == 0 || m.hidesClockError, max(m.world.now-m.bootTime+m.suspendedTime, 1)
		},
	}
}

// isRunning reports whether the machine has a process that handles events.
func (m *machine) isRunning() bool { return m.process != nil && !m.process.isPaused }

// startMachine starts a process unless there is one.
func (m *machine) startMachine() {
	if m.process != nil || m.isHeldDown {
		return
	}
	m.world.writeTrace("%s starts", m.name)
	started := &process{machine: m, origin: m.world.now - time.Second - m.world.drawDelay(time.Hour)}
	m.process = started
	started.runAction(func() { m.program.startProcess(started) })
}

// stopProcess ends the process, if there is one. Without a power loss its peers see their connections reset.
func (m *machine) stopProcess(losesPower bool) {
	w := m.world
	w.writeTrace("%s stops, power loss: %v", m.name, losesPower)
	wasUp := m.process != nil
	m.process = nil
	m.isSilent = losesPower
	if losesPower {
		m.powerLossCount++
		m.bootTime, m.suspendedTime = w.now, 0
	}
	m.program.handleStop(losesPower)
	for _, peer := range w.machines {
		if wasUp && !losesPower && peer != m {
			w.network.sendDisconnect(m, peer)
		}
	}
}

// restartAfter stops the machine now and starts it after delay.
func (m *machine) restartAfter(delay time.Duration, losesPower bool) {
	m.stopProcess(losesPower)
	m.world.runAfter(delay, m.startMachine)
}

// process is one lifetime of a machine's program.
type process struct {
	machine *machine
	// origin is the simulated time at which the process's monotonic clock was 0.
	origin   time.Duration
	isPaused bool
	backlog  []func()
	// wakeTime is the monotonic time of the earliest scheduled flush, or 0.
	wakeTime time.Duration
}

// processExit is the panic value with which a process ends itself in the middle of an event.
type processExit struct{}

func (p *process) getTime() time.Duration { return p.machine.world.now - p.origin }

// runAfter schedules action. It does not run if the process has ended by then.
func (p *process) runAfter(delay time.Duration, action func()) {
	p.machine.world.addEvent(p.machine.world.now+delay, p, action)
}

// runAction handles one event, now or after a pause.
func (p *process) runAction(action func()) {
	m := p.machine
	if m.process != p {
		return
	}
	if p.isPaused {
		p.backlog = append(p.backlog, action)
		return
	}
	defer func() {
		if m.process != p {
			if cause := recover(); cause != nil && cause != (processExit{}) {
				panic(cause)
			}
		}
	}()
	action()
	// Under load a server handles several events between two flushes.
	if m.world.random.IntN(16) == 0 {
		p.scheduleFlush(p.getTime() + m.world.drawDelay(100*time.Microsecond))
	} else if deadline := m.program.flushProcess(); deadline != 0 {
		p.scheduleFlush(max(deadline, p.getTime()+time.Microsecond))
	}
}

func (p *process) scheduleFlush(at time.Duration) {
	if p.wakeTime > p.getTime() && p.wakeTime <= at {
		return
	}
	p.wakeTime = at
	p.runAfter(at-p.getTime(), func() {})
}

// exitAndRestart ends the process from within one of its events, and does not return.
func (p *process) exitAndRestart() {
	p.machine.restartAfter(p.machine.world.drawDelay(20*time.Millisecond), false)
	panic(processExit{})
}

// resumeActions ends a pause and handles the events that became due during it.
func (p *process) resumeActions() {
	backlog := p.backlog
	p.isPaused = false
	p.backlog = nil
	for _, action := range backlog {
		p.runAction(action)
	}
}
