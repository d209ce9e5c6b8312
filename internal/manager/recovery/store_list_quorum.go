package recovery

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxStoreListBytesPerTick keeps the lists for a thousand nodes from delaying the commands of a failover.
	maxStoreListBytesPerTick = 1 << 20
	storeListResendInterval  = 500 * time.Millisecond
)

// RecordStoreListVersion takes the version from a heartbeat of the process in the record of n.
func (pb *Publisher) RecordStoreListVersion(n *view.Node, version *wire.StoreListVersion) {
	published := pb.lists.Published.GetList().GetVersion()
	n.StoreList.Version = version
	pb.hasNews = pb.hasNews || pb.lists.Published != pb.lists.Confirmed
	if version.GetGeneration() != uint64(pb.term.GetGeneration()) || version.Compare(published) < 0 ||
		proto.Equal(version, published) {
		return
	}
	// The node has a list of this generation that the state lacks. Migrated snapshots of cluster version 1 omit theirs.
	if !pb.term.IsOutdated && id.ClusterVersion(version.ClusterVersion) >= id.ClusterVersion2 {
		pb.term.IsOutdated = true
		pb.term.Options.Logger.Warn("a node has a store list that this leader has not issued; it stops all reconfigurations",
			"node", n.GetName(), "sequence", version.Sequence)
	}
}

func (pb *Publisher) hasPublishedList(n *view.Node) bool {
	version := n.StoreList.Version
	published := pb.lists.Published.Version
	return version != nil && version.Compare(published) == 0 && version.LeaderId == published.LeaderId
}

func (pb *Publisher) sendStoreList() {
	for _, n := range pb.nodes.All {
		state := &n.StoreList
		isInFlight := state.SentVersion == pb.lists.Published.Version &&
			pb.term.Now < state.SendTime+storeListResendInterval
		if pb.sendBudgetBytes <= 0 || !n.Condition.IsReachable || state.Version == nil || isInFlight ||
			pb.hasPublishedList(n) {
			continue
		}
		if state.SentVersion != pb.lists.Published.Version {
			pb.progressTime = pb.term.Now
		}
		state.SentVersion = pb.lists.Published.Version
		state.SendTime = pb.term.Now
		pb.sendBudgetBytes -= pb.lists.Published.SizeVT()
		pb.term.Output.SendCommands(n.ID, &wire.ReplicaCommands{
			Generation: uint64(pb.term.GetGeneration()), StoreId: n.Record.StoreId,
			StoreList: pb.lists.Published.StoreList,
		})
	}
}

// checkAcknowledgements advances recorded and confirmed to the published list if enough stores have it.
func (pb *Publisher) checkAcknowledgements() {
	if pb.lists.Published == pb.lists.Confirmed {
		return
	}
	isOnReachableStores := pb.isListOnReachableStores()
	blockingNodes, hasMajorities := pb.tallyQuorumSets()
	// Without a majority, the list is as safe as it can become once no store that lacks it can still acknowledge it.
	isConfirmed := hasMajorities || len(blockingNodes) == 0 && isOnReachableStores
	if (isConfirmed || isOnReachableStores) && pb.lists.Recorded != pb.lists.Published {
		pb.lists.Recorded = pb.lists.Published
		for _, recovery := range pb.lists.Recorded.Recoveries {
			if p := pb.tables.FindPartition(id.Partition(recovery.Partition)); p != nil && p.Incarnation == 0 {
				pb.work.MarkDirty(p)
			}
		}
	}
	if !isConfirmed {
		return
	}
	pb.lists.Confirmed = pb.lists.Published
	pb.comparedInputs = storeListInputs{}
	pb.writeStoreList()
	for _, n := range pb.nodes.All {
		pb.nodes.RefreshNode(n)
	}
	pb.work.IsRepairDue = true
}

func (pb *Publisher) isListOnReachableStores() bool {
	isOnAnyStore := false
	for _, n := range pb.nodes.All {
		switch {
		case !n.Condition.IsReachable:
		case !n.IsFull && !pb.hasPublishedList(n):
			return false
		default:
			isOnAnyStore = true
		}
	}
	return isOnAnyStore
}

// tallyQuorumSets reports whether a majority of each quorum set has the published list. blockingNodes belong to a set
// without such a majority, and may still acknowledge the list. A store that the operator has removed or named as
// missing, or whose node runs another store, cannot.
func (pb *Publisher) tallyQuorumSets() (blockingNodes []*view.Node, hasMajorities bool) {
	holders := make(map[uint64]*view.Node, len(pb.nodes.All))
	for _, n := range pb.nodes.All {
		if n.IsRegistered() {
			holders[n.Record.StoreId] = n
		}
	}
	hasMajorities = true
	for _, set := range getQuorumSets(pb.lists.Published.StoreList) {
		acknowledgedCount := 0
		var lacking []*view.Node
		for _, store := range set.StoreIds {
			switch n := holders[store]; {
			case n == nil:
			case pb.hasPublishedList(n):
				acknowledgedCount++
			case !n.Condition.IsReachable || !n.IsFull:
				lacking = append(lacking, n)
			}
		}
		if acknowledgedCount < quorum.CountMajority(len(set.StoreIds)) {
			hasMajorities = false
			blockingNodes = append(blockingNodes, lacking...)
		}
	}
	return blockingNodes, hasMajorities
}

func (pb *Publisher) ListStoreListWarnings() []string {
	if pb.lists.Published == pb.lists.Confirmed || pb.term.Now < pb.unconfirmedSince+storeListWarningDelay ||
		pb.sendBudgetBytes <= 0 {
		return nil
	}
	blockingNodes, _ := pb.tallyQuorumSets()
	var names []string
	for _, n := range blockingNodes {
		names = append(names, n.GetName())
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return []string{fmt.Sprintf("No majority of the nodes has stored the latest list of stores and tables, so new "+
		"nodes and new tables get no replicas. "+
		"Start these nodes, or run `keelson node remove` for them: %s.", view.FormatNames(slices.Compact(names)))}
}
