package leader

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/manager/recovery"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// startSevenNodes returns a cluster of one partition, whose four other nodes are a majority.
func startSevenNodes(t *testing.T, options view.Options) (c *fakeCluster, voters, others []*fakeNode) {
	options.BalanceDelay = time.Hour
	c = startCluster(t, 7, 7, 1, options)
	voters = c.listVoters(0)
	return c, voters, c.listOthers(voters...)
}

func (c *fakeCluster) joinWarnings() string { return strings.Join(c.getStatus().Warnings, "\n") }

func (c *fakeCluster) requireAwaited(expected ...*fakeNode) {
	c.t.Helper()
	var names []string
	for _, n := range expected {
		names = append(names, n.heartbeat.Name)
	}
	slices.Sort(names)
	if status := c.getStatus(); !status.RebuildWaiting || !slices.Equal(status.RebuildAwaitedNodes, names) || status.ReconfigurationsTotal > 0 {
		c.t.Fatalf("the status is {%v}, expected a rebuild that waits for %q", status, names)
	}
}

// eraseNode restarts n on an empty disk.
func (c *fakeCluster) eraseNode(n *fakeNode) {
	c.killNodes(n)
	c.wipeNode(n)
	n.storeList = nil
	n.heartbeat.StoreListVersion = &wire.StoreListVersion{}
	c.startNodes(n)
}

// forceRecovery abandons all voters but the first, and returns the voters after the repair.
func (c *fakeCluster) forceRecovery(voters []*fakeNode) []*fakeNode {
	c.killNodes(voters[1:]...)
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Confirm: true}, &keelsonv1.ForceRecoverResponse{})
	c.runUntilIdle()
	c.requireWrite(0)
	return c.listVoters(0)
}

func TestNewStoreGetsReplicasOnlyAfterMajorityHasList(t *testing.T) {
	for name, restoreMajority := range map[string]func(c *fakeCluster, down []*fakeNode){
		"start": func(c *fakeCluster, down []*fakeNode) { c.startNodes(down[0]) },
		"remove": func(c *fakeCluster, down []*fakeNode) {
			for _, n := range down {
				c.invokeMethod("RemoveNode", &keelsonv1.RemoveNodeRequest{Node: n.heartbeat.Name}, &keelsonv1.RemoveNodeResponse{})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, voters, others := startSevenNodes(t, view.Options{})
			c.drainNode(others[0], false)
			c.killNodes(others...)
			c.addNodes(1, 8)
			added := c.nodes[7]
			c.drainNode(voters[1], false)
			c.runFor(time.Minute)
			testutil.RequireValue(t, "the replica count of the unlisted store", added.countReplicas(), 0)
			requireText(t, c.joinWarnings(), others[3].heartbeat.Name)
			restoreMajority(c, others)
			c.runUntilIdle()
			testutil.RequireValue(t, "the replica count of the listed store", added.countReplicas(), 1)
		})
	}
}

func TestMajorityOfErasedStoresBlocksNoRepair(t *testing.T) {
	c, voters, others := startSevenNodes(t, view.Options{})
	for _, n := range append(others, voters[1]) {
		c.eraseNode(n)
	}
	c.runUntilIdle()
	c.requireWrite(0)
}

func TestNewTableWaitsForMajority(t *testing.T) {
	c, voters, others := startSevenNodes(t, view.Options{})
	c.killNodes(others...)
	response := c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: "events", PartitionCount: 1}, nil)
	requireText(t, response.Message, "No majority of the nodes")
	c.replaceLeader()
	c.runFor(time.Minute)
	testutil.RequireValue(t, "the replica count before the table is listed", voters[0].countReplicas(), 1)
	c.startNodes(others[0])
	c.runUntilAvailable()
}

func TestForcedRecoveryAndDropWaitForReachableStores(t *testing.T) {
	c, voters, others := startSevenNodes(t, view.Options{})
	c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: "events", PartitionCount: 1}, &keelsonv1.CreateTableResponse{})
	c.runUntilAvailable()
	c.killNodes(voters[1:]...)
	for _, n := range others {
		n.dropsStoreLists = true
	}
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Confirm: true}, &keelsonv1.ForceRecoverResponse{})
	isDropped := false
	body, _ := (&keelsonv1.DropTableRequest{Table: "events", Force: true}).MarshalVT()
	c.leader.HandleAdmin(c.now, &wire.Invocation{Method: "DropTable", Body: body}, func(*wire.Response) { isDropped = true })
	c.runFor(10 * time.Second)
	testutil.RequireValue(t, "a primary before the recovery is listed", c.leader.nodes.HasPrimary(c.getPartition(0)), false)
	testutil.RequireValue(t, "an answer before the drop is listed", isDropped, false)

	// An operator needs both when no majority is left.
	c.killNodes(others...)
	c.runUntilAvailable()
	testutil.RequireValue(t, "an answer without a majority", isDropped, true)
}

