package sandbox

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
)

var hostCount atomic.Uint32

// Host is a network namespace with one address, connected to the router.
type Host struct {
	Address   netip.Addr
	namespace netns.NsHandle
	// outerIndex and innerIndex are those of the router's and the host's end of the link.
	outerIndex, innerIndex int
}

// NewHost creates a host with an unused address.
func NewHost() (*Host, error) {
	number := hostCount.Add(1)
	host := &Host{Address: netip.AddrFrom4([4]byte{10, 201, byte(number / 250), byte(number%250 + 1)})}
	err := runOnForeignThread(func() (err error) {
		host.namespace, err = netns.New()
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("create a network namespace: %w", err)
	}
	if err := host.connectToRouter(fmt.Sprintf("host%d", number)); err != nil {
		return nil, errors.Join(fmt.Errorf("connect host %v: %w", host.Address, err), host.Close())
	}
	return host, nil
}

// runOnForeignThread runs function, which may change its thread's network namespace, and then restores the namespace.
func runOnForeignThread(function func() error) error {
	runtime.LockOSThread()
	router, err := netns.Get()
	if err != nil {
		runtime.UnlockOSThread()
		return err
	}
	defer router.Close()
	err = function()
	if restoreErr := netns.Set(router); restoreErr != nil {
		// The thread stays locked, so that no other goroutine runs in the wrong namespace.
		return errors.Join(err, restoreErr)
	}
	runtime.UnlockOSThread()
	return err
}

func (h *Host) connectToRouter(interfaceName string) error {
	attributes := netlink.NewLinkAttrs()
	attributes.Name = interfaceName
	outer := netlink.NewVeth(attributes)
	outer.PeerName = "eth0"
	outer.PeerNamespace = netlink.NsFd(h.namespace)
	if err := netlink.LinkAdd(outer); err != nil {
		return err
	}
	inside, err := netlink.NewHandleAt(h.namespace)
	if err != nil {
		return err
	}
	defer inside.Close()
	inner, err := inside.LinkByName("eth0")
	if err != nil {
		return err
	}
	loopback, err := inside.LinkByName("lo")
	if err != nil {
		return err
	}
	h.outerIndex, h.innerIndex = outer.Index, inner.Attrs().Index
	return errors.Join(
		netlink.LinkSetUp(outer), inside.LinkSetUp(inner), inside.LinkSetUp(loopback),
		inside.AddrAdd(inner, &netlink.Addr{IPNet: toHostPrefix(h.Address)}),
		inside.RouteAdd(&netlink.Route{LinkIndex: inner.Attrs().Index, Gw: RouterAddress.AsSlice(), Flags: int(netlink.FLAG_ONLINK)}),
		netlink.RouteAdd(&netlink.Route{
			LinkIndex: outer.Index, Dst: toHostPrefix(h.Address), Src: RouterAddress.AsSlice(), Scope: netlink.SCOPE_LINK,
		}),
	)
}

// AddLocalAddress makes address reach this host from this host only, as if it resolved a name differently.
func (h *Host) AddLocalAddress(address netip.Addr) error {
	inside, err := netlink.NewHandleAt(h.namespace)
	if err != nil {
		return err
	}
	defer inside.Close()
	loopback, err := inside.LinkByName("lo")
	if err != nil {
		return err
	}
	return inside.AddrAdd(loopback, &netlink.Addr{IPNet: toHostPrefix(address), Scope: int(netlink.SCOPE_HOST)})
}

// LimitBandwidth caps each direction of the host's link. A packet that would wait for longer than queueDelay is dropped.
func (h *Host) LimitBandwidth(bytesPerSecond uint64, queueDelay time.Duration) error {
	const burstBytes = 16 << 10
	makeShaper := func(linkIndex int) *netlink.Tbf {
		return &netlink.Tbf{
			QdiscAttrs: netlink.QdiscAttrs{LinkIndex: linkIndex, Parent: netlink.HANDLE_ROOT}, Rate: bytesPerSecond,
			Limit: uint32(queueDelay.Seconds()*float64(bytesPerSecond)) + burstBytes, Buffer: netlink.Xmittime(bytesPerSecond, burstBytes),
		}
	}
	inside, err := netlink.NewHandleAt(h.namespace)
	if err != nil {
		return err
	}
	defer inside.Close()
	return errors.Join(netlink.QdiscReplace(makeShaper(h.outerIndex)), inside.QdiscReplace(makeShaper(h.innerIndex)))
}

// GetCommandPrefix returns the arguments that run the command after them on this host.
func (h *Host) GetCommandPrefix() []string {
	process := fmt.Sprintf("/proc/%d", os.Getpid())
	return []string{process + "/exe", enterSubcommand, fmt.Sprintf("%s/fd/%d", process, int(h.namespace))}
}

// Dial connects from this host to address, whose host part must be an IP address.
func (h *Host) Dial(ctx context.Context, network, address string) (connection net.Conn, err error) {
	err = runOnForeignThread(func() error {
		if err := netns.Set(h.namespace); err != nil {
			return err
		}
		connection, err = (&net.Dialer{}).DialContext(ctx, network, address)
		return err
	})
	return connection, err
}

// Close releases the namespace, which the kernel deletes after its last process and socket.
func (h *Host) Close() error { return h.namespace.Close() }
