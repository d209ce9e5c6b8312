package sandbox

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The firewall drops each packet whose source and destination address are an element of droppedLinks.
var (
	firewallMutex sync.Mutex
	firewall      *nftables.Conn
	firewallTable = &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "faults"}
	droppedLinks  = &nftables.Set{
		Table: firewallTable, Name: "dropped", Concatenation: true,
		KeyType: nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeIPAddr),
	}
)

// InitializeRouter makes the network namespace of this process the router between all hosts. It is called once.
func InitializeRouter() error {
	if !IsInside() {
		return errors.New("the process is not in the sandbox")
	}
	loopback, err := netlink.LinkByName("lo")
	if err == nil {
		err = errors.Join(netlink.LinkSetUp(loopback), netlink.AddrAdd(loopback, &netlink.Addr{IPNet: toHostPrefix(RouterAddress)}))
	}
	if err != nil {
		return fmt.Errorf("configure the loopback interface: %w", err)
	}
	// A new namespace inherits arp_ignore, which would keep the router from answering for an address on its loopback.
	for name, value := range map[string]string{"ip_forward": "1", "conf/all/arp_ignore": "0", "conf/default/arp_ignore": "0"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0o600); err != nil {
			return err
		}
	}
	return createFirewall()
}

func toHostPrefix(address netip.Addr) *net.IPNet {
	return &net.IPNet{IP: address.AsSlice(), Mask: net.CIDRMask(32, 32)}
}

func createFirewall() error {
	const sourceOffset, destinationOffset = 12, 16 // in the IPv4 header
	var err error
	firewall, err = nftables.New(nftables.AsLasting())
	if err != nil {
		return fmt.Errorf("connect to nftables: %w", err)
	}
	firewall.AddTable(firewallTable)
	if err := firewall.AddSet(droppedLinks, nil); err != nil {
		return err
	}
	for name, hook := range map[string]*nftables.ChainHook{"in": nftables.ChainHookPrerouting, "out": nftables.ChainHookOutput} {
		chain := firewall.AddChain(&nftables.Chain{
			Name: name, Table: firewallTable, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityFilter,
		})
		firewall.AddRule(&nftables.Rule{Table: firewallTable, Chain: chain, Exprs: []expr.Any{
			&expr.Payload{DestRegister: unix.NFT_REG32_00, Base: expr.PayloadBaseNetworkHeader, Offset: sourceOffset, Len: 4},
			&expr.Payload{DestRegister: unix.NFT_REG32_01, Base: expr.PayloadBaseNetworkHeader, Offset: destinationOffset, Len: 4},
			&expr.Lookup{SourceRegister: unix.NFT_REG32_00, SetName: droppedLinks.Name, SetID: droppedLinks.ID},
			&expr.Verdict{Kind: expr.VerdictDrop},
		}})
	}
	if err := firewall.Flush(); err != nil {
		return fmt.Errorf("create the nftables rules: %w", err)
	}
	return nil
}

// SetDropped atomically starts or stops dropping the packets on links. It can only stop for links that are dropped.
func SetDropped(links []Link, isDropped bool) error {
	if len(links) == 0 {
		return nil
	}
	elements := make([]nftables.SetElement, len(links))
	for index, link := range links {
		elements[index].Key = append(link.From.AsSlice(), link.To.AsSlice()...)
	}
	firewallMutex.Lock()
	defer firewallMutex.Unlock()
	update := firewall.SetDeleteElements
	if isDropped {
		update = firewall.SetAddElements
	}
	if err := update(droppedLinks, elements); err != nil {
		return err
	}
	return firewall.Flush()
}

// DropRandomPackets drops one in period of the packets that the host with address sends, until restore is called.
func DropRandomPackets(address netip.Addr, period uint32) (restore func() error, err error) {
	const sourceOffset, addressBytes = 12, 4
	firewallMutex.Lock()
	defer firewallMutex.Unlock()
	chain := firewall.AddChain(&nftables.Chain{
		Name: "loss-" + address.String(), Table: firewallTable, Type: nftables.ChainTypeFilter,
		Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityFilter,
	})
	firewall.AddRule(&nftables.Rule{Table: firewallTable, Chain: chain, Exprs: []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: sourceOffset, Len: addressBytes},
		&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: address.AsSlice()},
		&expr.Numgen{Register: 1, Modulus: period, Type: unix.NFT_NG_RANDOM},
		&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: make([]byte, 4)},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}})
	return func() error {
		firewallMutex.Lock()
		defer firewallMutex.Unlock()
		firewall.FlushChain(chain)
		firewall.DelChain(chain)
		return firewall.Flush()
	}, firewall.Flush()
}