func TestRebuildWaitsForEveryListedStore(t *testing.T) {
	c, _, others := startSevenNodes(t, view.Options{})
	c.killNodes(others[0])
	c.rebuildManager(1)
	c.runFor(time.Minute)
	c.requireAwaited(others[0])

	// This store has answered, and the empty one that follows it makes the number of answers complete.
	c.eraseNode(others[1])
	c.runFor(time.Minute)
	c.requireAwaited(others[:2]...)
	requireText(t, c.continueRebuild(&keelsonv1.ContinueRebuildRequest{}, others[0])[0], "another disk now: "+others[1].heartbeat.Name)
	stale := &keelsonv1.ContinueRebuildRequest{Generation: "1", MissingNodes: c.getStatus().RebuildAwaitedNodes}
	testutil.RequireValue(t, "the code for another generation", c.invokeMethod("ContinueRebuild", stale, nil).Code, wire.Code_CODE_FAILED_PRECONDITION)
	testutil.RequireValue(t, "the blocker count", len(c.continueRebuild(&keelsonv1.ContinueRebuildRequest{}, others[:2]...)), 0)
	c.runUntilAvailable()
	c.requireWrite(0)
}

// The nodes that answer hold a list without the later nodes. One more node completes a majority, and reveals them.
func TestRebuildFollowsMajorityToNewestList(t *testing.T) {
	c, voters, others := startSevenNodes(t, view.Options{})
	c.killNodes(voters...)
	c.addNodes(2, 9)
	later := c.nodes[7:]
	c.runFor(time.Minute)
	c.killNodes(slices.Concat(others, later)...)
	c.startNodes(voters...)
	c.rebuildManager(1)
	requireText(t, strings.Join(c.continueRebuild(&keelsonv1.ContinueRebuildRequest{}, others...), ""), "--allow-minority")
	c.startNodes(others[0])
	c.runFor(time.Minute)
	c.requireAwaited(slices.Concat(others[1:], later)...)
}

func TestRebuildKnowsForcedRecoveryTablesAndDropsOfMissingNodes(t *testing.T) {
	c, voters, _ := startSevenNodes(t, view.Options{})
	holders := c.forceRecovery(voters)
	for _, n := range c.listOthers(holders...) {
		c.drainNode(n, false)
	}
	for _, name := range []string{"dropped", "live"} {
		c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: name, PartitionCount: 1}, &keelsonv1.CreateTableResponse{})
	}
	c.runUntilAvailable()
	c.killNodes(holders[1])
	c.invokeMethod("DropTable", &keelsonv1.DropTableRequest{Table: "dropped"}, &keelsonv1.DropTableResponse{})
	missing := []*fakeNode{holders[0], holders[2]}
	c.killNodes(missing...)

	// The second rebuild reads the list of the first.
	for nonce := range uint64(2) {
		c.rebuildManager(nonce)
		c.startNodes(voters[1:]...)
		c.continueWithout(holders...)
		c.runFor(time.Minute)
		testutil.RequireValue(t, "the number of partitions that wait for their holders", c.getStatus().PartitionsRebuilding, 2)
	}
	c.startNodes(holders[1])
	c.runFor(time.Minute)
	testutil.RequireValue(t, "the table count", c.getStatus().TableCount, 2)
	c.startNodes(missing...)
	c.runUntilAvailable()
	c.requireWrite(0)
}

