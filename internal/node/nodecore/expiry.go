package nodecore

import "github.com/dilworth-freight/keelson/internal/dataplane/shard"

// expireItems lets the replicas free expired items that no request meets. The primary's files stand for those of all.
func (n *Node) expireItems() {
	clock := n.ReadClock()
	if !clock.IsKnown {
		return
	}
	for _, partitionID := range n.database.ListExpiringPartitions(clock.GetDeletionTime()) {
		s := n.shards[shard.FindIndex(partitionID, len(n.shards))]
		s.runAction(func() { s.ExpireItems(partitionID) })
	}
}
