package manager

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// storeListInterval is the time after which an unconfirmed list may be superseded, and after which the list is
	// compared with the records although no node or table has changed.
	storeListInterval = 500 * time.Millisecond
	// storeListWarningDelay is the time without a confirmation after which the status warns.
	storeListWarningDelay = 2 * time.Second
)

// storeListState maintains the wire.StoreList on the nodes. A manager rebuild hears only from the nodes that answer, so
// whatever a silent node could hide from it is on a majority of the stores before it takes effect: a new store gets
// replicas, and a new table its partitions, only once a confirmed list names it. See journal/store-list.md.
type storeListState struct {
	// published is nil in a new cluster without nodes, and while a rebuild waits for nodes.
	published *indexedList
	confirmed *indexedList
	// recorded is the latest list that is confirmed or on every reachable store. That suffices for a forced recovery and
	// a drop, which an operator needs when no majority is left.
	recorded *indexedList
	// committed is the version of the latest published list that State has applied. Only that list is sent.
	committed *wire.StoreListVersion

	// missingStores is as in wire.StoreList. It is replaced and never modified.
	missingStores []*wire.ListedStore
	// recoveries runs ahead of published.
	recoveries map[id.Partition]*wire.ForcedRecovery
	// recoveryRevision counts the forced recoveries that this Leader has added.
	recoveryRevision uint64
	// takenSequence is the highest sequence of a node's list that this Leader's state lacks.
	takenSequence uint64

	// comparedInputs and compareTime describe the last comparison of published with the records.
	comparedInputs storeListInputs
	compareTime    time.Duration
	// progressTime is when published was last sent to a node for the first time, or else when it was published. Superseding
	// a list that is still being committed or sent would keep a large cluster from ever confirming one.
	progressTime time.Duration
	// unconfirmedSince is when the first list after confirmed was published.
	unconfirmedSince time.Duration
	// hasNews is true if a commit or an acknowledgement may permit a send or a confirmation before the next tick.
	hasNews bool
	// sendBudgetBytes is what remains of maxStoreListBytesPerTick.
	sendBudgetBytes int
}

// storeListInputs changes with most changes of the list's content, and is cheap to compute.
type storeListInputs struct {
	nodeVersion, tableRevision, recoveryRevision uint64
	tableCount, droppedCount                     int
	clusterVersion                               id.ClusterVersion
}

// indexedList is a list with its lookup tables. Neither is modified. The methods accept nil.
type indexedList struct {
	*wire.StoreList
	stores map[id.Store]bool
	tables map[id.Table]bool
}

func indexList(list *wire.StoreList) *indexedList {
	if list == nil {
		return nil
	}
	indexed := &indexedList{StoreList: list, stores: map[id.Store]bool{}, tables: map[id.Table]bool{}}
	for _, listed := range list.Stores {
		indexed.stores[id.Store(listed.StoreId)] = true
	}
	for _, info := range list.Tables {
		indexed.tables[id.Table(info.Id)] = true
	}
	return indexed
}

func (x *indexedList) getList() *wire.StoreList {
	if x == nil {
		return nil
	}
	return x.StoreList
}

func (x *indexedList) hasStore(store id.Store) bool { return x != nil && x.stores[store] }

func (x *indexedList) getRecoveryCount(partition id.Partition) uint32 {
	recoveries := x.getList().GetRecoveries()
	index, found := slices.BinarySearchFunc(recoveries, partition, func(recovery *wire.ForcedRecovery, target id.Partition) int {
		return cmp.Compare(id.Partition(recovery.Partition), target)
	})
	if !found {
		return 0
	}
	return recoveries[index].RecoveryCount
}

