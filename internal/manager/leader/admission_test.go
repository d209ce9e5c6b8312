package leader

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/memhost"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// fakeDirectory is the data directory of a fakeNode that is down.
type fakeDirectory struct {
	heartbeat *wire.Heartbeat
	disk      *memhost.Disk
}

// unmountDirectory kills n, leaves it an empty directory, and returns the previous one.
func (c *fakeCluster) unmountDirectory(n *fakeNode) fakeDirectory {
	c.killNodes(n)
	directory := fakeDirectory{proto.CloneOf(n.heartbeat), n.disk}
	c.wipeNode(n)
	n.heartbeat.RecoveredPosition = 0
	n.heartbeat.DurablePosition = 0
	return directory
}

// restartOnDirectory restarts n on directory, and returns the previous one.
func (c *fakeCluster) restartOnDirectory(n *fakeNode, directory fakeDirectory) fakeDirectory {
	previous := c.unmountDirectory(n)
	n.heartbeat = directory.heartbeat
	n.disk = directory.disk
	c.startNodes(n)
	return previous
}

// quarantineStore gives n a new store in the same directory.
func (c *fakeCluster) quarantineStore(n *fakeNode) {
	store := &wire.QuarantinedStore{StoreId: n.heartbeat.StoreId, Replicas: n.listInventory()}
	c.unmountDirectory(n)
	n.heartbeat.QuarantinedStoreIds = append(n.heartbeat.QuarantinedStoreIds, store.StoreId)
	n.quarantinedStores = append(n.quarantinedStores, store)
}

// cloneProcess returns the heartbeat of a new process on another machine, with a copy of the directory of n.
func (c *fakeCluster) cloneProcess(n *fakeNode) *wire.Heartbeat {
	clone := proto.CloneOf(n.heartbeat)
	clone.Address = "clone:7410"
	clone.Incarnation = c.random.Uint64()
	clone.Active, clone.MarkedIncarnations, clone.ManagerContactDuration, clone.AdmissionNumber = false, nil, 0, 0
	clone.RecoveredPosition = clone.DurablePosition
	return clone
}

// awaitVerdict repeats heartbeat until it is no longer pending, for at most timeout.
func (c *fakeCluster) awaitVerdict(heartbeat *wire.Heartbeat, timeout time.Duration) wire.Admission {
	for end := c.now + timeout; c.now < end; c.runFor(100 * time.Millisecond) {
		if admission := c.requestAdmission(heartbeat); admission != wire.Admission_ADMISSION_PENDING {
			return admission
		}
	}
	return wire.Admission_ADMISSION_PENDING
}

func TestCopyOfRunningNodeIsRefused(t *testing.T) {
	for _, writtenBytes := range []uint64{0, 4096} {
		c := startCluster(t, 3, 3, 4, view.Options{})
		clone, before := c.cloneProcess(c.nodes[0]), c.getStatus().ReconfigurationsTotal
		c.nodes[0].heartbeat.DurablePosition += writtenBytes
		c.runFor(2 * time.Second)
		testutil.RequireValue(t, "the admission", c.awaitVerdict(clone, time.Minute), wire.Admission_ADMISSION_REFUSED)
		c.runUntilIdle()
		testutil.RequireValue(t, "the reconfiguration count", c.getStatus().ReconfigurationsTotal, before)
	}
}

func TestOutdatedCopyWaitsForReplaceDelay(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{ReplaceDelay: time.Minute})
	n := c.nodes[0]
	clone := c.cloneProcess(n)
	n.heartbeat.DurablePosition = 4096
	c.runFor(2 * time.Second)
	c.killNodes(n)
	testutil.RequireValue(t, "the admission while the original is down", c.awaitVerdict(clone, 50*time.Second), wire.Admission_ADMISSION_PENDING)
	c.startNodes(n)
	testutil.RequireValue(t, "the admission after its return", c.awaitVerdict(clone, time.Minute), wire.Admission_ADMISSION_REFUSED)
	c.killNodes(n)
	clone.Incarnation++
	testutil.RequireValue(t, "the admission after the delay", c.awaitVerdict(clone, 2*time.Minute), wire.Admission_ADMISSION_STORE_QUARANTINED)
}

