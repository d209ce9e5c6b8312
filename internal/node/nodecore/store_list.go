package nodecore

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/node/agent"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// readStoreList returns nil if the list is absent or damaged. The manager sends it again.
func (n *Node) readStoreList() (list *wire.StoreList, isDamaged bool) {
	list, err := n.directory.ReadStoreList()
	if err != nil {
		n.logger.Error("the store list is unreadable", "error", err)
	}
	n.driver.SetRefusedKeys(list.GetRefusedKeyHashes())
	return list, err != nil
}

// SaveStoreList does not stop the node after an error, such as a full disk. The list then stays unacknowledged.
func (h agentHost) SaveStoreList(list *wire.StoreList) {
	h.driver.SetRefusedKeys(list.RefusedKeyHashes)
	if h.control.taskCount.Load() >= maxControlTaskCount/2 {
		return
	}
	h.scheduleControlTask(func() error {
		if err := h.directory.SaveStoreList(list); err != nil {
			h.logger.Error("saving the store list failed", "error", err)
			return nil
		}
		h.RunOnAgent(func(a *agent.Agent, now time.Duration) { a.HandleStoreListSaved(now, list) })
		return nil
	})
}
