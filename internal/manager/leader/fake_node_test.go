package leader

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/testing/memhost"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// fakeNode stands for a node's agent and disk, and runs the real replica logic. Syncs and messages between nodes take no
// time, and the witness accepts every mark at once.
type fakeNode struct {
	cluster *fakeCluster
	// heartbeat is the node's identity and state.
	heartbeat *wire.Heartbeat
	response  *wire.HeartbeatResponse
	isDown    bool
	// heartbeatTime is that of the latest heartbeat of the process, or 0.
	heartbeatTime time.Duration
	// doubtLevel is the local evidence, until the replicas have stored it.
	doubtLevel wire.DoubtLevel
	// A muted node neither gets commands nor sends heartbeats, and the detector does not notice.
	isMuted bool
	// A cut-off node exchanges nothing with other nodes.
	isCutOff bool
	// cutPeers are the nodes with which it exchanges nothing.
	cutPeers          []*fakeNode
	storeList         *wire.StoreList
	dropsStoreLists   bool
	getsNoChunk       bool
	getsNoReset       bool
	hasDamagedList    bool
	quarantinedStores []*wire.QuarantinedStore

	disk *memhost.Disk
	// mayRestart permits one ADMISSION_RESTART_REQUIRED. Any other fails the test.
	mayRestart bool
	// host is nil until the first use of disk after a restart.
	host *memhost.Host
	// hostTime replaces the cluster's monotonic time while it is later.
	hostTime time.Duration
	// The node is in fakeCluster.busyNodes, and in fakeCluster.scheduledNodes.
	isBusy, isScheduled bool
}

func (n *fakeNode) getID() id.Node { return id.Node(n.heartbeat.NodeId) }

func (n *fakeNode) getIdentity() partition.Peer {
	return partition.Peer{Node: n.getID(), Store: id.Store(n.heartbeat.StoreId)}
}

// getHost returns the replicas. The next runNodes completes the work that the caller causes.
func (n *fakeNode) getHost() *memhost.Host {
	c := n.cluster
	if n.host == nil {
		var err error
		n.host, err = memhost.Start(n.getIdentity(), n.disk, n, c.now)
		testutil.RequireNoError(c.t, err)
	}
	if !n.isBusy {
		n.isBusy = true
		c.busyNodes = append(c.busyNodes, n)
	}
	n.host.SetTime(max(c.now, n.hostTime), id.Time(c.now/time.Microsecond))
	return n.host
}

// activateReplicas follows an admission.
func (n *fakeNode) activateReplicas(admission *wire.ReplicaAdmission) {
	n.heartbeat.Active = true
	n.getHost().AdmitReplicas(admission, n.doubtLevel, n.heartbeat.Incarnation|1, func(id.Partition) bool { return true })
	if n.heartbeat.Suspected = false; n.getHost().SaveDoubts() {
		n.doubtLevel = wire.DoubtLevel_DOUBT_LEVEL_NONE
	}
}

func (n *fakeNode) isRunning() bool { return !n.isDown && n.heartbeat.Active }

func (n *fakeNode) countReplicas() int { return n.getHost().GetStatistics().Replicas }

func (n *fakeNode) listInventory() []*wire.ReplicaResponse { return n.getHost().ListReplicas() }

// getReplicaStatus returns nil if the node has neither a replica nor a tombstone of the partition.
func (n *fakeNode) getReplicaStatus(partitionID id.Partition) *wire.ReplicaResponse {
	for _, response := range n.listInventory() {
		if id.Partition(response.Partition) == partitionID {
			return response
		}
	}
	return nil
}

func makeValueKey(primary partition.Primary, value uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(primary.GetRange().Start), value)
}

// StartPrimary requires that a number has one primary, and that it has every acknowledged write.
func (n *fakeNode) StartPrimary(primary partition.Primary) {
	c := n.cluster
	key := [2]uint64{uint64(primary.GetID()), uint64(primary.GetNumber())}
	if c.primaries[key] != nil {
		c.t.Fatalf("number %v of partition %v has a second primary", primary.GetNumber(), primary.GetID())
	}
	c.primaries[key] = n
	n.requireAcknowledgedWrites(primary)
}

func (n *fakeNode) StopPrimary(partition.Primary) {}

func (n *fakeNode) requireAcknowledgedWrites(primary partition.Primary) {
	for _, value := range n.cluster.acknowledged[primary.GetID()] {
		if _, found := n.disk.Store.GetRows(primary.GetID()).Get(makeValueKey(primary, value)); !found {
			n.cluster.t.Fatalf("the primary of number %v of partition %v lacks an acknowledged write", primary.GetNumber(), primary.GetID())
		}
	}
}

