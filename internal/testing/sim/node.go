package sim

import (
	"fmt"
	"math"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/activation"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const diskStallTimeout = time.Second

// nodeDisk is the content of a node's data directory apart from the WAL.
type nodeDisk struct {
	clusterID      uint64
	generation     id.Generation
	clusterVersion id.ClusterVersion
	storeID        id.Store
	retiredStores  []id.Store
	data           *memoryStore
}

// node replaces internal/node/nodeserver and internal/node/controlclient: it connects the shards and the agent to the simulated I/O.
type node struct {
	*machine
	nodeDisk
	id     id.Node
	rack   string
	device logDevice
	// mayBeRemoved means that the operator has asked for the removal of the node. A delayed request removes its new store.
	mayBeRemoved bool
	nodeProcess
}

// nodeProcess is the volatile state of a node.
type nodeProcess struct {
	shards    []*shard.Shard
	agent     *agent.Agent
	isActive  bool
	peerMarks map[id.Store]id.Position
	// witnessedPositions is what peerMarks should hold, as the simulator sees it: the durable position of each store when
	// it sent an APPEND or an acknowledgement that this process has received.
	witnessedPositions map[id.Store]id.Position
	// announcedPosition is the durable position that the shards know.
	announcedPosition id.Position
	replicaResponses  []*wire.ReplicaResponse
	// lastTaskTime keeps the agent's tasks in order.
	lastTaskTime       time.Duration
	checkpointPosition id.Position
	// finishCheckpoint is set while a checkpoint waits for the sync of its records.
	finishCheckpoint func()
	isCheckpointing  bool
	sessions         []*workerSession
}

func newNode(w *world, index int) *node {
	n := &node{rack: fmt.Sprint("rack-", index%w.rackCount)}
	n.machine = w.addMachine(fmt.Sprint("node-", index), n)
	n.id = id.HashNodeName(n.name)
	n.device = logDevice{machine: n.machine, onSynced: n.handleSynced}
	n.createStore()
	w.nodesByID[n.id] = n
	return n
}

func (n *node) createStore() {
	// The IDs are short enough to read in a trace, and their low bits make them unique.
	n.world.storeCount++
	n.storeID, n.data, n.device.files = id.Store(n.world.random.IntN(1<<12)<<12|n.world.storeCount), newMemoryStore(), memdisk.New()
	n.device.log = nil
	n.world.writeTrace("%s has the new store %d", n.name, n.storeID)
}

func (n *node) eraseDisk() {
	n.world.oracle.getStore(n.storeID).isDamaged = true
	n.nodeDisk = nodeDisk{}
	n.createStore()
}

// retireStore continues with an empty store in a new process. It does not return.
func (n *node) retireStore(path string, cause error) {
	n.world.writeTrace("%s retires store %d: %v", n.name, n.storeID, cause)
	n.world.counters["path: store retired "+path]++
	n.world.oracle.checkRetirement(n, cause)
	n.world.oracle.getStore(n.storeID).isDamaged = true
	n.retiredStores = append(n.retiredStores, n.storeID)
	n.createStore()
	n.process.exitAndRestart()
}

func (n *node) findShard(partitionID uint64) *shard.Shard {
	return n.setTime(n.shards[shard.FindIndex(id.Partition(partitionID), len(n.shards))])
}

func (n *node) setTime(target *shard.Shard) *shard.Shard {
	target.SetTime(n.process.getTime(), n.getWallTime())
	return target
}

func (n *node) startProcess(started *process) {
	w := n.world
	n.nodeProcess = nodeProcess{peerMarks: map[id.Store]id.Position{}, witnessedPositions: map[id.Store]id.Position{}}
	n.data.onWrite = func(partitionID id.Partition, stored storedPartition, batch partition.Batch, isEntry bool) {
		w.oracle.checkWrite(n, partitionID, stored, batch, isEntry)
	}
	for index := range w.shardCount {
		n.shards = append(n.shards, shard.New(shard.Config{
			Host:           replica.Config{Node: n.id, StoreID: n.storeID, Environment: replicaEnvironment{n}, Store: n.data, ChunkBytes: w.chunkBytes},
			Workflows:      activation.Config{ShardIndex: uint8(index), Output: workflowOutput{n}, IdleTimeout: time.Second, MaxIdleActivations: 2},
			OnPrimaryStart: func(primary *replica.Primary) { w.oracle.observePrimary(n, primary) },
		}))
	}
	if err := n.device.openLog(func(start id.Position, data []byte) error {
		record := &wire.LogRecord{}
		mustSucceed(record.UnmarshalVT(data))
		n.findShard(record.Partition).Replay(start, record)
		return nil
	}); err != nil {
		n.retireStore("for a corrupt WAL", err)
	}
	log := n.device.log
	n.checkpointPosition, n.announcedPosition = log.GetFirst(), log.GetEnd()
	w.oracle.observeDurable(n)
	for _, recovered := range n.shards {
		if err := n.setTime(recovered).Recover(log.GetEnd()); err != nil {
			n.retireStore("for a store that contradicts the WAL", err)
		}
	}
	n.agent = agent.New(started.getTime(), agent.Identity{
		Name: n.name, Rack: n.rack, Address: n.name + ":1", HTTPAddress: n.name + ":2", ManagerAddresses: w.listManagerAddresses(),
		ClusterID: n.clusterID, Generation: n.generation, ClusterVersion: n.clusterVersion, Store: n.storeID, RecoveredPosition: log.GetEnd(), RetiredStores: n.retiredStores,
	}, agentHost{n}, w.random, n.newLogger())
}

func (n *node) handleStop(losesPower bool) {
	n.device.handleStop(losesPower)
	n.data.loseUnflushedCalls(n.world.random)
	n.nodeProcess = nodeProcess{}
}

func (n *node) flushProcess() time.Duration {
	now := n.process.getTime()
	if now >= n.agent.GetDeadline() {
		n.agent.Tick(now)
	}
	deadline := n.agent.GetDeadline()
	if !n.isActive {
		return deadline
	}
	needsCheckpoint := n.device.log.GetEnd()-n.checkpointPosition >= n.world.checkpointBytes
	for _, flushed := range n.shards {
		if due := n.setTime(flushed).GetDeadline(); due != 0 && due <= now {
			flushed.Tick()
		}
		flushed.Flush()
		if due := flushed.GetDeadline(); due != 0 {
			deadline = min(deadline, due)
		}
		needsCheckpoint = needsCheckpoint || flushed.NeedsCheckpoint()
	}
	if len(n.replicaResponses) > 0 {
		n.agent.SendResponses(now, n.replicaResponses, 0)
		n.replicaResponses = nil
	}
	if needsCheckpoint && !n.isCheckpointing {
		n.beginCheckpoint()
	}
	return deadline
}

func (n *node) handleDisconnect(peer *machine) {
	switch other := peer.program.(type) {
	case *managerMachine:
		n.agent.HandleManagerDisconnect(n.process.getTime(), other.address)
	case *node:
		n.agent.HandleNodeDisconnect(n.process.getTime(), other.id)
		if n.isActive {
			for _, affected := range n.shards {
				n.setTime(affected).HandleDisconnect(other.id)
			}
		}
	}
}

func (n *node) handleSynced(id.Position) {
	n.world.oracle.observeDurable(n)
	for _, synced := range n.shards {
		n.setTime(synced).HandleDurable(n.device.log.GetDurable())
	}
	n.announcedPosition = n.device.log.GetDurable()
	if n.finishCheckpoint != nil {
		n.finishCheckpoint()
	}
}

// beginCheckpoint follows the steps of the production checkpoint, with other events between them.
func (n *node) beginCheckpoint() {
	w, log := n.world, n.device.log
	start, sequence := log.GetEnd(), n.data.lastSequence
	n.isCheckpointing, n.checkpointPosition = true, start
	for _, target := range n.shards {
		target.BeginCheckpoint()
	}
	n.device.runAfterIO(5*w.syncDelay, func() {
		n.data.flushThrough(sequence)
		needed := start
		for _, target := range n.shards {
			needed = min(needed, n.setTime(target).FinishCheckpoint(start-min(start, w.checkpointBytes/8), start-min(start, w.retentionBytes)))
		}
		end := log.GetEnd()
		n.checkpointPosition = end
		n.finishCheckpoint = func() {
			if log.GetDurable() >= end {
				w.writeTrace("%s ends a checkpoint and releases the WAL before %d", n.name, needed)
				w.counters["path: checkpoint"]++
				n.finishCheckpoint, n.isCheckpointing = nil, false
				n.device.exitOnError(log.Release(needed))
			}
		}
		n.finishCheckpoint()
	})
}

// sendRequest sends one attempt of a request, and passes its response, if one arrives, to receive.
func (n *node) sendRequest(from *machine, request *wire.Request, receive func(*wire.Response)) {
	sender := from.process
	sendMessage(from, n.machine, deliverAtMostOnce, request, func(request *wire.Request) {
		responseCount := 0
		n.findShard(request.Partition).HandleRequest(request, func(response *wire.Response) {
			if responseCount++; responseCount > 1 {
				n.world.reportViolation("%s answered a request twice: %v", n.name, request)
			}
			n.world.counters[responseCounterNames[int32(response.Code)]]++
			sendMessage(n.machine, from, deliverAtMostOnce, response, func(response *wire.Response) {
				if from.process == sender {
					receive(response)
				}
			})
		})
	})
}

// noDeadline is a duration that no run reaches.
const noDeadline = time.Duration(math.MaxInt64 / 2)
