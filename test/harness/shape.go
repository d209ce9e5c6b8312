package harness

// GetPartitionCount returns the number of partitions of the table "default".
func (c *Cluster) GetPartitionCount() int { return c.options.PartitionCount }
