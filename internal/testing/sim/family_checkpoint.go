package sim

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// The checkpoint family cuts a node's power at the end of a checkpoint, and checks what checkpoints and recoveries keep.
var _ = registerFamily(family{name: "checkpoint", setUp: setUpCheckpointChecks, faults: []fault{
	{"power loss after a checkpoint", 2, armPowerLossAfterCheckpoint},
}})

type checkpointFaults struct {
	// target loses its power when it next releases its WAL.
	target *node
}

func setUpCheckpointChecks(w *world) {
	w.hooks.onLogRelease.subscribe(checkLogRelease)
	w.hooks.onLogRelease.subscribe(func(n *node) {
		state := getState[checkpointFaults](w)
		if state.target != n {
			return
		}
		state.target = nil
		w.runAfter(w.drawTailDelay(w.syncDelay+time.Millisecond), func() {
			if w.injector.isActive() {
				w.injector.cutPower(n.machine)
			}
		})
	})
}

func armPowerLossAfterCheckpoint(i *injector) bool {
	getState[checkpointFaults](i.world).target = chooseValue(i.world.random, i.world.nodes...)
	return true
}

// checkLogRelease requires that the WAL keeps a durable state record of each replica, so that a crash now loses none.
func checkLogRelease(n *node) {
	w := n.world
	log := n.device.log
	for _, record := range w.oracle.allPartitions {
		var end id.Position
		for _, written := range w.oracle.getStore(n.storeID).getReplica(record.id).promises {
			if written.end <= log.GetDurable() {
				end = written.end
			}
		}
		if end != 0 && end <= log.GetFirst() {
			w.reportViolation("needed WAL released: %s keeps its WAL from position %d, but the last durable state record of partition %v ends at %d",
				n.name, log.GetFirst(), record.id, end)
		}
	}
}
