package sim

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/checker"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The restore family puts every disk of the cluster back to an earlier state, which no node can detect. It checks,
// also across forced recoveries, that one idempotency key never names two effects, and that a stored timer or message
// that runs again repeats its key.
//
// A run cuts the power of all servers at one moment, and continues to its end. A second world then replays the seed up to
// that moment, which is the restore, and continues with other random numbers. Only the ledger remembers the first one.
var _ = registerFamily(family{name: "restore", setUp: setUpRestore})

// restoredSequenceOffset makes the amounts that are billed after a restore differ from those that it has undone.
const restoredSequenceOffset = 50_000

type restoreState struct {
	// snapshotTime is 0 unless the run has a restore.
	snapshotTime time.Duration
	ledger       *effectLedger
	// undone is the ledger at the end of the history that the restore undoes, or nil in that history.
	undone *effectLedger
}

// effectLedger is what the outside world has seen. Each amount belongs to one operation of a client.
type effectLedger struct {
	deliveries map[string]checker.Delivery
	charges    map[int64]chargeRecord
	// restoreTime is 0 until the cluster has been restored.
	restoreTime time.Duration
}

type chargeRecord struct {
	keys []string
	// sendTime is the time at which the only attempt of the Send that carried the amount was acknowledged. It is 0 for
	// a call, and for a Send that may have been stored twice.
	sendTime time.Duration
	// dueTime is that of the timer that forwards the amount, if any. A handler that sets another one has created another timer.
	dueTime          int64
	hasSeveralTimers bool
}

func setUpRestore(w *world) {
	state := getState[restoreState](w)
	state.ledger = &effectLedger{deliveries: map[string]checker.Delivery{}, charges: map[int64]chargeRecord{}}
	w.hooks.onDelivery.subscribe(func(delivery checker.Delivery) { state.ledger.addDelivery(w, delivery) })
	w.hooks.onResult.subscribe(func(event handlerEvent) { state.ledger.addTimer(event) })
	w.hooks.onCallEnd.subscribe(func(event callEvent) { state.ledger.addSend(w, event) })
	w.hooks.onFinalCheck.subscribe(func(*world) { state.ledger.checkRepeatedKeys(w) })
	isFocused := slices.Contains(w.selection.Focus, "restore")
	if isFocused {
		w.workerCount = max(w.workerCount, 1)
	}
	if w.isSelected("restore") && w.workerCount > 0 && (isFocused || w.drawChance(0.1)) {
		w.hooks.onFaultsStart.subscribe(func(*world) { w.runAfter(w.drawDelay(w.faultDuration/2), func() { state.takeSnapshot(w) }) })
	}
}

func (r *restoreState) takeSnapshot(w *world) {
	if !w.injector.isActive() && !w.isScripted {
		return
	}
	w.writeTrace("FAULT all disks are copied")
	r.snapshotTime = w.now
	cutAllPower(w)
	if r.undone == nil {
		return
	}
	w.writeTrace("FAULT the copies of all disks are restored")
	w.counters["fault: whole cluster restored"]++
	*w.random = *rand.New(rand.NewPCG(w.random.Uint64(), w.random.Uint64()))
	w.workload.sequence += restoredSequenceOffset
	r.ledger = r.undone
	for cents, charge := range r.ledger.charges {
		if charge.sendTime >= w.now {
			charge.sendTime = 0
			r.ledger.charges[cents] = charge
		}
	}
	r.ledger.restoreTime = w.now
}

// makeRestoredWorld returns the world that replays first up to its snapshot, or nil if it has none.
func makeRestoredWorld(first *world) *world {
	state := getState[restoreState](first)
	if state.snapshotTime == 0 {
		return nil
	}
	second := newWorld(first.seed, first.trace)
	second.selection = first.selection
	getState[restoreState](second).undone = state.ledger
	return second
}

// continueAfterRestore returns the result of the history after the restore, if the run has one, and otherwise result.
func continueAfterRestore(first *world, result Result) Result {
	if second := makeRestoredWorld(first); second != nil && result.Violation == nil {
		return second.runScenario(second.phases.runPhases)
	}
	return result
}

func (l *effectLedger) addDelivery(w *world, delivery checker.Delivery) {
	key := delivery.IdempotencyKey
	if first, exists := l.deliveries[key]; exists && first != delivery {
		w.reportViolation("key reused: %q bills %d cents to %q, and has billed %d cents to %q", key, delivery.Cents, delivery.WorkflowID, first.Cents, first.WorkflowID)
	}
	l.deliveries[key] = delivery
	charge := l.charges[delivery.Cents]
	if !slices.Contains(charge.keys, key) {
		charge.keys = append(charge.keys, key)
		l.charges[delivery.Cents] = charge
	} else if l.restoreTime != 0 && charge.sendTime != 0 && charge.sendTime < l.restoreTime {
		w.counters["path: key repeated after a restore"]++
	}
}

func (l *effectLedger) addTimer(event handlerEvent) {
	if event.task.Method != methodSetTimer {
		return
	}
	cents := int64(binary.BigEndian.Uint64(event.task.Input))
	dueTime := event.result.Timers[0].DueTime
	charge := l.charges[cents]
	charge.hasSeveralTimers = charge.hasSeveralTimers || charge.dueTime != 0 && charge.dueTime != dueTime
	charge.dueTime = dueTime
	l.charges[cents] = charge
}

func (l *effectLedger) addSend(w *world, event callEvent) {
	send := event.request.Send
	if send == nil || event.request.Retry || event.response == nil || event.response.Code != wire.Code_CODE_OK ||
		!slices.Contains([]string{methodCharge, methodSetTimer, methodForward}, send.Method) {
		return
	}
	cents := int64(binary.BigEndian.Uint64(send.Input))
	// A Send that was in flight at the snapshot has also run in the undone history.
	if l.restoreTime == 0 || cents > restoredSequenceOffset {
		charge := l.charges[cents]
		charge.sendTime = w.now
		l.charges[cents] = charge
	}
}

func (l *effectLedger) checkRepeatedKeys(w *world) {
	for _, cents := range slices.Sorted(maps.Keys(l.charges)) {
		if charge := l.charges[cents]; len(charge.keys) > 1 && charge.sendTime != 0 && !charge.hasSeveralTimers {
			w.reportViolation("key not repeated: one stored message or timer has billed %d cents under the keys %q", cents, charge.keys)
		}
	}
}
