package agent

import (
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// storeListRetryInterval is the time after which a list whose save has not completed is saved again.
const storeListRetryInterval = 400 * time.Millisecond

// storeListState is the node's copy of the list from which a lost manager is rebuilt.
type storeListState struct {
	// accepted is the newest list that the node has received. saved is the version in its directory.
	accepted *wire.StoreList
	saved    *wire.StoreListVersion
	saveTime time.Duration
	// savedList is the list of version saved, or nil. A rebuild gets only that: it would demand a majority of the stores
	// of a later list, which no leader can have relied on through this node.
	savedList *wire.StoreList
	// reportInventoryID names the inventory that is to carry a membership report.
	reportInventoryID uint64
}

// newStoreListState ignores the list of another cluster, which a directory with a damaged identity may hold.
func newStoreListState(identity *Identity) storeListState {
	if list := identity.StoreList; list != nil && list.ClusterId == identity.ClusterID {
		return storeListState{accepted: list, saved: list.Version, savedList: list}
	}
	return storeListState{saved: &wire.StoreListVersion{}}
}

// handleStoreListCommands takes commands that have passed the generation fence.
func (a *Agent) handleStoreListCommands(commands *wire.ReplicaCommands) {
	s := &a.storeList
	if commands.MembershipRequested {
		s.reportInventoryID = commands.InventoryId
	}
	list := commands.StoreList
	if list == nil {
		return
	}
	order := list.Version.Compare(s.accepted.GetVersion())
	isRetry := order == 0 && list.Version.Compare(s.saved) > 0 && a.now >= s.saveTime+storeListRetryInterval
	if order > 0 || isRetry {
		s.accepted = list
		s.saveTime = a.now
		a.host.SaveStoreList(list)
	}
}

// HandleStoreListSaved reports the success of Host.SaveStoreList.
func (a *Agent) HandleStoreListSaved(now time.Duration, list *wire.StoreList) {
	a.now = now
	a.storeList.saved = list.Version
	a.storeList.savedList = list
	a.sendHeartbeat()
}

// makeMembershipReport returns nil unless the request for the inventory asked for a report. A rebuilt manager publishes
// no routing while it waits for membership reports, so the table is still that of the lost one.
func (a *Agent) makeMembershipReport(inventoryID uint64) *wire.MembershipReport {
	if inventoryID == 0 || inventoryID != a.storeList.reportInventoryID {
		return nil
	}
	report := &wire.MembershipReport{StoreList: a.storeList.savedList}
	report.ListAbsent = report.StoreList == nil && a.identity.StoreList == nil && !a.identity.IsStoreListDamaged
	report.MayBeOutdated = a.identity.IsSuspected && a.admission.awaitsCompleteAdmission
	return report
}