func TestLongerLogOfAnotherCopyIsBehind(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	n := c.nodes[0]
	n.heartbeat.ActivatedIncarnations = []uint64{n.heartbeat.Incarnation}
	c.runFor(2 * time.Second)
	c.killNodes(n)
	original := proto.CloneOf(n.heartbeat)
	original.Incarnation++
	original.RecoveredPosition = 8192
	n.heartbeat.ActivatedIncarnations = append(n.heartbeat.ActivatedIncarnations, n.heartbeat.Incarnation)
	n.heartbeat.DurablePosition = 4096
	c.startNodes(n)
	c.runFor(2 * time.Second)
	c.killNodes(n)
	c.replaceLeader()
	testutil.RequireValue(t, "the admission", c.awaitVerdict(original, time.Minute), wire.Admission_ADMISSION_STORE_QUARANTINED)
}

func TestAddressOfRunningNodeIsRefused(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	newcomer := &wire.Heartbeat{NodeId: 9, Name: "new", StoreId: 9, Incarnation: 9, Address: "node-0:7410"}
	testutil.RequireValue(t, "the admission", c.awaitVerdict(newcomer, time.Minute), wire.Admission_ADMISSION_REFUSED)
}

func TestFormerStoreReturnsOnlyWithItsWholeHistory(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	c.nodes[0].heartbeat.DurablePosition = 4096
	c.requireWrite(0)
	c.runFor(2 * time.Second)
	first, second := c.unmountDirectory(c.nodes[0]), c.unmountDirectory(c.nodes[1])
	c.startNodes(c.nodes[0], c.nodes[1])
	c.runFor(10 * time.Second)
	c.replaceLeader()
	c.killNodes(c.nodes[0])
	outdated := proto.CloneOf(first.heartbeat)
	outdated.RecoveredPosition--
	testutil.RequireValue(t, "the admission of an outdated copy", c.awaitVerdict(outdated, time.Minute), wire.Admission_ADMISSION_STORE_QUARANTINED)
	c.restartOnDirectory(c.nodes[0], first)
	c.restartOnDirectory(c.nodes[1], second)
	c.runUntilIdle()
	c.requireWrite(0)
	testutil.RequireValue(t, "the copy count", c.getStatus().CopiesTotal, 0)
}

// The clean stop proves that the moved volume is complete.
func TestStoreWithMoreVotesDisplacesRunningNode(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	c.holdsCopies = true
	n := c.nodes[0]
	n.heartbeat.CleanStop = &wire.CleanStop{}
	c.sendHeartbeat(n)
	n.heartbeat.CleanStop = nil
	intact := c.unmountDirectory(n).heartbeat
	intact.Address = "original:7410"
	c.startNodes(n)
	c.runFor(10 * time.Second)
	testutil.RequireValue(t, "the admission of the voter", c.awaitVerdict(intact, time.Minute), wire.Admission_ADMISSION_ADMITTED)
	testutil.RequireValue(t, "the admission of the running process", c.requestAdmission(n.heartbeat), wire.Admission_ADMISSION_REFUSED)
}

// The copy meets the manager's mark, and its store still votes. Only the peers knew that it is outdated.
func TestCopyAtAnotherAddressDoesNotDisplaceRunningNode(t *testing.T) {
	for name, replaceStore := range map[string]func(*fakeCluster, *fakeNode){
		"quarantined store": (*fakeCluster).quarantineStore,
		"empty disk and stale mark": func(c *fakeCluster, n *fakeNode) {
			c.unmountDirectory(n)
			c.runFor(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3, 4, view.Options{})
			c.holdsCopies = true
			clone := c.cloneProcess(c.nodes[0])
			clone.RecoveredPosition += 4096
			replaceStore(c, c.nodes[0])
			c.startNodes(c.nodes[0])
			c.runFor(5 * time.Second)
			c.replaceLeader()
			testutil.RequireValue(t, "the admission of the copy", c.awaitVerdict(clone, time.Minute), wire.Admission_ADMISSION_REFUSED)
		})
	}
}

