package quarantinedstore

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

var (
	testPartition = id.MakePartition(1, 0)
	testRange     = keys.MakePartitionRange(testPartition, layout.New(1))
)

// randomReplica writes the WAL of a secondary whose uncommitted entries are sometimes truncated or rewritten.
type randomReplica struct {
	random  *rand.Rand
	records []*wire.LogRecord
	// log holds the entries after index 1.
	log            []*wire.Entry
	number, commit uint64
	// states holds the rows after each entry that was ever written, by its number and index.
	states   map[[2]uint64]map[string]string
	progress *wire.Progress
	applied  map[string]string
}

func newRandomReplica(seed uint64) *randomReplica {
	r := &randomReplica{random: rand.New(rand.NewPCG(seed, 0)), number: 2, commit: 1, states: map[[2]uint64]map[string]string{{1, 1}: {}}}
	r.writeState()
	for range 40 {
		switch r.random.IntN(10) {
		case 0:
			r.number++
			r.log = r.log[:int(r.commit)-1+r.random.IntN(len(r.log)+2-int(r.commit))]
			r.writeState()
			r.appendEntry()
		case 1:
			r.commit += uint64(r.random.IntN(len(r.log) + 2 - int(r.commit)))
		case 2:
			r.progress = &wire.Progress{AppliedIndex: r.commit}
			r.applied = r.getRows(r.commit)
		case 3:
			r.writeState()
			for _, entry := range r.log {
				r.writeRecord(&wire.LogRecord{Entry: entry, RewriteLastIndex: uint64(len(r.log) + 1)})
			}
		default:
			r.appendEntry()
		}
	}
	return r
}

func (r *randomReplica) getRows(index uint64) map[string]string {
	if index == 1 {
		return map[string]string{}
	}
	return maps.Clone(r.states[[2]uint64{r.log[index-2].Number, index}])
}

func (r *randomReplica) writeRecord(record *wire.LogRecord) {
	record.Partition = uint64(testPartition)
	record.CommitIndex = r.commit
	r.records = append(r.records, record)
}

func (r *randomReplica) writeState() {
	base := &wire.LogBase{Index: 1, Number: 1, Configuration: &wire.Configuration{Table: &wire.Table{Id: 1, PartitionCount: 1}}}
	r.writeRecord(&wire.LogRecord{State: &wire.ReplicaState{ReplicaId: 1, Promised: r.number, Base: base}})
}

func (r *randomReplica) drawKey() []byte {
	return append(slices.Clone(testRange.Start), byte(r.random.IntN(16)))
}

func (r *randomReplica) appendEntry() {
	index := uint64(len(r.log) + 2)
	rows, key := r.getRows(index-1), r.drawKey()
	var batch partition.Batch
	switch r.random.IntN(8) {
	case 0:
		batch.Delete(key)
		delete(rows, string(key))
	case 1:
		end := append(slices.Clone(testRange.Start), key[len(key)-1]+3)
		batch.DeleteRange(key, end)
		maps.DeleteFunc(rows, func(other, _ string) bool { return other >= string(key) && other < string(end) })
	default:
		rows[string(key)] = fmt.Sprint(r.number, index)[:r.random.IntN(2)*3]
		batch.Put(key, []byte(rows[string(key)]))
	}
	r.states[[2]uint64{r.number, index}] = rows
	r.log = append(r.log, &wire.Entry{Number: r.number, Index: index, Payload: batch})
	r.writeRecord(&wire.LogRecord{Entry: r.log[len(r.log)-1]})
}

// makeScanner loses each record with the given probability.
func (r *randomReplica) makeScanner(lossRate float64) LogScanner {
	return func(visit func([]byte), visitGap func()) (id.Position, error) {
		for _, record := range r.records {
			if r.random.Float64() < lossRate {
				visitGap()
				continue
			}
			data, err := record.MarshalVT()
			if err != nil {
				return 0, err
			}
			visit(data)
		}
		return id.Position(len(r.records)), nil
	}
}

func (r *randomReplica) LoadProgress(id.Partition) (*wire.Progress, error) { return r.progress, nil }

func (r *randomReplica) ScanRows(_ id.Partition, keyRange keys.Range, visit func(key, value []byte) bool) error {
	for _, key := range slices.Sorted(maps.Keys(r.applied)) {
		if keyRange.Contains([]byte(key)) && !visit([]byte(key), []byte(r.applied[key])) {
			break
		}
	}
	return nil
}

func (r *randomReplica) Close() error { return nil }

func readRows(t *testing.T, reader *Reader) map[string]string {
	t.Helper()
	return extractRows(t, NewExtractor(reader, testPartition, testPartition), testRange.Start)
}

