package replica

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
	"github.com/dilworth-freight/keelson/internal/testing/memstore"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

var (
	testTable     = &wire.Table{Id: 1, Name: "default", PartitionCount: 1, ReplicaCount: 3}
	testPartition = id.MakePartition(1, 0)
)

// testNode drives one Host. The WAL position of a record is its index in records.
type testNode struct {
	// configureHost may be nil.
	configureHost func(config *Config)

	diskState                partition.DiskState
	spareBytes               uint64
	suffixes                 []*wire.Suffix
	failsSuffixSave          bool
	cluster                  *testCluster
	member                   *wire.Member
	host                     *Host
	store, flushedStore      *memstore.Store
	records                  []*wire.LogRecord
	releasedCount, syncCount int
	isCutOff, isSyncBlocked  bool
	hasDiverged              bool
	clockError               id.Time
	clusterClock             *clustertime.Clock
	replicaResponses         []*wire.ReplicaResponse
	loads                    []partition.Load
	// onSend, if not nil, observes each message that the node sends.
	onSend func(*wire.PeerMessage)

	isCheckpointBlocked, isCopyFlushBlocked bool
	syncDuration                            time.Duration
	// resetCount is the number of times that the node has restarted its log after its creation.
	resetCount int
	// hasLostProgress makes the next restart find damage to the progress record.
	hasLostProgress bool
	// witnessRequestCount counts the calls of RequestWitness.
	witnessRequestCount int
}

type lostProgressLog struct{ store partition.Store }

func (lostProgressLog) AcknowledgeDamage(uint64, bool) {}

func (lostProgressLog) RetryUnreadable(id.Partition) keys.RangeSet { return nil }

func (l lostProgressLog) GetLoss(after uint64) keys.RangeSet {
	lost, _ := l.GetDamage(after)
	return lost
}

func (l lostProgressLog) SaveProgress(partitionID id.Partition, progress *wire.Progress) {
	l.store.Apply(partitionID, nil, progress)
}

func (lostProgressLog) GetDamage(uint64) (keys.RangeSet, uint64) {
	return keys.RangeSet{keys.MakeKeyRange(keys.MakeProgressKey(testPartition))}, 1
}

type testMessage struct {
	from, to *testNode
	message  *wire.PeerMessage
}

// testCluster delivers messages in order and plays the manager.
type testCluster struct {
	t       *testing.T
	now     time.Duration
	nodes   []*testNode
	queue   []testMessage
	number  id.ConfigurationNumber
	version id.ClusterVersion
	// hasManualWitness leaves the witness to the test.
	hasManualWitness bool
}

// newTestCluster starts three initial members with node 0 as the primary, and a fourth node for a learner.
func newTestCluster(t *testing.T) *testCluster {
	t.Helper()
	c := &testCluster{t: t, now: time.Second, number: id.MakeNumber(1, 0), version: id.NewestClusterVersion}
	for _, replicaID := range []uint64{1, 2, 3, 1000} {
		nodeID := uint64(len(c.nodes) + 1)
		node := &testNode{cluster: c, member: &wire.Member{NodeId: nodeID, StoreId: nodeID, ReplicaId: replicaID}}
		node.flushedStore = memstore.New()
		c.nodes = append(c.nodes, node)
		node.restartHost()
	}
	c.reconfigurePartition(0, 0, []int{0, 1, 2}, []int{0, 1, 2})
	c.finalizeConfiguration(0)
	return c
}

func (n *testNode) Send(to id.Node, _ wire.TrafficClass, message *wire.PeerMessage) bool {
	if n.onSend != nil {
		n.onSend(message)
	}
	n.cluster.queue = append(n.cluster.queue, testMessage{n, n.cluster.nodes[to-1], proto.CloneOf(message)})
	return true
}

func (n *testNode) SendResponse(response *wire.ReplicaResponse) {
	n.replicaResponses = append(n.replicaResponses, response)
}

func (n *testNode) AppendRecord(record *wire.LogRecord) (start, end id.Position) {
	n.records = append(n.records, proto.CloneOf(record))
	if record.ClearLog && record.State.Base.Index > 1 {
		n.resetCount++
	}
	return id.Position(len(n.records) - 1), id.Position(len(n.records))
}

func (n *testNode) StartLoad(load partition.Load) { n.loads = append(n.loads, load) }

func (n *testNode) ReadRecords(starts []id.Position, visit func(*wire.LogRecord) bool) {
	for len(starts) > 0 && visit(n.readRecord(starts[0])) {
		starts = starts[1:]
	}
}

func (n *testNode) readRecord(start id.Position) *wire.LogRecord {
	if int(start) < n.releasedCount {
		n.cluster.t.Fatalf("read of released position %d", start)
	}
	return proto.CloneOf(n.records[start])
}

func (n *testNode) SaveSuffix(suffix *wire.Suffix) bool {
	if !n.failsSuffixSave {
		n.suffixes = append(n.suffixes, suffix)
	}
	return !n.failsSuffixSave
}

