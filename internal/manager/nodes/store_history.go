package nodes

import (
	"fmt"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxPreviousStoreCount bounds the IDs of former stores that a node's record keeps, and maxStoreHistoryCount those
	// that may return. A store that a configuration names is exempt from both.
	maxPreviousStoreCount = 256
	maxStoreHistoryCount  = 8
	// maxProcessStartCount bounds the processes that the history of a store keeps.
	maxProcessStartCount = 8
)

// ensureHistory returns the history of the current store.
func ensureHistory(n *view.Node) *wire.StoreHistory {
	r := n.Record
	if n.FindHistory(r.StoreId) == nil {
		r.StoreHistories = append(r.StoreHistories, &wire.StoreHistory{StoreId: r.StoreId})
	}
	return n.FindHistory(r.StoreId)
}

// isActiveAddress reports whether address is the one at which the current store was last active. The record's own
// address may be that of a copy, which the peers' high-water marks exposed only after its admission.
func isActiveAddress(n *view.Node, address string) bool {
	if active := n.FindHistory(n.Record.StoreId).GetAddress(); active != "" {
		return address == active
	}
	return address == n.Record.Address
}

// mayHaveBeenActive is false if the current store has only been registered, which a copy can do after a manager
// rebuild.
func mayHaveBeenActive(n *view.Node) bool {
	history := n.FindHistory(n.Record.StoreId)
	return history == nil || history.Address != ""
}

// explainLag returns what the sender's directory lacks of the history of its store ID, or "" if it is complete.
func explainLag(n *view.Node, heartbeat *wire.Heartbeat, c *view.Claim) string {
	r := n.Record
	history := n.FindHistory(heartbeat.StoreId)
	mark := history.GetFinalHighWaterMark()
	switch {
	case history.GetIncarnation() == heartbeat.Incarnation:
		return "" // The high-water mark is the sender's own.
	case heartbeat.StoreId == r.StoreId && heartbeat.Active:
		mark = c.Mark
	case heartbeat.StoreId == r.StoreId:
		mark = r.HighWaterMark
	case !slices.Contains(r.PreviousStores, heartbeat.StoreId):
		return ""
	case !history.GetFormer():
		return "the manager no longer has the high-water mark of the store"
	}
	position := heartbeat.RecoveredPosition
	activated := heartbeat.ActivatedIncarnations
	if heartbeat.Active {
		position = heartbeat.DurablePosition
	}
	switch incarnation := history.GetIncarnation(); {
	case position < mark:
		return fmt.Sprintf("its WAL ends at position %d, but the manager has seen position %d", position, mark)
	case incarnation != 0 && len(activated) > 0 && !slices.Contains(activated, incarnation):
		return fmt.Sprintf("it lacks the writes of process %016x, which ran on another copy of the directory",
			incarnation)
	default:
		return ""
	}
}

// hasQuarantinedLongerWAL reports whether the registered process has quarantined the sender's store with the same
// incarnations and a longer, readable WAL. That WAL was behind, so the sender's is too, even if it meets the manager's
// stale high-water mark.
func hasQuarantinedLongerWAL(n *view.Node, heartbeat *wire.Heartbeat) bool {
	position := max(heartbeat.RecoveredPosition, heartbeat.DurablePosition)
	return slices.ContainsFunc(n.QuarantinedStores, func(store *view.QuarantinedStore) bool {
		return store.StoreId == heartbeat.StoreId && !store.Incomplete && store.EndPosition > position &&
			slices.Equal(store.ActivatedIncarnations, heartbeat.ActivatedIncarnations)
	})
}

// mayBeOutdated reports whether the sender, away from its store's last active address, may be outdated although it
// meets the high-water mark. That is so if the mark is stale, or if the registered process has quarantined that store,
// of which two directories then exist. The sender may still be a volume that was moved.
func mayBeOutdated(n *view.Node, heartbeat *wire.Heartbeat) bool {
	history := n.FindHistory(heartbeat.StoreId)
	if address := history.GetAddress(); address == heartbeat.Address ||
		address == "" && (!heartbeat.Moved || heartbeat.Active) {
		return false
	}
	return slices.Contains(n.QuarantinedStoreIDs, heartbeat.StoreId) || history != nil && !history.HasRecentMark
}