func (l *Leader) loadStoreList() {
	s := &l.storeList
	stored := l.state.storeList
	s.published = indexList(stored.GetPublished())
	s.confirmed = indexList(stored.GetConfirmed())
	if proto.Equal(stored.GetPublished().GetVersion(), stored.GetConfirmed().GetVersion()) {
		s.confirmed = s.published
	}
	s.recorded = s.confirmed
	s.committed = stored.GetPublished().GetVersion()
	s.unconfirmedSince = l.now
	s.missingStores = stored.GetPublished().GetMissingStores()
	l.recordNodeNames(s.missingStores)
	s.recoveries = map[id.Partition]*wire.ForcedRecovery{}
	for _, recovery := range stored.GetPublished().GetRecoveries() {
		s.recoveries[id.Partition(recovery.Partition)] = recovery
	}
}

func (l *Leader) recordNodeNames(stores []*wire.ListedStore) {
	for _, listed := range stores {
		l.getNode(id.HashNodeName(listed.NodeName)).storeList.nodeName = listed.NodeName
	}
}

// isStoreListed reports whether store may get new replicas.
func (l *Leader) isStoreListed(store id.Store) bool {
	return l.storeList.confirmed.hasStore(store) && l.storeList.published.hasStore(store)
}

// isTableListed reports whether every later rebuild finds t, whichever nodes answer it.
func (l *Leader) isTableListed(t *table) bool {
	return l.storeList.confirmed != nil && l.storeList.confirmed.tables[id.Table(t.info.Id)]
}

// isDropListed reports whether a later rebuild learns of the drop of a table without any of its tombstones.
func (l *Leader) isDropListed(tableID id.Table) bool {
	_, found := slices.BinarySearch(l.storeList.recorded.getList().GetDroppedTables(), uint64(tableID))
	return found
}

// trackRecovery adds the forced recovery in next, the new record of p, to the next list.
func (l *Leader) trackRecovery(p *partitionState, next *partitionRecord) {
	s := &l.storeList
	if next.recoveryCount == 0 || s.recoveries[p.id].GetRecoveryCount() == next.recoveryCount {
		return
	}
	s.recoveries[p.id] = &wire.ForcedRecovery{
		Partition: uint64(p.id), RecoveryCount: next.recoveryCount, Number: uint64(max(next.number, next.pendingNumber)),
	}
	s.recoveryRevision++
}

// isBlockedByStoreList reports whether p must not be reconfigured yet: a rebuild still waits for nodes, or the
// partition's forced recovery has had no primary and is not on the nodes.
func (l *Leader) isBlockedByStoreList(p *partitionState) bool {
	if len(p.voters) == 0 {
		return l.isRebuildWaiting()
	}
	return p.recoveryCount != 0 && p.incarnation == 0 && l.storeList.recorded.getRecoveryCount(p.id) != p.recoveryCount
}

// advanceStoreList confirms, publishes and sends the list.
func (l *Leader) advanceStoreList(isTick bool) {
	s := &l.storeList
	if l.isOutdated {
		return
	}
	if isTick {
		s.sendBudgetBytes = maxStoreListBytesPerTick
	}
	if s.published != nil && s.committed == s.published.Version && (isTick || s.hasNews) {
		s.hasNews = false
		l.checkAcknowledgements()
		l.sendStoreList()
	}
	if l.isRebuildWaiting() {
		return
	}
	if s.published == s.confirmed || s.committed == s.published.getList().GetVersion() && l.now >= s.progressTime+storeListInterval {
		l.maybePublishStoreList()
	}
}

