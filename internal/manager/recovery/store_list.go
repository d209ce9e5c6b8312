// Package recovery keeps on the nodes what a manager rebuild needs, and reconciles the records with what the nodes
// store.
package recovery

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// StoreListInterval is the time after which an unconfirmed list may be superseded, and after which the list is
	// compared with the records although no node or table has changed.
	StoreListInterval = 500 * time.Millisecond
	// storeListWarningDelay is the time without a confirmation after which the status warns.
	storeListWarningDelay = 2 * time.Second
)

// Publisher maintains the wire.StoreList on the nodes. A manager rebuild hears only from the nodes that answer, so
// whatever a silent node could hide from it is on a majority of the stores before it takes effect: a new store gets
// replicas, and a new table its partitions, only once a confirmed list names it. See journal/store-list.md.
type Publisher struct {
	term     *view.Term
	work     *view.WorkQueue
	lists    *view.StoreLists
	nodes    *view.NodeSet
	tables   *view.TableSet
	registry *nodes.Registry
	dropper  *Dropper

	// committed is the version of the latest published list that State has applied. Only that list is sent.
	committed *wire.StoreListVersion
	// MissingStores is as in wire.StoreList. It is replaced and never modified.
	MissingStores []*wire.ListedStore
	// MemberCertificates is empty until the Leader has been told them. An unknown one is nil.
	MemberCertificates []*wire.ServerCertificate
	// comparedInputs and compareTime describe the last comparison of published with the records.
	comparedInputs storeListInputs
	compareTime    time.Duration
	// progressTime is when published was last sent to a node for the first time, or else when it was published.
	// Superseding a list that is still being committed or sent would keep a large cluster from ever confirming one.
	progressTime time.Duration
	// unconfirmedSince is when the first list after confirmed was published.
	unconfirmedSince time.Duration
	// hasNews is true if a commit or an acknowledgement may permit a send or a confirmation before the next tick.
	hasNews bool
	// sendBudgetBytes is what remains of maxStoreListBytesPerTick.
	sendBudgetBytes int
}

func NewPublisher(
	term *view.Term, work *view.WorkQueue, lists *view.StoreLists, nodeSet *view.NodeSet, tables *view.TableSet,
	registry *nodes.Registry, dropper *Dropper,
) *Publisher {
	return &Publisher{
		term: term, work: work, lists: lists, nodes: nodeSet, tables: tables, registry: registry, dropper: dropper,
	}
}

// storeListInputs changes with most changes of the list's content, and is cheap to compute.
type storeListInputs struct {
	nodeVersion, tableRevision, recoveryRevision uint64
	tableCount, droppedCount                     int
	clusterVersion                               id.ClusterVersion
}

func (pb *Publisher) LoadStoreList() {
	stored := pb.term.State.StoreList
	pb.lists.Published = view.IndexList(stored.GetPublished())
	pb.lists.Confirmed = view.IndexList(stored.GetConfirmed())
	if proto.Equal(stored.GetPublished().GetVersion(), stored.GetConfirmed().GetVersion()) {
		pb.lists.Confirmed = pb.lists.Published
	}
	pb.lists.Recorded = pb.lists.Confirmed
	pb.committed = stored.GetPublished().GetVersion()
	pb.unconfirmedSince = pb.term.Now
	pb.MissingStores = stored.GetPublished().GetMissingStores()
	pb.nodes.RecordNodeNames(pb.MissingStores)
	pb.lists.Recoveries = map[id.Partition]*wire.ForcedRecovery{}
	for _, recovery := range stored.GetPublished().GetRecoveries() {
		pb.lists.Recoveries[id.Partition(recovery.Partition)] = recovery
	}
}

// AdvanceStoreList confirms, publishes and sends the list.
func (pb *Publisher) AdvanceStoreList(isTick bool) {
	if pb.term.IsOutdated {
		return
	}
	if isTick {
		pb.sendBudgetBytes = maxStoreListBytesPerTick
	}
	if pb.lists.Published != nil && pb.committed == pb.lists.Published.Version && (isTick || pb.hasNews) {
		pb.hasNews = false
		pb.checkAcknowledgements()
		pb.sendStoreList()
	}
	if pb.lists.IsRebuildWaiting() {
		return
	}
	if pb.lists.Published == pb.lists.Confirmed ||
		pb.committed == pb.lists.Published.GetList().GetVersion() && pb.term.Now >= pb.progressTime+StoreListInterval {
		pb.maybePublishStoreList()
	}
}