// runNodes runs the replicas until they wait for a timer or the manager, and then passes their responses on.
func (c *fakeCluster) runNodes() {
	var senders []*fakeNode
	for ; len(c.busyNodes) > 0; c.busyNodes = c.busyNodes[1:] {
		n := c.busyNodes[0]
		n.isBusy = false
		if n.host == nil || !n.isRunning() {
			continue
		}
		n.host.RunUntilIdle()
		for _, message := range n.host.Messages {
			c.deliverMessage(n, message)
		}
		n.host.Messages = nil
		if len(n.host.Responses) > 0 {
			senders = append(senders, n)
		}
		if n.host.GetDeadline() != 0 && !n.isScheduled {
			n.isScheduled = true
			c.scheduledNodes = append(c.scheduledNodes, n)
		}
	}
	for _, n := range senders {
		responses := n.host.Responses
		n.host.Responses = nil
		for _, response := range responses {
			if !n.isMuted {
				c.sendResponse(n, response)
			}
		}
	}
}

func (c *fakeCluster) deliverMessage(sender *fakeNode, message memhost.Message) {
	receiver := c.nodesByID[message.To]
	isHeld := (c.holdsCopies || sender.getsNoChunk) && message.Content.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REQUEST
	isHeld = isHeld || receiver.getsNoReset && message.Content.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_RESET
	isCut := slices.Contains(sender.cutPeers, receiver) || slices.Contains(receiver.cutPeers, sender)
	if receiver.isRunning() && !sender.isCutOff && !receiver.isCutOff && !isCut && !isHeld {
		receiver.getHost().HandleMessage(sender.getIdentity(), message.Content)
	}
}

// tickNodes runs the replicas' timers. They fire at the first step after their deadline, so up to TickInterval late.
func (c *fakeCluster) tickNodes() {
	c.scheduledNodes = slices.DeleteFunc(c.scheduledNodes, func(n *fakeNode) bool {
		n.isScheduled = n.host != nil && n.isRunning() && n.host.GetDeadline() != 0
		return !n.isScheduled
	})
	for _, n := range c.scheduledNodes {
		if n.host.GetDeadline() <= c.now {
			n.getHost().Tick()
		}
	}
}

// executeCommand truncates the log before a learner is added while copies are held, because a learner that gets the
// whole log needs no copy.
func (n *fakeNode) executeCommand(command *wire.ReplicaCommand) {
	if (n.cluster.holdsCopies || n.cluster.truncatesLogs) && len(command.Learners) > 0 {
		n.getHost().RunCheckpoint(true)
	}
	n.getHost().HandleCommand(command)
}

// writeEntry offers a new value to every replica that serves as the primary, and reports whether one committed it at once,
// or after the delay of the witness.
func (c *fakeCluster) writeEntry(partitionID id.Partition) bool {
	isAcknowledged := false
	var proposers []*fakeNode
	for _, n := range c.nodes {
		if n.host == nil {
			continue
		}
		primary, _ := n.host.FindPrimary(partitionID)
		if primary == nil {
			continue
		}
		n.getHost()
		proposers = append(proposers, n)
		value := c.random.Uint64()
		var batch partition.Batch
		batch.Put(makeValueKey(primary, value), []byte{1})
		primary.Propose(batch, func(succeeded bool) {
			if succeeded {
				n.requireAcknowledgedWrites(primary)
				c.acknowledged[partitionID] = append(c.acknowledged[partitionID], value)
				isAcknowledged = true
			}
		})
	}
	c.runNodes()
	for _, n := range proposers {
		// The cluster's time stays, so that a test's writes to many partitions are simultaneous.
		if !isAcknowledged && n.isRunning() {
			n.hostTime = max(n.hostTime, c.now) + replica.MinWitnessDelay
			n.getHost()
		}
	}
	c.runNodes()
	return isAcknowledged
}

// startCopyInPlace lets a voter fall behind the retained log, and holds the copy that rebuilds it.
func (c *fakeCluster) startCopyInPlace(index int, lagging *fakeNode) {
	c.holdsCopies = true
	lagging.isCutOff = true
	c.requireWrite(index)
	c.requireWrite(index)
	c.listVoters(index)[0].getHost().RunCheckpoint(true)
	lagging.isCutOff = false
	c.runUntil(10*time.Second, "the voter starts a copy", func() bool { return !lagging.getReplicaStatus(c.getPartition(index).ID).Consistent })
}

// restartReplicas loses the replicas' volatile state, and tells the manager nothing.
func (n *fakeNode) restartReplicas() { n.host = nil }
