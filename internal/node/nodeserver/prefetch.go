package nodeserver

import (
	"bytes"
	"cmp"
	"context"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// prefetchersPerCore bounds the concurrent disk reads for gets and scans. More would take the processors from
	// replication when the reads are limited by the CPU.
	prefetchersPerCore  = 3
	maxQueuedPrefetches = 1024
)

// prefetch is a get or a scan that waits for its data to be in memory.
type prefetch struct {
	request *clientRequest
	// keyRange.End is nil for a get of keyRange.Start.
	keyRange keys.Range
}

// startPrefetch reports whether it has queued or shed the request. It does that only while the node reads from its disk,
// where a read under the shard's lock would hold up other requests and replication. A prefetch only warms a cache, so
// it cannot affect the response. It runs under the lock of the request's shard.
func (r *clientRequest) startPrefetch() bool {
	get, scan, runner := r.request.Get, r.request.Scan, r.runner
	if (get == nil && scan == nil) || r.isPrefetched || !runner.node.rateController.isReadingDisk(r.arrivalTime) {
		return false
	}
	partitionID := id.Partition(r.request.Partition)
	if primary, _ := runner.shard.FindPrimary(partitionID); primary == nil {
		return false
	}
	var keyRange keys.Range
	switch {
	case get != nil && kv.ValidateGet(get) == nil:
		keyRange.Start = append(keys.AppendKeyPrefix(nil, partitionID.GetTable(), get.PartitionKey, keys.KindItem), get.SortKey...)
		if runner.store.IsCached(keyRange.Start) {
			return false
		}
	case get == nil && kv.ValidateScan(scan) == nil:
		var err error
		keyRange, err = kv.MakeScanRange(keys.AppendKeyPrefix(nil, partitionID.GetTable(), scan.PartitionKey, keys.KindItem), scan)
		if err != nil || bytes.Compare(keyRange.Start, keyRange.End) >= 0 || runner.store.IsRangeCached(keyRange) {
			return false
		}
	default:
		return false
	}
	r.isPrefetched = true
	select {
	case runner.node.prefetches <- prefetch{r, keyRange}:
	default:
		r.shedPrefetch()
	}
	return true
}

func (r *clientRequest) shedPrefetch() {
	r.sendResponse(kv.MakeError(wire.Code_CODE_OVERLOADED, "too many requests wait for the disk"))
}

func (n *node) runPrefetcher(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case next := <-n.prefetches:
			next.loadAndExecute()
		}
	}
}

func (p prefetch) loadAndExecute() {
	r, n := p.request, p.request.runner.node
	switch scan := r.request.Scan; {
	case n.getMonotonicTime()-r.arrivalTime > maxQueueDelay:
		r.runner.runAction(r.shedPrefetch)
		return
	case p.keyRange.End == nil:
		n.database.PrefetchKey(p.keyRange.Start)
	default:
		// A page looks at one more item for its token.
		n.database.PrefetchRange(p.keyRange, scan.Reverse, cmp.Or(int(scan.Limit), kv.DefaultScanItems)+1)
	}
	r.runner.runAction(r.executeOnShard)
}
