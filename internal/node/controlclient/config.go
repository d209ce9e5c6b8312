package controlclient

import (
	"log/slog"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// ErrStoreRetired is wrapped by the error of Run if the node must continue with a new, empty store.
var ErrStoreRetired = agent.ErrStoreRetired

// Config configures a Control.
type Config struct {
	Identity  agent.Identity
	DataPlane DataPlane
	Disk      Disk
	Network   Network
	Logger    *slog.Logger
	// OnRoutingChange, which may be nil, is called on any goroutine and without any lock after the table has changed.
	OnRoutingChange func()
}

// Health describes the node's disk.
type Health = agent.Health

// DataPlane is the part of the node that holds replicas. Activate, HandleCommands and ListReplicas are called in order
// on one goroutine and may call any method of Control.
type DataPlane interface {
	// Activate is called once, after the disk has been checked and before any other of the three.
	Activate()
	HandleCommands(replicaCommands []*wire.ReplicaCommand)
	// ListReplicas returns a STATUS response for every replica and an ABSENT report for every tombstone.
	ListReplicas() []*wire.ReplicaResponse
	// GetPeerMark returns the highest durable position that store has acknowledged. It is called on any goroutine,
	// also before Activate. It must not block.
	GetPeerMark(store id.Store) id.Position
	// GetHealth is called ten times a second on any goroutine, also before Activate. It must not block.
	GetHealth() Health
}

// Disk is the node's data directory. Its methods may block.
type Disk interface {
	// SaveCluster durably records the cluster ID and the highest manager generation.
	SaveCluster(clusterID uint64, generation id.Generation) error
	SaveClusterVersion(version id.ClusterVersion) error
	DeleteRetiredStore(store id.Store) error
}

// Network sends CONTROL frames. It resolves nodes with Control.LookupAddress.
type Network interface {
	// SendControl queues and flushes message without blocking. It does not retain message.
	SendControl(peer transport.Peer, message *wire.ControlMessage)
}
