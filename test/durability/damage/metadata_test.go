package damage_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
)

// startAndRequireRuns starts node, and requires that it has deleted none of its runs when it has opened its store. No
// other node may run, so that no repair can end before the check.
func (f *fixture) startAndRequireRuns(node *harness.Process) {
	f.t.Helper()
	// Files that an interrupted flush or merge has left are no data.
	var required []string
	for key := range targetKeyCount {
		if len(locateItem(node, key)) > 0 {
			required = append(required, string(generateValue(key, damagedItem)[valueBytes/2:][:16]))
		}
	}
	startCount := bytes.Count(node.ReadLog(), []byte("node started"))
	f.StartProcesses(node)
	f.WaitUntil(waitTimeout, node.Name+" has opened its store", func() error {
		if bytes.Count(node.ReadLog(), []byte("node started")) == startCount {
			return errors.New("it has not logged its start")
		}
		return nil
	})
	// A merge can move an item between the listing and the reads, so one attempt is not enough.
	f.WaitUntil(waitTimeout, "the files of "+node.Name+" still hold their items", func() error {
		missing := slices.Clone(required)
		for _, path := range node.ListDataFiles("*.run*") {
			content, _ := os.ReadFile(path)
			missing = slices.DeleteFunc(missing, func(pattern string) bool { return bytes.Contains(content, []byte(pattern)) })
		}
		if len(missing) > 0 {
			return errors.New("files were deleted")
		}
		return nil
	})
}

// listManifests returns both copies.
func listManifests(t *testing.T, node *harness.Process) []string {
	t.Helper()
	paths := node.ListStoreFiles("MANIFEST-[AB]")
	testutil.RequireValue(t, "the number of manifests", len(paths), 2)
	return paths
}

func TestDamagedManifestOnCopiedNodeDeletesNothing(t *testing.T) {
	f := startFixture(t, 3, 2, false)
	nodes := f.ListNodes()
	node := nodes[0]
	f.Kill(node)
	f.WipeData(node)
	f.StartProcesses(node)
	f.waitForMetric(node, "keelson_copy_received_bytes_total", func(byteCount float64) bool { return byteCount >= keyCount*itemCount*valueBytes })
	f.WaitUntilHealthy()
	f.storeIDs = f.ListStoreIDs()
	f.waitForFlush(node)
	f.Kill(nodes...)
	for _, path := range listManifests(t, node) {
		// The offset is in the second record, so that the first is an empty store.
		f.FlipBit(path, wal.PageSize+20)
	}
	f.startAndRequireRuns(node)
	f.waitForMetric(node, "keelson_quarantined_file_bytes", isPositive)
	f.waitForWarning("damaged")

	// The rebuilt replicas still vote: they and one other node are a quorum.
	f.StartProcesses(nodes[1])
	f.writeKey(0)
	f.StartProcesses(nodes[2])
	f.waitForRepair(node)
	f.requireKeysOn(node)
}

// fileFault damages a node that is not running.
type fileFault func(*fixture, *harness.Process)

func removeFiles(pattern string) fileFault {
	return func(f *fixture, node *harness.Process) {
		findLargestFile(f.t, node, pattern)
		for _, path := range node.ListStoreFiles(pattern) {
			testutil.RequireNoError(f.t, os.Remove(path))
		}
	}
}

func truncateFilesOfItem(f *fixture, node *harness.Process) {
	for _, position := range locateItem(node, 0) {
		testutil.RequireNoError(f.t, os.Truncate(position.path, 100))
	}
}

func (f *fixture) requireRepairs(node *harness.Process, faults ...fileFault) {
	f.t.Helper()
	for _, injectFault := range faults {
		f.stopWithItem(node, 0)
		injectFault(f, node)
		f.StartProcesses(node)
		f.detectDamage(node, 0)
		f.waitForRepair(node)
		f.requireKeysOn(node)
	}
}

func TestDamagedOrMissingFileIsRepaired(t *testing.T) {
	t.Parallel()
	groups := map[string][]fileFault{
		"both manifests": {
			func(f *fixture, node *harness.Process) {
				for _, path := range listManifests(f.t, node) {
					info, err := os.Stat(path)
					testutil.RequireNoError(f.t, err)
					testutil.RequireNoError(f.t, os.Truncate(path, info.Size()/2-1))
				}
			},
			removeFiles("MANIFEST-*"),
			func(f *fixture, node *harness.Process) {
				testutil.RequireNoError(f.t, os.RemoveAll(filepath.Dir(listManifests(f.t, node)[0])))
			},
		},
		"runs": {truncateFilesOfItem, removeFiles("*.run")},
	}
	for name, faults := range groups {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, 3, 2, false)
			f.requireRepairs(f.ListNodes()[0], faults...)
		})
	}
}

func TestLossOfOneManifestCostsNoRange(t *testing.T) {
	f := startFixture(t, 3, 2, true)
	node := f.ListNodes()[0]
	for _, injectFault := range []fileFault{
		removeFiles("MANIFEST-A"),
		func(f *fixture, node *harness.Process) {
			testutil.RequireNoError(f.t, node.Disk.FailSector(listManifests(f.t, node)[1], 0))
		},
	} {
		f.requireRepairs(node, injectFault)
		f.waitForMetric(node, "keelson_repaired_bytes_total", isZero)
		f.waitForMetric(node, "keelson_copy_received_bytes_total", isZero)
	}
}

func TestPartitionThatLostAllStoresFailsClearlyAndCanBeDiscarded(t *testing.T) {
	f := startFixture(t, 3, 1, false)
	nodes := f.ListNodes()
	for _, node := range nodes {
		f.waitForFlush(node)
	}
	f.Kill(nodes...)
	for _, node := range nodes {
		removeFiles("MANIFEST-*")(f, node)
	}
	f.StartProcesses(nodes...)
	f.WaitUntil(waitTimeout, "a read reports the loss", func() error {
		if err := f.readItem(t.Context(), 0, 0); !errors.Is(err, client.ErrDataLoss) {
			return errors.Join(errors.New("the read has another result"), err)
		}
		return nil
	})
	for _, node := range nodes {
		f.waitForMetric(node, "keelson_replicas_with_lost_ranges", isPositive)
		f.waitForMetric(node, "keelson_quarantined_file_bytes", isPositive)
	}
	var fileID string
	f.WaitUntil(waitTimeout, "the quarantined files are listed", func() error {
		words := strings.Fields(f.runCommand("quarantine", "list"))
		index := slices.IndexFunc(words, func(word string) bool {
			return strings.Contains(word, nodes[0].Name) && strings.Contains(word, "damaged-files")
		})
		if index < 0 {
			return fmt.Errorf("the list is %v", words)
		}
		fileID = words[index]
		return nil
	})
	f.WaitUntil(waitTimeout, "the operator has deleted the files of one node", func() error {
		_, deleteErr := f.RunCommand(t.Context(), "quarantine", "delete", fileID, "--yes")
		if sizeBytes, err := nodes[0].ReadMetric("keelson_quarantined_file_bytes"); err != nil || sizeBytes > 0 {
			return errors.Join(errors.New("they remain"), deleteErr, err)
		}
		return nil
	})
	f.waitForMetric(nodes[1], "keelson_quarantined_file_bytes", isPositive)
	f.runCommand("partition", "discard-lost", "0", "--yes")
	f.writeKey(0)
	f.requireItem(0, 0)
	f.WaitUntilHealthy()
}