// startWithOutdatedCopy returns the heartbeat of a copy that meets the stale mark of node 0, which runs on an empty
// directory. Node 1 has just died, so the quorum needs the vote of the copy.
func startWithOutdatedCopy(t *testing.T) (c *fakeCluster, clone *wire.Heartbeat) {
	t.Helper()
	c = startCluster(t, 3, 3, 4, view.Options{})
	c.holdsCopies = true
	clone = c.cloneProcess(c.nodes[0])
	clone.RecoveredPosition += 4096
	c.unmountDirectory(c.nodes[0])
	c.runFor(time.Minute)
	c.startNodes(c.nodes[0])
	c.runFor(5 * time.Second)
	c.killNodes(c.nodes[1])
	return c, clone
}

func TestCopyDoesNotDisplaceRunningNodeDuringRestartOfVoter(t *testing.T) {
	c, clone := startWithOutdatedCopy(t)
	testutil.RequireValue(t, "the admission while the voter is down", c.awaitVerdict(clone, 19*time.Second), wire.Admission_ADMISSION_PENDING)
	c.startNodes(c.nodes[1])
	c.runFor(10 * time.Millisecond)
	testutil.RequireValue(t, "the admission after its return", c.awaitVerdict(clone, time.Minute), wire.Admission_ADMISSION_REFUSED)
}

// The primary has seen a later position than that of the copy, while the manager listed the node as down.
func TestCopyBehindForwardedMarkDoesNotDisplaceRunningNode(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	c.holdsCopies = true
	clone := c.cloneProcess(c.nodes[0])
	c.unmountDirectory(c.nodes[0])
	c.nodes[1].heartbeat.PeerMarks = []*wire.PeerMark{{NodeId: clone.NodeId, StoreId: clone.StoreId, Position: clone.RecoveredPosition + 1}}
	c.runFor(time.Minute)
	c.killNodes(c.nodes[1])
	c.startNodes(c.nodes[0])
	c.runFor(5 * time.Second)
	c.replaceLeader()
	testutil.RequireValue(t, "the admission of the copy", c.awaitVerdict(clone, time.Minute), wire.Admission_ADMISSION_REFUSED)
}

func TestCopyDoesNotDisplaceRunningNodeWhileVoterStaysDown(t *testing.T) {
	c, clone := startWithOutdatedCopy(t)
	clone.Suspected = true
	testutil.RequireValue(t, "the admission of the copy", c.awaitVerdict(clone, time.Minute), wire.Admission_ADMISSION_REFUSED)
}

func TestCopyAtSameAddressDoesNotDisplaceRunningNode(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	clone := c.cloneProcess(c.nodes[0])
	clone.Address, clone.Suspected = c.nodes[0].heartbeat.Address, true
	testutil.RequireValue(t, "the admission of the copy", c.awaitVerdict(clone, time.Minute), wire.Admission_ADMISSION_REFUSED)
}

// The manager misses the activation of the copy, which may have acknowledged writes.
func TestOriginalRestartsAsSuspectedAfterAdmissionOfCopy(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	original := c.nodes[0]
	original.isMuted = true
	clone := c.cloneProcess(original)
	clone.Suspected, clone.AwaitsActivation = true, true
	testutil.RequireValue(t, "the admission of the copy", c.awaitVerdict(clone, time.Minute), wire.Admission_ADMISSION_ADMITTED)
	if number := c.state.GetNodeRecord(original.getID()).AdmissionNumber; number <= original.heartbeat.AdmissionNumber {
		t.Fatalf("the copy has the admission number %x, expected one above %x", number, original.heartbeat.AdmissionNumber)
	}
	c.replaceLeader()
	testutil.RequireValue(t, "the admission of the active original",
		c.awaitVerdict(original.heartbeat, time.Minute), wire.Admission_ADMISSION_RESTART_REQUIRED)
	original.isMuted = false
	c.killNodes(original)
	c.startNodes(original)
	c.runUntil(time.Minute, "the original is admitted", func() bool { return original.heartbeat.Active })
	testutil.RequireValue(t, "suspected of its admission", original.response.ReplicaAdmission.GetSuspected(), true)
}

