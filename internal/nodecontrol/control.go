// Package nodecontrol runs a node's agent: its timers, its lock, and its calls to the data plane and the disk.
package nodecontrol

import (
	"context"

	"github.com/dilworth-freight/keelson/internal/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Control connects a node to the manager. Its methods are safe for concurrent use.
type Control struct{}

// New returns a Control that sends nothing until Run.
func New(config Config) *Control { return &Control{} }

// Run returns nil when ctx is cancelled, or the reason why the node must stop. See ErrStoreRetired.
func (c *Control) Run(ctx context.Context) error { <-ctx.Done(); return nil }

// HandleFrame handles the payload of a CONTROL frame from a node or a manager member. It does not retain payload.
func (c *Control) HandleFrame(payload []byte) error { return nil }

// HandleDisconnect reports that the default-lane connection to peer broke or could not be established.
func (c *Control) HandleDisconnect(peer id.Node) {}

// SendReports sends reports to the manager leader. It may be called under a shard's lock and does not retain reports.
func (c *Control) SendReports(reports []*wire.Report) {}

// LookupAddress returns the address of a node or a manager member, or "" if it is unknown. It takes no lock of Control.
func (c *Control) LookupAddress(peer id.Node) string { return "" }

// ServeRouting answers request.Routing. respond is called once, on any goroutine.
func (c *Control) ServeRouting(request *wire.Request, respond func(*wire.Response)) {}

// ForwardAdmin forwards request.Admin to the manager leader. respond is called once, on any goroutine.
func (c *Control) ForwardAdmin(request *wire.Request, respond func(*wire.Response)) {}

// Handover asks the manager to move this node's primaries and waits until it has. Run must still be running.
func (c *Control) Handover(ctx context.Context) error { return nil }
