package transfer

import "github.com/dilworth-freight/keelson/internal/dataplane/partition"

// A full voter gets no entries while a quorum has space, so it misses the deletes that would free its disk. Once the primary's
// rows are much smaller than its own, it copies them instead. Each chunk then frees more than it takes.

// A copy is worth one part in surplusDivisor of the replica's size, and minSurplusChunkCount times Config.ChunkBytes.
const surplusDivisor, minSurplusChunkCount = 4, 4

// BoundStoredBytes returns the value of PeerMessage.StoredBytes.
func BoundStoredBytes(d *Data) uint64 {
	store := d.host.config.Store
	return max(store.EstimateSize(d.partition, d.keyRange)+store.BoundUnflushedBytes(d.partition), 1)
}

// Shrinker is the part of a secondary's Data that compares its size with the primary's.
type Shrinker struct {
	// PrimaryBytes is the PeerMessage.StoredBytes of the latest probe.
	PrimaryBytes uint64
}

// measureSurplus returns 0 unless the disk is full and has the reserve for a chunk.
func (s *Shrinker) measureSurplus(d *Data) uint64 {
	if s.PrimaryBytes == 0 || d.host.environment.GetDiskState() != partition.DiskFull {
		return 0
	}
	storedBytes := d.host.config.Store.EstimateSize(d.partition, d.keyRange)
	return storedBytes - min(storedBytes, s.PrimaryBytes)
}

// NeedsCopy returns the value of PeerMessage.RequestsCopy.
func (s *Shrinker) NeedsCopy(d *Data) bool {
	surplusBytes := s.measureSurplus(d)
	if surplusBytes == 0 || len(d.progress.CopyCursor) > 0 {
		return false
	}
	// The unflushed writes may be the last chunks of a copy.
	surplusBytes -= min(surplusBytes, d.host.config.Store.BoundUnflushedBytes(d.partition))
	return surplusBytes >= max(s.PrimaryBytes/(surplusDivisor-1), uint64(minSurplusChunkCount*d.host.config.ChunkBytes))
}

// isShrinking reports whether a copy may continue on a full disk.
func (s *Shrinker) isShrinking(d *Data) bool {
	return len(d.progress.CopyCursor) > 0 && s.measureSurplus(d) > 0
}
