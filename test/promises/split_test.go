package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	splitsPerRound = 3
	// maxSplitIndex bounds the depth of the splits, and so the number of partitions in a long run.
	maxSplitIndex = 60
)

// splitRecord is a split whose command has succeeded within interval.
type splitRecord struct {
	interval
	Table, Key string
	// Index is the partition that held Key before the split, and FinalIndex the one that holds it after the round.
	Index, FinalIndex uint32
	// InitialCount is the number of partitions with which the table was created.
	InitialCount uint32
}

// checkSplits requires that no fault has undone a split, and that the key is in a descendant of its partition.
func (v violations) checkSplits(recorded *roundRecord) {
	for _, split := range recorded.Splits {
		ancestor := split.FinalIndex
		for ancestor > split.Index && ancestor >= split.InitialCount {
			ancestor = (ancestor - split.InitialCount) / 2
		}
		if (split.FinalIndex == split.Index || ancestor != split.Index) && !recorded.mayBeUndone(split.interval) {
			v.addViolation(promiseSplit, &keyHistory{Key: split.Key}, "the split is %+v", *split)
		}
	}
}

// describeKeyPartition is goroutine-safe. It returns nil if the test has failed.
func (f *fixture) describeKeyPartition(table, key string) (description *keelsonv1.DescribePartitionResponse) {
	f.retryUntilSuccess("the partition of key "+key+" is described", func(context.Context) (err error) {
		description, err = harness.TryAdmin(f.Cluster, adminClient.DescribePartition, &keelsonv1.DescribePartitionRequest{Table: table, PartitionKey: key})
		return err
	})
	return description
}

// splitKeyPartition splits the partition of one of the keys that l uses most. roundEnd is nil unless faults are being injected.
func (f *fixture) splitKeyPartition(l *load, random *rand.Rand, roundEnd *atomic.Bool) {
	hotKeys := slices.DeleteFunc(slices.Clone(l.record.Keys), func(key *keyHistory) bool { return key.IsBulk })
	key := hotKeys[random.IntN(len(hotKeys))]
	split := &splitRecord{Table: key.Table, Key: key.Key, InitialCount: partitionCount}
	if key.Table == resizedTable {
		split.InitialCount = resizedPartitionCount
	}
	if split.Index = f.describeKeyPartition(key.Table, key.Key).GetPartition(); split.Index > maxSplitIndex {
		return
	}
	split.Start = readMonotonicClock()
	arguments := []string{"partition", "split", strconv.Itoa(int(split.Index)), "--table", key.Table}
	_, err := f.tryCommand(arguments...)
	repeatSplit := func(context.Context) error {
		_, err := f.tryCommand(arguments...)
		return err
	}
	// A split needs all replicas, so its timeout starts when the faults have ended.
	for err != nil && roundEnd != nil && !roundEnd.Load() && !f.t.Failed() {
		sleepRandomly(random, 500*time.Millisecond)
		err = repeatSplit(f.t.Context())
	}
	if err != nil && !f.retryUntilSuccess(fmt.Sprintf("partition %d of table %s is split", split.Index, key.Table), repeatSplit) {
		return
	}
	split.End = readMonotonicClock()
	f.Logf("split partition %d of table %s in %v", split.Index, key.Table, (split.End - split.Start).Round(time.Millisecond))
	l.record.Splits = append(l.record.Splits, split)
}

// startSplits splits partitions beside the round's faults. A split that a fault blocks is repeated until it succeeds.
func (f *fixture) startSplits(l *load) {
	random := rand.New(rand.NewPCG(f.Random.Uint64(), 0))
	l.goroutines.Go(func() {
		for index := 0; index < splitsPerRound && !l.isStopping.Load(); index++ {
			sleepRandomly(random, 4*time.Second)
			f.splitKeyPartition(l, random, &l.isStopping)
		}
	})
}

func (f *fixture) readFinalIndexes(recorded *roundRecord) {
	for _, split := range recorded.Splits {
		split.FinalIndex = f.describeKeyPartition(split.Table, split.Key).GetPartition()
	}
	if f.t.Failed() {
		recorded.Splits = nil // Their partitions were not described.
	}
}

// listKeyVoters is ListVoters for the partition that holds key in the default table. It also returns that partition's index.
func (f *fixture) listKeyVoters(key string) (voters []*harness.Process, index uint32) {
	var description *keelsonv1.DescribePartitionResponse
	f.WaitUntil(recoveryLimit, "the partition of key "+key+" has a primary", func() (err error) {
		description, err = harness.TryAdmin(f.Cluster, adminClient.DescribePartition, &keelsonv1.DescribePartitionRequest{PartitionKey: key})
		if description.GetPrimary() == "" {
			return errors.Join(err, fmt.Errorf("it is {%v}", description))
		}
		return nil
	})
	voters = []*harness.Process{f.FindProcess(description.Primary)}
	for _, replica := range description.Replicas {
		if replica.Role != "learner" && replica.Node != description.Primary {
			voters = append(voters, f.FindProcess(replica.Node))
		}
	}
	return voters, description.Partition
}

// findInitialIndex returns the partition that held key before all splits.
func findInitialIndex(layout client.Layout, key string) int {
	index := layout.FindRoute(key).Index
	for index >= layout.InitialPartitionCount {
		index = (index - layout.InitialPartitionCount) / 2
	}
	return int(index)
}

// listPartitionIndexes returns the partitions of table that are not split.
func (f *fixture) listPartitionIndexes(table string) ([]uint32, error) {
	partitionMap, err := harness.TryAdmin(f.Cluster, adminClient.GetPartitionMap, &keelsonv1.GetPartitionMapRequest{Table: table})
	indexes := partitionMap.GetIndexes()
	for len(indexes) < len(partitionMap.GetHealth()) {
		indexes = append(indexes, uint32(len(indexes)))
	}
	return indexes, err
}
