package sim

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
)

// The load family makes reads miss the cache, cuts their results short, and slows the loads of a node. In every world,
// other events fall between the start of a load, its disk reads and its completion.
var _ = registerFamily(family{name: "load", setUp: setUpLoads, faults: []fault{{"slow loads", 3, slowDownLoads}}})

type loadState struct {
	// declineRate is the part of the loaded rows that are not cached, and shortReadRate that of the reads that end early.
	declineRate   float64
	shortReadRate float64
	slowUntil     map[*node]time.Duration
}

func setUpLoads(w *world) {
	state := getState[loadState](w)
	state.slowUntil = map[*node]time.Duration{}
	if w.isSelected("load") {
		state.declineRate = chooseValue(w.random, 0, 0.5, 1)
		state.shortReadRate = chooseValue(w.random, 0, 0.3)
	}
}

func slowDownLoads(i *injector) bool {
	w := i.world
	getState[loadState](w).slowUntil[chooseValue(w.random, w.nodes...)] = w.now + w.drawDelay(2*time.Second)
	return true
}

// shardOutput is the nodecore.ShardOutput of one shard.
type shardOutput struct {
	nodeDriver
	shard *nodecore.Shard
}

func (o shardOutput) StartLoad(load partition.Load) {
	const usualDelay, slowDelay = 100 * time.Microsecond, 100 * time.Millisecond
	w := o.world
	w.counters["path: load"]++
	delay := usualDelay
	if w.now < getState[loadState](w).slowUntil[o.node] {
		w.counters["fault: slow load"]++
		delay = slowDelay
	}
	o.process.runAfter(w.drawDelay(delay), func() { o.advanceLoad(load, delay) })
}

// advanceLoad performs a load in steps, as a server's loop does, or by the blocking call. A stalled disk does not
// delay a load that the filters answer.
func (o shardOutput) advanceLoad(load partition.Load, delay time.Duration) {
	w := o.world
	step := partition.StepBlocked
	var pending []partition.DiskRead
	if stepped, isStepped := load.(partition.SteppedLoad); isStepped && w.drawChance(0.8) {
		step = stepped.Advance(&pending)
	}
	finishLoad := func() {
		o.process.runAfter(w.drawDelay(delay), func() {
			o.setTime(o.shard)
			load.Finish()
		})
	}
	switch step {
	case partition.StepPending:
		o.device.runAfterIO(delay/4, func() {
			for _, read := range pending {
				read.Execute()
			}
			o.advanceLoad(load, delay)
		})
	case partition.StepBlocked:
		o.device.runAfterIO(delay/4, func() {
			load.Read()
			finishLoad()
		})
	case partition.StepDone:
		finishLoad()
	}
}
