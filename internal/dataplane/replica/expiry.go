package replica

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// No replica deletes an item by its own clock. The primary logs an expiry entry when a request meets an item whose time
// has come, or when its files hold such items. See partition.Horizon.

// GetHorizon implements partition.Primary.
func (p *Primary) GetHorizon() partition.Horizon {
	if p.proposedHorizon != nil {
		return p.proposedHorizon
	}
	return p.replica.data.GetHorizon()
}

// ProposeExpiry implements partition.Primary.
func (p *Primary) ProposeExpiry(expiryTime id.Time) {
	bound := partition.ItemHeader{Version: p.GetNextVersion(), ExpireTime: expiryTime}
	p.proposedHorizon = p.GetHorizon().AddBound(bound)
	p.appendEntry(wire.EntryKind_ENTRY_KIND_EXPIRY, bound.AppendTo(nil))
}

// ExpireItems deletes the items of a partition whose time has come, if the Host has its primary.
func (h *Host) ExpireItems(partitionID id.Partition) {
	p, _ := h.FindPrimary(partitionID)
	if p == nil || p.GetTable().GetSettings().GetRestoring() {
		return
	}
	code, _ := p.CheckDeleteCapacity()
	if expiryTime := p.ReadClock().ExpiryTime; expiryTime > 0 && code == wire.Code_CODE_OK {
		p.ProposeExpiry(expiryTime)
	}
}
