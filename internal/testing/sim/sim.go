// Package sim is the deterministic simulator. It runs a whole cluster of production logic in one goroutine, on a
// simulated clock, network and disks, injects faults, and checks the guarantees. A seed selects the cluster's shape,
// the workload and the faults, and replays exactly on the same commit. docs/internals/simulation.md is its manual.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"runtime/debug"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/invariants"
	"github.com/dilworth-freight/keelson/internal/base/offheap"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
)

// Result describes one run.
type Result struct {
	Seed uint64
	// Violation is nil if every check passed.
	Violation     error
	SimulatedTime time.Duration
	EventCount    int
	// Counters counts faults, operations and the protocol paths that the run reached.
	Counters map[string]int
	// Digest is a hash of every message and its time. Two runs of one seed have the same digest.
	Digest uint64
}

// Run simulates one seed. If trace is not nil, it receives a line for each fault, message and log record.
func Run(seed uint64, selection Selection, trace io.Writer) Result {
	w := newWorld(seed, trace)
	w.selection = selection
	if selection.Outages {
		return w.runScenario(w.runOutages)
	}
	if selection.Impairments {
		return w.runScenario(func() { runImpairments(w) })
	}
	return continueAfterRestore(w, w.runScenario(w.phases.runPhases))
}

// parameters are the properties of a run that its seed selects. Varying them widely reaches more states than any
// fixed mixture does.
type parameters struct {
	nodeCount, managerCount, clientCount, workerCount   int
	rackCount, partitionCount, replicaCount, shardCount int
	chunkBytes, managerCheckpointBytes                  int
	checkpointBytes, retentionBytes                     id.Position
	maxLogEntries                                       int
	replaceDelay, balanceDelay                          time.Duration
	networkDelay, syncDelay, thinkTime                  time.Duration
	faultDuration, faultInterval                        time.Duration
	// Probabilities for each message, while the network is unreliable.
	lossRate, duplicationRate, delayRate float64
	// triggerRate is the probability that a step of a reconfiguration causes a fault.
	triggerRate float64
	// largeValueRate is the probability that a blind put exceeds the size of one APPEND.
	largeValueRate     float64
	copyBytesPerSecond int64
	// maxCatchUpBytes is that of replica.Config.
	maxCatchUpBytes int
	// creationVersion is the version of the new cluster, or 0 for the newest.
	creationVersion id.ClusterVersion
	storeParameters
}

func chooseValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func drawParameters(random *rand.Rand) parameters {
	const millisecond, second = time.Millisecond, time.Second
	p := parameters{
		nodeCount: 3 + random.IntN(5), managerCount: chooseValue(random, 1, 3, 3, 3, 3, 5),
		clientCount: 2 + random.IntN(3), workerCount: chooseValue(random, 0, 0, 1, 2),
		partitionCount: 1 + random.IntN(4), shardCount: 1 + random.IntN(2),
		chunkBytes:             chooseValue(random, 256, 1024, 8192),
		managerCheckpointBytes: chooseValue(random, 16<<10, 256<<10, 0),
		checkpointBytes:        chooseValue[id.Position](random, 32<<10, 64<<10, 256<<10),
		replaceDelay:           chooseValue(random, 200*millisecond, second, 5*time.Minute),
		balanceDelay:           chooseValue(random, 100*millisecond, second, 5*second),
		networkDelay:           chooseValue(random, 100*time.Microsecond, millisecond, 5*millisecond),
		syncDelay:              chooseValue(random, 200*time.Microsecond, 2*millisecond, 10*millisecond),
		thinkTime:              chooseValue(random, 40*millisecond, 80*millisecond, 200*millisecond),
		faultDuration:          chooseValue(random, 4*second, 8*second, 12*second),
		faultInterval:          chooseValue(random, 100*millisecond, 300*millisecond, 800*millisecond),
		lossRate:               chooseValue(random, 0, 0, 0.002, 0.02, 0.1),
		duplicationRate:        chooseValue(random, 0, 0.01, 0.1),
		delayRate:              chooseValue(random, 0, 0.005, 0.05),
		triggerRate:            chooseValue(random, 0, 0.03, 0.15, 0.5),
		largeValueRate:         chooseValue(random, 0, 0, 0, 0, 0, 0.03),
		copyBytesPerSecond:     chooseValue[int64](random, 0, 512<<10, 4<<20),
	}
	p.storeParameters = drawStoreParameters(random)
	p.replicaCount = min(chooseValue(random, 3, 3, 3, 4, 5), p.nodeCount)
	p.rackCount = chooseValue(random, 3, 4, p.nodeCount)
	p.retentionBytes = p.checkpointBytes * chooseValue[id.Position](random, 1, 2, 64)
	return p
}

