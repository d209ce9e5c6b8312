package runengine

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// readStack returns the chunk of a copy that begins at start, or nil if the engine has no base for it.
func (f *fixture) readStack(model *partitionModel, start []byte, limits engine.BaseLimits) (stack []byte, keyRange keys.Range) {
	query := &partition.Query{Range: keys.Range{Start: start, End: model.keyRange.End}}
	cursors := f.engine.OpenSnapshot(model.id, query)
	var merger engine.Merger
	merger.Reset(query)
	defer merger.Close()
	var encoder run.PortableEncoder
	encoder.Reset(1, 0)
	base, layers := engine.PlanBase(cursors, limits), []byte(nil)
	if base != nil {
		layers = base.ReadLayers(nil, encoder.AllocateBase)
	}
	for index, cursor := range cursors {
		if len(layers) > 0 && index < len(cursors)-base.CountCursors() {
			merger.AddSource(cursor, nil)
		} else {
			defer cursor.Close()
		}
	}
	if len(layers) == 0 {
		return nil, query.Range
	}
	keyRange = keys.Range{Start: start, End: base.GetEnd()}
	if keyRange.IsEmpty() || base.GetSize() > limits.MaxBytes || len(run.ListLayers(layers)) > limits.MaxLayerCount {
		f.t.Fatalf("the base of %.80v has %d bytes in %d layers, expected %+v", keyRange, base.GetSize(), len(run.ListLayers(layers)), limits)
	}
	testutil.RequireNoError(f.t, run.VerifyBase(layers, keyRange, nil))
	encoder.SetBase(layers)
	for {
		row, err := merger.ExecuteRow()
		testutil.RequireNoError(f.t, err)
		switch {
		case row == nil || !keyRange.Contains(row.Key):
			return encoder.Finish(), keyRange
		case row.Operation == partition.OperationPut:
			encoder.AddPut(row.Key, row.Value)
		default:
			if hiddenBytes, isNeeded := base.ReviewDelete(row.Key); isNeeded {
				encoder.AddDelete(row.Key, hiddenBytes)
			}
		}
	}
}

// Each chunk replaces its own range, so the later queries and merges use the indexes of its slices.
func TestCopyByLayersHasRowsOfSource(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, seed uint64) {
		f := newFixture(t, seed, 40)
		f.openEngine()
		for range 6 {
			f.runRandomOperations(40)
			model, usualBytes := f.drawModel(), int64(1024)<<f.random.IntN(6)
			limits := engine.BaseLimits{UsualBytes: usualBytes, MaxBytes: usualBytes * 9 / 8, MaxLayerCount: 1 + f.random.IntN(run.MaxBaseLayerCount)}
			for start := model.keyRange.Start; !bytes.Equal(start, model.keyRange.End); {
				stack, keyRange := f.readStack(model, start, limits)
				if start = keyRange.End; stack == nil {
					break
				}
				change := modelChange{model: model, puts: rowMap{}}
				change.Change = engine.Change{Deleted: keys.RangeSet{keyRange}, IsChunk: true, IsCopying: !bytes.Equal(start, model.keyRange.End), Extent: stack}
				var actual [][2]string
				for put := range run.DecodePortable(stack).IterateMutations() {
					actual, change.puts[string(put.Key)] = append(actual, [2]string{string(put.Key), string(put.Value)}), string(put.Value)
				}
				f.compareRows(&partition.Query{Range: keyRange}, actual, model.getRows(), nil)
				f.commitChanges(change)
				f.runRandomOperations(3)
			}
			for _, key := range model.getRows().listKeys(model.keyRange) {
				f.checkQuery(model, &partition.Query{Range: keys.Range{Start: []byte(key)}})
			}
			f.checkAllRows()
		}
		f.checkNoLeak()
	})
}

func TestSlicesKeepStoredBlocksOfEveryRun(t *testing.T) {
	const runCount, rowCount, usualBytes = 4, 4000, 64 << 10
	f := newFixture(t, 1, 1)
	f.options = Options{}
	f.openEngine()
	defer f.closeEngine()
	model := f.models[0]
	for runIndex := range runCount {
		puts := rowMap{}
		for index := range rowCount {
			puts[fmt.Sprintf("%s%05d/%d", model.prefixes[0], index, runIndex)] = f.drawIncompressibleValue(200) + strings.Repeat("v", 100)
		}
		f.commitChanges(modelChange{model: model, puts: puts})
	}
	limits := engine.BaseLimits{UsualBytes: 32 * usualBytes, MaxBytes: 36 * usualBytes, MaxLayerCount: run.MaxBaseLayerCount}
	stack, _ := f.readStack(model, fmt.Appendf(nil, "%s00100", model.prefixes[0]), limits)
	base, overlay := run.SplitStack(stack)
	testutil.RequireValue(t, "the layers of the base", len(run.ListLayers(base)), runCount)
	testutil.RequireValue(t, "the size of the overlay", len(overlay), 0)
}
