package rebuild

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	pollInterval, seriesInterval = 50 * time.Millisecond, 100 * time.Millisecond
	warmupDuration, tailDuration = 2 * time.Second, 5 * time.Second
	maxDuration                  = 2 * time.Hour
	// The second voter fails when the learner has copied this share.
	faultShare = 0.4
	keyCount   = 20_000
)

// measurement has its times from the start of the loads.
type measurement struct {
	writes, other *loadgen.Result
	// copyEnd is when the learner has all rows. The second voter is down from faultTime to restartTime.
	copyStart, faultTime, restartTime, copyEnd time.Duration
	// quorumTime is when the manager reports a primary again after that restart.
	quorumTime time.Duration
	// repairEnd is when every lost voter is replaced.
	repairEnd   time.Duration
	copiedBytes uint64
}

func (b *benchmark) measureRebuild(ctx context.Context) (*measurement, error) {
	var m measurement
	var workloads []loadgen.Workload
	for _, parameters := range []loadgen.Parameters{{Name: "kv-write", Table: largeTable, KeyCount: keyCount}, {Name: "kv", KeyCount: keyCount}} {
		workload, err := loadgen.NewWorkload(parameters)
		if err == nil {
			err = loadgen.Preload(ctx, workload, b.targets, loadgen.KeyPassOptions{})
		}
		if err != nil {
			return nil, err
		}
		workloads = append(workloads, workload)
	}
	var isStopped atomic.Bool
	start := time.Now().Add(warmupDuration)
	group, groupContext := errgroup.WithContext(ctx)
	runLoad := func(index int, rate float64, result **loadgen.Result) {
		group.Go(func() (err error) {
			*result, err = loadgen.Run(groupContext, workloads[index], b.targets[index*clientCount:][:clientCount], loadgen.Options{
				Rate: rate, Start: start, Warmup: warmupDuration, Duration: maxDuration, Stop: &isStopped, Interval: seriesInterval,
			})
			if err != nil {
				return err
			}
			return (*result).CheckAnswers()
		})
	}
	runLoad(0, b.writeRate, &m.writes)
	runLoad(1, b.otherRate, &m.other)
	group.Go(func() error {
		defer isStopped.Store(true)
		wait.Sleep(groupContext, time.Until(start)+b.baseline)
		err := b.injectFaults(groupContext, start, &m)
		wait.Sleep(groupContext, tailDuration)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, workload := range workloads {
		if err := loadgen.Verify(ctx, workload, b.targets, loadgen.KeyPassOptions{}); err != nil {
			return nil, err
		}
	}
	return &m, nil
}

// removeNode kills node, deletes its data, and removes it once the large partition has another primary.
func (b *benchmark) removeNode(ctx context.Context, node *devcluster.Process) error {
	node.Kill()
	_, err := b.waitForPartition(ctx, func(current *keelsonv1.DescribePartitionResponse) bool {
		return current.Primary != "" && current.Primary != node.Name
	})
	if err = errors.Join(err, os.RemoveAll(node.DataDirectory)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for {
		if _, err = b.admin.RemoveNode(ctx, &keelsonv1.RemoveNodeRequest{Node: node.Name}); err == nil {
			return nil
		}
		if !wait.Sleep(ctx, pollInterval) {
			return fmt.Errorf("remove %s: %w", node.Name, err)
		}
	}
}

// injectFaults removes or drains one voter, and kills a secondary, the copy's source, in the middle of the repair.
func (b *benchmark) injectFaults(ctx context.Context, start time.Time, m *measurement) error {
	removed := b.removed
	var err error
	if b.losesSource {
		_, err = b.admin.DrainNode(ctx, &keelsonv1.DrainNodeRequest{Node: removed.Name})
	} else {
		err = b.removeNode(ctx, removed)
	}
	if err != nil {
		return err
	}
	described, err := b.waitForPartition(ctx, func(current *keelsonv1.DescribePartitionResponse) bool {
		return current.Primary != "" && current.Primary != removed.Name
	})
	if err != nil {
		return err
	}
	interrupted := b.cluster.FindProcess(described.Replicas[slices.IndexFunc(described.Replicas, func(replica *keelsonv1.ReplicaInfo) bool {
		return replica.Node != described.Primary && replica.Node != removed.Name
	})].Node)
	m.copyStart = time.Since(start)
	isOld := func(replica *keelsonv1.ReplicaInfo) bool { return slices.Contains(b.voters, replica.Node) }
	isReplaced := func(replica *keelsonv1.ReplicaInfo) bool {
		return replica.Node == removed.Name || b.losesSource && replica.Node == interrupted.Name
	}
	var secondFault errgroup.Group
	_, err = b.waitForPartition(ctx, func(current *keelsonv1.DescribePartitionResponse) bool {
		now, isComplete := time.Since(start), isHealthy(current) && !slices.ContainsFunc(current.Replicas, isReplaced)
		for _, learner := range slices.DeleteFunc(current.Replicas, isOld) {
			if m.copyEnd != 0 {
				break
			}
			m.copiedBytes = max(m.copiedBytes, learner.CopiedBytes)
			if m.faultTime == 0 && (learner.Consistent || float64(learner.CopiedBytes) >= faultShare*float64(b.sizeMiB<<20)) {
				m.faultTime, m.restartTime = now, now+b.outage
				secondFault.Go(func() error { return b.failSecondVoter(ctx, interrupted) })
			}
			if learner.Consistent {
				m.copyEnd, m.copiedBytes = now, max(m.copiedBytes, learner.TotalBytes)
			}
		}
		isServing := current.Health < keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_PRIMARY
		if m.faultTime != 0 && now > m.restartTime && m.quorumTime == 0 && isServing {
			m.quorumTime = now
		}
		m.repairEnd = now
		return m.quorumTime != 0 && m.copyEnd != 0 && isComplete
	})
	return errors.Join(err, secondFault.Wait())
}

func (b *benchmark) failSecondVoter(ctx context.Context, voter *devcluster.Process) error {
	if b.losesSource {
		return b.removeNode(ctx, voter)
	}
	voter.Kill()
	wait.Sleep(ctx, b.outage)
	return voter.Start()
}

func isHealthy(described *keelsonv1.DescribePartitionResponse) bool {
	return described.Health == keelsonv1.PartitionHealth_PARTITION_HEALTH_HEALTHY
}

// waitForPartition ignores failed calls, which can meet a killed node.
func (b *benchmark) waitForPartition(
	ctx context.Context, isDone func(*keelsonv1.DescribePartitionResponse) bool,
) (*keelsonv1.DescribePartitionResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, maxDuration)
	defer cancel()
	for {
		described, err := b.admin.DescribePartition(ctx, &keelsonv1.DescribePartitionRequest{Table: largeTable})
		if err == nil && isDone(described) {
			return described, nil
		}
		if !wait.Sleep(ctx, pollInterval) {
			return nil, fmt.Errorf("wait for the partition: %w", ctx.Err())
		}
	}
}
