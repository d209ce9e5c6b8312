package manager

import (
	"math/rand/v2"
	"time"

	"github.com/dilworth-freight/keelson/internal/id"
	"github.com/dilworth-freight/keelson/internal/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const defaultReplicaCount = 3

// State is the replicated state.
type State struct{}

// NewState returns the state before the first command.
func NewState(identity Identity) *State { return &State{} }

// Apply applies one committed command.
func (s *State) Apply(command []byte) error { return nil }

// Snapshot serializes the state.
func (s *State) Snapshot() ([]byte, error) { return nil, nil }

// Restore replaces the state with a snapshot.
func (s *State) Restore(snapshot []byte) error { return nil }

// ListNodes returns the registered nodes, ordered by ID. The caller must not modify them.
func (s *State) ListNodes() []*wire.NodeRoute { return nil }

// GetNodeVersion returns a number that changes whenever the result of ListNodes does.
func (s *State) GetNodeVersion() uint64 { return 0 }

// GetRoutingVersion returns the version of the routing table, which is the same on every member.
func (s *State) GetRoutingVersion() uint64 { return 0 }

// MakeRoutingUpdate returns the changes after a version, a full update, or nil if nothing is newer.
func (s *State) MakeRoutingUpdate(generation id.Generation, version uint64) *wire.RoutingUpdate {
	return nil
}

// Leader is the logic of one leadership term.
type Leader struct{}

// NewLeader starts a term. state may still lack committed commands: the Leader waits until its own first command is
// applied. It assumes that nodes keep the liveness that state records until SetAlive says otherwise.
func NewLeader(now time.Duration, state *State, options Options, output Output, random *rand.Rand) *Leader {
	return &Leader{}
}

// HandleHeartbeat registers, admits and tracks a node.
func (l *Leader) HandleHeartbeat(now time.Duration, heartbeat *wire.Heartbeat, respond HeartbeatResponder) {
}

// HandleReports takes ownership of reports.
func (l *Leader) HandleReports(now time.Duration, reports *wire.Reports) {}

// SetAlive passes on the failure detector's verdict.
func (l *Leader) SetAlive(now time.Duration, node id.Node, alive bool) {}

// HandleAdmin runs a method of AdminService, except the four that concern manager members.
func (l *Leader) HandleAdmin(now time.Duration, invocation *wire.Invocation, respond partition.Responder) {
}

// Flush acts on all inputs and applied commands since the last call, and returns the time by which it must be called
// again. Call it after every batch of inputs and of State.Apply calls.
func (l *Leader) Flush(now time.Duration) (deadline time.Duration) { return now + time.Second }

// GetStatus returns the cluster's status, for metrics.
func (l *Leader) GetStatus(now time.Duration) *keelsonv1.GetStatusResponse { return nil }

// Stop ends the term and fails the admin calls in progress.
func (l *Leader) Stop() {}