// The time for which the volume waits for its admission counts towards its restart wait, and a new leader continues it.
func TestMovedVolumeRestoresPrimaryWithin30Seconds(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	n := voters[1]
	c.killNodes(voters[0])
	volume := c.unmountDirectory(n)
	c.runFor(time.Minute)
	c.startNodes(n)
	c.runFor(5 * time.Second)
	volume.heartbeat.Address = "moved:7410"
	start := c.now
	for c.requestAdmission(volume.heartbeat) != wire.Admission_ADMISSION_ADMITTED && c.now < start+time.Minute {
		c.runFor(time.Second)
		if volume.heartbeat.ManagerContactDuration = int64(c.now - start); (c.now - start).Round(time.Second) == 15*time.Second {
			c.replaceLeader()
		}
	}
	c.restartOnDirectory(n, volume)
	c.runUntilAvailable()
	if elapsed := c.now - start; elapsed > 25*time.Second {
		t.Fatalf("the partition had a primary %v after the start of the volume, expected at most 25s", elapsed)
	}
	c.requireWrite(0)
}

func TestMovedVolumeWithStaleMarkReturnsForQuorum(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	c.killNodes(c.nodes[1])
	moved := c.unmountDirectory(c.nodes[0]).heartbeat
	moved.Address = "moved:7410"
	c.runFor(time.Minute)
	c.startNodes(c.nodes[0])
	c.runFor(5 * time.Second)
	testutil.RequireValue(t, "the admission of the volume", c.awaitVerdict(moved, time.Minute), wire.Admission_ADMISSION_ADMITTED)
}

// A peer's high-water mark exposed a rollback. The copy meets the manager's older mark, and its store still votes. It starts
// at the store's last active address, or at another one while a quorum needs its vote.
func TestCopyBehindQuarantinedStoreDoesNotDisplaceRunningNode(t *testing.T) {
	const quarantinedPosition = 8192
	for name, test := range map[string]struct {
		position     uint64
		incarnations []uint64
		isIncomplete bool
		expected     wire.Admission
	}{
		"shorter WAL":             {position: quarantinedPosition - 1, expected: wire.Admission_ADMISSION_REFUSED},
		"longer WAL":              {position: quarantinedPosition + 1, expected: wire.Admission_ADMISSION_ADMITTED},
		"different incarnations":  {position: quarantinedPosition - 1, incarnations: []uint64{7}, expected: wire.Admission_ADMISSION_ADMITTED},
		"corrupt quarantined WAL": {position: quarantinedPosition - 1, isIncomplete: true, expected: wire.Admission_ADMISSION_ADMITTED},
	} {
		for address, isMoved := range map[string]bool{"last active address": false, "another address": true} {
			t.Run(name+" at "+address, func(t *testing.T) {
				c := startCluster(t, 3, 3, 4, view.Options{ReplaceDelay: time.Second})
				c.holdsCopies = true
				n := c.nodes[0]
				clone := c.cloneProcess(n)
				if isMoved {
					c.killNodes(c.nodes[1])
				} else {
					clone.Address, n.heartbeat.Address = n.heartbeat.Address, clone.Address
				}
				clone.RecoveredPosition = test.position
				clone.ActivatedIncarnations = test.incarnations
				c.quarantineStore(n)
				n.quarantinedStores[0].EndPosition = quarantinedPosition
				n.quarantinedStores[0].Incomplete = test.isIncomplete
				c.startNodes(n)
				c.runFor(10 * time.Second)
				testutil.RequireValue(t, "the admission of the copy", c.awaitVerdict(clone, time.Minute), test.expected)
			})
		}
	}
}

func TestStoreOfRemovedNodeNeverVotesAgain(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	c.holdsCopies = true
	n := c.nodes[0]
	removed := c.unmountDirectory(n).heartbeat
	c.invokeMethod("RemoveNode", &keelsonv1.RemoveNodeRequest{Node: n.heartbeat.Name}, &keelsonv1.RemoveNodeResponse{})
	c.startNodes(n)
	c.runFor(5 * time.Second)
	c.killNodes(n)
	testutil.RequireValue(t, "the admission", c.awaitVerdict(removed, time.Minute), wire.Admission_ADMISSION_STORE_QUARANTINED)
}

