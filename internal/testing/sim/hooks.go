package sim

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// hooks are the events of a run to which a family can subscribe. A subscriber that runs within an event of a process
// must not stop that process; it schedules that with world.runAfter. It must not retain a message or a record.
type hooks struct {
	// onNodeStart follows a node's recovery, and onActivation precedes its first work.
	onNodeStart, onActivation hook[*node]
	// onLogRelease follows the last step of a checkpoint.
	onLogRelease hook[*node]
	// onStoreWrite follows each change of a replica's applied data.
	onStoreWrite hook[replicaQuery]
	// onCommit follows the first application of each entry of a true history.
	onCommit hook[commitEvent]
	// onChild follows the manager's first command for the children of a split, once for each.
	onChild hook[*partitionRecord]
	// onDeletion precedes the check of each tombstone, overwritten replica and deleted store.
	onDeletion hook[deletion]
	onRecord   hook[recordEvent]
	onCommand  hook[commandEvent]
	onResponse hook[responseEvent]
	// onTask runs when a node sends a task, onResult when a handler has run, and onDelivery when the sink gets an effect.
	onTask     hook[*keelsonv1.Task]
	onResult   hook[handlerEvent]
	onDelivery hook[checker.Delivery]
	// onCallEnd follows each operation of a client.
	onCallEnd hook[callEvent]
	// onStatus passes each status to the simulated operator.
	onStatus hook[*keelsonv1.GetStatusResponse]
	// onFaultsStart begins the phase of faults. onHeal ends temporary faults, and can occur several times.
	onFaultsStart, onHeal hook[*world]
	// onFinalHeal precedes the start of every machine for the last time, and onFinalCheck follows all other checks.
	onFinalHeal, onFinalCheck hook[*world]

	// explainsNodeExit is true if a fault justifies the error with which a node exits. The node then restarts, unless
	// the subscriber has set isHeldDown.
	explainsNodeExit predicateHook[nodeExit]
	// hasDamagedData is true if a node has detected damage in a replica's data that it has not repaired.
	hasDamagedData predicateHook[replicaQuery]
	// lacksData is true if a voter's store exists but has lost applied data, so that the loss of another could lose keys.
	lacksData predicateHook[voterQuery]
	// permitsDeletion is true if the operator has asked for a deletion, or has dropped the table.
	permitsDeletion predicateHook[deletion]
	// waivesLiveness is true if a partition needs an operator or a machine outside the healed majority. It applies
	// only to the check with a bare majority. No hook waives a safety check or the final repair.
	waivesLiveness predicateHook[livenessQuery]
	// isUnrecoverable is true if a partition has lost its quorum for good, and no operator is going to force its recovery.
	// It may then stay unavailable, but any answer that it gives is checked.
	isUnrecoverable predicateHook[*partitionRecord]
	// delaysFinalReads is true while the healed cluster still has a repair or an operator's action to complete.
	delaysFinalReads predicateHook[*world]
}

func (h *hooks) removeExemptions() {
	h.waivesLiveness, h.isUnrecoverable, h.permitsDeletion, h.explainsNodeExit = nil, nil, nil, nil
}

type recordEvent struct {
	node   *node
	record *wire.LogRecord
	end    id.Position
}

type commitEvent struct {
	partition *partitionRecord
	entryID
	batch partition.Batch
}

type commandEvent struct {
	leader   *managerMachine
	receiver *node
	command  *wire.ReplicaCommand
}

type responseEvent struct {
	sender   *node
	response *wire.ReplicaResponse
}

type handlerEvent struct {
	task   *keelsonv1.Task
	result *keelsonv1.TaskResult
}

// callEvent has the request of the last attempt. response is nil after a timeout.
type callEvent struct {
	request  *wire.Request
	response *wire.Response
}

type nodeExit struct {
	node  *node
	cause error
}

type livenessQuery struct {
	partition *partitionRecord
	majority  []*machine
}

type hook[T any] []func(T)

func (h *hook[T]) subscribe(subscriber func(T)) { *h = append(*h, subscriber) }

func (h *hook[T]) notify(event T) {
	for _, subscriber := range *h {
		subscriber(event)
	}
}

type predicateHook[T any] []func(T) bool

func (h *predicateHook[T]) subscribe(subscriber func(T) bool) { *h = append(*h, subscriber) }

func (h *predicateHook[T]) isAnyTrue(query T) bool {
	return slices.ContainsFunc(*h, func(subscriber func(T) bool) bool { return subscriber(query) })
}
