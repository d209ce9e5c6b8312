package rig

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// BlockHosts drops the IPv4 TCP packets to hosts whose source or destination port is from firstPort to lastPort. Open
// connections become silent, and a dial fails at once. The caller must call unblock, also after an error.
func BlockHosts(hosts []string, firstPort, lastPort int) (unblock func() error, _ error) {
	var removals []func() error
	unblock = func() (err error) {
		for _, remove := range slices.Backward(removals) {
			err = errors.Join(err, remove())
		}
		return err
	}
	table := firstPort
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		address, err := net.ResolveIPAddr("ip4", host)
		if err != nil {
			return unblock, err
		}
		route := &netlink.Route{Dst: netlink.NewIPNet(address.IP), Type: unix.RTN_BLACKHOLE, Table: table}
		if err := netlink.RouteReplace(route); err != nil {
			return unblock, fmt.Errorf("add a blackhole route to %s: %w", host, err)
		}
		removals = append(removals, func() error { return netlink.RouteDel(route) })
	}
	ports := netlink.NewRulePortRange(uint16(firstPort), uint16(lastPort))
	bySource, byDestination := netlink.NewRule(), netlink.NewRule()
	bySource.Sport, byDestination.Dport = ports, ports
	for _, rule := range []*netlink.Rule{bySource, byDestination} {
		rule.Table, rule.IPProto = table, unix.IPPROTO_TCP
		if err := netlink.RuleAdd(rule); err != nil {
			return unblock, fmt.Errorf("add a routing rule for the ports %d to %d: %w", firstPort, lastPort, err)
		}
		removals = append(removals, func() error { return netlink.RuleDel(rule) })
	}
	return unblock, nil
}

// CountInterfacePackets returns the number of packets sent by the interface that has the address of host. Unlike
// CountSentPackets, it excludes those of a tunnel beneath that interface.
func CountInterfacePackets(host string) (float64, error) {
	local, resolveErr := net.ResolveIPAddr("ip4", host)
	addresses, listErr := netlink.AddrList(nil, netlink.FAMILY_V4)
	if err := errors.Join(resolveErr, listErr); err != nil {
		return 0, err
	}
	index := slices.IndexFunc(addresses, func(address netlink.Addr) bool { return address.IP.Equal(local.IP) })
	if index < 0 {
		return 0, fmt.Errorf("no interface has the address %v of %s", local, host)
	}
	link, err := netlink.LinkByIndex(addresses[index].LinkIndex)
	if err != nil {
		return 0, err
	}
	return float64(link.Attrs().Statistics.TxPackets), nil
}
