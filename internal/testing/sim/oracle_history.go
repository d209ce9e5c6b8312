package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A permitted loss, which is a fork or a discarded range, breaks the history of the keys that it touches. The checker
// still gets every key up to the first loss and from its last fork on, and the whole history of every key and workflow that no
// loss has touched.
var _ = registerFamily(family{name: "history", setUp: setUpHistory})

// historyOracle holds the facts that decide which operations a loss has touched.
type historyOracle struct {
	world *world
	// lossTime is the time of the first permitted loss, or 0. deliveryCount is the number of deliveries before it.
	lossTime      time.Duration
	deliveryCount int
	// relays holds, by amount, the workflow that forwards a charge.
	relays map[int64]string
	// forwardCounts holds, by amount, the number of times that a relay's handler has forwarded a charge.
	forwardCounts map[int64]int
	// forwardCauses holds, by amount, the cause in each transfer of a charge.
	forwardCauses map[int64][]string
}

func setUpHistory(w *world) {
	o := &w.historyOracle
	o.relays = map[int64]string{}
	o.forwardCounts = map[int64]int{}
	o.forwardCauses = map[int64][]string{}
	w.hooks.onResult.subscribe(func(event handlerEvent) {
		if event.task.Method == methodForward {
			o.forwardCounts[int64(binary.BigEndian.Uint64(event.task.Input))]++
		}
	})
}

func (o *historyOracle) recordLoss() {
	if o.lossTime == 0 {
		o.lossTime = o.world.now
		o.deliveryCount = len(o.world.history.Deliveries)
	}
}

func (o *historyOracle) recordRelay(operation *checker.Operation, relayID string) {
	o.relays[operation.Step.Cents] = relayID
}

func (o *historyOracle) recordTransfer(transfer *wire.TransferRequest) {
	if transfer.Type != shipmentType {
		return
	}
	for _, message := range transfer.Messages {
		cents := int64(binary.BigEndian.Uint64(message.Payload))
		o.forwardCauses[cents] = append(o.forwardCauses[cents], string(message.Cause))
	}
}

func (o *historyOracle) checkHistory(options checker.Options) {
	w := o.world
	history := o.getCheckedHistory()
	w.counters["path: operation omitted after a permitted loss"] += len(w.history.Operations) - len(history.Operations)
	if err := checker.Check(history, options).Err(); err != nil {
		w.reportViolation("history: %v", err)
	}
	if o.lossTime == 0 {
		return
	}
	if err := checker.Check(o.getHistoryBeforeLoss(), checker.Options{AllowMissingFinalReads: true}).Err(); err != nil {
		w.reportViolation("history before the first permitted loss: %v", err)
	}
	if err := checker.Check(o.getHistoryAfterForks(), checker.Options{AllowMissingFinalReads: true}).Err(); err != nil {
		w.reportViolation("history after the last fork: %v", err)
	}
}

// getHistoryAfterForks has the items that a fork has touched and no discard has. Each operation that the fork has touched
// gets an unknown outcome, so any of those writes may have survived, but the later operations must agree on which.
func (o *historyOracle) getHistoryAfterForks() *checker.History {
	w := o.world
	history, isForked := &checker.History{}, map[string]bool{}
	for _, operation := range w.history.Operations {
		if operation.Step != nil || w.discards.isKeyDiscarded(operation.Key) {
			continue
		}
		if o.isTouchedByLoss(operation.Key, operation.Start) {
			operation, isForked[operation.Key] = omitResult(operation), true
		}
		history.Operations = append(history.Operations, operation)
	}
	history.Operations = slices.DeleteFunc(history.Operations, func(operation checker.Operation) bool { return !isForked[operation.Key] })
	w.counters["path: key checked after its fork"] += len(isForked)
	return history
}

// getHistoryBeforeLoss gives an unknown outcome to the operations that were in progress at the first loss.
func (o *historyOracle) getHistoryBeforeLoss() *checker.History {
	history := &checker.History{Deliveries: o.world.history.Deliveries[:o.deliveryCount]}
	for _, operation := range o.world.history.Operations {
		if operation.End >= o.lossTime {
			operation = omitResult(operation)
		}
		// A message can still be on its way at the loss, so no earlier read of a workflow is the last one.
		operation.Final = operation.Final && operation.Step == nil
		if operation.Start <= o.lossTime {
			history.Operations = append(history.Operations, operation)
		}
	}
	return history
}

func omitResult(operation checker.Operation) checker.Operation {
	operation.Outcome = checker.OutcomeUnknown
	operation.Items = nil
	operation.Version = 0
	operation.Counters = nil
	return operation
}

// getCheckedHistory omits the keys and workflows that a loss has touched. A charge whose relay is unrecoverable or has
// been touched by a loss may never arrive. effectLedger checks the idempotency keys of all deliveries.
func (o *historyOracle) getCheckedHistory() *checker.History {
	w := o.world
	omittedKeys := map[string]bool{}
	for _, operation := range w.history.Operations {
		if o.isTouchedByLoss(operation.Key, operation.Start) || o.mayBeForwardedTwice(operation) {
			omittedKeys[operation.Key] = true
		}
	}
	history := &checker.History{Primaries: w.history.Primaries}
	for _, operation := range w.history.Operations {
		if operation.Kind == checker.KindSend {
			relayID, isRelayed := o.relays[operation.Step.Cents]
			if isRelayed && (o.isKeyUnrecoverable(relayID) || o.isTouchedByLoss(relayID, operation.Start)) && operation.Outcome == checker.OutcomeOK {
				operation = omitResult(operation)
			}
		}
		if !omittedKeys[operation.Key] {
			history.Operations = append(history.Operations, operation)
		}
	}
	history.Deliveries = slices.DeleteFunc(slices.Clone(w.history.Deliveries), func(delivery checker.Delivery) bool { return omittedKeys[delivery.WorkflowID] })
	return history
}

// mayBeForwardedTwice reports whether a relay that a loss has touched has forwarded operation again without a common cause.
// The relay has then lost the Send itself or the step that set its timer.
func (o *historyOracle) mayBeForwardedTwice(operation checker.Operation) bool {
	if operation.Kind != checker.KindSend || o.forwardCounts[operation.Step.Cents] <= 1 {
		return false
	}
	causes := o.forwardCauses[operation.Step.Cents]
	return slices.ContainsFunc(causes, func(cause string) bool { return cause == "" || cause != causes[0] }) &&
		o.isTouchedByLoss(o.relays[operation.Step.Cents], operation.Start)
}

// isTouchedByLoss reports whether a key was discarded, or whether an operation on it that began at startTime precedes a
// fork of its partition or may have reached a quorum that the fork has abandoned.
func (o *historyOracle) isTouchedByLoss(partitionKey string, startTime time.Duration) bool {
	w := o.world
	hash := layout.HashKey(partitionKey)
	return w.discards.isKeyDiscarded(partitionKey) || slices.ContainsFunc(w.oracle.allPartitions, func(record *partitionRecord) bool {
		return record.forks.firstNumber != 0 && startTime <= record.forks.staleTime && w.getLayout().HoldsHash(record.id.GetIndex(), hash)
	})
}

func (o *historyOracle) isKeyUnrecoverable(partitionKey string) bool {
	return o.world.hooks.isUnrecoverable.isAnyTrue(o.world.oracle.getPartition(o.world.findPartition(partitionKey)))
}
