package runengine

import (
	"fmt"
	"strings"
	"testing"
)

// A large merge can take minutes. The test occupies its slot for the whole load.
func TestLargeMergeDoesNotCongestBulkLoad(t *testing.T) {
	const valueBytes = 1000
	f := newFixture(t, 1, 10)
	// As with the defaults, one commit is half of LargeMergeBytes.
	f.options.Tuning = Tuning{LargeMergeBytes: 2 * valueBytes}
	f.openEngine()
	f.engine.merges.isLargeRunning = true
	model := f.models[0]
	for index := range 4 * congestedRunCount {
		f.commitChanges(modelChange{model: model, puts: rowMap{fmt.Sprintf("%s%04d", model.prefixes[0], index): strings.Repeat("v", valueBytes)}})
		f.runMaintenance()
		if f.engine.IsCongested() {
			t.Fatalf("the engine is congested after %d commits", index+1)
		}
	}
	f.checkAllRows()
	f.closeEngine()
}
