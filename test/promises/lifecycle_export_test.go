package promises

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// checkExport exports the idle table of recorded, and requires that an import yields its final items.
func (f *fixture) checkExport(round *load, random *rand.Rand, recorded *roundRecord) {
	source := recorded.Keys[0].Table
	target, path := source+"-imported", filepath.Join(f.Directory, source+".jsonl")
	defer func() { _ = os.Remove(path) }()
	f.retryCommand("export", path, "--table", source)
	f.retryCreation("table", "create", target, "--partitions", "3")
	f.retryCommand("import", path, "--table", target)
	scan := f.scanTable(round, random, target)
	if scan == nil {
		return
	}
	itemsByKey := scan.mapItems()
	for _, key := range recorded.Keys {
		if !slices.EqualFunc(itemsByKey[key.Key], key.FinalItems, func(a, b item) bool { return a.SortKey == b.SortKey && bytes.Equal(a.Value, b.Value) }) {
			f.t.Errorf("the %d items of key %s in table %s differ from the %d exported ones", len(itemsByKey[key.Key]), key.Key, target, len(key.FinalItems))
		}
	}
	f.dropTable(target)
	round.importCount.Add(1)
}
