package transfer

import (
	"bytes"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The replica of a split's child is a copy whose first source is the parent's replica on its own node. While it has applied
// no entry and has no chunk, it asks for a clone of that one's rows. After a refusal it fetches chunks from the other voters.

// cloneState is the progress of a copy's clone.
type cloneState uint8

const (
	// cloneUnrequested also applies to a copy that cannot be cloned.
	cloneUnrequested cloneState = iota
	cloneRequested
	cloneRefused
	// cloneInstalled waits for the flush of the copy.
	cloneInstalled
)

// CloneRequest asks the replica of Parent, in any shard of the node, for its rows before the SPLIT entry Origin.
type CloneRequest struct {
	Parent, Child id.Partition
	Origin        *wire.Split
}

// CloneSource is the applied data of a parent before its SPLIT entry. Whoever holds it passes it to Data.FinishClone or
// releases Rows.
type CloneSource struct {
	Rows    partition.PinnedRows
	ownArea keys.OwnArea
	horizon partition.Horizon
	// damaged holds the parent's damage up to damageSequence of the store's DamageLog.
	damaged        StoreDamage
	damageSequence uint64
}

// IsRetired reports whether the data has been the source of a clone, and has stayed unchanged since.
func (d *Data) IsRetired() bool { return d.progress.IsRetired }

// Retire returns the rows, which must be complete, as the source of a clone.
func (d *Data) Retire() *CloneSource {
	d.progress.IsRetired = true
	return &CloneSource{
		Rows: d.host.config.Store.PinRows(d.partition, d.getSavedProgress()), ownArea: d.ownArea, horizon: d.GetHorizon(),
		damaged:        StoreDamage{ranges: d.Damage.ranges, lost: d.Damage.ranges.Subtract(d.Damage.unreadable)},
		damageSequence: d.host.damageSequence,
	}
}

// canClone reports whether a clone would be the state at the applied index.
func (d *Data) canClone() bool {
	return d.copy != nil && d.log.GetBase().Configuration.GetOrigin() != nil && d.GetApplied() == d.log.GetFirstIndex() &&
		d.progress.CopyIndex == 0 && bytes.Equal(d.progress.CopyCursor, d.keyRange.Start) && !d.replica.GetStatus().IsQuarantined
}

// awaitsClone reports whether the copy must neither apply an entry nor fetch a chunk.
func (d *Data) awaitsClone() bool { return d.canClone() && d.copy.clone != cloneRefused }

// IsCloning reports whether the copy is expected to end without a chunk of another replica.
func (d *Data) IsCloning() bool {
	return d.awaitsClone() || d.copy != nil && d.copy.clone == cloneInstalled
}

func (d *Data) requestClone() {
	if d.copy.clone != cloneUnrequested || !d.replica.GetStatus().IsLogDurable {
		return
	}
	configuration := d.log.GetBase().Configuration
	parent, _ := configuration.Table.GetLayout().GetParent(d.partition.GetIndex())
	d.copy.clone = cloneRequested
	d.host.environment.RequestClone(CloneRequest{id.MakePartition(d.partition.GetTable(), parent), d.partition, configuration.Origin})
}

// FinishClone takes the answer to request. source is nil after a refusal.
func (d *Data) FinishClone(request CloneRequest, source *CloneSource) {
	origin := d.log.GetBase().Configuration.GetOrigin()
	// The replica can have been replaced since its request.
	isAwaited := d.canClone() && d.copy.clone == cloneRequested && origin.Number == request.Origin.Number
	switch {
	case isAwaited && source != nil:
		d.installClone(source)
	case isAwaited:
		d.copy.clone = cloneRefused
		d.fetcher.delayRequest(0)
	case source != nil:
		source.Rows.Release()
	}
}

func (d *Data) installClone(source *CloneSource) {
	h := d.host
	cloned := keys.RangeSet{d.keyRange}.Remove(source.ownArea.GetRange())
	d.stopFetcher()
	d.copy.clone = cloneInstalled
	d.progress.CopyCursor, d.progress.ExpiryHorizon = nil, source.horizon
	// This replica has ignored the damage that the store has reported since, because it had no rows yet.
	laterDamage, _ := h.getStoreDamage(source.damageSequence)
	d.Damage.addDamage(StoreDamage{ranges: source.damaged.ranges.Intersect(cloned), lost: source.damaged.lost})
	d.Damage.addDamage(laterDamage)
	h.statistics.Clones++
	h.config.Store.InstallClone(d.partition, d.keyRange, source.Rows, cloned, d.getSavedProgress())
	d.replica.ApplyCommitted()
}
