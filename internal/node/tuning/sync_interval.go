package tuning

import "time"

// A commit waits for the disk four to six times, which takes a core about 0.25 ms. From saturatedUtilization on, a paced
// node with one core therefore starts its syncs minSyncInterval apart (journal/second-sync-and-one-core.md).
const saturatedUtilization, minSyncInterval = 0.8, 4 * time.Millisecond

// GetSyncInterval returns the least time between two cycles that start a sync of the WAL.
func (p *Pacer) GetSyncInterval() time.Duration {
	if p.window.interval == 0 || p.processUtilization < saturatedUtilization {
		return 0
	}
	return minSyncInterval / time.Duration(p.coreCount)
}
