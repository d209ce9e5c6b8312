package rowcache

import "github.com/dilworth-freight/keelson/internal/dataplane/partition"

// PrefetchRows reads the slots, and then the records, of the keys with the given xxh3 hashes, so that their cache misses
// overlap. The result is that of partition.PrefetchBytes.
func (p *Partition) PrefetchRows(hashes []uint64, lineCount int) (sum byte) {
	if !p.hasRows {
		return 0
	}
	records := &p.cache.records
	for _, hash := range hashes {
		if table := records.index.getTable(hash); table.usedCount > 0 {
			sum += byte(table.slots[hash&tagMask&table.getMask()])
		}
	}
	for _, hash := range hashes {
		if at := records.index.findAddress(hash, func(address) bool { return true }); at != noAddress {
			sum += partition.PrefetchBytes(records.getSegmentFrom(at), lineCount)
		}
	}
	return sum
}
