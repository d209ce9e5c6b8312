package sim

import (
	"slices"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// rebuildOperator decides which nodes a waiting manager rebuild may do without.
type rebuildOperator struct {
	// missingDelay is the time after which the operator names every awaited node as missing, also one that is only slow.
	missingDelay time.Duration
	// scripted, if not nil, replaces the operator's own requests.
	scripted *keelsonv1.ContinueRebuildRequest
	isHealed bool
	// hasAcceptedMinority is true once the operator has accepted the loss of what only the missing majority knew.
	hasAcceptedMinority bool

	// generation has been waiting since waitStart. refusalTime is that of the latest refused request.
	generation             string
	waitStart, refusalTime time.Duration
}

func setUpRebuildOperator(w *world) {
	o := getState[rebuildOperator](w)
	o.missingDelay = 3 * time.Second
	if w.isSelected("rebuild") {
		o.missingDelay = chooseValue(w.random, 0, 0, 3*time.Second)
	}
	w.hooks.onStatus.subscribe(func(status *keelsonv1.GetStatusResponse) { o.handleStatus(w, status) })
	w.hooks.onFinalHeal.subscribe(func(*world) {
		o.isHealed = true
		o.waitStart = w.now
	})
	// A rebuild without a majority of the stores waits for them, or for the operator's acceptance of a loss.
	w.hooks.waivesLiveness.subscribe(func(query livenessQuery) bool {
		leader := w.findLeader()
		return leader != nil && leader.member.GetState().IsRebuildWaiting() && o.refusalTime > o.waitStart+o.missingDelay+primaryTimeout/3 &&
			(w.holdsMinorityFacts() || w.lacksStoreMajority(query.majority))
	})
}

func (o *rebuildOperator) handleStatus(w *world, status *keelsonv1.GetStatusResponse) {
	if !status.RebuildWaiting {
		return
	}
	if status.Generation != o.generation {
		o.generation = status.Generation
		o.waitStart = w.now
	}
	request := &keelsonv1.ContinueRebuildRequest{Generation: status.Generation, MissingNodes: status.RebuildAwaitedNodes}
	switch {
	case o.scripted != nil:
		request.MissingNodes = o.scripted.MissingNodes
		request.AllowMinority = o.scripted.AllowMinority
	case w.isScripted && !o.isHealed, w.now < o.waitStart+o.missingDelay:
		return
	case o.isHealed && w.now >= o.waitStart+primaryTimeout/3:
		// Every machine has been up for long enough to answer, so the awaited stores are lost.
		request.AllowMinority = true
		request.NodeCount = 1
		request.MissingNodes = append(slices.Clip(request.MissingNodes), w.nodes[0].name)
	case w.holdsMinorityFacts():
		o.refusalTime = w.now
		return
	}
	o.hasAcceptedMinority = o.hasAcceptedMinority || request.AllowMinority
	w.operator.callAdminThrough(w.operator.statusNode, "ContinueRebuild", request, func(body []byte) {
		var response keelsonv1.ContinueRebuildResponse
		mustSucceed(response.UnmarshalVT(body))
		if len(response.Blockers) > 0 {
			o.refusalTime = w.now
		} else {
			w.counters["path: rebuild continued without some stores"]++
		}
	})
}

// lacksStoreMajority reports whether the store list on any disk has a set without a majority of undamaged stores that are
// among machines and have a list, or whether no disk has a list.
func (w *world) lacksStoreMajority(machines []*machine) bool {
	var sets []*wire.StoreSet
	isPresent := map[uint64]bool{}
	for _, n := range w.nodes {
		if n.storeList == nil {
			continue
		}
		isPresent[uint64(n.storeID)] = slices.Contains(machines, n.machine) && !w.oracle.getStore(n.storeID).isDamaged
		listed := &wire.StoreSet{}
		for _, store := range n.storeList.Stores {
			listed.StoreIds = append(listed.StoreIds, store.StoreId)
		}
		sets = append(append(sets, listed), n.storeList.QuorumSets...)
	}
	return len(sets) == 0 || slices.ContainsFunc(sets, func(set *wire.StoreSet) bool {
		absent := slices.DeleteFunc(slices.Clone(set.StoreIds), func(store uint64) bool { return isPresent[store] })
		return 2*len(absent) >= len(set.StoreIds)
	})
}

// holdsMinorityFacts reports whether a drop or a forced recovery is on the disks of no majority of the nodes. An operator
// can force either when no majority is reachable. Naming all its holders as missing is then a rollback without a holder.
func (w *world) holdsMinorityFacts() bool {
	return slices.ContainsFunc(w.nodes, func(holder *node) bool {
		holderCount := 0
		for _, other := range w.nodes {
			if includesFacts(other.storeList, holder.storeList) {
				holderCount++
			}
		}
		return 2*holderCount <= len(w.nodes)
	})
}

func includesFacts(list, other *wire.StoreList) bool {
	return list.GetVersion().Compare(other.GetVersion()) >= 0 || slices.Equal(list.GetDroppedTables(), other.GetDroppedTables()) &&
		slices.EqualFunc(list.GetRecoveries(), other.GetRecoveries(), func(a, b *wire.ForcedRecovery) bool {
			return a.Partition == b.Partition && a.RecoveryCount == b.RecoveryCount
		})
}