func (n *testNode) GetDiskState() partition.DiskState    { return n.diskState }
func (n *testNode) GetSpareBytes() uint64                { return n.spareBytes }
func (n *testNode) GetClusterVersion() id.ClusterVersion { return n.cluster.version }
func (n *testNode) GetSyncDuration() time.Duration       { return n.syncDuration }
func (n *testNode) ReserveCopyBandwidth(transfer.CopyDirection, int) time.Duration {
	return 10 * time.Millisecond
}
func (n *testNode) RaisePeerHighWaterMark(id.Store, id.Position) {}
func (n *testNode) RecordAppendDelay(id.Node, time.Duration)     {}
func (n *testNode) RequestWitness(WitnessKind)                   { n.witnessRequestCount++ }
func (n *testNode) RequestClone(transfer.CloneRequest)           {}
func (n *testNode) ReportDamage(transfer.DamageReport)           {}
func (n *testNode) HandleDivergence(id.Partition)                { n.hasDiverged = true }
func (n *testNode) StartPrimary(partition.Primary)               {}
func (n *testNode) StopPrimary(partition.Primary)                {}

func (n *testNode) setTime() {
	const wallTimeOrigin = 1e15
	n.host.SetTime(n.cluster.now, wallTimeOrigin+clustertime.ConvertDuration(n.cluster.now)+n.clockError)
}

// restartHost loses the unsynced records and the unflushed data.
func (n *testNode) restartHost() {
	n.records = n.records[:n.syncCount]
	n.store = n.flushedStore.Clone()
	n.loads = nil
	config := Config{
		Node: id.Node(n.member.NodeId), StoreID: id.Store(n.member.StoreId), Environment: n, Store: n.store,
		Observer: n, ChunkBytes: 100,
	}
	if n.hasLostProgress {
		config.DamageLog = lostProgressLog{n.store}
	}
	if n.configureHost != nil {
		n.configureHost(&config)
	}
	n.host = NewHost(config)
	for position := n.releasedCount; position < len(n.records); position++ {
		n.host.Replay(id.Position(position), proto.CloneOf(n.records[position]))
	}
	n.setTime()
	if err := n.host.Recover(id.Position(len(n.records))); err != nil {
		n.cluster.t.Fatal(err)
	}
}

// writeCheckpoint returns the position before which the WAL may be released after a sync.
func (n *testNode) writeCheckpoint(isForced bool) int {
	end, limit := id.Position(len(n.records)), id.Position(0)
	if isForced {
		limit = end
	}
	n.host.BeginCheckpoint()
	n.flushedStore = n.store.Clone()
	return int(min(end, n.finishCheckpoint(end, limit)))
}

func (n *testNode) finishCheckpoint(oldPosition, limitPosition id.Position) (needed id.Position) {
	for rewriter := n.host.FinishCheckpoint(oldPosition, limitPosition); rewriter.Continue(); {
		rewriter.ReadEntries()
	}
	return n.host.GetLogs().FindNeededPosition()
}

func (n *testNode) runCheckpoint(isForced bool) {
	needed := n.writeCheckpoint(isForced)
	n.syncCount, n.releasedCount = len(n.records), needed
	n.host.HandleDurable(id.Position(n.syncCount))
}

func (n *testNode) findResponse(responseType wire.ResponseType, number id.ConfigurationNumber) *wire.ReplicaResponse {
	for _, response := range slices.Backward(n.replicaResponses) {
		if response.Type == responseType && id.ConfigurationNumber(response.Number) == number {
			return response
		}
	}
	return nil
}

func (n *testNode) getPrimary() *Primary {
	primary, _ := n.host.FindPrimary(testPartition)
	return primary
}

// runUntilIdle syncs and delivers until nothing is left, without advancing time.
func (c *testCluster) runUntilIdle() {
	for isActive := true; isActive; {
		isActive = false
		for _, node := range c.nodes {
			if node.host.NeedsCopyFlush() && !node.isCopyFlushBlocked {
				finishFlush := node.host.BeginCopyFlush()
				node.flushedStore = node.store.Clone()
				finishFlush()
			}
			if node.host.NeedsCheckpoint() && !node.isCheckpointBlocked {
				node.runCheckpoint(false)
			}
			if !node.isSyncBlocked && node.syncCount < len(node.records) {
				node.syncCount, isActive = len(node.records), true
				node.host.HandleDurable(id.Position(node.syncCount))
			}
			node.host.Flush()
			for ; len(node.loads) > 0; node.loads = node.loads[1:] {
				isActive = true
				node.loads[0].Read()
				node.loads[0].Finish()
			}
		}
		queue := c.queue
		c.queue = nil
		for _, delivery := range queue {
			if isActive = true; !delivery.from.isCutOff && !delivery.to.isCutOff {
				delivery.to.host.HandleMessage(partition.GetAddress(delivery.from.member).Peer, delivery.message)
			}
		}
		isActive = isActive || c.witnessWaits()
	}
}

