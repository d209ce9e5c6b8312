package agent

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// AddQuarantinedStore adds the contents of one of Identity.QuarantinedStoreIDs to every later inventory. The manager deletes
// no store that it has not seen there.
func (a *Agent) AddQuarantinedStore(summary *wire.QuarantinedStore) {
	a.quarantinedStores = append(slices.Clip(a.quarantinedStores), summary)
}

// deleteObsoleteStores ignores a delayed response, because the stores' partitions may have lost replicas since.
func (a *Agent) deleteObsoleteStores(response *wire.HeartbeatResponse) {
	if response.Sequence != uint64(a.heartbeat.count) {
		return
	}
	for _, store := range response.ObsoleteStores {
		index := slices.Index(a.identity.QuarantinedStoreIDs, id.Store(store))
		if index < 0 {
			continue
		}
		a.identity.QuarantinedStoreIDs = slices.Delete(a.identity.QuarantinedStoreIDs, index, index+1)
		a.quarantinedStores = slices.DeleteFunc(slices.Clone(a.quarantinedStores), func(summary *wire.QuarantinedStore) bool { return summary.StoreId == store })
		a.host.DeleteQuarantinedStore(id.Store(store))
	}
}

// MarkUnreadable makes later inventories report a replica of a quarantined store as inconsistent.
func (a *Agent) MarkUnreadable(store id.Store, partition id.Partition) {
	// Messages that have been sent share the summaries.
	a.quarantinedStores = slices.Clone(a.quarantinedStores)
	for index, summary := range a.quarantinedStores {
		if id.Store(summary.StoreId) != store {
			continue
		}
		a.quarantinedStores[index] = proto.CloneOf(summary)
		for _, replica := range a.quarantinedStores[index].Replicas {
			replica.Consistent = replica.Consistent && id.Partition(replica.Partition) != partition
		}
	}
}
