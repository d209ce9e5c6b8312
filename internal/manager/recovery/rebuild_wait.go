package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/manager/promotion"
	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// RegistrationTimeout is the time in which every running node registers with a new Leader. A rebuild waits for it
	// unless every store on a reliable list has answered.
	RegistrationTimeout = 2 * time.Second
)

// Rebuilder recovers the tables in a manager rebuild. Its first phase promotes nothing and publishes no routing. It
// collects what the nodes know about each other, until every store has answered or the operator has named it as
// missing. The first store list of the generation ends that wait. A new Leader starts the collection again.
type Rebuilder struct {
	term         *view.Term
	work         *view.WorkQueue
	lists        *view.StoreLists
	nodes        *view.NodeSet
	tables       *view.TableSet
	sender       *view.Sender
	reconfigurer *reconfigure.Reconfigurer
	publisher    *Publisher
	resolver     *SplitResolver

	nextAbandonedSeal time.Duration
	// list is the newest that any node has reported.
	list *wire.StoreList
	// answers is keyed by store, so that an emptied node does not count as its former store.
	answers map[id.Store]storeAnswer
	// configuredStores caches listConfiguredStores until the next answer.
	configuredStores []expectedStore
	endTime          time.Duration
}

func NewRebuilder(
	term *view.Term, work *view.WorkQueue, lists *view.StoreLists, nodeSet *view.NodeSet, tables *view.TableSet,
	sender *view.Sender, reconfigurer *reconfigure.Reconfigurer, publisher *Publisher, resolver *SplitResolver,
) *Rebuilder {
	return &Rebuilder{
		term: term, work: work, lists: lists, nodes: nodeSet, tables: tables, sender: sender,
		reconfigurer: reconfigurer, publisher: publisher, resolver: resolver,
	}
}

// storeAnswer has neither hasList nor isListAbsent if the list is damaged or may be outdated.
type storeAnswer struct{ hasList, isListAbsent, hasReplicas bool }

// expectedStore is a store for which the rebuild waits. Store 0 stands for any store of the node.
type expectedStore struct {
	node  id.Node
	store id.Store
}

// recordRebuildAnswer takes an inventory of n.
func (rb *Rebuilder) recordRebuildAnswer(n *view.Node, inventory *wire.ReplicaResponses) {
	if !rb.lists.IsRebuildWaiting() {
		return
	}
	report := inventory.MembershipReport
	if rb.answers == nil {
		rb.answers = map[id.Store]storeAnswer{}
	}
	rb.answers[n.Condition.Store] = storeAnswer{
		hasList:      report.GetStoreList() != nil && !report.MayBeOutdated,
		isListAbsent: report.GetListAbsent() && !report.MayBeOutdated,
		hasReplicas:  len(inventory.ReplicaResponses) > 0,
	}
	rb.configuredStores = nil
	if list := report.GetStoreList(); list.GetVersion().Compare(rb.list.GetVersion()) > 0 {
		rb.list = list
		for _, recovery := range list.Recoveries {
			rb.lists.Recoveries[id.Partition(recovery.Partition)] = recovery
		}
		rb.nodes.RecordNodeNames(slices.Concat(list.Stores, list.MissingStores))
	}
}

// hasReliableList is false without a list, and for a migrated one of cluster version 1, which can be outdated.
func (rb *Rebuilder) hasReliableList() bool {
	return id.ClusterVersion(rb.list.GetVersion().GetClusterVersion()) >= id.ClusterVersion2
}

// listExpectedStores returns the stores of the newest list. Without a reliable list, it adds every node and store of
// which anything is known.
func (rb *Rebuilder) listExpectedStores() []expectedStore {
	var expected []expectedStore
	for _, listed := range rb.list.GetStores() {
		expected = append(expected, expectedStore{id.HashNodeName(listed.NodeName), id.Store(listed.StoreId)})
	}
	if rb.hasReliableList() {
		return expected
	}
	for _, n := range rb.nodes.All {
		if n.IsRegistered() {
			expected = append(expected, expectedStore{node: n.ID})
		}
	}
	if rb.configuredStores == nil {
		rb.configuredStores = rb.listConfiguredStores()
	}
	return append(expected, rb.configuredStores...)
}

// listConfiguredStores returns the voters of the latest reported configuration of each partition. They include the
// survivors of a forced recovery that abandoned it.
func (rb *Rebuilder) listConfiguredStores() []expectedStore {
	stores := []expectedStore{}
	isSeen := map[id.Store]bool{}
	for _, p := range rb.work.Active {
		var latest *wire.Configuration
		for _, s := range p.Task.InventoryResponses {
			if configuration := s.Response.Configuration; configuration.GetNumber() > latest.GetNumber() {
				latest = configuration
			}
		}
		for _, voter := range slices.Concat(latest.GetOldVoters(), latest.GetNewVoters()) {
			if m := state.DecodeMember(voter); !isSeen[m.Store] {
				isSeen[m.Store] = true
				stores = append(stores, expectedStore{m.Node, m.Store})
			}
		}
	}
	return stores
}

