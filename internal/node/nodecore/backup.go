package nodecore

import "time"

// GetWALState returns the position of the next record, and Limits.RetentionBytes. It is goroutine-safe.
func (n *Node) GetWALState() (end, retentionBytes uint64) {
	return uint64(n.log.GetEnd()), uint64(n.config.Limits.RetentionBytes)
}

// ReserveBackupBandwidth returns the time for which a backup or a restore must pause after byteCount bytes. They share
// the rate of the chunks that the node sends.
func (n *Node) ReserveBackupBandwidth(byteCount int) time.Duration {
	return n.copyPacer.reserveForBackup(n.driver.GetTime(), byteCount)
}
