package damage_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

// No replica of the single partition is entirely intact, so the repair of each needs the intact ranges of the others.
func TestBitFlipOnEveryNodeCostsOnlyItsRange(t *testing.T) {
	t.Parallel()
	for _, partitionCount := range []int{1, 8} {
		t.Run(fmt.Sprint(partitionCount, " partitions"), func(t *testing.T) {
			f := startFixture(t, 3, partitionCount, false)
			nodes := f.ListNodes()
			for _, node := range nodes {
				f.waitForFlush(node)
			}
			f.Kill(nodes...)
			for key, node := range nodes {
				f.flipBitInItem(node, key)
			}
			f.StartProcesses(nodes...)
			load := f.StartLoad(verify.Options{})
			for key, node := range nodes {
				f.detectDamage(node, key)
			}
			for _, node := range nodes {
				f.waitForRepair(node)
				f.waitForMetric(node, "keelson_repaired_bytes_total", func(byteCount float64) bool { return byteCount > 0 && byteCount <= itemCount*valueBytes })
				f.requireKeysOn(node)
				if startCount := bytes.Count(node.ReadLog(), []byte("node started")); startCount != 2 {
					t.Errorf("%s has started %d times, expected 2", node, startCount)
				}
			}
			load.Check()
		})
	}
}

func TestBitFlipInSourceOfCopyReachesNoLearner(t *testing.T) {
	f := startFixture(t, 4, 1, false)
	voters := f.ListVoters(0)
	for _, node := range voters {
		f.waitForFlush(node)
	}
	// Whichever voter is the source has a damaged range.
	f.Kill(voters...)
	for key, node := range voters {
		f.flipBitInItem(node, key)
	}
	f.StartProcesses(voters...)
	harness.CallAdmin(f.Cluster, keelsonv1connect.AdminServiceClient.SetReplicas, &keelsonv1.SetReplicasRequest{ReplicaCount: 4})
	f.WaitUntil(waitTimeout, "the learner is a voter", func() error {
		f.requireSameStores()
		if voterCount := len(f.ListVoters(0)); voterCount != 4 {
			return fmt.Errorf("the partition has %d voters", voterCount)
		}
		return nil
	})
	f.requireKeysOn(harness.Exclude(f.ListNodes(), voters...)[0])
	f.requireSameStores()
}

func TestUnreadableSectorIsRepairedWithoutRestart(t *testing.T) {
	f := startFixture(t, 3, 2, true)
	const key = 0
	node := f.ListNodes()[0]
	for _, position := range f.stopWithItem(node, key) {
		testutil.RequireNoError(t, node.Disk.FailSector(position.path, position.offset))
	}
	f.StartProcesses(node)
	f.detectDamage(node, key)
	f.waitForRepair(node)
	f.requireKeysOn(node)
}

func TestRangeThatIsDamagedEverywhereFailsAloneAndCanBeDiscarded(t *testing.T) {
	f := startFixture(t, 3, 1, false)
	const key = 0
	nodes := f.ListNodes()
	for _, node := range nodes {
		f.waitForFlush(node)
	}
	f.Kill(nodes...)
	for _, node := range nodes {
		f.flipBitInItem(node, key)
	}
	f.StartProcesses(nodes...)
	f.WaitUntil(waitTimeout, "a read reports the loss", func() error {
		err := f.readItem(t.Context(), key, damagedItem)
		f.requireSameStores()
		if !errors.Is(err, client.ErrDataLoss) || !strings.Contains(err.Error(), "discard-lost") {
			return errors.Join(errors.New("the read has another result"), err)
		}
		return nil
	})
	f.WaitUntil(waitTimeout, "a write reports the loss", func() error {
		_, err := f.store.Put(t.Context(), formatKey(key), fmt.Sprint(damagedItem), []byte("refused"))
		if err == nil {
			t.Fatal("a write to the lost range succeeded")
		}
		if !errors.Is(err, client.ErrDataLoss) {
			return err
		}
		return nil
	})
	f.requireKeys(key)
	f.writeKey(key + 1)
	f.waitForWarning("damaged on every replica")

	// The state survives a restart, and a silent replica might have the range.
	f.Kill(nodes[0])
	if output, err := f.RunCommand(t.Context(), "partition", "discard-lost", "0", "--yes"); err == nil && !strings.Contains(output, "No key range") {
		t.Fatalf("the discard succeeded while a replica was down: %s", output)
	}
	f.StartProcesses(nodes[0])
	for _, node := range nodes {
		f.waitForMetric(node, "keelson_replicas_with_lost_ranges", isPositive)
		f.waitForMetric(node, "keelson_quarantined_file_bytes", isPositive)
	}
	if output := f.runCommand("partition", "describe", "0"); !strings.Contains(output, "damaged") {
		t.Errorf("the description does not show the damage: %s", output)
	}
	f.runCommand("partition", "discard-lost", "0", "--yes")
	for _, node := range nodes {
		f.waitForMetric(node, "keelson_quarantined_file_bytes", isZero)
	}
	f.WaitUntilHealthy()
	f.WaitUntil(waitTimeout, "the discarded item is absent", func() error {
		item, err := f.store.Get(t.Context(), formatKey(key), fmt.Sprint(damagedItem))
		if err == nil && item.Version != 0 {
			t.Fatalf("the discarded item has version %d", item.Version)
		}
		return err
	})
	f.requireItem(key, damagedItem-1)
	f.requireItem(key, damagedItem+1)
	f.writeKey(key)
	for _, node := range nodes {
		f.requireKeysOn(node)
	}
}

// Bits flip at random offsets of the running nodes' files, one node at a time, so that any kind of block is hit, and a
// read, a merge, a repair or a start finds it.
func TestRepeatedBitFlipsUnderLoad(t *testing.T) {
	f := startFixture(t, 3, 4, false)
	load := f.StartLoad(verify.Options{})
	node := f.ListNodes()[0]
	for round := range 4 {
		f.waitForFlush(node)
		f.Pause(node)
		for _, path := range node.ListRowFiles() {
			flipRandomBit(f, path, round%2 == 0)
		}
		f.Resume(node)
		if round >= 2 {
			f.Restart(node)
		}
		f.requireKeysOn(node)
		load.WaitForProgress()
	}
	f.requireSameStores()
	f.waitForMetric(node, "keelson_replicas_damaged", isZero)
	f.WaitUntilHealthy()
	load.Check()
}

// flipRandomBit prefers the last bytes of a file's content, which are an index and a filter, if isNearEnd is set.
func flipRandomBit(f *fixture, path string, isNearEnd bool) {
	const metadataBytes = 256
	// A pause takes effect after a delay, in which a merge can delete the file.
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	testutil.RequireNoError(f.t, err)
	// A file is padded to whole pages.
	if content = bytes.TrimRight(content, "\x00"); len(content) <= metadataBytes {
		return
	}
	offset := f.Random.IntN(len(content))
	if isNearEnd {
		offset = len(content) - 1 - offset%metadataBytes
	}
	f.Logf("flip a bit at offset %d of the %d bytes of %s", offset, len(content), path)
	_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
	testutil.RequireNoError(f.t, err)
}
