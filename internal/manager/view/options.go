package view

import (
	"log/slog"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const DefaultReplicaCount = 3

// Options configures a Leader. A zero field selects its default.
type Options struct {
	// ClusterVersion is the version in the member's directory, which the first command commits. It defaults to the
	// newest.
	ClusterVersion id.ClusterVersion
	// BootstrapPartitionCount, if not 0, creates the table "default" once BootstrapNodeCount nodes are up.
	BootstrapPartitionCount int
	// BootstrapReplicaCount defaults to 3.
	BootstrapReplicaCount int
	// BootstrapNodeCount defaults to BootstrapReplicaCount.
	BootstrapNodeCount int
	// ReplaceDelay is how long a node is down before its replicas are replaced. The default is 5 minutes.
	ReplaceDelay time.Duration
	// ClockStepDelay is how long most nodes' clocks disagree with the cluster's time before it follows them. The
	// default is 10 minutes.
	ClockStepDelay time.Duration
	// MaxOutage is the longest outage that counts as elapsed without ClockStepDelay. The default is 24 hours.
	MaxOutage time.Duration
	// Boot describes the member's machine.
	Boot clustertime.Boot
	// BalanceDelay is how long balancing pauses after a node joins or fails. The default is 5 seconds.
	BalanceDelay time.Duration
	// CopiesPerNode limits the learners on one node. The default is 4.
	CopiesPerNode int
	// Logger defaults to one that discards its records.
	Logger *slog.Logger
}

func (o Options) withDefaults() Options {
	setDefault(&o.BootstrapReplicaCount, DefaultReplicaCount)
	setDefault(&o.BootstrapNodeCount, o.BootstrapReplicaCount)
	setDefault(&o.ClockStepDelay, clustertime.StepDelay)
	setDefault(&o.MaxOutage, clustertime.MaxOutage)
	setDefault(&o.ReplaceDelay, 5*time.Minute)
	setDefault(&o.BalanceDelay, 5*time.Second)
	setDefault(&o.CopiesPerNode, 4)
	setDefault(&o.Logger, slog.New(slog.DiscardHandler))
	return o
}

func setDefault[T comparable](field *T, value T) {
	var zero T
	if *field == zero {
		*field = value
	}
}

// Output receives a Leader's effects. Its methods must not call the Leader. They may retain their arguments but not
// modify them, and they may lose any of them: the Leader repeats what has no result.
type Output interface {
	// Propose appends command to the manager's log, but only while the Leader's term lasts. It must not forward
	// command to another member.
	Propose(command []byte)
	// ConfirmLeadership calls done later, once it is certain that no other Leader had begun at the time of the call. It needs
	// no write. The next call follows done.
	ConfirmLeadership(done func())
	SendCommands(node id.Node, replicaCommands *wire.ReplicaCommands)
}

// HeartbeatResponder sends the answer to a heartbeat, possibly from a later Flush. The responder of a stopping node's
// latest heartbeat is called a second time when its handover completes.
type HeartbeatResponder func(response *wire.HeartbeatResponse)
