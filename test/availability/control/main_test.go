// Package control_test tests the manager members and the failure detection on real processes.
package control_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func startCluster(t *testing.T, options harness.Options) *harness.Cluster {
	t.Helper()
	t.Parallel()
	return harness.Start(t, options)
}

// waitForVoters waits until the members are exactly the given processes, all reachable voters, and returns their IDs.
func waitForVoters(cluster *harness.Cluster, expected []*harness.Process) map[*harness.Process]string {
	memberIDs := map[*harness.Process]string{}
	cluster.WaitUntil(harness.RecoveryTimeout, fmt.Sprintf("the voters are %v", expected), func() error {
		response, err := harness.TryAdmin(cluster, keelsonv1connect.AdminServiceClient.ListManagers, &keelsonv1.ListManagersRequest{})
		if err != nil {
			return err
		}
		for _, process := range expected {
			index := slices.IndexFunc(response.Managers, func(member *keelsonv1.ManagerInfo) bool {
				return member.Address == process.Address && member.Voter && member.Reachable
			})
			if index < 0 || len(response.Managers) != len(expected) {
				return fmt.Errorf("members are {%v}", response)
			}
			if _, err := process.FetchPage("/readyz"); err != nil {
				return err
			}
			memberIDs[process] = response.Managers[index].MemberId
		}
		return nil
	})
	return memberIDs
}

func waitForNewLeader(cluster *harness.Cluster, old *harness.Process) {
	cluster.WaitUntil(harness.RecoveryTimeout, "the leadership moves", func() error {
		if cluster.FindManagerLeader() == old {
			return fmt.Errorf("%s is still the leader", old)
		}
		return nil
	})
}

func waitForExit(cluster *harness.Cluster, process *harness.Process) {
	cluster.WaitUntil(harness.RecoveryTimeout, fmt.Sprintf("%s exits", process), func() error {
		if process.IsRunning() {
			return fmt.Errorf("the log ends with:\n%s", process.ReadLogTail(5))
		}
		return nil
	})
}

// requireFailover proves that the manager commits: it kills a primary and waits for writes on all partitions.
func requireFailover(cluster *harness.Cluster, load *harness.Load) {
	primary := cluster.FindPrimary(0)
	cluster.Kill(primary)
	load.WaitForProgress()
	cluster.StartProcesses(primary)
	cluster.WaitUntilHealthy()
}

// listDeaths returns the name of the node in each verdict of death that members have logged.
func listDeaths(t *testing.T, members ...*harness.Process) []string {
	var names []string
	for _, member := range members {
		for line := range bytes.Lines(member.ReadLog()) {
			if !bytes.Contains(line, []byte("node liveness changed")) {
				continue
			}
			var verdict struct {
				Node  string
				Alive bool
			}
			if testutil.RequireNoError(t, json.Unmarshal(line, &verdict)); !verdict.Alive {
				names = append(names, verdict.Node)
			}
		}
	}
	return names
}

func requireNoDeaths(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	if deaths := listDeaths(t, cluster.ListManagers()...); len(deaths) > 0 {
		t.Fatalf("healthy nodes were declared dead: %v", deaths)
	}
}