// Temporary stores replace every voter, take a write, and are then hidden by the original directories.
func TestReplacedStoresServeNothingAndLoseNothing(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	var directories []fakeDirectory
	for _, n := range c.nodes {
		directories = append(directories, c.unmountDirectory(n))
		c.startNodes(n)
		c.runUntilIdle()
	}
	c.requireWrite(0)
	for index, n := range c.nodes {
		directories[index] = c.restartOnDirectory(n, directories[index])
	}
	c.runFor(time.Hour)
	testutil.RequireValue(t, "the acknowledgement of a write", c.writeEntry(c.getPartition(0).ID), false)
	_, remedy := c.leader.partitionHandler.ExplainHealth(c.getPartition(0))
	requireText(t, remedy, "mount point")
	for index, n := range c.nodes {
		testutil.RequireValue(t, "the obsolete replica count", n.countReplicas(), 1)
		c.restartOnDirectory(n, directories[index])
	}
	c.runUntilIdle()
	c.requireWrite(0)
}

// An empty directory registers first with a rebuilt manager, while the original runs on another machine.
func TestListedStoreKeepsItsNameInManagerRebuild(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	original, duplicate := c.nodes[0], c.cloneProcess(c.nodes[0])
	duplicate.StoreId++
	duplicate.ClusterId = 0
	original.isMuted = true
	c.rebuildManager(1)
	testutil.RequireValue(t, "the admission of the first process", c.awaitVerdict(duplicate, time.Minute), wire.Admission_ADMISSION_ADMITTED)
	original.isMuted = false
	for range 100 {
		c.requestAdmission(duplicate)
		c.runFor(100 * time.Millisecond)
	}
	testutil.RequireValue(t, "the admission of the original", original.response.Admission, wire.Admission_ADMISSION_ADMITTED)
	testutil.RequireValue(t, "the admission of the duplicate", c.requestAdmission(duplicate), wire.Admission_ADMISSION_REFUSED)
}

func TestCopyThatWasNeverActiveDelaysNoSuccessor(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	n := c.nodes[0]
	clone := c.cloneProcess(n)
	c.quarantineStore(n)
	c.rebuildManager(1)
	testutil.RequireValue(t, "the admission of the copy", c.awaitVerdict(clone, time.Minute), wire.Admission_ADMISSION_ADMITTED)
	testutil.RequireValue(t, "the admission of the original", c.awaitVerdict(n.heartbeat, 10*time.Second), wire.Admission_ADMISSION_ADMITTED)
}

// The process that ran on the store before its quarantine has more votes than the new store, but it has exited.
func TestDelayedHeartbeatsOfFormerStoreDisplaceNothing(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	c.holdsCopies = true
	n := c.nodes[0]
	delayed := proto.CloneOf(n.heartbeat)
	c.quarantineStore(n)
	c.startNodes(n)
	for range 3 {
		c.runFor(2 * nodes.ClaimDelay)
		testutil.RequireValue(t, "the admission of the exited process", c.requestAdmission(delayed), wire.Admission_ADMISSION_PENDING)
	}
}

// requireNoQuorumWith lets a voter answer with the admission number of an earlier process, and cuts the third one off.
func (c *fakeCluster) requireNoQuorumWith(superseded *fakeNode, number uint64) {
	c.t.Helper()
	for _, n := range c.listOthers(c.listVoters(0)[0], superseded) {
		n.isCutOff = true
	}
	superseded.getHost().SetAdmissionNumber(number)
	if c.writeEntry(c.getPartition(0).ID) {
		c.t.Fatalf("a write was acknowledged with the vote of admission number %x, expected only %x to count",
			number, superseded.heartbeat.AdmissionNumber)
	}
}

func TestPrimaryIgnoresProcessBeforeOneThatItHasHeard(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	secondary := c.listVoters(0)[1]
	number := secondary.heartbeat.AdmissionNumber
	c.rebootNode(secondary)
	c.runFor(time.Second)
	c.requireNoQuorumWith(secondary, number)
}

// The new primary never hears from the process that has answered the SEAL.
func TestPrimaryIgnoresProcessBeforeOneThatWasSealed(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	voters := c.listVoters(0)
	number := voters[1].heartbeat.AdmissionNumber
	voters[1].isCutOff = true
	c.rebootNode(voters[1])
	c.runFor(time.Second)
	c.invokeMethod("MovePrimary", &keelsonv1.MovePrimaryRequest{Node: voters[2].heartbeat.Name}, &keelsonv1.MovePrimaryResponse{})
	voters[1].isMuted, voters[1].isCutOff = true, false
	c.requireNoQuorumWith(voters[1], number)
}