func (pb *Publisher) maybePublishStoreList() {
	inputs := storeListInputs{
		pb.term.State.GetNodeVersion(), pb.tables.Revision, pb.lists.RecoveryRevision,
		len(pb.tables.All), len(pb.tables.Dropped) - len(pb.dropper.Drops), pb.term.ProposedClusterVersion,
	}
	if inputs == pb.comparedInputs && pb.term.Now < pb.compareTime+StoreListInterval {
		return
	}
	pb.comparedInputs = inputs
	pb.compareTime = pb.term.Now
	// An unconfirmed list may be on no store, so its successor needs the same quorums.
	quorumSets := getQuorumSets(pb.lists.Published.GetList())
	if pb.lists.Published == pb.lists.Confirmed && pb.lists.Published != nil {
		quorumSets = []*wire.StoreSet{makeStoreSet(pb.lists.Published.StoreList)}
	}
	pb.updateMissingStores()
	next := pb.buildStoreList(pb.lists.Published, quorumSets)
	if pb.lists.Published == nil && len(next.Stores) == 0 {
		return
	}
	next.Version = pb.lists.Published.GetList().GetVersion()
	isVersionUsable := id.ClusterVersion(next.Version.GetClusterVersion()) == pb.term.ProposedClusterVersion
	if !isVersionUsable || !proto.Equal(next, pb.lists.Published.GetList()) {
		pb.publishStoreList(next)
	}
}

// buildStoreList returns the list that follows previous and describes the records, without a version.
func (pb *Publisher) buildStoreList(previous *view.IndexedList, quorumSets []*wire.StoreSet) *wire.StoreList {
	list := &wire.StoreList{ClusterId: pb.term.State.Identity.ClusterID, QuorumSets: quorumSets, MissingStores: pb.MissingStores}
	for _, n := range pb.nodes.All {
		if n.IsRegistered() {
			for _, store := range pb.registry.ListStores(n) {
				list.Stores = append(list.Stores, &wire.ListedStore{StoreId: uint64(store), NodeName: n.Record.Name})
			}
		}
	}
	slices.SortFunc(list.Stores, func(a, b *wire.ListedStore) int { return cmp.Compare(a.StoreId, b.StoreId) })
	if len(quorumSets) == 1 && proto.Equal(quorumSets[0], makeStoreSet(list)) {
		list.QuorumSets = nil
	}
	for _, t := range pb.tables.All {
		list.Tables = append(list.Tables, t.Info)
	}
	list.IncompleteTables, list.IncompleteSplitTables = pb.listIncompleteTables(list)
	list.LatestRestores = pb.listLatestRestores(previous)
	pb.addCertificates(list, previous.GetList())
	for _, tableID := range slices.Sorted(maps.Keys(pb.tables.Dropped)) {
		// A table keeps its name until its drop has fenced it.
		if drop := pb.dropper.FindDropByID(tableID); drop != nil {
			list.Tables = append(list.Tables, drop.Table.Info)
		} else {
			list.DroppedTables = append(list.DroppedTables, uint64(tableID))
		}
	}
	slices.SortFunc(list.Tables, func(a, b *wire.Table) int { return cmp.Compare(a.Id, b.Id) })
	for _, partition := range slices.Sorted(maps.Keys(pb.lists.Recoveries)) {
		if !pb.tables.Dropped[partition.GetTable()] {
			list.Recoveries = append(list.Recoveries, pb.lists.Recoveries[partition])
		}
	}
	return list
}

func (pb *Publisher) publishStoreList(list *wire.StoreList) {
	list.Version = &wire.StoreListVersion{
		Generation: uint64(pb.term.GetGeneration()), ClusterVersion: uint32(pb.term.ProposedClusterVersion),
		Sequence: pb.lists.Published.GetList().GetVersion().GetSequence() + 1,
		LeaderId: pb.term.Commands.LeaderID,
	}
	if pb.lists.Published == pb.lists.Confirmed {
		pb.unconfirmedSince = pb.term.Now
	}
	pb.lists.Published = view.IndexList(list)
	pb.progressTime = pb.term.Now
	pb.writeStoreList()
	pb.term.Commands.RunAfterCommit(func() {
		pb.committed = list.Version
		pb.hasNews = true
	})
}

func (pb *Publisher) writeStoreList() {
	pb.term.Commands.GetOpen().Message.StoreList = &wire.StoreListRecord{Published: pb.lists.Published.GetList(), Confirmed: pb.lists.Confirmed.GetList()}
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
