package manager

import (
	"slices"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The response to a SEAL raises the store's high-water mark beyond every entry that the replica has acknowledged, and the
// replica acknowledges no other until the next promotion. Until then, no further restart of its node can hide a rollback
// of this partition, so the partition keeps the end of the wait that the node had when it answered.

// sealedWaitDelay keeps a failover that waits only briefly, as most do in a cold start, from writing its record twice more.
const sealedWaitDelay = time.Second

// sealedWait is a wire.SealedWait.
type sealedWait struct {
	replicaMember
	endContactDuration int64
}

// listSealedWaits returns the waits that hold for the attempt of p, which has not promoted a replica.
func (p *partitionState) listSealedWaits() []sealedWait {
	if len(p.sealedWaits) > 0 {
		return p.sealedWaits
	}
	return p.task.attempt.clearedWaits
}

func (p *partitionState) findSealedWait(m replicaMember) int {
	return slices.IndexFunc(p.listSealedWaits(), func(wait sealedWait) bool { return wait.replicaMember == m })
}

// recordSealedWaits commits the waits of the replicas that have answered the SEAL of a, which waits for holders.
func (l *Leader) recordSealedWaits(p *partitionState, a *attempt) {
	if deadline := p.task.doubtWait.startTime + sealedWaitDelay; l.now < deadline {
		l.wakeAt(p, deadline)
		return
	}
	waits := slices.Clip(p.listSealedWaits())
	for index := range a.slots {
		s := &a.slots[index]
		if n := l.getNode(s.node); s.isSealed() && n.holdsStore(s.store) && p.findSealedWait(s.replicaMember) < 0 {
			l.commitHighWaterMark(n)
			wait := n.record.RestartWait
			waits = append(waits, sealedWait{s.replicaMember, wait.EarlierContactDuration + wait.RequiredDuration})
		}
	}
	l.writeSealedWaits(p, waits)
}

// writeSealedWaits commits waits, which is nil or extends those of p.
func (l *Leader) writeSealedWaits(p *partitionState, waits []sealedWait) {
	if len(waits) == len(p.sealedWaits) {
		return
	}
	next := p.partitionRecord
	next.editChange().sealedWaits = waits
	l.writeRecord(p, next)
}

// getRemainingWait returns the part of the restart wait of n that p requires for its replica m, in nanoseconds.
func (p *partitionState) getRemainingWait(n *node, m replicaMember) int64 {
	wait := n.record.RestartWait
	remaining := getRemainingDuration(wait)
	if index := p.findSealedWait(m); index >= 0 && n.holdsStore(m.store) {
		remaining = min(remaining, max(0, p.listSealedWaits()[index].endContactDuration-getTotalContactDuration(wait)))
	}
	return remaining
}

func encodeSealedWaits(waits []sealedWait) (encoded []*wire.SealedWait) {
	for _, wait := range waits {
		encoded = append(encoded, &wire.SealedWait{Member: wait.encodeMember(), EndContactDuration: wait.endContactDuration})
	}
	return encoded
}

func decodeSealedWaits(encoded []*wire.SealedWait) (waits []sealedWait) {
	for _, wait := range encoded {
		waits = append(waits, sealedWait{decodeMember(wait.Member), wait.EndContactDuration})
	}
	return waits
}
