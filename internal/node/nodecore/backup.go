package nodecore

import "time"

// ReserveBackupBandwidth returns the time for which a backup or a restore must pause after byteCount bytes. They share
// the rate of the chunks that the node sends.
func (n *Node) ReserveBackupBandwidth(byteCount int) time.Duration {
	return n.copyPacer.reserveForBackup(n.driver.GetTime(), byteCount)
}
