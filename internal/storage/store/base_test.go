package store

import (
	"bytes"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// recordingEncoder implements partition.BaseVisitor.
type recordingEncoder struct {
	run.PortableEncoder
	expectedEnd []byte
}

func (e *recordingEncoder) SetExpectedEnd(end []byte) { e.expectedEnd = end }
func (e *recordingEncoder) GetMaxLayerCount() int     { return run.MaxBaseLayerCount }

func TestSnapshotOfExtentFreezesOnlyForSessions(t *testing.T) {
	const byteLimit = 1 << 10
	for _, includesSessions := range []bool{false, true} {
		shard, model := openQuietShard(t), newPartitionModel(0)
		ownArea := keys.MakeOwnArea(model.id, layout.New(testPartitionCount))
		sessionKey, itemKey := append(keys.AppendPartitionPrefix(nil, ownArea, keys.KindSession), 1), writeFlushedItem(t, shard, model)
		writeRow := func(key []byte, value string) (batch partition.Batch) {
			batch.Put(key, []byte(value))
			shard.Apply(model.id, batch, model.recordBatch(batch))
			return batch
		}
		session, expected := writeRow(sessionKey, "session"), writeRow(itemKey, "before the snapshot")
		keyRange := keys.Range{Start: ownArea.GetRange().End, End: model.keyRange.End}
		if includesSessions {
			keyRange, expected = model.keyRange, append(session, expected...)
		}

		var encoder recordingEncoder
		encoder.Reset(1, byteLimit)
		query := &partition.Query{Range: keyRange, ByteLimit: byteLimit, VisitRow: encoder.AddPut, Base: &encoder}
		read := shard.GetCache(model.id).BeginSnapshot(query)
		testutil.RequireValue(t, "whether the memtable is frozen", shard.partitions[model.id].active == nil, includesSessions)
		writeRow(itemKey, "after the snapshot")
		shard.WriteBack()
		testutil.RequireNoError(t, shard.db.Flush())

		var rows partition.Rows
		read.Execute(&rows)
		testutil.RequireValue(t, "the expected end", string(encoder.expectedEnd), string(rows.Covered.End))
		if actual := run.DecodePortable(encoder.Finish()); !bytes.Equal(actual, expected) {
			t.Errorf("the snapshot has the rows %q, expected %q", actual, expected)
		}
	}
}
