package runengine

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// verifyPartitions reports whether the verification of every partition succeeds.
func (f *fixture) verifyPartitions() bool {
	query := &partition.Query{Range: keys.MakeFullRange(), VerifyFiles: true}
	for _, partitionID := range f.engine.ListPartitions() {
		_, err := readCursors(f.engine.OpenSnapshot(partitionID, query), query)
		if errors.Is(err, engine.ErrStale) {
			return false
		}
		testutil.RequireNoError(f.t, err)
	}
	return true
}

// The faults hit what a running engine has in memory or has open. The power fails as soon as the verification succeeds.
func TestVerifiedFilesSurviveRestart(t *testing.T) {
	targets := map[string]func(f *fixture, fault fileFault){
		"manifests": func(f *fixture, fault fileFault) {
			for _, name := range manifestNames {
				fault(f, filepath.Join(testDirectory, name), frameHeaderBytes)
			}
		},
		"index": func(f *fixture, fault fileFault) {
			var source *extent
			for _, partitionID := range f.engine.ListPartitions() {
				for member := range f.engine.getVersion(partitionID).iterateSegments {
					source = member.extent
				}
			}
			fault(f, f.engine.files.getPath(source.file.number), int(source.offset+source.GetSize()-1))
		},
	}
	for targetName, damageTarget := range targets {
		for faultName, fault := range map[string]fileFault{"flipped bit": flipBit, "missing file": removeFile} {
			t.Run(targetName+"/"+faultName, func(t *testing.T) {
				runSeeds(t, 5, func(t *testing.T, seed uint64) {
					f := makeLayeredStore(t, seed)
					f.openEngine()
					f.finishMaintenance()
					testutil.RequireValue(t, "the verification of intact files", f.verifyPartitions(), true)
					f.allowsDamage = true
					damageTarget(f, fault)
					for stepCount := 0; !f.verifyPartitions(); stepCount++ {
						if f.runMaintenance(); stepCount == 10000 {
							t.Fatalf("the verification still fails after %d maintenance steps", stepCount)
						}
					}
					// A missing file without an open descriptor is lost, which the engine must have reported.
					reported, _ := f.damage.GetRanges(0)
					f.restartEngine(true)
					lost, _ := f.damage.GetRanges(0)
					if slices.ContainsFunc(lost, func(keyRange keys.Range) bool { return !reported.Covers(keyRange) }) {
						t.Fatalf("the restart has lost the ranges %.200v, expected at most %.200v", lost, reported)
					}
					f.checkAllRows()
				})
			})
		}
	}
}

// The manifest grows with the number of partitions, so one read for each of them has a quadratic cost.
func TestVerificationOfAllPartitionsReadsManifestOnce(t *testing.T) {
	f := makeLayeredStore(t, 1)
	f.openEngine()
	f.finishMaintenance()
	readCount := 0
	f.disk.intercept = func(operation diskOperation) error {
		if operation.kind == operationOpen && filepath.Base(operation.path) == manifestNames[0] {
			readCount++
			f.now.Add(int64(time.Second))
		}
		return nil
	}
	testutil.RequireValue(t, "the verification of intact files", f.verifyPartitions(), true)
	testutil.RequireValue(t, "the number of manifest reads", readCount, 1)

	f.allowsDamage = true
	for _, name := range manifestNames {
		flipBit(f, filepath.Join(testDirectory, name), frameHeaderBytes)
	}
	f.now.Add(int64(maxManifestReuse))
	testutil.RequireValue(t, "a later verification of damaged manifests", f.verifyPartitions(), false)
}