// findAnswer returns the answer of a store that still runs on its node. The answer of a store that has been erased
// since describes replicas that no longer exist.
func (rb *Rebuilder) findAnswer(expected expectedStore) (answer storeAnswer, found bool) {
	n := rb.nodes.GetNode(expected.node)
	store := cmp.Or(expected.store, n.Condition.Store)
	answer, found = rb.answers[store]
	return answer, found && n.HoldsStore(store)
}

// listAwaitedNodes returns the nodes with an expected store that has not answered, ordered by name.
func (rb *Rebuilder) listAwaitedNodes() []*view.Node {
	var awaited []*view.Node
	for _, expected := range rb.listExpectedStores() {
		if _, found := rb.findAnswer(expected); !found {
			awaited = append(awaited, rb.nodes.GetNode(expected.node))
		}
	}
	slices.SortFunc(awaited, func(a, b *view.Node) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return slices.Compact(awaited)
}

// hasAnswerMajorities reports whether the answers intersect every majority that may have confirmed a later list than
// the newest known one. It is unknown whether that one was confirmed, so both its stores and its quorum sets count.
func (rb *Rebuilder) hasAnswerMajorities() bool {
	for _, set := range append(slices.Clip(rb.list.QuorumSets), makeStoreSet(rb.list)) {
		answerCount := 0
		listCount := 0
		newCount := 0
		for _, store := range set.StoreIds {
			if answer, found := rb.answers[id.Store(store)]; found {
				answerCount++
				if answer.hasList {
					listCount++
				} else if answer.isListAbsent && !answer.hasReplicas && rb.hasSilentPredecessor(store) {
					newCount++
				}
			}
		}
		// Any other store without a list may have lost it. The answers with a list alone intersect every majority.
		storeCount := len(set.StoreIds)
		if answerCount < storeCount &&
			(listCount+newCount < quorum.CountMajority(storeCount) || 2*listCount < storeCount) {
			return false
		}
	}
	return true
}

// hasSilentPredecessor reports whether the list names another store of the same node, which has not answered. The
// operator must then name that node as missing.
func (rb *Rebuilder) hasSilentPredecessor(store uint64) bool {
	index := slices.IndexFunc(rb.list.Stores, func(listed *wire.ListedStore) bool { return listed.StoreId == store })
	return index >= 0 && slices.ContainsFunc(rb.list.Stores, func(other *wire.ListedStore) bool {
		_, hasAnswered := rb.answers[id.Store(other.StoreId)]
		return other.NodeName == rb.list.Stores[index].NodeName && !hasAnswered
	})
}

// ListRebuildBlockers returns why the wait cannot end under the operator's request, one sentence each.
func (rb *Rebuilder) ListRebuildBlockers(request *keelsonv1.ContinueRebuildRequest) []string {
	awaited := rb.listAwaitedNodes()
	var silentNames, replacedNames, blockers []string
	for _, n := range awaited {
		_, runsOtherStore := rb.findAnswer(expectedStore{node: n.ID})
		switch {
		case slices.Contains(request.MissingNodes, n.GetName()):
		case runsOtherStore:
			replacedNames = append(replacedNames, n.GetName())
		default:
			silentNames = append(silentNames, n.GetName())
		}
	}
	if len(silentNames) > 0 {
		blockers = append(blockers, fmt.Sprintf("The manager rebuild waits for nodes that have not answered: %s. "+
			"Start them, or name those that are gone in `keelson manager rebuild --missing`.", view.FormatNames(silentNames)))
	}
	if len(replacedNames) > 0 {
		blockers = append(blockers,
			fmt.Sprintf("The manager rebuild waits for the earlier disks of nodes that run with another disk now: %s. "+
				"Mount those disks, or name the nodes in `keelson manager rebuild --missing`.", view.FormatNames(replacedNames)))
	}
	if len(blockers) == 0 && rb.list != nil && !request.AllowMinority && !rb.hasAnswerMajorities() {
		blockers = append(blockers,
			"The manager rebuild needs answers from a majority of the stores. If that many are gone, add "+
				"--allow-minority; the rebuild can then miss a table, a drop or a forced recovery.")
	}
	blockers = append(blockers, rb.listNodeCountBlockers(request)...)
	isRegistrationComplete := rb.term.Now >= rb.term.LoadTime+RegistrationTimeout &&
		!slices.ContainsFunc(rb.nodes.All, func(n *view.Node) bool {
			_, found := rb.findAnswer(expectedStore{node: n.ID})
			return n.Condition.IsReachable && !found
		})
	if len(blockers) == 0 && !isRegistrationComplete &&
		(!rb.hasReliableList() || len(awaited) > 0 || request.AllowMinority) {
		blockers = append(blockers, "The manager rebuild is collecting the answers of the running nodes.")
	}
	return blockers
}

// listNodeCountBlockers covers a cluster whose store lists are all damaged, or were never written before its migration.
// Nothing then names a node that shares no partition with those that answer.
func (rb *Rebuilder) listNodeCountBlockers(request *keelsonv1.ContinueRebuildRequest) []string {
	if request.NodeCount == 0 && rb.list == nil {
		return []string{"No node that has answered the manager rebuild has a list of the cluster's nodes. " +
			"Start all nodes. If none has one, give the number of nodes that held replicas in `keelson manager " +
			"rebuild --node-count`."}
	}
	var nodeCount uint32
	for _, n := range rb.nodes.All {
		if answer, found := rb.findAnswer(expectedStore{node: n.ID}); found && answer.hasReplicas ||
			slices.Contains(request.MissingNodes, n.GetName()) {
			nodeCount++
		}
	}
	if nodeCount >= request.NodeCount {
		return nil
	}
	return []string{fmt.Sprintf("The manager rebuild waits for %d nodes with replicas; %d have answered or are "+
		"known and named as missing.",
		request.NodeCount, nodeCount)}
}

func (rb *Rebuilder) MaybeEndRebuildWait() {
	if !rb.term.IsOutdated && rb.lists.IsRebuildWaiting() &&
		len(rb.ListRebuildBlockers(&keelsonv1.ContinueRebuildRequest{})) == 0 {
		rb.EndRebuildWait()
	}
}

// EndRebuildWait adopts the newest list, and publishes the first one of this generation. That list carries the forced
// recoveries that the inventories showed, which a later Leader would otherwise not know until the same nodes answer.
func (rb *Rebuilder) EndRebuildWait() {
	rb.term.Options.Logger.Info("the manager rebuild has heard from the nodes", "store_count", len(rb.answers),
		"missing_nodes", rb.ListAwaitedNames())
	for _, tableID := range rb.list.GetDroppedTables() {
		if !rb.tables.Dropped[id.Table(tableID)] {
			rb.tables.DropTable(id.Table(tableID))
		}
	}
	for _, info := range rb.list.GetTables() {
		rb.DiscoverTable(info)
	}
	rb.resolver.resolveTables()
	rb.resumeTableCreations()
	for _, p := range rb.work.Active {
		latest := rb.lists.FindLatestHistory(p)
		if latest.RecoveryCount != 0 {
			rb.lists.Recoveries[p.ID] = latest
		}
		if p.Task != nil && !p.IsRemoved() {
			promotion.RecordReportedLogs(rb.term, rb.tables, p, latest)
		}
		rb.work.MarkDirty(p)
	}
	var quorumSets []*wire.StoreSet
	if rb.list != nil {
		quorumSets = append(slices.Clip(rb.list.QuorumSets), makeStoreSet(rb.list))
	}
	rb.publisher.MissingStores = rb.listMissingStores()
	rb.publisher.publishStoreList(rb.publisher.buildStoreList(view.IndexList(rb.list), quorumSets))
	rb.list, rb.answers, rb.configuredStores = nil, nil, nil
	rb.endTime = rb.term.Now
}

// listMissingStores returns the missing stores of earlier rebuilds and the expected stores that have not answered,
// except those of nodes whose name is unknown.
func (rb *Rebuilder) listMissingStores() []*wire.ListedStore {
	missing := slices.Clone(rb.list.GetMissingStores())
	for _, expected := range rb.listExpectedStores() {
		name := rb.nodes.GetNode(expected.node).GetName()
		if _, found := rb.findAnswer(expected); !found && id.HashNodeName(name) == expected.node {
			missing = append(missing, &wire.ListedStore{StoreId: uint64(expected.store), NodeName: name})
		}
	}
	compareStores := func(a, b *wire.ListedStore) int {
		return cmp.Or(cmp.Compare(a.StoreId, b.StoreId), cmp.Compare(a.NodeName, b.NodeName))
	}
	slices.SortFunc(missing, compareStores)
	return slices.CompactFunc(missing, func(a, b *wire.ListedStore) bool { return compareStores(a, b) == 0 })
}

func (rb *Rebuilder) ListAwaitedNames() []string {
	var names []string
	for _, n := range rb.listAwaitedNodes() {
		names = append(names, n.GetName())
	}
	return names
}

// IsStoreAwaited reports whether a rebuild waits for nodes, and its newest list names store.
func (rb *Rebuilder) IsStoreAwaited(store uint64) bool {
	return slices.ContainsFunc(rb.list.GetStores(), func(listed *wire.ListedStore) bool { return listed.StoreId == store })
}