// world is the state of one run.
type world struct {
	// arena serves all stores, and is nil unless the build detects a use after free.
	arena *offheap.Arena
	scheduler
	parameters
	seed   uint64
	random *rand.Rand
	trace  io.Writer

	selection  Selection
	isScripted bool
	hooks      hooks
	// states holds the values of getState.
	states map[reflect.Type]any

	machines []*machine
	nodes    []*node
	managers []*managerMachine
	clients  []*client
	workers  []*worker
	// nodesByID and managersByAddress are only for lookups: the order of a map's iteration is not reproducible.
	nodesByID         map[id.Node]*node
	managersByAddress map[string]*managerMachine

	network  network
	injector injector
	operator operator
	workload workload
	oracle   oracle
	phases   phaseRunner

	damage        damageFaults
	discards      discardOperator
	recoveries    recoveryOperator
	historyOracle historyOracle

	history    checker.History
	counters   map[string]int
	digest     uint64
	storeCount int
	// outageDuration is the true time that has passed, beyond now, while every server was down.
	outageDuration time.Duration
}

func newWorld(seed uint64, trace io.Writer) *world {
	random := rand.New(rand.NewPCG(seed, 0x6b65656c736f6e))
	w := &world{
		parameters: drawParameters(random), seed: seed, random: random, trace: trace, counters: map[string]int{},
		nodesByID: map[id.Node]*node{}, managersByAddress: map[string]*managerMachine{}, states: map[reflect.Type]any{},
	}
	w.network.world, w.phases.world, w.historyOracle.world = w, w, w
	w.damage.world, w.discards.world, w.recoveries.world = w, w, w
	return w
}

// startCluster creates and starts every machine.
func (w *world) startCluster() {
	w.oracle = newOracle(w)
	w.injector.world, w.operator.world, w.workload.world = w, w, w
	for _, listed := range families {
		if listed.setUp != nil {
			listed.setUp(w)
		}
	}
	if w.selection.Outages {
		w.setUpOutages()
	} else if w.selection.Impairments {
		setUpImpairments(w)
	}
	w.writeTrace("parameters %+v", w.parameters)
	for index := range w.managerCount {
		w.managers = append(w.managers, newManagerMachine(w, index))
	}
	for index := range w.nodeCount {
		w.nodes = append(w.nodes, newNode(w, index))
	}
	for index := range w.workerCount {
		w.workers = append(w.workers, newWorker(w, index))
	}
	for index := range w.clientCount {
		w.clients = append(w.clients, newClient(w, index))
	}
	for _, started := range w.machines {
		w.runAfter(w.drawDelay(20*time.Millisecond), started.startMachine)
	}
	w.operator.pollStatus()
}

// violation is the panic value that ends a run at a broken guarantee.
type violation struct{ error }

func (w *world) reportViolation(format string, arguments ...any) {
	panic(violation{fmt.Errorf(format, arguments...)})
}

// runScenario runs scenario on a new cluster. A panic of the production logic is a violation too.
func (w *world) runScenario(scenario func()) (result Result) {
	if invariants.Enabled {
		w.arena = offheap.NewArena()
		defer func() { mustSucceed(w.arena.Close()) }()
	}
	defer w.stopAllThreads()
	defer func() {
		result = Result{Seed: w.seed, SimulatedTime: w.now, EventCount: w.eventCount, Counters: w.counters, Digest: w.digest}
		switch cause := recover().(type) {
		case nil:
		case violation:
			result.Violation = fmt.Errorf("seed %d at %v: %w", w.seed, w.now, cause.error)
		default:
			result.Violation = fmt.Errorf("seed %d at %v: panic: %v\n%s", w.seed, w.now, cause, debug.Stack())
		}
	}()
	w.startCluster()
	scenario()
	return result
}

// stopAllThreads ends a run.
func (w *world) stopAllThreads() {
	for _, n := range w.nodes {
		if n.database != nil {
			n.database.countWork()
		}
		n.database = nil
		n.stopThreads()
	}
}

func (w *world) drawChance(probability float64) bool {
	return probability > 0 && w.random.Float64() < probability
}

// drawDelay returns a uniform duration in (0, 2*mean].
func (w *world) drawDelay(mean time.Duration) time.Duration {
	return 1 + time.Duration(w.random.Int64N(int64(2*mean)))
}

// drawTailDelay returns a duration up to maximum whose logarithm is roughly uniform over three orders of magnitude.
func (w *world) drawTailDelay(maximum time.Duration) time.Duration {
	return w.drawDelay(maximum / 2 >> w.random.IntN(10))
}
