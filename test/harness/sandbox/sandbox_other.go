//go:build !linux

package sandbox

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

var errUnsupported = errors.New("namespaces require Linux")

// RunSubcommand does nothing.
func RunSubcommand() {}

// GetUnsynchronizedPrefix returns nil.
func GetUnsynchronizedPrefix() []string { return nil }

// Reexecute always fails.
func Reexecute(...string) (int, error) { return 0, errUnsupported }

// InitializeRouter always fails.
func InitializeRouter() error { return errUnsupported }

// Host cannot be created.
type Host struct{ Address netip.Addr }

// NewHost always fails.
func NewHost() (*Host, error) { return nil, errUnsupported }

// GetCommandPrefix returns nil.
func (*Host) GetCommandPrefix() []string { return nil }

// Dial always fails.
func (*Host) Dial(context.Context, string, string) (net.Conn, error) { return nil, errUnsupported }

// LimitBandwidth always fails.
func (*Host) LimitBandwidth(uint64, time.Duration) error { return errUnsupported }

// Close does nothing.
func (*Host) Close() error { return nil }

// SetDropped always fails.
func SetDropped([]Link, bool) error { return errUnsupported }

// AddLocalAddress fails.
func (*Host) AddLocalAddress(netip.Addr) error { return errUnsupported }

// DropRandomPackets fails.
func DropRandomPackets(netip.Addr, uint32) (func() error, error) { return nil, errUnsupported }
