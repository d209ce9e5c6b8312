package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// ErrClusterExists means that a new cluster would hide the data of an existing one.
var ErrClusterExists = errors.New("no new cluster is created; " +
	"restore the manager members' data directories, or run 'keelson manager rebuild'")

// ErrMembersMissing means that the caller may repeat CreateCluster or Rebuild once every member runs.
var ErrMembersMissing = errors.New("needs every member in the --managers list")

// CreateCluster creates the group of a new cluster. It is the only way to a new cluster ID: empty members and empty
// nodes look the same whether they are new or have lost their disks, and only the operator knows which.
//
// It returns nil once the member belongs to a group with a leader, so a repeated call changes nothing. callerClusterID
// is that of the forwarding node, or 0. Every member may be asked; all but the coordinator only check.
func (m *Member) CreateCluster(callerClusterID uint64) error {
	switch {
	case m.group != nil && m.hasLeader():
		return nil
	case m.group != nil || slices.ContainsFunc(m.peers.known, func(other *peer) bool { return other.group != nil }):
		return fmt.Errorf("%w: a member holds the state of a cluster, and no leader is known", ErrInProgress)
	case m.config.ClusterID != 0:
		return fmt.Errorf("member %s has --cluster-id %016x: %w", m.config.Address, m.config.ClusterID, ErrClusterExists)
	case callerClusterID != 0 || m.isCoordinatorAwareOfCluster():
		return fmt.Errorf("a node belongs to an existing cluster: %w", ErrClusterExists)
	case m.err != nil || m.check != nil || m.now < m.startTime+newClusterDelay:
		return ErrInProgress
	}
	peers, err := m.peers.listConfiguredPeers()
	if err != nil {
		return fmt.Errorf("a new cluster %w: %w", ErrMembersMissing, err)
	}
	if m.isCoordinator() {
		generation := id.Generation(0).MakeNext(m.config.Random.Uint64())
		m.RaiseClusterVersion(cmp.Or(m.config.CreationVersion, id.NewestClusterVersion))
		m.createGroup(&wire.Group{ClusterId: m.config.Random.Uint64() | 1, Generation: uint64(generation)}, peers)
	}
	return ErrInProgress
}

// isCoordinatorAwareOfCluster reports whether the coordinator is known to have evidence of an existing cluster. If another
// member refused on its own evidence, the caller could get that refusal while the coordinator creates a cluster.
func (m *Member) isCoordinatorAwareOfCluster() bool {
	if m.isCoordinator() {
		return m.isStateLost()
	}
	return m.peers.ensurePeer(slices.Min(m.config.Peers)).status.GetLostGroup() != nil
}

// HasStatusOlderThan reports whether the status of a reachable member was requested before requestTime. That member may
// have heard from a node of an existing cluster since.
func (m *Member) HasStatusOlderThan(requestTime time.Duration) bool {
	return slices.ContainsFunc(m.peers.known, func(other *peer) bool {
		return m.now < other.statusUntil && other.statusUntil-reachableTimeout < requestTime
	})
}
