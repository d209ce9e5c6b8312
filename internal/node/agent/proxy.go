package agent

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/liveness"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// proxyDelay without a direct answer to a heartbeat makes the node ask another member to forward its messages. A leader
// that hears no node at all has transferred its leadership by then.
const proxyDelay = 3 * time.Second

// leaderProxy is the node's path to a manager leader whose link to it is cut, in either direction. The leader answers each
// heartbeat on the path by which it arrived, and the node keeps sending direct copies, so it notices when the link heals.
type leaderProxy struct {
	// directUntil is the time from which the node needs a proxy.
	directUntil time.Duration
	// address is the member that has forwarded the latest answer. It is in use until confirmedUntil.
	address        string
	confirmedUntil time.Duration
	attemptCount   int
	// Until paddedUntil, direct heartbeats to paddedAddress, which was the leader at a disconnect, are padded.
	paddedAddress string
	paddedUntil   time.Duration
}

// getProxy returns the member that is known to forward the node's messages, or "" if the node needs or has none.
func (c *controlChannel) getProxy() string {
	if c.now < c.proxy.directUntil || c.now >= c.proxy.confirmedUntil {
		return ""
	}
	return c.proxy.address
}

// chooseProxy returns the member that is to forward the next heartbeat, or "". It tries the members in turn.
func (c *controlChannel) chooseProxy() string {
	addresses := c.ListManagerAddresses()
	if address := c.getProxy(); address != "" || c.now < c.proxy.directUntil || len(addresses) == 0 {
		return address
	}
	c.proxy.attemptCount++
	return addresses[c.proxy.attemptCount%len(addresses)]
}

// recordLeaderPath follows an accepted message of the leader. The direct link to a new leader gets its own proxyDelay.
func (c *controlChannel) recordLeaderPath(message *wire.ControlMessage, isNewTerm bool) {
	switch {
	case message.ProxyAddress != "":
		c.proxy.address = message.ProxyAddress
		c.proxy.confirmedUntil = c.now + leaderTimeout
	case message.HeartbeatResponse != nil || isNewTerm:
		c.proxy.directUntil = c.now + proxyDelay
		if message.HeartbeatResponse != nil {
			c.proxy.paddedUntil = 0 // The link has carried c padded heartbeat, or c later one.
		}
	}
}

// recordManagerDisconnect starts or extends the padding of the heartbeats to the leader.
func (c *controlChannel) recordManagerDisconnect(address string) {
	if address == c.managers.leader || address == c.proxy.paddedAddress && c.managers.leader == "" {
		c.proxy.paddedAddress = address
		c.proxy.paddedUntil = c.now + liveness.PaddingDuration
	}
}

// deliverHeartbeat sends heartbeat to the leader and the proxy, or to all members.
func (a *Agent) deliverHeartbeat(heartbeat *wire.Heartbeat) {
	proxyAddress := a.chooseProxy()
	addresses := a.ListManagerAddresses()
	// Without another member, small messages on the direct link are better than none.
	needsPadding := a.now < a.proxy.paddedUntil && len(a.managers.addresses) > 1
	if a.HasLeader() && !a.heartbeat.isBroadcastDue(a.node, a.routing.table.CountNodes()) {
		addresses = []string{a.managers.leader}
		if proxyAddress != "" && proxyAddress != a.managers.leader {
			addresses = append(addresses, proxyAddress)
		}
	}
	for _, address := range addresses {
		message := a.setSender(&wire.ControlMessage{Heartbeat: heartbeat, ProxyAddress: proxyAddress, Incarnation: a.incarnation})
		if needsPadding && address == a.proxy.paddedAddress {
			message.Padding = liveness.GetPadding()
		}
		a.host.SendToManager(address, message)
	}
}