// recordActivation adds an active process to the history of the current store, and reports whether that has changed.
func recordActivation(n *view.Node, heartbeat *wire.Heartbeat) (hasChanged bool) {
	n.HasCompleteMark = n.HasCompleteMark || heartbeat.NeedsWitness
	history := ensureHistory(n)
	incarnation := history.Incarnation
	if slices.Contains(heartbeat.ActivatedIncarnations, heartbeat.Incarnation) {
		incarnation = heartbeat.Incarnation
	}
	hasChanged = history.Incarnation != incarnation || history.Address != heartbeat.Address || history.Suspected
	// The process has taken the suspicion over; see missedSuspicion.
	history.Suspected = false
	if history.Incarnation != incarnation {
		start := &wire.ProcessStart{Incarnation: incarnation, Position: heartbeat.RecoveredPosition}
		history.Starts = append(history.Starts[max(0, len(history.Starts)+1-maxProcessStartCount):], start)
	}
	history.Incarnation = incarnation
	history.Address = heartbeat.Address
	return hasChanged
}

// switchStore makes store the current one of n. The previous store stays a member of its configurations until repairs
// have replaced it, and is a node that was down if it returns with its whole history.
func (rg *Registry) switchStore(n *view.Node, store uint64) {
	r := n.Record
	if r.StoreId != 0 {
		rg.term.Options.Logger.Warn("node continues with another store", "node", r.Name,
			"store_id", fmt.Sprintf("%016x", store), "former_store_id", fmt.Sprintf("%016x", r.StoreId))
		previous := ensureHistory(n)
		previous.Former = true
		previous.FinalHighWaterMark = r.HighWaterMark
		if rg.term.State.GetClusterVersion() >= id.ClusterVersion6 {
			previous.FinalAdmissionNumber = r.AdmissionNumber
		}
		r.PreviousStores = append(r.PreviousStores, r.StoreId)
	}
	if r.Removed {
		// The operator has declared these stores lost, and failovers may have relied on that.
		r.StoreHistories = nil
	}
	r.StoreId = store
	current := ensureHistory(n)
	r.HighWaterMark = current.FinalHighWaterMark
	current.Former = false
	current.FinalHighWaterMark, current.FinalAdmissionNumber = 0, 0
	r.PreviousStores = slices.DeleteFunc(r.PreviousStores, func(previous uint64) bool { return previous == store })
	n.ReplicaCommands, n.HasCompleteMark = nil, false
	rg.trimFormerStores(n)
}

// trimFormerStores forgets the oldest stores that no configuration names.
func (rg *Registry) trimFormerStores(n *view.Node) {
	r := n.Record
	isRecent := func(store uint64, count int) bool {
		return slices.Contains(r.PreviousStores[max(0, len(r.PreviousStores)-count):], store)
	}
	r.StoreHistories = slices.DeleteFunc(r.StoreHistories, func(history *wire.StoreHistory) bool {
		return history.StoreId != r.StoreId && !isRecent(history.StoreId, maxStoreHistoryCount) &&
			!n.IsMember(id.Store(history.StoreId))
	})
	r.PreviousStores = slices.DeleteFunc(slices.Clone(r.PreviousStores), func(store uint64) bool {
		return !isRecent(store, maxPreviousStoreCount) && !n.IsMember(id.Store(store))
	})
}

// ListStores returns the current store of n, and its former ones that a partition's record still names.
func (rg *Registry) ListStores(n *view.Node) []id.Store {
	stores := []id.Store{id.Store(n.Record.StoreId)}
	for _, previous := range n.Record.PreviousStores {
		if n.IsMember(id.Store(previous)) {
			stores = append(stores, id.Store(previous))
		}
	}
	return stores
}

// missedSuspicion reports whether the sender became active before a suspected copy of its directory did. The copy
// may have acknowledged entries since, and only a restart puts the sender's replicas in doubt.
func missedSuspicion(n *view.Node, heartbeat *wire.Heartbeat) bool {
	if r := n.Record; r.Incarnation == heartbeat.Incarnation && slices.Equal(r.EarlierIncarnations, []uint64{0}) {
		// The record has had no other process, so the suspicion is from a delayed heartbeat of the sender.
		return false
	}
	return heartbeat.Active && n.FindHistory(heartbeat.StoreId).GetSuspected() &&
		heartbeat.AdmissionNumber != n.Record.AdmissionNumber
}

// isSuperseded reports whether another process was admitted on the sender's store after the sender became active. Its directory
// may have grown without a report, and would then meet the sender's later marks. Only a new incarnation tells the two apart.
func isSuperseded(n *view.Node, heartbeat *wire.Heartbeat) bool {
	r := n.Record
	latestNumber := r.AdmissionNumber
	if heartbeat.StoreId != r.StoreId {
		latestNumber = n.FindHistory(heartbeat.StoreId).GetFinalAdmissionNumber()
	}
	return heartbeat.Active && heartbeat.Incarnation != r.Incarnation && heartbeat.AdmissionNumber < latestNumber
}
