package manager

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxStoreListBytesPerTick keeps the lists for a thousand nodes from delaying the commands of a failover.
	maxStoreListBytesPerTick = 1 << 20
	storeListResendInterval  = 500 * time.Millisecond
)

// nodeStoreList is the Leader's view of the list on one node.
type nodeStoreList struct {
	// version is that of the latest heartbeat. It is nil if the node runs release 0.1.0.
	version *wire.StoreListVersion
	// sentVersion was last sent at sendTime.
	sentVersion *wire.StoreListVersion
	sendTime    time.Duration
	// nodeName is the name in the lost manager's list, for a node that has not registered since.
	nodeName string
}

// recordStoreListVersion takes the version from a heartbeat of the process in the record of n.
func (l *Leader) recordStoreListVersion(n *node, version *wire.StoreListVersion) {
	s := &l.storeList
	published := s.published.getList().GetVersion()
	n.storeList.version = version
	s.hasNews = s.hasNews || s.published != s.confirmed
	if version.GetGeneration() != uint64(l.getGeneration()) || version.Compare(published) < 0 || proto.Equal(version, published) {
		return
	}
	// The node has a list of this generation that the state lacks.
	switch {
	case id.ClusterVersion(version.ClusterVersion) < id.ClusterVersion2:
		// A member that runs release 0.1.0 omits the list from its snapshots.
		s.takenSequence = max(s.takenSequence, version.Sequence)
	case !l.isOutdated:
		l.isOutdated = true
		l.options.Logger.Warn("a node has a store list that this leader has not issued; it stops all reconfigurations",
			"node", n.getName(), "sequence", version.Sequence)
	}
}

func (l *Leader) hasPublishedList(n *node) bool {
	version := n.storeList.version
	published := l.storeList.published.Version
	return version != nil && version.Compare(published) == 0 && version.LeaderId == published.LeaderId
}

// canStoreList is false for a node that runs release 0.1.0 or has no space.
func (n *node) canStoreList() bool { return !n.hasHeartbeat || n.storeList.version != nil && !n.isFull }

func (l *Leader) sendStoreList() {
	s := &l.storeList
	for _, n := range l.nodes {
		state := &n.storeList
		isInFlight := state.sentVersion == s.published.Version && l.now < state.sendTime+storeListResendInterval
		if s.sendBudgetBytes <= 0 || !n.condition.isReachable || state.version == nil || isInFlight || l.hasPublishedList(n) {
			continue
		}
		if state.sentVersion != s.published.Version {
			s.progressTime = l.now
		}
		state.sentVersion = s.published.Version
		state.sendTime = l.now
		s.sendBudgetBytes -= s.published.SizeVT()
		l.output.SendCommands(n.ID, &wire.ReplicaCommands{
			Generation: uint64(l.getGeneration()), StoreId: n.record.StoreId, StoreList: s.published.StoreList,
		})
	}
}

// checkAcknowledgements advances recorded and confirmed to the published list if enough stores have it.
func (l *Leader) checkAcknowledgements() {
	s := &l.storeList
	if s.published == s.confirmed {
		return
	}
	isOnReachableStores := l.isListOnReachableStores()
	blockingNodes, hasMajorities := l.tallyQuorumSets()
	// Without a majority, the list is as safe as it can become once no store that lacks it can still acknowledge it.
	isConfirmed := hasMajorities || len(blockingNodes) == 0 && isOnReachableStores
	if (isConfirmed || isOnReachableStores) && s.recorded != s.published {
		s.recorded = s.published
		for _, recovery := range s.recorded.Recoveries {
			if p := l.findPartition(id.Partition(recovery.Partition)); p != nil && p.incarnation == 0 {
				l.markDirty(p)
			}
		}
	}
	if !isConfirmed {
		return
	}
	s.confirmed = s.published
	s.comparedInputs = storeListInputs{}
	l.writeStoreList()
	for _, n := range l.nodes {
		l.refreshNode(n)
	}
	l.repairs.isDue = true
}

func (l *Leader) isListOnReachableStores() bool {
	isOnAnyStore := false
	for _, n := range l.nodes {
		switch {
		case !n.condition.isReachable:
		case n.canStoreList() && !l.hasPublishedList(n):
			return false
		default:
			isOnAnyStore = true
		}
	}
	return isOnAnyStore
}

// tallyQuorumSets reports whether a majority of each quorum set has the published list. blockingNodes belong to a set
// without such a majority, and may still acknowledge the list. A store that the operator has removed or named as missing,
// or whose node runs another store, cannot. At cluster version 1, where a rebuild does not rely on the list, a node that
// is down does not block either.
func (l *Leader) tallyQuorumSets() (blockingNodes []*node, hasMajorities bool) {
	holders := make(map[uint64]*node, len(l.nodes))
	for _, n := range l.nodes {
		if n.isRegistered() {
			holders[n.record.StoreId] = n
		}
	}
	isStrict := id.ClusterVersion(l.storeList.published.Version.ClusterVersion) >= id.ClusterVersion2
	hasMajorities = true
	for _, set := range getQuorumSets(l.storeList.published.StoreList) {
		acknowledgedCount := 0
		var lacking []*node
		for _, store := range set.StoreIds {
			switch n := holders[store]; {
			case n == nil:
			case l.hasPublishedList(n):
				acknowledgedCount++
			case n.condition.isReachable && n.canStoreList(), !n.condition.isReachable && isStrict:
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

func (l *Leader) listStoreListWarnings() []string {
	s := &l.storeList
	if s.published == s.confirmed || l.now < s.unconfirmedSince+storeListWarningDelay || s.sendBudgetBytes <= 0 {
		return nil
	}
	blockingNodes, _ := l.tallyQuorumSets()
	var names []string
	for _, n := range blockingNodes {
		names = append(names, n.getName())
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return []string{fmt.Sprintf("No majority of the nodes has stored the latest list of stores and tables, so new nodes and new tables get no replicas. "+
		"Start these nodes, or run `keelson node remove` for them: %s.", formatNames(slices.Compact(names)))}
}
