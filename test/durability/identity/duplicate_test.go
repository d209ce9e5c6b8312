package identity_test

import (
	"bytes"
	"maps"
	"path/filepath"
	"testing"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	nameTakenText    = "belongs to the running node"
	addressTakenText = "another process answers at the advertised address"
	addressWaitText  = "waits until its advertised address reaches it"
)

// writeBeyondCopies makes every copy that was taken so far outdated for the manager. It learns a node's position with
// each response, so a move of the primary to that node, which needs its promise, informs it.
func (c *testCluster) writeBeyondCopies() {
	c.t.Helper()
	c.writeItems("after the copies")
	for _, node := range append(c.nodes[:len(c.nodes):len(c.nodes)], c.nodes[0]) {
		harness.CallAdmin(c.Cluster, keelsonv1connect.AdminServiceClient.MovePrimary, &keelsonv1.MovePrimaryRequest{Node: node.Name})
	}
}

func TestCopiesOfRunningNodesAreRefused(t *testing.T) {
	c := startCluster(t, 3)
	storeIDs := c.listStoreIDs()
	var paths []string
	for _, node := range c.nodes {
		paths = append(paths, c.copyDirectory(node))
	}
	c.writeBeyondCopies()
	var copies []*harness.Process
	for index, node := range c.nodes {
		copies = append(copies, c.startDuplicate(node, paths[index]))
	}
	c.writeItems("beside the copies")
	for _, duplicate := range copies {
		c.waitForRefusal(duplicate, nameTakenText, func() { c.requireStores(storeIDs) })
	}
	c.waitUntilRedundant()
	c.requireItems()
}

func TestCopiesOfIdleNodeAreRefusedAtAnyAddress(t *testing.T) {
	c := startCluster(t, 3)
	original := c.nodes[0]
	c.Terminate(original)
	path := c.SnapshotData(original)
	c.StartProcesses(original)
	c.WaitUntilHealthy()
	before := c.listNodes()[original.Name]
	requireUnchanged := func() {
		if after := c.listNodes()[original.Name]; after.Incarnation != before.Incarnation || after.StoreId != before.StoreId {
			t.Fatalf("the node changed from {%v} to {%v}", before, after)
		}
	}
	c.waitForRefusal(c.startDuplicate(original, path, "--advertise", original.Address), addressTakenText, requireUnchanged)
	c.waitForRefusal(c.startDuplicate(original, c.copyDirectory(original)), nameTakenText, requireUnchanged)
	c.requireItems()
}

func TestCopyIsRefusedAfterOriginalWasDown(t *testing.T) {
	c := startCluster(t, 3)
	storeIDs, original := c.listStoreIDs(), c.nodes[0]
	requireUnchanged := func() { c.requireStores(storeIDs) }
	path := c.copyDirectory(original)
	c.writeBeyondCopies()
	duplicate := c.startDuplicate(original, path)
	// The copy's heartbeats must not keep the original's partitions from failing over.
	c.Kill(original)
	c.writeItems("without the original")
	c.waitForLog(duplicate, "outdated copy", requireUnchanged)
	// Any other directory is admitted well within this time.
	time.Sleep(3 * time.Second)
	requireUnchanged()
	c.StartProcesses(original)
	c.waitForRefusal(duplicate, nameTakenText, requireUnchanged)
	c.waitUntilRedundant()
	c.requireItems()
}

func TestNewNodeWithAddressOfAnotherIsRefused(t *testing.T) {
	c := startCluster(t, 3)
	storeIDs, owner := c.listStoreIDs(), c.nodes[0]
	requireUnchanged := func() { c.requireStores(storeIDs) }
	startNewNode := func(name string) *harness.Process {
		return c.startDuplicate(owner, filepath.Join(c.Directory, name), "--name", name, "--rack", name, "--advertise", owner.Address)
	}
	c.waitForRefusal(startNewNode("first-newcomer"), addressTakenText, requireUnchanged)
	c.Kill(owner)
	newcomer := startNewNode("second-newcomer")
	c.waitForLog(newcomer, addressWaitText, requireUnchanged)
	c.StartProcesses(owner)
	c.waitForRefusal(newcomer, addressTakenText, requireUnchanged)
	c.writeItems("afterwards")
	c.requireItems()
}

func (c *testCluster) listMemberIDs() map[string]string {
	c.t.Helper()
	memberIDs := map[string]string{}
	for _, member := range harness.CallAdmin(c.Cluster, keelsonv1connect.AdminServiceClient.ListManagers, &keelsonv1.ListManagersRequest{}).Managers {
		memberIDs[member.Address] = member.MemberId
	}
	return memberIDs
}

func TestCopiesOfManagerMembersAreRefused(t *testing.T) {
	c := startCluster(t, 3)
	memberIDs := c.listMemberIDs()
	requireUnchanged := func() {
		if actual := c.listMemberIDs(); !maps.Equal(actual, memberIDs) {
			t.Fatalf("the members have the IDs %v, expected %v", actual, memberIDs)
		}
	}
	var paths []string
	for _, member := range c.managers {
		paths = append(paths, c.copyDirectory(member))
	}
	c.writeBeyondCopies()
	for index, member := range c.managers {
		c.waitForRefusal(c.startDuplicate(member, paths[index], "--advertise", member.Address), addressTakenText, requireUnchanged)
	}
	original := c.managers[0]
	c.Kill(original)
	duplicate := c.startDuplicate(original, paths[0], "--advertise", original.Address)
	c.waitForLog(duplicate, addressWaitText, requireUnchanged)
	c.StartProcesses(original)
	c.waitForRefusal(duplicate, addressTakenText, requireUnchanged)
	c.WaitUntil(waitTimeout, "the original is ready", func() error {
		_, err := original.FetchPage("/readyz")
		return err
	})
	requireUnchanged()
}

// A second machine takes the name while the original is down. It cannot be repaired, so the original keeps its votes.
func TestProcessWithMoreVotesKeepsTheName(t *testing.T) {
	c := startCluster(t, 3)
	storeIDs, original := c.listStoreIDs(), c.nodes[0]
	c.Kill(original, c.nodes[1])
	duplicate := c.startDuplicate(original, filepath.Join(c.Directory, "empty"))
	c.waitForOtherStore(original, storeIDs[original.Name])
	c.StartProcesses(original)
	c.waitForRefusal(duplicate, nameTakenText, func() {
		if !original.IsRunning() || bytes.Contains(original.ReadLog(), []byte(harness.StoreQuarantineLogText)) {
			t.Fatalf("the original has exited or given up its store:\n%s", original.ReadLogTail(3))
		}
	})
	c.requireItems()
	c.requireStores(storeIDs)
}
