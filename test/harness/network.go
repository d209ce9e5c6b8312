package harness

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

// Addresses is a set of hosts on the network of a cluster with Options.NetworkFaults.
type Addresses []netip.Addr

// TestHost is the host of the test process, and so of every client that does not use Host.Dial.
var TestHost = Addresses{sandbox.RouterAddress}

// ListAddresses returns the hosts of processes.
func (c *Cluster) ListAddresses(processes ...*Process) Addresses {
	c.t.Helper()
	if !c.options.NetworkFaults {
		c.t.Fatal("network faults require Options.NetworkFaults")
	}
	var addresses Addresses
	for _, process := range processes {
		addresses = append(addresses, process.host.Address)
	}
	return addresses
}

// NewHost returns an empty host. A client that connects with its Dial method can be put on one side of a split.
func (c *Cluster) NewHost() *sandbox.Host {
	c.t.Helper()
	host, err := sandbox.NewHost()
	c.requireNoError(err)
	c.t.Cleanup(func() { _ = host.Close() })
	return host
}

// DropPackets silently drops every packet from a host in from to a host in to, in addition to earlier faults.
func (c *Cluster) DropPackets(from, to Addresses) {
	c.t.Helper()
	c.addLinks(listLinks(from, to))
}

// SplitHosts silently drops every packet between different sides. Hosts on no side still reach all hosts.
func (c *Cluster) SplitHosts(sides ...Addresses) {
	c.t.Helper()
	var links []sandbox.Link
	for index, side := range sides {
		for _, other := range sides[:index] {
			links = slices.Concat(links, listLinks(side, other), listLinks(other, side))
		}
	}
	c.addLinks(links)
}

// Split is SplitHosts for the hosts of processes. The test's clients reach every side.
func (c *Cluster) Split(sides ...[]*Process) {
	c.t.Helper()
	c.Logf("split %v", sides)
	addresses := make([]Addresses, len(sides))
	for index, side := range sides {
		addresses[index] = c.ListAddresses(side...)
	}
	c.SplitHosts(addresses...)
}

// Isolate splits processes from all other processes. They still reach each other, and the test's clients reach them.
func (c *Cluster) Isolate(processes ...*Process) {
	c.t.Helper()
	c.Split(processes, Exclude(c.ListProcesses(), processes...))
}

// Disconnect is Isolate, but also splits processes from the test's clients.
func (c *Cluster) Disconnect(processes ...*Process) {
	c.t.Helper()
	c.Logf("disconnect %v", processes)
	c.SplitHosts(c.ListAddresses(processes...), append(c.ListAddresses(Exclude(c.ListProcesses(), processes...)...), TestHost...))
}

// LimitBandwidth caps each direction of the link of each process for the rest of the test, with a queue of queueDelay.
func (c *Cluster) LimitBandwidth(bytesPerSecond uint64, queueDelay time.Duration, processes ...*Process) {
	c.t.Helper()
	c.ListAddresses(processes...) // It checks the options.
	for _, process := range processes {
		c.requireNoError(process.host.LimitBandwidth(bytesPerSecond, queueDelay))
	}
}

// DropRandomPackets drops one in period of the packets that process sends, for the rest of the test.
func (c *Cluster) DropRandomPackets(period uint32, process *Process) {
	c.t.Helper()
	restore, err := sandbox.DropRandomPackets(c.ListAddresses(process)[0], period)
	c.requireNoError(err)
	c.t.Cleanup(func() { c.requireNoError(restore()) })
}

// HealNetwork ends all network faults of the cluster.
func (c *Cluster) HealNetwork() {
	c.t.Helper()
	if len(c.droppedLinks) > 0 {
		c.Logf("heal the network")
		c.requireNoError(sandbox.SetDropped(slices.Collect(maps.Keys(c.droppedLinks)), false))
		clear(c.droppedLinks)
	}
}

func listLinks(from, to Addresses) []sandbox.Link {
	var links []sandbox.Link
	for _, source := range from {
		for _, destination := range to {
			if source != destination {
				links = append(links, sandbox.Link{From: source, To: destination})
			}
		}
	}
	return links
}

func (c *Cluster) addLinks(links []sandbox.Link) {
	c.t.Helper()
	c.requireNoError(sandbox.SetDropped(links, true))
	for _, link := range links {
		c.droppedLinks[link] = true
	}
}
