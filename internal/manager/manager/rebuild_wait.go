package manager

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// registrationTimeout is the time in which every running node registers with a new Leader. A rebuild waits for it
	// unless every store on a reliable list has answered.
	registrationTimeout = 2 * time.Second
)

// maxFormattedNameCount bounds the nodes that one sentence names. The status has all awaited nodes in a field.
const maxFormattedNameCount = 40

// rebuildWait is the first phase of a manager rebuild, which promotes nothing and publishes no routing. It collects
// what the nodes know about each other, until every store has answered or the operator has named it as missing. The
// first store list of the generation ends it. A new Leader starts the collection again.
type rebuildWait struct {
	// list and routing are the newest that any node has reported.
	list    *wire.StoreList
	routing *wire.RoutingUpdate
	// answers is keyed by store, so that an emptied node does not count as its former store.
	answers map[id.Store]storeAnswer
	// configuredStores caches listConfiguredStores until the next answer.
	configuredStores []expectedStore
	endTime          time.Duration
}

// storeAnswer has neither hasList nor isListAbsent if the list is damaged, or if the node runs release 0.3.0 or earlier.
type storeAnswer struct{ hasList, isListAbsent, hasReplicas bool }

// expectedStore is a store for which the rebuild waits. Store 0 stands for any store of the node.
type expectedStore struct {
	node  id.Node
	store id.Store
}

// IsRebuildWaiting reports whether a manager rebuild still waits for nodes.
func (s *State) IsRebuildWaiting() bool {
	return s.identity.Rebuilt && !s.isBootstrapped && s.storeList == nil
}

func (l *Leader) isRebuildWaiting() bool {
	return l.isRebuildStarting() && l.storeList.published == nil
}

// recordRebuildAnswer takes an inventory of n. A node that runs release 0.1.0 sends no membership report.
func (l *Leader) recordRebuildAnswer(n *node, inventory *wire.ReplicaResponses) {
	if !l.isRebuildWaiting() {
		return
	}
	w := &l.rebuildWait
	report := inventory.MembershipReport
	if w.answers == nil {
		w.answers = map[id.Store]storeAnswer{}
	}
	w.answers[n.condition.store] = storeAnswer{
		hasList: report.GetStoreList() != nil, isListAbsent: report.GetListAbsent(), hasReplicas: len(inventory.ReplicaResponses) > 0,
	}
	w.configuredStores = nil
	if list := report.GetStoreList(); list.GetVersion().Compare(w.list.GetVersion()) > 0 {
		w.list = list
		for _, recovery := range list.Recoveries {
			l.storeList.recoveries[id.Partition(recovery.Partition)] = recovery
		}
		l.recordNodeNames(slices.Concat(list.Stores, list.MissingStores))
	}
	routing := report.GetRouting()
	if cmp.Or(cmp.Compare(routing.GetGeneration(), w.routing.GetGeneration()), cmp.Compare(routing.GetVersion(), w.routing.GetVersion())) > 0 {
		w.routing = routing
		for _, route := range routing.Nodes {
			l.getNode(id.Node(route.Id)).storeList.nodeName = route.Name
		}
	}
}

func (w *rebuildWait) hasReliableList() bool {
	return id.ClusterVersion(w.list.GetVersion().GetClusterVersion()) >= id.ClusterVersion2
}

// listExpectedStores returns the stores of the newest list. Without a reliable list, it adds every node and store of
// which anything is known.
func (l *Leader) listExpectedStores() []expectedStore {
	w := &l.rebuildWait
	var expected []expectedStore
	for _, listed := range w.list.GetStores() {
		expected = append(expected, expectedStore{id.HashNodeName(listed.NodeName), id.Store(listed.StoreId)})
	}
	if w.hasReliableList() {
		return expected
	}
	for _, route := range w.routing.GetNodes() {
		expected = append(expected, expectedStore{node: id.Node(route.Id)})
	}
	for _, n := range l.nodes {
		if n.isRegistered() {
			expected = append(expected, expectedStore{node: n.ID})
		}
	}
	if w.configuredStores == nil {
		w.configuredStores = l.listConfiguredStores()
	}
	return append(expected, w.configuredStores...)
}

// listConfiguredStores returns the voters of the latest reported configuration of each partition. They include the
// survivors of a forced recovery that abandoned it.
func (l *Leader) listConfiguredStores() []expectedStore {
	stores := []expectedStore{}
	isSeen := map[id.Store]bool{}
	for _, p := range l.active {
		var latest *wire.Configuration
		for _, s := range p.task.inventoryResponses {
			if configuration := s.response.Configuration; configuration.GetNumber() > latest.GetNumber() {
				latest = configuration
			}
		}
		for _, voter := range slices.Concat(latest.GetOldVoters(), latest.GetNewVoters()) {
			if m := decodeMember(voter); !isSeen[m.store] {
				isSeen[m.store] = true
				stores = append(stores, expectedStore{m.node, m.store})
			}
		}
	}
	return stores
}