// Only the survivor's inventory shows the forced recovery, and the next leader does not get it.
func TestRebuildWithoutListWaitsForConfiguredStoresAndRecordsRecovery(t *testing.T) {
	c, voters, others := startSevenNodes(t, view.Options{})
	holders := c.forceRecovery(voters)
	for _, n := range c.nodes {
		n.storeList, n.heartbeat.StoreListVersion, n.hasDamagedList = nil, &wire.StoreListVersion{}, true
	}
	c.killNodes(holders...)
	c.rebuildManager(1)
	c.startNodes(voters[1:]...)
	c.runFor(time.Minute)
	if status := c.getStatus(); len(status.RebuildAwaitedNodes) != 1 || status.ReconfigurationsTotal > 0 {
		t.Fatalf("the status is {%v}, expected a rebuild that waits for the survivor", status)
	}
	c.startNodes(holders...)
	c.runFor(time.Minute)
	requireText(t, c.joinWarnings(), "--node-count")
	requireText(t, strings.Join(c.continueRebuild(&keelsonv1.ContinueRebuildRequest{NodeCount: 6}), ""), "waits for 6 nodes")

	hasDropped := c.dropCommands(wire.CommandType_COMMAND_TYPE_SEAL)
	testutil.RequireValue(t, "the blocker count", len(c.continueRebuild(&keelsonv1.ContinueRebuildRequest{NodeCount: 5})), 0)
	c.runUntil(time.Second, "the discovery begins", hasDropped)
	c.killNodes(holders...)
	c.dropsCommand = nil
	c.replaceLeader()
	c.runFor(time.Minute)
	testutil.RequireValue(t, "the rebuilding count with only the abandoned quorum", c.getStatus().PartitionsRebuilding, 1)
	c.startNodes(slices.Concat(holders, others)...)
	c.runUntilAvailable()
	c.requireWrite(0)
}

func TestLeaderWithoutLatestListAsksForRebuildUnlessListIsOfVersion1(t *testing.T) {
	for _, version := range []id.ClusterVersion{id.ClusterVersion1, id.NewestClusterVersion} {
		c, voters, _ := startSevenNodes(t, view.Options{})
		stale := c.state.StoreList
		c.addNodes(1, 8)
		c.runFor(time.Minute)
		latest := voters[0].storeList.Version
		if version == id.ClusterVersion1 {
			stale = nil // As in a migrated snapshot.
			for _, n := range c.nodes {
				n.storeList.Version.ClusterVersion = uint32(version)
			}
		}
		c.state.StoreList = stale
		c.replaceLeader()
		c.runFor(time.Minute)
		testutil.RequireValue(t, "the need for a rebuild", c.getStatus().RebuildRequired, version != id.ClusterVersion1)
		testutil.RequireValue(t, "the replacement of the nodes' list", voters[0].storeList.Version.Compare(latest) > 0, version == id.ClusterVersion1)
	}
}

func TestTableWhoseCreationWasInterruptedKeepsItsNameUntilDropped(t *testing.T) {
	c, _, _ := startSevenNodes(t, view.Options{})
	c.dropCommands(wire.CommandType_COMMAND_TYPE_SEAL)
	request := &keelsonv1.CreateTableRequest{Name: "events", PartitionCount: 1}
	c.invokeMethod("CreateTable", request, &keelsonv1.CreateTableResponse{})
	c.rebuildManager(1)
	c.dropsCommand = nil
	c.runFor(time.Minute)
	testutil.RequireValue(t, "the code of a second creation", c.invokeMethod("CreateTable", request, nil).Code, wire.Code_CODE_ALREADY_EXISTS)
	c.invokeMethod("DropTable", &keelsonv1.DropTableRequest{Table: "events", Force: true}, &keelsonv1.DropTableResponse{})
	c.invokeMethod("CreateTable", request, &keelsonv1.CreateTableResponse{})
	c.runUntilAvailable()
}

// The added stores would be a majority of the list that names them.
func TestNewStoresDoNotConfirmTheirOwnList(t *testing.T) {
	c, _, others := startSevenNodes(t, view.Options{})
	c.killNodes(others...)
	c.addNodes(4, 11)
	c.runFor(time.Minute)
	testutil.RequireValue(t, "the listing of an added store", c.leader.lists.IsStoreListed(id.Store(c.nodes[7].heartbeat.StoreId)), false)
}

// Sending one list to a majority takes longer here than the interval between two changes.
func TestContinuousChangesDoNotPreventConfirmation(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{BalanceDelay: time.Hour})
	for index := range 50_000 {
		c.leader.tables.Dropped[id.Table(1<<39+index)] = true
	}
	c.addNodes(60, 10)
	c.runFor(20 * time.Second)
	first := c.leader.tables.CreateTable("first", layout.NewLeaves(layout.New(1)), 3, nil)
	for index := 0; !c.leader.lists.IsTableListed(first); index++ {
		if index == 50 {
			t.Fatal("the first table is not listed after 50 later ones")
		}
		c.leader.tables.CreateTable(fmt.Sprint("later-", index), layout.NewLeaves(layout.New(1)), 3, nil)
		c.runFor(recovery.StoreListInterval / 2)
	}
}

