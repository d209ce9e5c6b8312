package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"
)

const (
	// splitBytes is the lowest --split-bytes.
	splitBytes = mebibyte
	// maxPartitionBytes bounds the values of a partition after the splits. A partition's own threshold is up to 25% above
	// splitBytes, and compression can remove the 25% that base64 adds to a value.
	maxPartitionBytes = 2 * splitBytes
)

// splitLoad fills each initial partition to about three times splitBytes before the first fault.
var splitLoad = coldLoad{
	keyCount: 200, goroutineCount: 4, pause: 10 * time.Millisecond, isPreloaded: true, drawValueBytes: func(*rand.Rand) int { return 12 << 10 },
}

// automaticSplits describes the default table during one round.
type automaticSplits struct {
	// IndexLists has each distinct list of partitions that the manager has reported. The last one is from after the round.
	IndexLists [][]uint32
	// FinalIndexes has the partition of each cold key after the round.
	FinalIndexes map[string]uint32
}

// TestPromisesHoldDuringAutomaticSplits is the short form of the AutomaticSplits run of TestPromisesHoldUnderCombinedFaults.
func TestPromisesHoldDuringAutomaticSplits(t *testing.T) {
	t.Parallel()
	run := combinedRun{nodeCount: 3, scenariosPerRound: 4, splitsAutomatically: true}
	run.checkScenarios(t, listShortScenarios())
}

// startAutomaticSplits follows the preload, so that the splits meet the round's faults.
func (f *fixture) startAutomaticSplits(l *load) {
	f.runCommand("table", "set", "default", "--split-bytes", strconv.Itoa(splitBytes))
	l.record.AutomaticSplits = &automaticSplits{}
	l.goroutines.Go(func() {
		for ; !l.isStopping.Load(); time.Sleep(200 * time.Millisecond) {
			// The call fails without a manager.
			if indexes, err := f.listPartitionIndexes("default"); err == nil {
				l.record.AutomaticSplits.addIndexList(indexes)
			}
		}
	})
}

func (s *automaticSplits) addIndexList(indexes []uint32) {
	if len(s.IndexLists) == 0 || !slices.Equal(s.IndexLists[len(s.IndexLists)-1], indexes) {
		s.IndexLists = append(s.IndexLists, indexes)
	}
}

// finishAutomaticSplits waits until no partition is too large, and then ends the splits, so that the final reads have one layout.
func (f *fixture) finishAutomaticSplits(recorded *roundRecord) {
	splits := recorded.AutomaticSplits
	f.WaitUntil(repairTimeout, "every large partition is split", func() error {
		layout, err := f.client.GetLayout(f.t.Context())
		if err != nil {
			return err
		}
		splits.FinalIndexes = map[string]uint32{}
		for _, key := range recorded.Keys {
			if key.IsBulk {
				splits.FinalIndexes[key.Key] = layout.FindRoute(key.Key).Index
			}
		}
		found := violations{}
		if found.checkPartitionSizes(recorded); len(found) > 0 {
			return fmt.Errorf("%v", found)
		}
		return nil
	})
	f.runCommand("table", "set", "default", "--split-bytes", "0")
	f.faults.WaitUntilRecovered()
	f.WaitUntil(recoveryLimit, "the partitions are listed", func() error {
		indexes, err := f.listPartitionIndexes("default")
		if err == nil {
			splits.addIndexList(indexes)
		}
		return err
	})
}

// checkPartitionSizes counts only the values of the cold keys, which are small and spread evenly.
func (v violations) checkPartitionSizes(recorded *roundRecord) {
	byteCounts := map[uint32]int{}
	for _, key := range recorded.Keys {
		if index, isCold := recorded.AutomaticSplits.FinalIndexes[key.Key]; isCold {
			for _, stored := range key.FinalItems {
				byteCounts[index] += len(stored.Value)
			}
		}
	}
	for index, byteCount := range byteCounts {
		if byteCount > maxPartitionBytes {
			v.addViolation(promiseAutomaticSplit, &keyHistory{Key: "default"}, "partition %d has %d bytes of values, expected at most %d", index, byteCount, maxPartitionBytes)
		}
	}
}

// checkAutomaticSplits requires that each final partition is one that was listed earlier, or its descendant.
func (v violations) checkAutomaticSplits(recorded *roundRecord) {
	if recorded.AutomaticSplits == nil {
		return
	}
	v.checkPartitionSizes(recorded)
	lists := recorded.AutomaticSplits.IndexLists
	for _, earlier := range lists {
		for _, index := range lists[len(lists)-1] {
			ancestor := index
			for !slices.Contains(earlier, ancestor) && ancestor >= partitionCount {
				ancestor = (ancestor - partitionCount) / 2
			}
			if !slices.Contains(earlier, ancestor) {
				v.addViolation(promiseSplit, &keyHistory{Key: "default"}, "the final partition %d descends from none of %v", index, earlier)
			}
		}
	}
}
