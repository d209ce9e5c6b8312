package controlclient

import (
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// host is the Control as an agent.Host. Its methods run under Control.mutex.
type host struct{ *Control }

func (h host) SendToNode(node id.Node, message *wire.ControlMessage) {
	h.config.Network.SendControl(transport.Peer{Node: node}, message)
}

func (h host) SendToManager(address string, message *wire.ControlMessage) {
	h.config.Network.SendControl(transport.Peer{Address: address}, message)
}

func (h host) SetNodeAddress(node id.Node, address string) {
	if h.LookupAddress(node) != address {
		h.addresses.Store(node, address)
	}
}

func (h host) GetHealth() Health { return h.config.DataPlane.GetHealth() }

func (h host) GetPeerMark(store id.Store) id.Position { return h.config.DataPlane.GetPeerMark(store) }

func (h host) Stop(err error) { h.stopNode(err) }

func (h host) DeleteRetiredStore(store id.Store) {
	go func() {
		if err := h.config.Disk.DeleteRetiredStore(store); err != nil {
			h.config.Logger.Error("deleting a retired store failed", "store", fmt.Sprintf("%016x", uint64(store)), "error", err)
		}
	}()
}

func (h host) SaveCluster(clusterID uint64, generation id.Generation) {
	h.enqueueTask(func() error { return h.config.Disk.SaveCluster(clusterID, generation) })
}

func (h host) SaveClusterVersion(version id.ClusterVersion) {
	h.enqueueTask(func() error { return h.config.Disk.SaveClusterVersion(version) })
}

func (h host) Activate() {
	h.enqueueTask(func() error {
		h.config.DataPlane.Activate()
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.agent.HandleActivated(h.getTime())
		return nil
	})
}

func (h host) HandleCommands(replicaCommands *wire.ReplicaCommands) {
	if len(h.tasks) >= maxTaskCount/2 {
		return
	}
	h.enqueueTask(func() error {
		if len(replicaCommands.ReplicaCommands) > 0 {
			h.config.DataPlane.HandleCommands(replicaCommands.ReplicaCommands)
		}
		if replicaCommands.InventoryId != 0 {
			h.sendResponses(h.config.DataPlane.ListReplicas(), replicaCommands.InventoryId)
		}
		return nil
	})
}

func (h host) enqueueTask(task func() error) {
	select {
	case h.tasks <- task:
	default:
		h.stopNode(fmt.Errorf("%d control tasks wait for the disk", maxTaskCount))
	}
}
