package recovery

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// ListReturnableStores returns the former stores of n that would vote again if it started on one.
func (pb *Publisher) ListReturnableStores(n *view.Node) []uint64 {
	return slices.DeleteFunc(slices.Clone(n.Record.PreviousStores), func(store uint64) bool {
		return store == n.Record.StoreId || !pb.nodes.MayReturn(state.Member{Node: n.ID, Store: id.Store(store)})
	})
}

func RunsMissingStore(n *view.Node, missing *wire.ListedStore) bool {
	return n.IsRegistered() && (missing.StoreId == 0 || n.HoldsStore(id.Store(missing.StoreId)))
}

// updateMissingStores adds the former stores while a configuration is unknown, because no record then keeps them on the
// list. It forgets the stores that have returned and, once every configuration is known, those of nodes that none
// names.
func (pb *Publisher) updateMissingStores() {
	stores := slices.Clone(pb.MissingStores)
	if pb.tables.CountRebuilding() > 0 {
		for _, n := range pb.nodes.All {
			for _, store := range pb.ListReturnableStores(n) {
				if !slices.ContainsFunc(stores,
					func(missing *wire.ListedStore) bool { return missing.StoreId == store }) {
					stores = append(stores, &wire.ListedStore{StoreId: store, NodeName: n.Record.Name})
				}
			}
		}
	}
	pb.MissingStores = slices.DeleteFunc(stores, func(missing *wire.ListedStore) bool {
		n := pb.nodes.GetNode(id.HashNodeName(missing.NodeName))
		return RunsMissingStore(n, missing) ||
			pb.tables.CountRebuilding() == 0 && (n.IsRegistered() || len(n.Partitions) == 0)
	})
}
