package replica

import (
	"bytes"
	"slices"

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
	if p.clock.hiddenTime != 0 {
		return p.readerHorizon.getHorizon(logged, p.clock.hiddenTime)
	}
	return logged
}

// readerHorizon caches the result of partition.Horizon.CoverHiddenItems, which a scan needs for each item.
type readerHorizon struct {
	logged, covering partition.Horizon
	hiddenTime       id.Time
}

func (r *readerHorizon) getHorizon(logged partition.Horizon, hiddenTime id.Time) partition.Horizon {
	if !bytes.Equal(r.logged, logged) || r.hiddenTime != hiddenTime {
		*r = readerHorizon{logged, logged.CoverHiddenItems(hiddenTime), hiddenTime}
	}
	return r.covering
}

// updateLoaderHorizon follows each expiry entry and each change of the time. It decides for the loader and for GetHorizon
// together, because a read would wait forever for an item that only GetHorizon covers.
func (p *Primary) updateLoaderHorizon() (needsNewBound bool) {
	clock, applied := &p.host.clock, p.replica.data.GetHorizon()
	appliedTime, _ := applied.GetHiddenTime(clock.reading)
	p.loader.SetHorizon(applied, appliedTime)
	hiddenTime, isBoundAhead := p.getLoggedHorizon().GetHiddenTime(clock.reading)
	p.clock.hiddenTime = hiddenTime
	isRevoked := p.getLoggedHorizon().GetRevokedTime(clock.reading) != 0
	clock.hasHidingBounds = clock.hasHidingBounds || isBoundAhead || isRevoked || max(appliedTime, hiddenTime) != 0
	p.clock.mayLag = isBoundAhead && !clock.current.HasReadingSince(p.clock.startTime)
	return isRevoked || isBoundAhead && !p.clock.mayLag
}

// updateHidingBounds follows a change of the time. It lowers each hiding bound that is ahead, which would apply again
// before its items are due, and renews each that a step has revoked, for the items that are still due. It deletes the
// items of each that the deletion time has reached, which a step would restore.
func updateHidingBounds(h *Host) {
	var outdated []id.Partition
	h.clock.hasHidingBounds = false
	for partitionID, r := range h.replicas {
		if p := r.primary; p != nil {
			if p.updateLoaderHorizon() || hasSettledHidingBound(p) {
				outdated = append(outdated, partitionID)
			}
		}
	}
	slices.Sort(outdated)
	for _, partitionID := range outdated {
		p := findExpiringPrimary(h, partitionID)
		if p == nil {
			continue
		}
		if p.clock.hiddenTime == 0 {
			hiddenTime := h.clock.reading.ExpiryTime
			if revokedTime := p.getLoggedHorizon().GetRevokedTime(h.clock.reading); revokedTime != 0 {
				hiddenTime = min(hiddenTime, revokedTime)
			}
			proposeBounds(p, partition.MakeHidingBound(max(hiddenTime, 1), h.clock.reading.Revision).AppendTo(nil))
		}
		if hasSettledHidingBound(p) {
			p.ProposeExpiry(p.clock.hiddenTime)
		}
	}
}

func hasSettledHidingBound(p *Primary) bool {
	return p.clock.hiddenTime != 0 && p.clock.hiddenTime <= p.host.clock.reading.GetDeletionTime()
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
	return bounds.AddBound(bound).AddBound(partition.MakeHidingBound(max(expiryTime, p.clock.hiddenTime), clock.Revision))
}

// ProposeExpiry implements partition.Primary.
func (p *Primary) ProposeExpiry(expiryTime id.Time) { proposeBounds(p, p.makeExpiryBounds(expiryTime)) }

func proposeBounds(p *Primary, bounds partition.Horizon) {
	p.proposedHorizon = p.getLoggedHorizon().AddBounds(bounds)
	p.updateLoaderHorizon()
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
	if p, expiryTime := findExpiringPrimary(h, partitionID), h.clock.reading.GetDeletionTime(); p != nil && expiryTime > 0 {
		p.ProposeExpiry(expiryTime)
	}
}

// findExpiringPrimary returns the partition's primary if that can log an expiry entry without a request, or nil.
func findExpiringPrimary(h *Host, partitionID id.Partition) *Primary {
	p, _ := h.FindPrimary(partitionID)
	if p == nil || p.GetTable().GetSettings().GetRestoring() {
		return nil
	}
	if code, _ := p.CheckDeleteCapacity(); code != wire.Code_CODE_OK {
		return nil
	}
	return p
}