func extractRows(t *testing.T, reader *Extractor, start []byte) map[string]string {
	t.Helper()
	rows := map[string]string{}
	for !reader.IsDone() {
		keyRange, batch, err := reader.ReadChunk(40)
		testutil.RequireNoError(t, err)
		if !bytes.Equal(keyRange.Start, start) {
			t.Fatalf("chunk %v does not start at %x", keyRange, start)
		}
		for mutation := range batch.IterateMutations() {
			if bytes.Compare(mutation.Key, start) < 0 || !keyRange.Contains(mutation.Key) {
				t.Fatalf("key %x is out of order or outside chunk %v", mutation.Key, keyRange)
			}
			rows[string(mutation.Key)] = string(mutation.Value)
			start = append(slices.Clone(mutation.Key), 0)
		}
		start = keyRange.End
	}
	return rows
}

func TestIntactLogYieldsItsLastEntry(t *testing.T) {
	for seed := range uint64(2000) {
		r := newRandomReplica(seed)
		reader, err := NewReader(testPartition, r, r.makeScanner(0))
		testutil.RequireNoError(t, err)
		summary, err := Summarize(1, r.makeScanner(0))
		testutil.RequireNoError(t, err)
		base, listed, lastIndex := reader.GetBase(), summary.Replicas[0], uint64(len(r.log)+1)
		if base.Index != lastIndex || listed.LastIndex != lastIndex || listed.LastNumber != base.Number || summary.Incomplete {
			t.Fatalf("seed %d: base {%v} and summary {%v}, expected index %d", seed, base, summary, lastIndex)
		}
		if rows := readRows(t, reader); !maps.Equal(rows, r.getRows(lastIndex)) {
			t.Fatalf("seed %d: rows %q, expected %q", seed, rows, r.getRows(lastIndex))
		}
	}
}

func TestLogWithGapsYieldsStateThatReplicaOnceHad(t *testing.T) {
	testutil.SkipIfShort(t, "it reads 20,000 logs")
	advancedCount := 0
	for seed := range uint64(20000) {
		r := newRandomReplica(seed)
		reader, err := NewReader(testPartition, r, r.makeScanner(0.1))
		if err != nil {
			continue // Every state record is lost.
		}
		base, expected := reader.GetBase(), r.applied
		if base.Index > max(r.progress.GetAppliedIndex(), 1) {
			expected = r.states[[2]uint64{base.Number, base.Index}]
			advancedCount++
		}
		if rows := readRows(t, reader); !maps.Equal(rows, expected) {
			t.Fatalf("seed %d: rows %q at {%v}, expected %q", seed, rows, base, expected)
		}
	}
	if advancedCount < 10000 {
		t.Fatalf("only %d of 20000 readers used an entry beyond the applied data", advancedCount)
	}
}

func TestSummaryOfLogWithGapsNamesIndexThatReaderReaches(t *testing.T) {
	overstatedCount := 0
	for seed := range uint64(5000) {
		r := newRandomReplica(seed)
		scanWithSameGaps := func(visit func([]byte), visitGap func()) (id.Position, error) {
			r.random = rand.New(rand.NewPCG(seed, 1))
			return r.makeScanner(0.1)(visit, visitGap)
		}
		summary, err := Summarize(1, scanWithSameGaps)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, SetRecoverableIndexes(summary, r, scanWithSameGaps))
		listed := summary.Replicas[0]
		reader, err := NewReader(testPartition, r, scanWithSameGaps)
		if listed.Consistent != (err == nil) || err == nil && listed.RecoverableIndex != reader.GetBase().Index {
			t.Fatalf("seed %d: summary {%v}, but the reader is %v with error %v", seed, listed, reader, err)
		}
		if listed.Consistent && listed.LastIndex > listed.RecoverableIndex {
			overstatedCount++
		}
	}
	if t.Logf("%d of 5000 logs have entries that the reader does not reach", overstatedCount); overstatedCount < 500 {
		t.Fatal("expected at least 500")
	}
}

func TestIncompleteCopyIsRefused(t *testing.T) {
	r := newRandomReplica(1)
	for _, progress := range []*wire.Progress{{AppliedIndex: 1, CopyCursor: testRange.Start}, {AppliedIndex: 1, CopyIndex: 1000}, {AppliedIndex: 1, CopyEpoch: 1}} {
		r.progress = progress
		if _, err := NewReader(testPartition, r, r.makeScanner(0)); err == nil {
			t.Errorf("progress {%v} was accepted", progress)
		}
	}
}
