package sim

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The backfill family makes a quorum need a voter that has missed entries, so that it skips them.
var _ = registerFamily(family{name: "backfill", setUp: setUpBackfill, faults: []fault{
	{"lagging voter is needed", 2, exchangeDownNodes},
}})

// backfillFaults loses messages, because a simulated catch-up or backfill would otherwise end within milliseconds.
type backfillFaults struct {
	world *world
	// A machine gets no missed entries before its time in catchUpStarts, and none of a gap before that in backfillStarts.
	catchUpStarts, backfillStarts map[*machine]time.Duration
	// resumeFaults is not nil while the other faults wait for the first gap.
	resumeFaults func()
}

// setUpBackfill lets any lag cause a gap in half of the seeds. With a focus it does so in all, and their faults begin with one.
func setUpBackfill(w *world) {
	f := getState[backfillFaults](w)
	*f = backfillFaults{world: w, catchUpStarts: map[*machine]time.Duration{}, backfillStarts: map[*machine]time.Duration{}}
	hasFocus := slices.Contains(w.selection.Focus, "backfill")
	if !w.isSelected("backfill") || !hasFocus && w.drawChance(0.5) {
		return
	}
	w.maxCatchUpBytes, w.network.filter = 1, f.isDelivered
	w.hooks.onRecord.subscribe(func(event recordEvent) {
		if event.record.ClearLog && event.record.State.HasGap {
			f.handleSkip(event.node.machine)
		}
	})
	if hasFocus {
		w.faultDuration += maxFirstGapDelay / 2
		// A learner would replace the lagging voter before it is needed.
		w.replaceDelay = max(w.replaceDelay, maxFirstGapDelay/2)
		w.hooks.onFaultsStart.subscribe(func(*world) { f.openFirstGap() })
	}
}

// maxFirstGapDelay bounds the wait of the other faults.
const maxFirstGapDelay = 6 * time.Second

func (f *backfillFaults) openFirstGap() {
	w, i := f.world, &f.world.injector
	faults := i.faults
	i.faults = []fault{{inject: func(*injector) bool { return false }}}
	f.resumeFaults = func() { i.faults, f.resumeFaults = faults, nil }
	w.runAfter(maxFirstGapDelay, f.endFirstWait)
	var exchangeNodes func()
	exchangeNodes = func() {
		if i.isActive() && !exchangeDownNodes(i) {
			w.runAfter(100*time.Millisecond, exchangeNodes)
		}
	}
	exchangeNodes()
}

func (f *backfillFaults) endFirstWait() {
	if f.resumeFaults != nil {
		f.resumeFaults()
	}
}

func (f *backfillFaults) isDelivered(from, to *machine, message any) bool {
	peer, _ := message.(*wire.PeerMessage)
	switch w := f.world; {
	case !w.injector.isActive():
		return true
	case peer.GetType() == wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND:
		return len(peer.Entries) == 0 || peer.Index >= peer.StableIndex || w.now >= f.catchUpStarts[to]
	default:
		return peer.GetType() != wire.PeerMessageType_PEER_MESSAGE_TYPE_GAP_REQUEST || w.now >= f.backfillStarts[from]
	}
}

// handleSkip aims a fault at the skip's sync, at its flush or at the open gap.
func (f *backfillFaults) handleSkip(skipping *machine) {
	w, i := f.world, &f.world.injector
	w.counters["path: voter skipped entries"]++
	f.endFirstWait()
	if w.drawChance(0.5) {
		f.backfillStarts[skipping] = w.now + w.drawDelay(maxFaultDuration)
	}
	w.runAfter(w.drawDelay(chooseValue(w.random, w.syncDelay, 5*w.syncDelay, time.Second)), func() {
		switch {
		case !i.isActive():
		case w.drawChance(0.2):
			chooseValue(w.random, i.killProcess, i.cutPower)(skipping)
		default:
			i.injectFault()
		}
	})
}

// exchangeDownNodes stops one voter of a partition, and a minority of others a second before it returns, sometimes with a
// full disk.
func exchangeDownNodes(i *injector) bool {
	w := i.world
	if !w.oracle.isTableFinalized() {
		return false
	}
	configuration := chooseValue(w.random, w.oracle.partitions...).current
	voters := configuration.GetNewVoters()
	if len(voters) < 3 {
		return false
	}
	order := w.random.Perm(len(voters))
	if w.drawChance(0.8) {
		// After a failover, the lagging voter often becomes the primary and fetches its entries instead.
		index := slices.IndexFunc(order, func(index int) bool { return voters[index].NodeId == configuration.PrimaryNodeId })
		order[max(index, 0)], order[len(order)-1] = order[len(order)-1], order[max(index, 0)]
	}
	lagging := w.nodesByID[id.Node(voters[order[0]].NodeId)]
	lagDuration := 500*time.Millisecond + w.drawDelay(time.Second)
	lagging.restartAfter(lagDuration+time.Second, w.drawChance(0.5))
	getState[backfillFaults](w).catchUpStarts[lagging.machine] = w.now + maxFirstGapDelay
	w.runAfter(lagDuration, func() {
		if !i.isActive() {
			return
		}
		for _, index := range order[1 : (len(voters)+1)/2] {
			w.nodesByID[id.Node(voters[index].NodeId)].restartAfter(3*time.Second+i.drawDuration(), w.drawChance(0.5))
		}
		if w.drawChance(0.3) {
			lagging.device.fullUntil = w.now + 2*time.Second + i.drawDuration()
		}
	})
	return true
}
