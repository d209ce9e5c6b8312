// Package controlclient runs a node's agent: its timer, its lock, and its calls to the data plane and the disk.
package controlclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxTaskCount bounds the tasks that wait for the data plane. ReplicaCommands are dropped above half of it, and resent.
	maxTaskCount         = 1024
	handoverPollInterval = 5 * time.Millisecond
	// leaderlessHandoverTimeout allows for an election, and ends the handover when the manager is stopping too.
	leaderlessHandoverTimeout = 700 * time.Millisecond
)

// Control connects a node to the manager. Its methods are safe for concurrent use.
type Control struct {
	config    Config
	startTime time.Time
	// tasks run in order on one goroutine, so that neither the data plane nor the disk can delay a probe or a peer heartbeat.
	tasks   chan func() error
	failure chan error
	// addresses maps id.Node to string.
	addresses sync.Map

	// mutex guards the fields below. Nothing blocks under it.
	mutex sync.Mutex
	agent *agent.Agent
	// refusals holds the manager addresses that have refused the handshake.
	refusals   map[string]bool
	lastUpdate cachedUpdate

	// routingMutex is held, in addition to mutex, while the routing table changes.
	routingMutex sync.RWMutex
}

// New returns a Control that sends nothing until Run or HandleFrame.
func New(config Config) *Control {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &Control{
		config: config, startTime: time.Now(), tasks: make(chan func() error, maxTaskCount), failure: make(chan error, 1),
		refusals: map[string]bool{},
	}
	c.agent = agent.New(0, config.Identity, host{c}, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), config.Logger)
	return c
}

func (c *Control) getTime() time.Duration { return time.Since(c.startTime) }

// Run returns nil when ctx is cancelled, or the reason why the node must stop. See ErrStoreRetired.
func (c *Control) Run(ctx context.Context) error {
	var timer sync.WaitGroup
	defer timer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.runTasks(ctx)
	timer.Go(func() {
		// No event brings the deadline forward by more than a peer heartbeat interval, so events need not reset the timer.
		if err := transport.RunTimer(ctx, c.tickAgent); err != nil {
			c.stopNode(err)
		}
	})
	select {
	case <-ctx.Done():
		return nil
	case err := <-c.failure:
		return err
	}
}

func (c *Control) tickAgent() (delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.agent.Tick(c.getTime())
	return c.agent.GetDeadline() - c.getTime()
}

func (c *Control) runTasks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case task := <-c.tasks:
			if err := task(); err != nil {
				c.stopNode(err)
				return
			}
		}
	}
}

func (c *Control) stopNode(err error) {
	select {
	case c.failure <- err:
	default:
	}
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
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.agent.HandleMessage(c.getTime(), message)
	return nil
}

// HandleDisconnect reports that a connection to peer broke or could not be established.
func (c *Control) HandleDisconnect(peer transport.Peer, reason error) {
	if peer.TrafficClass != wire.TrafficClass_TRAFFIC_CLASS_DEFAULT {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if peer.Node != 0 {
		c.agent.HandleNodeDisconnect(c.getTime(), peer.Node)
		return
	}
	c.agent.HandleManagerDisconnect(c.getTime(), peer.Address)
	if errors.Is(reason, transport.ErrRefused) {
		c.handleRefusal(peer.Address, reason)
	}
}

// handleRefusal stops a starting node that every manager member refuses: it has the wrong credentials or belongs to
// another cluster. A running node keeps serving.
func (c *Control) handleRefusal(address string, reason error) {
	if !c.refusals[address] {
		c.refusals[address] = true
		c.config.Logger.Error("a manager member refuses this node", "address", address, "error", reason)
	}
	hasCandidate := slices.ContainsFunc(c.agent.ListManagerAddresses(), func(other string) bool { return !c.refusals[other] })
	if !hasCandidate && !c.agent.IsActive() {
		c.stopNode(fmt.Errorf("every manager member refuses this node: %w", reason))
	}
}

// SendResponses sends reports to the manager leader. It may be called under a shard's lock and does not retain reports.
func (c *Control) SendResponses(replicaResponses []*wire.ReplicaResponse) {
	c.sendResponses(replicaResponses, 0)
}

func (c *Control) sendResponses(replicaResponses []*wire.ReplicaResponse, inventoryID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.agent.SendResponses(c.getTime(), replicaResponses, inventoryID)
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
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.agent.ForwardAdmin(c.getTime(), request, respond)
}

// HandOverPrimaries asks the manager to move this node's primaries and waits until it has. Run must still be running.
func (c *Control) HandOverPrimaries(ctx context.Context) error {
	c.mutex.Lock()
	c.agent.BeginHandover(c.getTime())
	c.mutex.Unlock()
	ticker := time.NewTicker(handoverPollInterval)
	defer ticker.Stop()
	for leaderTime := time.Now(); time.Since(leaderTime) < leaderlessHandoverTimeout; {
		c.mutex.Lock()
		complete, hasLeader := c.agent.IsHandoverComplete(), c.agent.HasLeader()
		c.mutex.Unlock()
		if complete {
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
