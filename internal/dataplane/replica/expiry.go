package replica

import (
	"bytes"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// No replica deletes an item by its own clock. The primary logs an expiry entry when a request meets an item whose time
// has come, or when its files hold such items. See partition.Horizon.

// getLoggedHorizon includes uncommitted entries, and covers no hidden item.
func (p *Primary) getLoggedHorizon() partition.Horizon {
	if p.proposedHorizon != nil {
		return p.proposedHorizon
	}
	return p.replica.data.GetHorizon()
}

// GetHorizon implements partition.Primary.
func (p *Primary) GetHorizon() partition.Horizon {
	logged := p.getLoggedHorizon()
	if hiddenTime := logged.GetHiddenTime(p.host.clock.reading); hiddenTime != 0 {
		return p.readerHorizon.getHorizon(logged, hiddenTime)
	}
	return logged
}

// readerHorizon caches the result of partition.Horizon.CoverHiddenItems, which a scan needs for each item.
type readerHorizon struct{ logged, covering partition.Horizon }

func (r *readerHorizon) getHorizon(logged partition.Horizon, hiddenTime id.Time) partition.Horizon {
	if !bytes.Equal(r.logged, logged) {
		r.logged, r.covering = logged, logged.CoverHiddenItems(hiddenTime)
	}
	return r.covering
}

// updateLoaderHorizon follows each applied expiry entry, and each change of the time's revision.
func (p *Primary) updateLoaderHorizon() {
	applied := p.replica.data.GetHorizon()
	p.loader.SetHorizon(applied, applied.GetHiddenTime(p.host.clock.reading))
}

func updateLoaderHorizons(replicas map[id.Partition]*replica) {
	for _, r := range replicas {
		if r.primary != nil {
			r.primary.updateLoaderHorizon()
		}
	}
}

// makeExpiryBounds returns the bounds that make the items absent that are due at expiryTime.
func (p *Primary) makeExpiryBounds(expiryTime id.Time) (bounds partition.Horizon) {
	clock := p.ReadClock()
	bound := partition.ItemHeader{Version: p.GetNextVersion(), ExpireTime: expiryTime}
	if clock.UnsettledOutage == 0 || expiryTime <= clock.GetDeletionTime() {
		return bound.AppendTo(nil)
	}
	if deletionTime := clock.GetDeletionTime(); deletionTime > 0 {
		bounds = bounds.AddBound(partition.ItemHeader{Version: bound.Version, ExpireTime: deletionTime})
	}
	// A time to live that the age has measured has ended, whatever the outage was. The age can lag slightly behind the date.
	bound.ExpireAge = p.GetAge() + clustertime.ConvertDuration(clustertime.StepThreshold)
	return bounds.AddBound(bound).AddBound(partition.MakeHidingBound(expiryTime, clock.Revision))
}

// ProposeExpiry implements partition.Primary.
func (p *Primary) ProposeExpiry(expiryTime id.Time) {
	bounds := p.makeExpiryBounds(expiryTime)
	p.proposedHorizon = p.getLoggedHorizon().AddBounds(bounds)
	p.appendEntry(wire.EntryKind_ENTRY_KIND_EXPIRY, bounds)
}

// MakeDeletionHorizon returns a horizon that covers every item that may be deleted, whether or not an entry has done so.
func (p *Primary) MakeDeletionHorizon() partition.Horizon {
	if expiryTime := p.ReadClock().ExpiryTime; expiryTime > 0 {
		return p.getLoggedHorizon().AddBounds(p.makeExpiryBounds(expiryTime))
	}
	return p.getLoggedHorizon()
}

// ExpireItems deletes the items of a partition whose time has come, if the Host has its primary.
func (h *Host) ExpireItems(partitionID id.Partition) {
	p, _ := h.FindPrimary(partitionID)
	if p == nil || p.GetTable().GetSettings().GetRestoring() {
		return
	}
	code, _ := p.CheckDeleteCapacity()
	if expiryTime := p.ReadClock().GetDeletionTime(); expiryTime > 0 && code == wire.Code_CODE_OK {
		p.ProposeExpiry(expiryTime)
	}
}
