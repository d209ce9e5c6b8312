package sim

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// The backfill family makes a quorum need a voter that has missed entries, so that it skips them.
var _ = registerFamily(family{name: "backfill", faults: []fault{{"lagging voter is needed", 2, exchangeDownNode}}})

// exchangeDownNode stops one voter of a partition, and another one a second before the first returns, sometimes with a full disk.
func exchangeDownNode(i *injector) bool {
	w := i.world
	if !w.oracle.isTableFinalized() {
		return false
	}
	voters := chooseValue(w.random, w.oracle.partitions...).current.GetNewVoters()
	if len(voters) < 2 {
		return false
	}
	order := w.random.Perm(len(voters))
	lagging, other := w.nodesByID[id.Node(voters[order[0]].NodeId)], w.nodesByID[id.Node(voters[order[1]].NodeId)]
	lagDuration := w.drawDelay(2 * time.Second)
	lagging.restartAfter(lagDuration+time.Second, w.drawChance(0.5))
	w.runAfter(lagDuration, func() {
		if !i.isActive() {
			return
		}
		other.restartAfter(2*time.Second+i.drawDuration(), w.drawChance(0.5))
		if w.drawChance(0.3) {
			lagging.device.fullUntil = w.now + 2*time.Second + i.drawDuration()
		}
	})
	return true
}
