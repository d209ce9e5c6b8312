package nodecore

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
)

// ReserveBackupBandwidth returns the time for which a backup or a restore must pause after byteCount bytes. They share
// the rate of the chunks that the node sends.
func (n *Node) ReserveBackupBandwidth(byteCount int) time.Duration {
	return n.copyPacer.reserveBandwidth(n.driver.GetTime(), transfer.CopySent, byteCount)
}

// GetRunID returns a number that lasts while a node or the manager's leader runs and the manager is not rebuilt, or 0 before
// the node's admission. A cluster that is started from copies of the disks has another one.
func (n *Node) GetRunID() uint64 { return n.runID.Load() }

func (h agentHost) SetRunID(runID uint64) { h.runID.Store(runID) }