// findAnswer returns the answer of a store that still runs on its node. The answer of a store that has been erased since
// describes replicas that no longer exist.
func (l *Leader) findAnswer(expected expectedStore) (answer storeAnswer, found bool) {
	n := l.getNode(expected.node)
	store := cmp.Or(expected.store, n.condition.store)
	answer, found = l.rebuildWait.answers[store]
	return answer, found && n.holdsStore(store)
}

// listAwaitedNodes returns the nodes with an expected store that has not answered, ordered by name.
func (l *Leader) listAwaitedNodes() []*node {
	var awaited []*node
	for _, expected := range l.listExpectedStores() {
		if _, found := l.findAnswer(expected); !found {
			awaited = append(awaited, l.getNode(expected.node))
		}
	}
	slices.SortFunc(awaited, func(a, b *node) int { return cmp.Compare(a.getName(), b.getName()) })
	return slices.Compact(awaited)
}

// hasAnswerMajorities reports whether the answers intersect every majority that may have confirmed a later list than
// the newest known one. It is unknown whether that one was confirmed, so both its stores and its quorum sets count.
func (l *Leader) hasAnswerMajorities() bool {
	w := &l.rebuildWait
	for _, set := range append(slices.Clip(w.list.QuorumSets), makeStoreSet(w.list)) {
		answerCount := 0
		listCount := 0
		newCount := 0
		for _, store := range set.StoreIds {
			if answer, found := w.answers[id.Store(store)]; found {
				answerCount++
				if answer.hasList {
					listCount++
				} else if answer.isListAbsent && !answer.hasReplicas && w.hasSilentPredecessor(store) {
					newCount++
				}
			}
		}
		// Any other store without a list may have lost it. The answers with a list alone intersect every majority.
		storeCount := len(set.StoreIds)
		if answerCount < storeCount && (listCount+newCount < quorum.CountMajority(storeCount) || 2*listCount < storeCount) {
			return false
		}
	}
	return true
}

// hasSilentPredecessor reports whether the list names another store of the same node, which has not answered. The
// operator must then name that node as missing.
func (w *rebuildWait) hasSilentPredecessor(store uint64) bool {
	index := slices.IndexFunc(w.list.Stores, func(listed *wire.ListedStore) bool { return listed.StoreId == store })
	return index >= 0 && slices.ContainsFunc(w.list.Stores, func(other *wire.ListedStore) bool {
		_, hasAnswered := w.answers[id.Store(other.StoreId)]
		return other.NodeName == w.list.Stores[index].NodeName && !hasAnswered
	})
}

// listRebuildBlockers returns why the wait cannot end under the operator's request, one sentence each.
func (l *Leader) listRebuildBlockers(request *keelsonv1.ContinueRebuildRequest) []string {
	w := &l.rebuildWait
	awaited := l.listAwaitedNodes()
	var silentNames, replacedNames, blockers []string
	for _, n := range awaited {
		_, runsOtherStore := l.findAnswer(expectedStore{node: n.ID})
		switch {
		case slices.Contains(request.MissingNodes, n.getName()):
		case runsOtherStore:
			replacedNames = append(replacedNames, n.getName())
		default:
			silentNames = append(silentNames, n.getName())
		}
	}
	if len(silentNames) > 0 {
		blockers = append(blockers, fmt.Sprintf("The manager rebuild waits for nodes that have not answered: %s. "+
			"Start them, or name those that are gone in `keelson manager rebuild --missing`.", formatNames(silentNames)))
	}
	if len(replacedNames) > 0 {
		blockers = append(blockers, fmt.Sprintf("The manager rebuild waits for the earlier disks of nodes that run with another disk now: %s. "+
			"Mount those disks, or name the nodes in `keelson manager rebuild --missing`.", formatNames(replacedNames)))
	}
	if len(blockers) == 0 && w.list != nil && !request.AllowMinority && !l.hasAnswerMajorities() {
		blockers = append(blockers, "The manager rebuild needs answers from a majority of the stores. If that many are gone, add --allow-minority; "+
			"the rebuild can then miss a table, a drop or a forced recovery.")
	}
	blockers = append(blockers, l.listNodeCountBlockers(request)...)
	isRegistrationComplete := l.now >= l.loadTime+registrationTimeout && !slices.ContainsFunc(l.nodes, func(n *node) bool {
		_, found := l.findAnswer(expectedStore{node: n.ID})
		return n.condition.isReachable && !found
	})
	if len(blockers) == 0 && !isRegistrationComplete && (!w.hasReliableList() || len(awaited) > 0 || request.AllowMinority) {
		blockers = append(blockers, "The manager rebuild is collecting the answers of the running nodes.")
	}
	return blockers
}

