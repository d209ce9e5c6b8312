package nodecore

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxControlTaskCount bounds QueueControl. Replica commands are dropped above half of it, and the manager resends them.
const maxControlTaskCount = 1024

// controlState connects the agent to the rest of the node.
type controlState struct {
	taskCount atomic.Int64
	// mutex is the agent's lock. Nothing blocks or enters a shard under it.
	mutex sync.Mutex
	agent *agent.Agent
	// afterUnlock holds the effects that the holder of mutex runs once it has released it.
	afterUnlock []func()
}

func (n *Node) createAgent() error {
	quarantinedStoreIDs, err := n.directory.ListQuarantinedStores()
	if err != nil {
		return err
	}
	stored := n.directory.GetIdentity()
	identity := n.config.Identity
	identity.ClusterID = stored.ClusterID
	identity.Generation = stored.Generation
	identity.ClusterVersion = stored.FormatVersion
	identity.Store = n.storeID
	identity.StoreList, identity.IsStoreListDamaged = n.readStoreList()
	identity.StoredTime = n.clock.stored
	identity.RecoveredPosition = n.log.GetEnd()
	identity.IsSuspected = n.restart.evidence.GetDoubtLevel() == wire.DoubtLevel_DOUBT_LEVEL_SUSPECTED
	identity.QuarantinedStoreIDs = quarantinedStoreIDs
	identity.Incarnations, identity.ActiveAddress, err = n.directory.LoadIncarnations(n.storeID)
	if err != nil {
		return err
	}
	// A list that fails here also fails the operator's call, with its cause.
	suffixes, err := n.directory.ListSuffixes()
	n.hasSuffixes.Store(len(suffixes) > 0 || err != nil)
	n.control.agent = agent.New(n.driver.GetTime(), identity, agentHost{n}, n.config.Random, n.logger)
	n.control.agent.RecordIncarnation(n.restart.evidence.AddIncarnation)
	for _, store := range quarantinedStoreIDs {
		n.scheduleStoreScan(store)
	}
	return nil
}

// GetAgent returns the agent. A driver with several goroutines calls its methods only within RunOnAgent.
func (n *Node) GetAgent() *agent.Agent { return n.control.agent }

// RunOnAgent runs action under the agent's lock, with the monotonic time.
func (n *Node) RunOnAgent(action func(a *agent.Agent, now time.Duration)) {
	n.control.mutex.Lock()
	action(n.control.agent, n.driver.GetTime())
	afterUnlock := n.control.afterUnlock
	n.control.afterUnlock = nil
	n.control.mutex.Unlock()
	for _, effect := range afterUnlock {
		effect()
	}
}

// SendResponses sends replicaResponses to the manager leader and does not retain the slice.
func (n *Node) SendResponses(replicaResponses []*wire.ReplicaResponse) {
	n.RunOnAgent(func(a *agent.Agent, now time.Duration) { a.SendResponses(now, replicaResponses, 0) })
}

// DisconnectShards tells the replicas that messages in flight to peer may be lost.
func (n *Node) DisconnectShards(peer id.Node) {
	if n.IsActive() {
		n.driver.RunOnShards(AllShards, func(s *Shard) { s.HandleDisconnect(peer) })
	}
}

// scheduleControlTask runs task after the agent's earlier effects are complete.
func (n *Node) scheduleControlTask(task func() error) {
	taskCount := n.control.taskCount.Add(1)
	if taskCount > maxControlTaskCount {
		n.driver.StopNode(fmt.Errorf("%d control tasks wait for the disk", maxControlTaskCount))
		return
	}
	n.driver.ScheduleTask(QueueControl, 0, func() error {
		n.control.taskCount.Add(-1)
		return task()
	})
}

func (n *Node) saveCluster(clusterID uint64, generation id.Generation) error {
	if err := n.directory.JoinCluster(clusterID, generation); err != nil {
		return err
	}
	n.clusterID.Store(clusterID)
	return nil
}

func (n *Node) saveClusterVersion(version id.ClusterVersion) error {
	if err := n.directory.RaiseFormatVersion(version); err != nil {
		return err
	}
	n.clusterVersion.Store(uint32(version))
	if n.restart.awaitsClusterVersion {
		return n.clearDoubt()
	}
	return nil
}

func (n *Node) activateShards(admission *wire.ReplicaAdmission, incarnation uint64) error {
	n.driver.HandleActivation()
	n.admitReplicas(admission, incarnation)
	n.isActive.Store(true)
	n.logger.Info("node is active")
	// The driver learns each shard's deadline when it leaves that shard.
	n.driver.RunOnShards(AllShards, func(*Shard) {})
	n.RunOnAgent((*agent.Agent).HandleActivated)
	return nil
}

func (n *Node) executeCommands(commands []*wire.ReplicaCommand) {
	commandsByShard := make([][]*wire.ReplicaCommand, len(n.shards))
	var shards ShardSet
	for _, command := range commands {
		if command.Type == wire.CommandType_COMMAND_TYPE_DELETE_QUARANTINED && command.Name == quarantinedFilesName {
			n.database.DeleteQuarantine()
			continue
		}
		if command.Type == wire.CommandType_COMMAND_TYPE_IMPORT {
			n.startImport(command)
			continue
		}
		index := n.FindShard(id.Partition(command.Partition)).index
		commandsByShard[index] = append(commandsByShard[index], command)
		shards |= 1 << index
	}
	n.driver.RunOnShards(shards, func(s *Shard) {
		for _, command := range commandsByShard[s.index] {
			s.HandleCommand(command)
		}
	})
}

func (n *Node) sendInventory(inventoryID uint64) {
	var responses []*wire.ReplicaResponse
	n.driver.RunOnShards(AllShards, func(s *Shard) { responses = append(responses, s.ListReplicas()...) })
	n.RunOnAgent(func(a *agent.Agent, now time.Duration) { a.SendResponses(now, responses, inventoryID) })
}
