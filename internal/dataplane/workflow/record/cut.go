package record

import (
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// A backup holds each partition's log up to the entry that marks the epoch of its cut. Every transfer, and every response
// to one, carries its partition's epoch, and a partition with a lower one marks that epoch before it acts on the message.
// A cut therefore has the step that sent each message that it has received, and the receipt of each message that it has
// removed from an outbox. Nothing waits for a cut, and a mark survives a failover like any other entry.

// CutMark is the content of the KindCutMark record.
type CutMark struct {
	Epoch uint64
	// Version is that of the entry that wrote the record. The entry has no other mutation.
	Version uint64
}

func (p *Partition) readCutMark() (mark CutMark, isLoaded bool) {
	data, found, isLoaded := p.TryGet(p.MakePrefix(KindCutMark), nil)
	if found {
		mark = CutMark{binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:])}
	}
	return mark, isLoaded
}

// EnterCutEpoch proposes a mark, unless the partition has reached epoch. TryReadCounters must have succeeded.
func (p *Partition) EnterCutEpoch(epoch uint64) {
	mark := &p.Counters.CutMark
	if epoch <= mark.Epoch {
		return
	}
	*mark = CutMark{epoch, p.GetNextVersion()}
	var batch partition.Batch
	batch.Put(p.MakePrefix(KindCutMark), binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, epoch), mark.Version))
	p.Propose(batch, nil)
}

// MarkCut passes the committed mark of epoch to done, or that of a higher epoch if the partition has one.
func (p *Partition) MarkCut(epoch uint64, done func(CutMark, error)) {
	if !p.TryReadCounters() {
		p.LoadMisses(func(err *partition.LoadError) {
			if err != nil {
				done(CutMark{}, err)
			} else {
				p.MarkCut(epoch, done)
			}
		})
		return
	}
	p.EnterCutEpoch(epoch)
	mark := p.Counters.CutMark
	p.AddBarrier(func(succeeded bool) {
		if succeeded {
			done(mark, nil)
		} else {
			done(CutMark{}, partition.ErrPrimaryStopped)
		}
	})
}
