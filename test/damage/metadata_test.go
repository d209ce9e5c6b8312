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
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
)

// startAndRequireTables starts node, and requires that it has deleted none of its tables when it has opened its store. No
// other node may run, so that no repair can end before the check.
func (f *fixture) startAndRequireTables(node *harness.Process) {
	f.t.Helper()
	// Tables that an interrupted flush or compaction has left are no data.
	var required []string
	for key := range targetKeyCount {
		if offsets := locateItem(node, key); len(offsets) > 0 {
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
	// A compaction can move an item between the listing and the reads, so one attempt is not enough.
	f.WaitUntil(waitTimeout, "the tables of "+node.Name+" still hold their items", func() error {
		missing := slices.Clone(required)
		for _, path := range node.ListDataFiles("*.sst") {
			content, _ := os.ReadFile(path)
			missing = slices.DeleteFunc(missing, func(pattern string) bool { return bytes.Contains(content, []byte(pattern)) })
		}
		if len(missing) > 0 {
			return errors.New("tables were deleted")
		}
		return nil
	})
}

func findCurrentManifest(t *testing.T, node *harness.Process) (path string, size int64) {
	t.Helper()
	markers := listStoreFiles(node, "marker.manifest.*")
	return findLargestFile(t, node, strings.TrimPrefix(filepath.Ext(markers[len(markers)-1]), "."))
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
	path, _ := findCurrentManifest(t, node)
	// The offset is in the second record, so that the first is an empty store.
	f.FlipBit(path, 60)
	f.startAndRequireTables(node)
	f.waitForMetric(node, "keelson_quarantined_file_bytes", isPositive)
	f.waitForWarning("damaged")

	// The rebuilt replicas still vote: they and one other node are a quorum.
	f.StartProcesses(nodes[1])
	f.writeKey(0)
	f.StartProcesses(nodes[2])
	f.waitForRepair(node)
	f.requireKeysOn(node)
}

func TestDamagedOrMissingFileIsRepaired(t *testing.T) {
	t.Parallel()
	removeFiles := func(pattern string) func(*fixture, *harness.Process) {
		return func(f *fixture, node *harness.Process) {
			for _, path := range listStoreFiles(node, pattern) {
				testutil.RequireNoError(f.t, os.Remove(path))
			}
		}
	}
	groups := map[string][]func(*fixture, *harness.Process){
		"MANIFEST": {
			func(f *fixture, node *harness.Process) {
				path, size := findCurrentManifest(f.t, node)
				testutil.RequireNoError(f.t, os.Truncate(path, size/2))
			},
			removeFiles("MANIFEST-*"),
		},
		"markers and OPTIONS": {
			removeFiles("marker.*"),
			func(f *fixture, node *harness.Process) {
				path, _ := findLargestFile(f.t, node, "OPTIONS-*")
				testutil.RequireNoError(f.t, os.WriteFile(path, []byte("[Options]\n  comparer=damaged\n"), 0o600))
			},
		},
		"tables": {
			func(f *fixture, node *harness.Process) {
				for path := range locateItem(node, 0) {
					testutil.RequireNoError(f.t, os.Truncate(path, 100))
				}
			},
			removeFiles("*.sst"),
		},
	}
	for name, faults := range groups {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, 3, 2, false)
			node := f.ListNodes()[0]
			for _, injectFault := range faults {
				f.stopWithItem(node, 0)
				injectFault(f, node)
				f.StartProcesses(node)
				f.detectDamage(node, 0)
				f.waitForRepair(node)
				f.requireKeysOn(node)
			}
		})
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
		path, _ := findCurrentManifest(t, node)
		testutil.RequireNoError(t, os.Remove(path))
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
