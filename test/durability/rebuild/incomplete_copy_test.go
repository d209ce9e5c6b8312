package rebuild_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// slowCopy is a partition of 24 MiB, whose copy to a fourth node takes minutes.
type slowCopy struct {
	*fixture
	store *client.Client
	// survivor is the first primary, and lost has the other voters.
	survivor, learner *harness.Process
	lost              []*harness.Process
}

func prepareSlowCopy(t *testing.T) *slowCopy {
	t.Parallel()
	f := &fixture{t: t, Cluster: harness.Start(t, harness.Options{
		Shape:        devcluster.Shape{NodeCount: 4, RackCount: 4, PartitionCount: 1},
		ManagerFlags: []string{"--balance-delay", "1h"}, NodeFlags: []string{"--copy-rate", "128KiB", "--log-retention", "1MiB"},
	})}
	s := &slowCopy{fixture: f, store: f.NewClient(), survivor: f.FindPrimary(0)}
	s.lost, s.learner = harness.Exclude(f.ListVoters(0), s.survivor), harness.Exclude(f.ListNodes(), f.ListVoters(0)...)[0]
	value := make([]byte, 256<<10)
	for index := range 96 {
		_, _ = rand.Read(value)
		_, err := s.store.Put(f.newContext(), fmt.Sprint("large-", index), "", value)
		testutil.RequireNoError(t, err)
	}
	f.writeItems(s.store, "early", 20)
	return s
}

// waitForLogs waits until each of nodes has the longest log, and returns the learner's replica.
func (s *slowCopy) waitForLogs(nodes ...*harness.Process) (learner *keelsonv1.ReplicaInfo) {
	s.WaitUntil(timeout, fmt.Sprint(nodes, " have the longest log"), func() error {
		description, err := harness.TryAdmin(s.Cluster, admin.DescribePartition, &keelsonv1.DescribePartitionRequest{})
		replicas, lastIndex := map[string]*keelsonv1.ReplicaInfo{}, uint64(1)
		for _, replica := range description.GetReplicas() {
			replicas[replica.Node], lastIndex = replica, max(lastIndex, replica.LastIndex)
		}
		learner = replicas[s.learner.Name]
		for _, node := range nodes {
			if replicas[node.Name].GetLastIndex() != lastIndex {
				return fmt.Errorf("the partition is {%v}: %w", description, err)
			}
		}
		return nil
	})
	return learner
}

func (s *slowCopy) startCopy(drained *harness.Process) {
	harness.CallAdmin(s.Cluster, admin.DrainNode, &keelsonv1.DrainNodeRequest{Node: drained.Name})
	s.waitForLogs(s.learner)
}

// recoverAfterWrites writes the items "late" while the survivor is down, and then loses the other voters.
func (s *slowCopy) recoverAfterWrites() string {
	s.writeItems(s.store, "late", 20)
	testutil.RequireValue(s.t, "whether the copy is complete", s.waitForLogs(s.learner).Consistent, false)
	s.Kill(s.lost...)
	s.StartProcesses(s.survivor)
	s.waitForStatus("two nodes are down", func(status *keelsonv1.GetStatusResponse) bool { return status.NodesDown == 2 })
	output, err := s.runRecovery(s.lost, "--yes")
	testutil.RequireNoError(s.t, err)
	s.requireItems(s.store, "early", 20)
	return output
}

func TestRecoveryKeepsWritesInLogOfIncompleteCopy(t *testing.T) {
	s := prepareSlowCopy(t)
	s.startCopy(s.lost[0])
	s.waitForLogs(s.survivor)
	s.Kill(s.survivor)
	s.recoverAfterWrites()
	s.requireItems(s.store, "late", 20)
	s.writeItems(s.store, "recovered", 20)
}

// The survivor's log reaches beyond the start of the copy's, but only with entries that a failover has replaced.
func TestRecoveryNamesIncompleteCopyThatDivergentSurvivorCannotContinue(t *testing.T) {
	s := prepareSlowCopy(t)
	s.Pause(s.lost...)
	var writers sync.WaitGroup
	for index := range 200 {
		writers.Go(func() {
			time.Sleep(time.Duration(index) * 2 * time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, _ = s.store.Put(ctx, fmt.Sprint("uncommitted-", index), "", nil)
		})
	}
	writers.Wait()
	s.Kill(append(s.lost, s.survivor)...)
	s.StartProcesses(s.lost...)
	s.writeItems(s.store, "between", 1)
	s.startCopy(s.survivor)
	if output := s.recoverAfterWrites(); !strings.Contains(output, "incomplete copy") {
		t.Fatalf("the recovery returned %q, expected a warning about %s", output, s.learner.Name)
	}
	s.writeItems(s.store, "recovered", 20)
}
