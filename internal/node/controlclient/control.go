// Package controlclient connects a node's agent to the real world: its timer, its frames, the addresses of other nodes,
// and the goroutines that read its routing table.
package controlclient

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	handoverPollInterval = 5 * time.Millisecond
	// leaderlessHandoverTimeout allows for an election, and ends the handover when the manager is stopping too.
	leaderlessHandoverTimeout = 700 * time.Millisecond
)

// Control connects a node to the manager. Its methods are safe for concurrent use.
type Control struct {
	core   *nodecore.Node
	logger *slog.Logger
	// addresses maps id.Node to string.
	addresses sync.Map
	// registered is nil unless the routing table is of the latest generation.
	registered      atomic.Pointer[registeredAddresses]
	onAddressChange func()

	// The agent's lock guards these fields. refusals holds the manager addresses that have refused the handshake.
	refusals   map[string]bool
	lastUpdate cachedUpdate

	// routingMutex is held, in addition to the agent's lock, while the routing table changes.
	routingMutex sync.RWMutex
}

// New returns a Control for a core that has recovered. It sends nothing until Run or HandleFrame. onAddressChange
// follows each change of the results of IsSuperseded, under the agent's lock.
func New(core *nodecore.Node, logger *slog.Logger, onAddressChange func()) *Control {
	return &Control{core: core, logger: logger, onAddressChange: onAddressChange, refusals: map[string]bool{}}
}

// Run is the agent's timer. No event brings the deadline forward by more than a peer heartbeat interval, so events
// need not reset it. onTick shares the timer's wake-ups.
func (c *Control) Run(ctx context.Context, onTick func()) error {
	return transport.RunTimer(ctx, func() time.Duration {
		onTick()
		return c.tickAgent()
	})
}

func (c *Control) tickAgent() (delay time.Duration) {
	c.core.RunOnAgent(func(a *agent.Agent, now time.Duration) {
		a.Tick(now)
		delay = a.GetDeadline() - c.core.GetTime()
	})
	return delay
}

// HandleFrame handles the payload of a CONTROL frame from a node or a manager member. It does not retain payload.
func (c *Control) HandleFrame(payload []byte) error {
	message := &wire.ControlMessage{}
	if err := message.UnmarshalVT(payload); err != nil {
		return err
	}
	if message.RoutingUpdate != nil {
		c.handleRoutingUpdate(message)
		return nil
	}
	c.core.RunOnAgent(func(a *agent.Agent, now time.Duration) {
		a.HandleMessage(now, message)
		c.updateRegisteredAddresses(a, false)
	})
	return nil
}

// HandleDisconnect reports that a connection to peer broke or could not be established.
func (c *Control) HandleDisconnect(peer transport.Peer, reason error) {
	if peer.TrafficClass != wire.TrafficClass_TRAFFIC_CLASS_DEFAULT {
		return
	}
	c.core.RunOnAgent(func(a *agent.Agent, now time.Duration) {
		if peer.Node != 0 {
			a.HandleNodeDisconnect(now, peer.Node)
			return
		}
		a.HandleManagerDisconnect(now, peer.Address)
		if errors.Is(reason, transport.ErrRefused) {
			c.handleRefusal(a, peer.Address, reason)
		}
	})
}

// handleRefusal stops a starting node that every manager member refuses: it has the wrong credentials or belongs to
// another cluster. A running node keeps serving, unless it was removed: no heartbeat's response can then tell it so.
func (c *Control) handleRefusal(a *agent.Agent, address string, reason error) {
	if security.IsRemovedKeyError(reason) {
		c.core.StopNode(fmt.Errorf("this node was removed from the cluster; it can join again with an empty data directory and a new key: %w", reason))
		return
	}
	if !c.refusals[address] {
		c.refusals[address] = true
		c.logger.Error("a manager member refuses this node", "address", address, "error", reason)
	}
	hasCandidate := slices.ContainsFunc(a.ListManagerAddresses(), func(other string) bool { return !c.refusals[other] })
	if !hasCandidate && !a.IsActive() {
		c.core.StopNode(fmt.Errorf("every manager member refuses this node: %w", reason))
	}
}

// SetAddress records the address of a node.
func (c *Control) SetAddress(node id.Node, address string) {
	if c.LookupAddress(node) != address {
		c.addresses.Store(node, address)
	}
}

// LookupAddress returns the address of a node, or "" if it is unknown.
func (c *Control) LookupAddress(node id.Node) string {
	stored, _ := c.addresses.Load(node)
	address, _ := stored.(string)
	return address
}

// ForwardAdmin forwards request.Admin to the manager leader. respond is called once, on any goroutine, and must
// neither block nor call Control.
func (c *Control) ForwardAdmin(request *wire.Request, respond func(*wire.Response)) {
	c.core.RunOnAgent(func(a *agent.Agent, now time.Duration) { a.ForwardAdmin(now, request, respond) })
}

// HandOverPrimaries asks the manager to move this node's primaries and waits until it has. Run must still be running.
func (c *Control) HandOverPrimaries(ctx context.Context) error {
	c.core.RunOnAgent((*agent.Agent).BeginHandover)
	ticker := time.NewTicker(handoverPollInterval)
	defer ticker.Stop()
	for leaderTime := time.Now(); time.Since(leaderTime) < leaderlessHandoverTimeout; {
		var isComplete, hasLeader bool
		c.core.RunOnAgent(func(a *agent.Agent, _ time.Duration) {
			isComplete = a.IsHandoverComplete()
			hasLeader = a.HasLeader()
		})
		if isComplete {
			return nil
		}
		if hasLeader {
			leaderTime = time.Now()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
	}
	return fmt.Errorf("no manager leader was reachable for %v", leaderlessHandoverTimeout)
}
