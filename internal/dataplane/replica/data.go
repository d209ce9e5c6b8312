package replica

import (
	"math"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// dataOwner is a replica as the transfer.Replica of its data.
type dataOwner struct{ replica *replica }

func (o dataOwner) GetStatus() transfer.ReplicaStatus {
	r := o.replica
	return transfer.ReplicaStatus{
		ID: r.id, Promised: r.promised, Commit: r.commit, IsLogDurable: r.resetEnd <= r.host.durable,
		IsTombstone: r.role == roleTombstone, IsQuarantined: r.role == roleQuarantined, IsStopped: r.host.isStopped,
	}
}

func (o dataOwner) MakeMessage(messageType wire.PeerMessageType, to partition.Address) *wire.PeerMessage {
	return o.replica.makeMessage(messageType, to, 0)
}

func (o dataOwner) ScheduleTick(deadline time.Duration) { o.replica.scheduleTick(deadline) }
func (o dataOwner) RaiseCommit(index id.Index)          { o.replica.commit = max(o.replica.commit, index) }
func (o dataOwner) RequestCommit()                      { o.replica.requestCommit() }
func (o dataOwner) ApplyCommitted()                     { o.replica.applyCommitted() }

// AnnounceStatus does not wait for a request, because an idle primary sends none.
func (o dataOwner) AnnounceStatus() {
	r := o.replica
	if r.role == rolePrimary {
		r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, r.promised)
		return
	}
	r.secondary.requestAcknowledgement()
	if r.secondary.matched == 0 {
		r.requestCommit()
	}
}

func (o dataOwner) HandleCopyEnd() {
	o.replica.hasGap = false
	o.replica.cloneWait.continueWait()
	o.replica.secondary.requestAcknowledgement()
}

func (o dataOwner) HandleRepair(keyRange keys.Range, puts partition.Batch) {
	if p := o.replica.primary; p != nil {
		var deletion partition.Batch
		deletion.DeleteRange(keyRange.Start, keyRange.End)
		p.loader.ApplyBatch(deletion)
		p.loader.ApplyBatch(puts)
	}
}

// PollDamage passes the store's new damage to the replicas. It does not write to the store, so it invalidates no result
// of a read.
func (h *Host) PollDamage() {
	if damage, isNew := h.transfers.TakeDamage(); isNew {
		h.restoreTombstonesBefore(math.MaxUint64)
		for _, data := range h.listData() {
			data.Damage.HandleStoreDamage(damage)
		}
	}
}

// NeedsCopyFlush is transfer.Host.NeedsCopyFlush.
func (h *Host) NeedsCopyFlush() bool { return h.transfers.NeedsCopyFlush() }

// BeginCopyFlush is transfer.Host.BeginCopyFlush.
func (h *Host) BeginCopyFlush() (finish func()) { return h.transfers.BeginCopyFlush() }

// listData returns the data of listReplicas.
func (h *Host) listData() (all []*transfer.Data) {
	for _, r := range h.listReplicas() {
		all = append(all, &r.data)
	}
	return all
}

// IsDamaged reports whether the primary has a damaged range.
func (p *Primary) IsDamaged() bool { return len(p.replica.data.Damage.GetRanges()) > 0 }

// CheckIntact returns the answer to a request that needs key, if key is damaged, and otherwise nil.
func (p *Primary) CheckIntact(key []byte) *partition.LoadError {
	return p.replica.data.Damage.CheckIntact(key, nil)
}
