package nodecore

import "github.com/dilworth-freight/keelson/internal/dataplane/transfer"

// RequestClone passes the rows of a split's parent to its child, which can be in another shard. Neither step waits for the disk.
func (e replicaEnvironment) RequestClone(request transfer.CloneRequest) {
	n := e.shard.node
	n.driver.ScheduleTask(QueueControl, 0, func() error {
		var source *transfer.CloneSource
		parent, child := n.FindShard(request.Parent), n.FindShard(request.Child)
		parent.runAction(func() { source = parent.OfferClone(request) })
		child.runAction(func() { child.FinishClone(request, source) })
		return nil
	})
}
