package heal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

// convergenceTimeout bounds the copies of a test, on a loaded machine.
const convergenceTimeout = 2 * time.Minute

type admin = keelsonv1connect.AdminServiceClient

func listNodes(cluster *harness.Cluster) []*keelsonv1.NodeInfo {
	return harness.CallAdmin(cluster, admin.ListNodes, &keelsonv1.ListNodesRequest{}).Nodes
}

func startDrain(cluster *harness.Cluster, node *harness.Process) *keelsonv1.DrainNodeResponse {
	return harness.CallAdmin(cluster, admin.DrainNode, &keelsonv1.DrainNodeRequest{Node: node.Name})
}

func drainNode(cluster *harness.Cluster, node *harness.Process) {
	cluster.WaitUntil(convergenceTimeout, node.Name+" is drained", func() error {
		if progress := startDrain(cluster, node); !progress.Complete {
			return fmt.Errorf("progress is {%v}", progress)
		}
		return nil
	})
}

// waitUntilIdle waits until every partition is healthy and nothing is being copied or reconfigured.
func waitUntilIdle(cluster *harness.Cluster) *keelsonv1.GetStatusResponse {
	return cluster.WaitForStatus(convergenceTimeout, "the cluster is idle", func(s *keelsonv1.GetStatusResponse) bool {
		return s.PartitionCount > 0 &&
			s.PartitionsWithoutPrimary+s.PartitionsUnderReplicated+s.ReconfigurationsActive+s.CopiesActive+s.CopiesQueued == 0
	})
}

// waitUntilNoObsoleteReplicas waits until every running node stores exactly the replicas that the manager lists for it.
func waitUntilNoObsoleteReplicas(cluster *harness.Cluster) {
	cluster.WaitUntil(convergenceTimeout, "the nodes have deleted their surplus replicas", func() error {
		for _, info := range listNodes(cluster) {
			if node := cluster.FindProcess(info.Name); node != nil && node.IsRunning() {
				if count, err := node.ReadMetric("keelson_replicas"); err != nil || count != float64(info.ReplicaCount) {
					return fmt.Errorf("%s stores %v replicas, expected %d (error: %w)", info.Name, count, info.ReplicaCount, err)
				}
			}
		}
		return nil
	})
}

// listVoters returns the sorted "node/replica ID" of the voters of each partition of a table.
func listVoters(cluster *harness.Cluster, table *keelsonv1.TableInfo) [][]string {
	voters := make([][]string, table.PartitionCount)
	for index := range voters {
		request := &keelsonv1.DescribePartitionRequest{Table: table.Name, Partition: uint32(index)}
		for _, replica := range harness.CallAdmin(cluster, admin.DescribePartition, request).Replicas {
			if replica.Role != "learner" {
				voters[index] = append(voters[index], replica.Node+"/"+replica.ReplicaId)
			}
		}
		slices.Sort(voters[index])
	}
	return voters
}

func listTables(cluster *harness.Cluster) []*keelsonv1.TableInfo {
	return harness.CallAdmin(cluster, admin.ListTables, &keelsonv1.ListTablesRequest{}).Tables
}

// requireNoAcknowledgement fails the test if an operation that starts from now on succeeds within a second.
func requireNoAcknowledgement(t *testing.T, load *harness.Load) {
	t.Helper()
	since := load.GetTime()
	time.Sleep(time.Second)
	if summary := verify.Summarize(load.ListOperations(since)); summary.ResultCount > 0 {
		t.Fatalf("the partition served without a quorum: %v", summary)
	}
}

func movePrimary(cluster *harness.Cluster, node *harness.Process) {
	harness.CallAdmin(cluster, admin.MovePrimary, &keelsonv1.MovePrimaryRequest{Node: node.Name})
}