// The manager has never reached the abandoned quorum, which keeps its primary.
func TestWaitingRebuildDeposesAbandonedPrimary(t *testing.T) {
	c, voters, _ := startSevenNodes(t, view.Options{})
	partition := c.getPartition(0).ID
	for _, n := range voters[:2] {
		n.isMuted = true
		c.leader.SetAlive(c.now, n.getID(), false)
	}
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Confirm: true}, &keelsonv1.ForceRecoverResponse{})
	c.runUntilAvailable()
	c.killNodes(c.listVoters(0)...)
	c.runFor(time.Second)
	c.killNodes(slices.DeleteFunc(c.listOthers(voters...), func(n *fakeNode) bool { return n.isDown || n.countReplicas() == 0 })...)
	testutil.RequireValue(t, "a write of the abandoned primary before the rebuild", c.writeEntry(partition), true)
	c.rebuildManager(1)
	for _, n := range voters[:2] {
		n.isMuted = false
	}
	c.runFor(3 * time.Second)
	testutil.RequireValue(t, "the wait of the rebuild", c.getStatus().RebuildWaiting, true)
	testutil.RequireValue(t, "a write of the abandoned primary", c.writeEntry(partition), false)
}

// The list names both stores of the erased node, and the manager is lost before the new store has saved that list.
func TestRebuildNeedsNoListOnNewStoreOfErasedNode(t *testing.T) {
	for name, test := range map[string]struct {
		// lostListCount intact nodes have lost the file of their list.
		lostListCount        int
		isNewListDamaged     bool
		requiresMinorityFlag bool
	}{
		"two stores have the list":         {},
		"one store has the list":           {lostListCount: 1, requiresMinorityFlag: true},
		"the new store has a damaged list": {isNewListDamaged: true, requiresMinorityFlag: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3, 1, view.Options{})
			erased := c.listVoters(0)[1]
			intact := c.listOthers(erased)
			erased.dropsStoreLists = true
			c.eraseNode(erased)
			c.runUntil(time.Minute, "both intact nodes list 4 stores", func() bool {
				return len(intact[0].storeList.Stores) == 4 && len(intact[1].storeList.Stores) == 4
			})
			for _, n := range intact[:test.lostListCount] {
				n.storeList = nil
			}
			erased.hasDamagedList = test.isNewListDamaged
			c.rebuildManager(1)
			erased.dropsStoreLists = false
			blockers := strings.Join(c.continueRebuild(&keelsonv1.ContinueRebuildRequest{}, erased), "")
			if test.requiresMinorityFlag {
				requireText(t, blockers, "--allow-minority")
				return
			}
			testutil.RequireValue(t, "the blockers", blockers, "")
			c.runUntilAvailable()
			c.requireWrite(0)
		})
	}
}

// A store that holds no replica, and whose list file is gone, may have recorded a drop together with the missing one.
func TestRebuildCountsNoOldStoreWithoutList(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{})
	voters := c.listVoters(0)
	c.listOthers(voters...)[0].storeList = nil
	c.killNodes(voters[0])
	c.rebuildManager(1)
	requireText(t, strings.Join(c.continueRebuild(&keelsonv1.ContinueRebuildRequest{}, voters[0]), ""), "--allow-minority")
}

// The other half can have recorded a forced recovery or a drop.
func TestRebuildRefusesHalfOfStores(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{})
	c.killNodes(c.nodes[:2]...)
	c.rebuildManager(1)
	requireText(t, strings.Join(c.continueRebuild(&keelsonv1.ContinueRebuildRequest{}, c.nodes[:2]...), ""), "--allow-minority")
}

// The listing requests an inventory that is due, which replaces that node's answer to the rebuild.
func TestQuarantineListingKeepsAnswersOfRebuild(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.killNodes(c.nodes[0])
	c.rebuildManager(1)
	c.runFor(time.Second)
	c.leader.nodes.GetNode(c.nodes[1].getID()).Inventory.NextTime = c.now
	c.invokeMethod("ListQuarantine", &keelsonv1.ListQuarantineRequest{}, &keelsonv1.ListQuarantineResponse{})
	testutil.RequireValue(t, "the blockers", strings.Join(c.continueRebuild(&keelsonv1.ContinueRebuildRequest{}, c.nodes[0]), ""), "")
}
