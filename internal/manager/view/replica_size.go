package view

// RecordSize takes wire.ReplicaResponse.TotalBytes of an inspected replica. That omits the rows in its memory.
func (p *Partition) RecordSize(totalBytes uint64) { p.measuredBytes = float32(max(totalBytes, 1)) }

// ExpireSize raises a measurement that may be old to the mean size on the primary's node, until the next RecordSize.
func (ns *NodeSet) ExpireSize(p *Partition) {
	if p.measuredBytes != 0 {
		p.measuredBytes = max(p.measuredBytes, float32(ns.estimateMeanBytes(p)))
	}
}

// EstimateReplicaBytes returns the space that a further replica of p takes.
func (ns *NodeSet) EstimateReplicaBytes(p *Partition) float64 {
	if p.measuredBytes != 0 {
		return float64(p.measuredBytes)
	}
	return ns.estimateMeanBytes(p)
}

func (ns *NodeSet) estimateMeanBytes(p *Partition) float64 {
	if p.Primary == 0 {
		return 0
	}
	return ns.GetNode(p.Primary).EstimateReplicaBytes()
}

// UpdateIncomingBytes follows a report of the disk of n. A copy that ends stays reserved until the next report includes it.
func (ns *NodeSet) UpdateIncomingBytes(n *Node) {
	n.IncomingBytes = 0
	for index := 0; n.CopyCount > 0 && index < len(n.Partitions); index++ {
		if p := n.Partitions[index]; p.HasLearner() && p.Learner.Node == n.ID && p.Task != nil {
			n.IncomingBytes += max(max(p.Task.Copy.ReservedBytes, float64(p.Task.Copy.TotalBytes))-float64(p.Task.Copy.CopiedBytes), 0)
		}
	}
}

// LacksRoom reports whether n could not take a further replica of p even without its copies in progress.
func (ns *NodeSet) LacksRoom(n *Node, p *Partition) bool {
	return n.IsFull || !n.CanHold(ns.EstimateReplicaBytes(p))
}