// witnessWaits commits the marks of all waiting primaries without the usual delay, and reports whether there were any.
func (c *testCluster) witnessWaits() (hasMarks bool) {
	for _, node := range c.nodes {
		for kind := range node.host.Witness {
			if queue := &node.host.Witness[kind]; !c.hasManualWitness && (queue.waitCount > 0 || queue.requestTime != 0) {
				marks := map[Process]id.Position{}
				queue.requestTime = c.now
				queue.CollectMarks(marks)
				queue.HandleResponse(nil)
				hasMarks = hasMarks || len(marks) > 0
			}
		}
	}
	return hasMarks
}

func (c *testCluster) advanceTime(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.now += 5 * time.Millisecond
		for _, node := range c.nodes {
			node.setTime()
			node.host.Tick()
		}
		c.runUntilIdle()
	}
}

func (c *testCluster) listMembers(indexes []int) (members []*wire.Member) {
	for _, index := range indexes {
		members = append(members, c.nodes[index].member)
	}
	return members
}

func (c *testCluster) sendCommand(index int, command *wire.ReplicaCommand) {
	command.Partition, command.ReplicaId, command.Number = uint64(testPartition), c.nodes[index].member.ReplicaId, uint64(c.number)
	c.nodes[index].host.HandleCommand(command)
	c.runUntilIdle()
}

// sealReplicas proposes the next number and seals the members that are not cut off.
func (c *testCluster) sealReplicas(indexes []int) {
	c.number++
	for _, index := range indexes {
		if !c.nodes[index].isCutOff {
			initial := &wire.Configuration{Number: uint64(id.InitialNumber), NewVoters: c.listMembers([]int{0, 1, 2}), Table: testTable}
			c.sendCommand(index, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_SEAL, Configuration: initial})
		}
	}
}

func (c *testCluster) promoteReplica(primary, source int, oldVoters, newVoters []int) {
	response := c.nodes[source].findResponse(wire.ResponseType_RESPONSE_TYPE_SEALED, c.number)
	c.sendCommand(primary, &wire.ReplicaCommand{
		Type: wire.CommandType_COMMAND_TYPE_PROMOTE, Source: c.nodes[source].member, LastNumber: response.LastNumber,
		LastIndex:     response.LastIndex,
		Configuration: &wire.Configuration{OldVoters: c.listMembers(oldVoters), NewVoters: c.listMembers(newVoters), Table: testTable},
	})
}

func (c *testCluster) reconfigurePartition(primary, source int, oldVoters, newVoters []int) {
	c.sealReplicas(slices.Concat(oldVoters, newVoters))
	c.promoteReplica(primary, source, oldVoters, newVoters)
}

func (c *testCluster) finalizeConfiguration(primary int) {
	c.t.Helper()
	c.sendCommand(primary, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_FINALIZE})
	if !c.nodes[primary].findResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, c.number).GetFinalized() {
		c.t.Fatalf("node %d did not finalize configuration %v", primary, c.number)
	}
}

func makeKey(name string) []byte {
	return append(keys.AppendKeyPrefix(nil, 1, "key", keys.KindItem), name...)
}

type outcome string

const (
	outcomePending   outcome = "pending"
	outcomeSucceeded outcome = "succeeded"
	outcomeFailed    outcome = "failed"
)

func trackOutcome() (*outcome, partition.Completion) {
	result := outcomePending
	return &result, func(succeeded bool) {
		if result = outcomeFailed; succeeded {
			result = outcomeSucceeded
		}
	}
}

// putValue proposes a write. An empty value deletes the key.
func (c *testCluster) putValue(primary int, name, value string) *outcome {
	var batch partition.Batch
	if value == "" {
		batch.Delete(makeKey(name))
	} else {
		batch.Put(makeKey(name), []byte(value))
	}
	result, done := trackOutcome()
	c.nodes[primary].getPrimary().Propose(batch, done)
	c.runUntilIdle()
	return result
}

func (c *testCluster) confirmRead(primary int) *outcome {
	result, done := trackOutcome()
	c.nodes[primary].getPrimary().Confirm(done)
	c.runUntilIdle()
	return result
}

func (c *testCluster) requireOutcome(actual *outcome, expected outcome) {
	c.t.Helper()
	if *actual != expected {
		c.t.Fatalf("the operation's outcome is %q, expected %q", *actual, expected)
	}
}

func (c *testCluster) requireValue(index int, name, expected string) {
	c.t.Helper()
	if actual, _ := c.nodes[index].store.GetRows(testPartition).Get(makeKey(name)); string(actual) != expected {
		c.t.Fatalf("node %d has %q for key %q, expected %q", index, actual, name, expected)
	}
}

func (c *testCluster) requireSameData(first, second int) {
	c.t.Helper()
	keyRange := keys.MakePartitionRange(testPartition, layout.New(1))
	firstRows := c.nodes[first].store.GetRows(testPartition).List(keyRange)
	secondRows := c.nodes[second].store.GetRows(testPartition).List(keyRange)
	if !reflect.DeepEqual(firstRows, secondRows) {
		c.t.Fatalf("node %d has %q, node %d has %q", first, firstRows, second, secondRows)
	}
}
