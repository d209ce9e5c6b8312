// Package nodecore is the logic of a storage node: recovery, group commit, backpressure, checkpoints, admission, and the
// wiring of the agent and the shards. The server and the simulator both run it.
//
// It starts no goroutine and reads no clock: a Driver schedules its work, and a Directory performs its disk I/O. The
// server runs shards and queues in parallel, so the state that they share is atomic or has a mutex.
package nodecore

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	"github.com/dilworth-freight/keelson/internal/storage/store"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

// Config holds the dependencies of a Node.
type Config struct {
	// Identity describes the process. The Node sets the fields that describe the disk.
	Identity   agent.Identity
	ShardCount int
	Limits     Limits
	Driver     Driver
	Directory  Directory
	// GetUtilization, which may be nil, returns the part of its cores that the process has just used. It does not block.
	GetUtilization func() float64
	// ChecksInvariants has the effect of the build tag "invariants".
	ChecksInvariants bool
	// Random is used only under the agent's lock.
	Random *rand.Rand
	Logger *slog.Logger
}

// Node is the state of one node process. Its methods are safe for concurrent use unless they say otherwise.
type Node struct {
	resources
	id        id.Node
	storeID   id.Store
	clusterID atomic.Uint64
	// clusterVersion is the id.ClusterVersion that the directory has stored.
	clusterVersion atomic.Uint32

	// Recover sets recoveryTime.
	recoveryTime time.Duration

	// isImporting is set while a storeImport runs.
	isImporting atomic.Bool
	// hasSuffixes is set if the directory has had a saved suffix since the process started.
	hasSuffixes  atomic.Bool
	commit       groupCommit
	space        spaceMonitor
	checkpoints  checkpointer
	eraser       eraser
	splitMeter   splitMeter
	logReclaimer logReclaimer
	damage       damageTracker
	restart      restartState
	control      controlState
	clock        clockState
	witness      witnessState
	// peerHighWaterMarks maps id.Store to *atomic.Uint64. It is outside the shards, whose locks a stalled disk can hold.
	peerHighWaterMarks sync.Map
	appendDelays       appendDelayMeter
	copyPacer          copyPacer
	copyFlusher        copyFlusher
	scrubs             scrubScheduler
	encoderPool        sync.Pool
}

// New returns a Node that does nothing until Recover.
func New(config Config) *Node {
	identity := config.Directory.GetIdentity()
	n := &Node{
		resources: resources{config: config, driver: config.Driver, directory: config.Directory, logger: config.Logger},
		id:        id.HashNodeName(config.Identity.Name), storeID: identity.StoreID,
	}
	n.connectParts()
	n.copyPacer.maxReceiveRate, n.copyPacer.sumLatencies = float64(config.Limits.CopyBytesPerSecond), n.sumLatencies
	n.copyPacer.getUtilization = config.GetUtilization
	n.clusterID.Store(identity.ClusterID)
	n.clusterVersion.Store(uint32(identity.FormatVersion))
	return n
}

// connectParts gives each part its dependencies.
func (n *Node) connectParts() {
	shared := &n.resources
	n.commit = groupCommit{resources: shared}
	n.space = spaceMonitor{resources: shared, commit: &n.commit}
	n.checkpoints = checkpointer{resources: shared, runCheckpoint: func(start id.Position) error {
		return checkpoint{n, start}.beginShard(0)
	}}
	n.eraser = eraser{resources: shared, space: &n.space, checkpoints: &n.checkpoints}
	n.logReclaimer = logReclaimer{resources: shared, space: &n.space, checkpoints: &n.checkpoints}
	n.witness.node = n
	n.copyFlusher = copyFlusher{resources: shared}
	n.scrubs = scrubScheduler{resources: shared, space: &n.space}
}

// GetStoreID returns the ID of the store that this process runs on.
func (n *Node) GetStoreID() id.Store { return n.storeID }

// GetClusterID returns the durable cluster ID, or 0 before the node has joined a cluster.
func (n *Node) GetClusterID() uint64 { return n.clusterID.Load() }

// GetClusterVersion returns the version that the directory has durably stored.
func (n *Node) GetClusterVersion() id.ClusterVersion {
	return id.ClusterVersion(n.clusterVersion.Load())
}

// StopNode ends the process because of cause. It may return first.
func (n *Node) StopNode(cause error) { n.driver.StopNode(cause) }

// FindShard returns the shard that holds a partition.
func (n *Node) FindShard(partitionID id.Partition) *Shard {
	return n.shards[shard.FindIndex(partitionID, len(n.shards))]
}

// HandleStop prepares the directory for the next process, after cause has stopped this one. If it returns nil, the
// driver restarts the process, so that neither a supervisor nor an operator has to act. Otherwise the process exits.
func (n *Node) HandleStop(cause error) error {
	if errors.Is(cause, store.ErrCorrupt) {
		// The WAL is intact, so the replicas keep their votes.
		n.logger.Error("restarting to rebuild all replicas in place", "cause", cause)
		return nil
	}
	if errors.Is(cause, agent.ErrRestartRequired) {
		n.logger.Warn("restarting", "cause", cause)
		return nil
	}
	if !requiresNewStore(cause) {
		return cause
	}
	n.logger.Error("quarantining the store and restarting with an empty one", "store", fmt.Sprintf("%016x", n.storeID), "cause", cause)
	if err := n.directory.QuarantineStore(); err != nil {
		return errors.Join(cause, err)
	}
	return nil
}

func requiresNewStore(err error) bool {
	return errors.Is(err, wal.ErrCorrupt) || errors.Is(err, replica.ErrInconsistent) || errors.Is(err, agent.ErrStoreQuarantined)
}
