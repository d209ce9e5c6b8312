package activation

import (
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// A backup holds each partition's log up to the entry that marks the epoch of its cut. Every transfer, and every response
// to one, carries its partition's epoch, and a partition with a lower one marks that epoch before it acts on the message.
// A cut therefore has the step that sent each message that it has received, and the receipt of each message that it has
// removed from an outbox. Nothing waits for a cut, and a mark survives a failover like any other entry.

// CutMark is the content of the kindCutMark record.
type CutMark struct {
	Epoch uint64
	// Version is that of the entry that wrote the record. The entry has no other mutation.
	Version uint64
}

func makeCutMarkKey(primary *primaryState) []byte {
	return keys.AppendPartitionPrefix(nil, primary.GetRange(), kindCutMark)
}

func readCutMark(primary *primaryState) (mark CutMark, isLoaded bool) {
	data, found, isLoaded := primary.TryGet(makeCutMarkKey(primary), nil)
	if found {
		mark = CutMark{binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:])}
	}
	return mark, isLoaded
}

// enterCutEpoch proposes a mark, unless the partition has reached epoch. tryReadCounters must have succeeded.
func enterCutEpoch(primary *primaryState, epoch uint64) {
	if epoch <= primary.cutMark.Epoch {
		return
	}
	primary.cutMark = CutMark{epoch, primary.GetNextVersion()}
	var batch partition.Batch
	batch.Put(makeCutMarkKey(primary), binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, epoch), primary.cutMark.Version))
	primary.Propose(batch, nil)
}

// MarkCut passes the committed mark of epoch to done, or that of a higher epoch if the partition has one.
func (s *Service) MarkCut(primary partition.Primary, epoch uint64, done func(CutMark, error)) {
	state := s.primaries[primary.GetID()]
	if !s.tryReadCounters(state) {
		primary.LoadMisses(func(err *partition.LoadError) {
			if err != nil {
				done(CutMark{}, err)
			} else {
				s.MarkCut(primary, epoch, done)
			}
		})
		return
	}
	enterCutEpoch(state, epoch)
	mark := state.cutMark
	primary.AddBarrier(func(succeeded bool) {
		if succeeded {
			done(mark, nil)
		} else {
			done(CutMark{}, partition.ErrPrimaryStopped)
		}
	})
}
