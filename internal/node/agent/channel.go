package agent

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// controlChannel addresses the node's control messages, and chooses their path to the manager.
type controlChannel struct {
	identity    Identity
	node        id.Node
	incarnation uint64
	host        Host
	logger      *slog.Logger
	now         time.Duration
	managers    managerList
	proxy       leaderProxy
}

func (c *controlChannel) describeMissingLeader() string {
	return fmt.Sprintf("node %s reaches no manager leader at %v", c.identity.Name, c.ListManagerAddresses())
}

func (c *controlChannel) setSender(message *wire.ControlMessage) *wire.ControlMessage {
	message.ClusterId = c.identity.ClusterID
	message.NodeId = uint64(c.node)
	message.ClusterVersion = uint32(c.identity.ClusterVersion)
	return message
}

func (c *controlChannel) sendToNode(node id.Node, message *wire.ControlMessage) {
	c.host.SendToNode(node, c.setSender(message))
}

func (c *controlChannel) sendToManager(address string, message *wire.ControlMessage) {
	message.Incarnation = c.incarnation
	if address == c.managers.leader {
		message.ProxyAddress = c.getProxy()
	}
	c.host.SendToManager(cmp.Or(message.ProxyAddress, address), c.setSender(message))
}

func (c *controlChannel) sendToLeader(message *wire.ControlMessage) {
	if c.managers.leader != "" {
		c.sendToManager(c.managers.leader, message)
	}
}

func (c *controlChannel) sendToAllManagers(message *wire.ControlMessage) {
	c.setSender(message)
	message.Incarnation = c.incarnation
	for _, address := range c.ListManagerAddresses() {
		c.host.SendToManager(address, message)
	}
}

// HasLeader reports whether a manager leader has been heard recently.
func (c *controlChannel) HasLeader() bool {
	return c.managers.leader != "" && c.now < c.managers.contactUntil
}

// ListManagerAddresses returns the members' addresses, and without a leader also the configured ones.
func (c *controlChannel) ListManagerAddresses() []string {
	if c.HasLeader() {
		return c.managers.addresses
	}
	return mergeAddresses(c.managers.addresses, c.identity.ManagerAddresses)
}