// listNodeCountBlockers covers a cluster whose nodes have all restarted and have no store list. Nothing in format 1 then
// names a node that shares no partition with those that answer.
func (l *Leader) listNodeCountBlockers(request *keelsonv1.ContinueRebuildRequest) []string {
	w := &l.rebuildWait
	if request.NodeCount == 0 && w.list == nil && w.routing == nil {
		return []string{"No node that has answered the manager rebuild has a list of the cluster's nodes. " +
			"Start all nodes. If none has one, give the number of nodes that held replicas in `keelson manager rebuild --node-count`."}
	}
	var nodeCount uint32
	for _, n := range l.nodes {
		if answer, found := l.findAnswer(expectedStore{node: n.ID}); found && answer.hasReplicas || slices.Contains(request.MissingNodes, n.getName()) {
			nodeCount++
		}
	}
	if nodeCount >= request.NodeCount {
		return nil
	}
	return []string{fmt.Sprintf("The manager rebuild waits for %d nodes with replicas; %d have answered or are known and named as missing.",
		request.NodeCount, nodeCount)}
}

func (l *Leader) maybeEndRebuildWait() {
	if !l.isOutdated && l.isRebuildWaiting() && len(l.listRebuildBlockers(&keelsonv1.ContinueRebuildRequest{})) == 0 {
		l.endRebuildWait()
	}
}

func (l *Leader) handleContinueRebuild(call *adminCall, request *keelsonv1.ContinueRebuildRequest) {
	response := &keelsonv1.ContinueRebuildResponse{}
	if generation := fmt.Sprintf("%x", uint64(l.getGeneration())); request.Generation != generation {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "the request is for manager generation %q, but the manager has generation %q",
			request.Generation, generation)
		return
	}
	if l.isRebuildWaiting() {
		response.Blockers = l.listRebuildBlockers(request)
		if len(response.Blockers) == 0 {
			l.endRebuildWait()
		}
	}
	call.respondWithResult(response)
}

// endRebuildWait adopts the newest list, and publishes the first one of this generation. That list carries the forced
// recoveries that the inventories showed, which a later Leader would otherwise not know until the same nodes answer.
func (l *Leader) endRebuildWait() {
	w := &l.rebuildWait
	l.options.Logger.Info("the manager rebuild has heard from the nodes", "store_count", len(w.answers), "missing_nodes", l.listAwaitedNames())
	for _, tableID := range w.list.GetDroppedTables() {
		if !l.droppedTables[id.Table(tableID)] {
			l.dropTable(id.Table(tableID))
		}
	}
	for _, info := range w.list.GetTables() {
		l.discoverTable(info)
	}
	if !w.hasReliableList() {
		for _, info := range w.routing.GetTables() {
			l.discoverTable(info)
		}
	}
	l.resumeTableCreations()
	for _, p := range l.active {
		if latest := l.findLatestHistory(p); latest.RecoveryCount != 0 {
			l.storeList.recoveries[p.id] = latest
		}
		l.markDirty(p)
	}
	var quorumSets []*wire.StoreSet
	if w.list != nil {
		quorumSets = append(slices.Clip(w.list.QuorumSets), makeStoreSet(w.list))
	}
	l.storeList.missingStores = l.listMissingStores()
	l.publishStoreList(l.buildStoreList(quorumSets))
	w.list, w.routing, w.answers, w.configuredStores = nil, nil, nil, nil
	w.endTime = l.now
}

// listMissingStores returns the missing stores of earlier rebuilds and the expected stores that have not answered, except
// those of nodes whose name is unknown.
func (l *Leader) listMissingStores() []*wire.ListedStore {
	missing := slices.Clone(l.rebuildWait.list.GetMissingStores())
	for _, expected := range l.listExpectedStores() {
		name := l.getNode(expected.node).getName()
		if _, found := l.findAnswer(expected); !found && id.HashNodeName(name) == expected.node {
			missing = append(missing, &wire.ListedStore{StoreId: uint64(expected.store), NodeName: name})
		}
	}
	compareStores := func(a, b *wire.ListedStore) int {
		return cmp.Or(cmp.Compare(a.StoreId, b.StoreId), cmp.Compare(a.NodeName, b.NodeName))
	}
	slices.SortFunc(missing, compareStores)
	return slices.CompactFunc(missing, func(a, b *wire.ListedStore) bool { return compareStores(a, b) == 0 })
}

func (l *Leader) listAwaitedNames() []string {
	var names []string
	for _, n := range l.listAwaitedNodes() {
		names = append(names, n.getName())
	}
	return names
}

func formatNames(names []string) string {
	if len(names) <= maxFormattedNameCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxFormattedNameCount], ", "), len(names)-maxFormattedNameCount)
}

// IsStoreAwaited reports whether a rebuild waits for nodes, and its newest list names store.
func (l *Leader) IsStoreAwaited(store uint64) bool {
	return slices.ContainsFunc(l.rebuildWait.list.GetStores(), func(listed *wire.ListedStore) bool { return listed.StoreId == store })
}
