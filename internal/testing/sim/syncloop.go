package sim

import (
	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/base/id"
)

// syncLoop stands for the server's sync goroutine.
type syncLoop struct {
	isRunning, isRequested bool
	// recoveredEnd is the end of the WAL when the process opened it.
	recoveredEnd id.Position
	// unreported holds the records that no FinishSync has covered, oldest first.
	unreported []appendedRecord
	// durableEnds holds the end of each partition's latest record that a FinishSync has covered.
	durableEnds map[id.Partition]id.Position
}

type appendedRecord struct {
	partition id.Partition
	end       id.Position
}

func (l *syncLoop) getDurableEnd(partitionID id.Partition) id.Position {
	return max(l.recoveredEnd, l.durableEnds[partitionID])
}

func (l *syncLoop) markDurable(durable id.Position) {
	count := 0
	for ; count < len(l.unreported) && l.unreported[count].end <= durable; count++ {
		l.durableEnds[l.unreported[count].partition] = l.unreported[count].end
	}
	l.unreported = fifo.DropPrefix(l.unreported, count)
}

func (n *node) requestSync() {
	loop := &n.syncLoop
	device := &n.device
	loop.isRequested = loop.isRunning
	if loop.isRunning || device.log.GetDurable() == device.log.GetEnd() {
		return
	}
	loop.isRunning = true
	n.core.BeginSync()
	device.syncStart = n.world.now + 1
	device.runAfterIO(n.getSyncDelay(), n.writeBatch)
}

// writeBatch makes a batch durable. The core sometimes learns that later, as it does if the goroutine is preempted.
func (n *node) writeBatch() {
	w := n.world
	durable, err := n.device.runSync(n.device.log.SyncBatch)
	w.oracle.observeDurable(n)
	finishSync := func() {
		n.syncLoop.markDurable(durable)
		n.stopOnError(n.core.FinishSync(durable, err))
		n.syncLoop.isRunning = false
		if n.syncLoop.isRequested {
			n.requestSync()
		}
	}
	if w.drawChance(0.2) {
		n.process.runAfter(w.drawDelay(w.syncDelay/4), finishSync)
	} else {
		finishSync()
	}
}
