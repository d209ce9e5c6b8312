package sim

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A power loss that destroys a sector of a node's last write leaves the same disk as later damage of an acknowledged write.
// The guarantees therefore let a failover that needs that node wait for every voter. The healed cluster must still recover.
var _ = registerFamily(family{name: "sector", setUp: setUpSectorChecks})

type sectorOracle struct {
	world *world
	// doubtedStores holds the stores whose WAL has raised a doubt at the first start after such a power loss.
	doubtedStores map[id.Store]bool
	// suspected holds the replicas of those stores whose latest response says that they are suspected.
	suspected map[copyKey]bool
}

func setUpSectorChecks(w *world) {
	o := &sectorOracle{world: w, doubtedStores: map[id.Store]bool{}, suspected: map[copyKey]bool{}}
	w.hooks.onNodeStart.subscribe(func(n *node) {
		if n.device.files.DestroyedSectorCount > 0 && n.device.log.IsCopy() && w.oracle.getStore(n.storeID).rollback == nil {
			w.counters["path: WAL in doubt after a destroyed sector"]++
			o.doubtedStores[n.storeID] = true
		}
		n.device.files.DestroyedSectorCount = 0
	})
	w.hooks.onResponse.subscribe(func(event responseEvent) {
		if store := event.sender.storeID; o.doubtedStores[store] {
			o.suspected[copyKey{store, id.Partition(event.response.Partition)}] = event.response.Suspected
		}
	})
	w.hooks.waivesLiveness.subscribe(o.needsSuspectedVoter)
}

// needsSuspectedVoter reports whether the healed majority has a quorum only with a suspected voter, and lacks another voter.
func (o *sectorOracle) needsSuspectedVoter(query livenessQuery) bool {
	w := o.world
	isSuspected := func(member *wire.Member) bool {
		return o.suspected[copyKey{id.Store(member.StoreId), query.partition.id}]
	}
	isOutside := func(member *wire.Member) bool {
		return !slices.Contains(query.majority, w.nodesByID[id.Node(member.NodeId)].machine)
	}
	isNeeded := slices.ContainsFunc(query.partition.listVoterSets(), func(voters []*wire.Member) bool {
		return slices.ContainsFunc(voters, isSuspected) && slices.ContainsFunc(voters, isOutside) && !hasMajority(voters, func(member *wire.Member) bool {
			return !isSuspected(member) && !isOutside(member) && !w.oracle.getStore(id.Store(member.StoreId)).isDamaged
		})
	})
	if isNeeded {
		w.counters["path: liveness waived after a destroyed sector"] = 1
	}
	return isNeeded
}