func (l *Leader) maybePublishStoreList() {
	s := &l.storeList
	inputs := storeListInputs{
		l.state.GetNodeVersion(), l.tableRevision, s.recoveryRevision,
		len(l.tables), len(l.droppedTables) - len(l.drops), l.proposedClusterVersion,
	}
	if inputs == s.comparedInputs && l.now < s.compareTime+storeListInterval {
		return
	}
	s.comparedInputs = inputs
	s.compareTime = l.now
	// An unconfirmed list may be on no store, so its successor needs the same quorums.
	quorumSets := getQuorumSets(s.published.getList())
	if s.published == s.confirmed && s.published != nil {
		quorumSets = []*wire.StoreSet{makeStoreSet(s.published.StoreList)}
	}
	l.updateMissingStores()
	next := l.buildStoreList(quorumSets)
	if s.published == nil && len(next.Stores) == 0 {
		return
	}
	next.Version = s.published.getList().GetVersion()
	isVersionUsable := id.ClusterVersion(next.Version.GetClusterVersion()) == l.proposedClusterVersion && s.takenSequence == 0
	if !isVersionUsable || !proto.Equal(next, s.published.getList()) {
		l.publishStoreList(next)
	}
}

// buildStoreList returns the list that describes the records, without a version.
func (l *Leader) buildStoreList(quorumSets []*wire.StoreSet) *wire.StoreList {
	list := &wire.StoreList{ClusterId: l.state.identity.ClusterID, QuorumSets: quorumSets, MissingStores: l.storeList.missingStores}
	for _, n := range l.nodes {
		if n.isRegistered() {
			for _, store := range l.listStores(n) {
				list.Stores = append(list.Stores, &wire.ListedStore{StoreId: uint64(store), NodeName: n.record.Name})
			}
		}
	}
	slices.SortFunc(list.Stores, func(a, b *wire.ListedStore) int { return cmp.Compare(a.StoreId, b.StoreId) })
	if len(quorumSets) == 1 && proto.Equal(quorumSets[0], makeStoreSet(list)) {
		list.QuorumSets = nil
	}
	for _, t := range l.tables {
		list.Tables = append(list.Tables, t.info)
	}
	list.IncompleteTables = l.listIncompleteTables(list)
	for _, tableID := range slices.Sorted(maps.Keys(l.droppedTables)) {
		// A table keeps its name until its drop has fenced it.
		if drop := l.findDropByID(tableID); drop != nil {
			list.Tables = append(list.Tables, drop.table.info)
		} else {
			list.DroppedTables = append(list.DroppedTables, uint64(tableID))
		}
	}
	slices.SortFunc(list.Tables, func(a, b *wire.Table) int { return cmp.Compare(a.Id, b.Id) })
	for _, partition := range slices.Sorted(maps.Keys(l.storeList.recoveries)) {
		if !l.droppedTables[partition.GetTable()] {
			list.Recoveries = append(list.Recoveries, l.storeList.recoveries[partition])
		}
	}
	return list
}

func (l *Leader) publishStoreList(list *wire.StoreList) {
	s := &l.storeList
	list.Version = &wire.StoreListVersion{
		Generation: uint64(l.getGeneration()), ClusterVersion: uint32(l.proposedClusterVersion),
		Sequence: max(s.published.getList().GetVersion().GetSequence(), s.takenSequence) + 1, LeaderId: l.commands.leaderID,
	}
	if s.published == s.confirmed {
		s.unconfirmedSince = l.now
	}
	s.published = indexList(list)
	s.progressTime = l.now
	s.takenSequence = 0
	l.writeStoreList()
	l.commands.runAfterCommit(func() {
		s.committed = list.Version
		s.hasNews = true
	})
}

func (l *Leader) writeStoreList() {
	s := &l.storeList
	l.commands.getOpen().message.StoreList = &wire.StoreListRecord{Published: s.published.getList(), Confirmed: s.confirmed.getList()}
}

func makeStoreSet(list *wire.StoreList) *wire.StoreSet {
	set := &wire.StoreSet{}
	for _, listed := range list.Stores {
		set.StoreIds = append(set.StoreIds, listed.StoreId)
	}
	return set
}

// getQuorumSets returns the sets whose majorities confirm list.
func getQuorumSets(list *wire.StoreList) []*wire.StoreSet {
	if list == nil || len(list.QuorumSets) > 0 {
		return list.GetQuorumSets()
	}
	return []*wire.StoreSet{makeStoreSet(list)}
}
