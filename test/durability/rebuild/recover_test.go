package rebuild_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func (f *fixture) runRecovery(lost []*harness.Process, flags ...string) (string, error) {
	arguments := []string{"cluster", "recover", "--timeout", timeout.String(), "--lost", strings.Join(listNames(lost), ",")}
	return f.RunCommand(f.newContext(), append(arguments, flags...)...)
}

// loseTwoNodes writes the items "kept" while the first node is needed for every quorum.
func (f *fixture) loseTwoNodes() (lost []*harness.Process) {
	nodes := f.ListNodes()
	f.Kill(nodes[2])
	f.writeItems(f.NewClient(), "kept", 100)
	f.Kill(nodes[1])
	return nodes[1:]
}

func (f *fixture) requireRecovery(lost []*harness.Process) {
	for _, expected := range []string{"Recovered 16 partitions", "Recovered 0 partitions"} {
		output, err := f.runRecovery(lost, "--yes")
		if err != nil || !strings.Contains(output, expected) {
			f.t.Fatalf("the recovery returned %v and %q, expected %q", err, output, expected)
		}
	}
	f.requireItems(f.NewClient(), "kept", 100)
	f.writeItems(f.NewClient(), "later", 100)
	f.AddProcesses(devcluster.RoleNode, 2)
	f.waitForStatus("the partitions are redundant again", func(status *keelsonv1.GetStatusResponse) bool {
		return status.NodeCount == 3 && status.NodesDown+status.PartitionsUnderReplicated+status.PartitionsWithoutPrimary == 0
	})
}

func TestOneCommandRecoversFromTwoLostNodes(t *testing.T) {
	f := startCluster(t, devcluster.Shape{NodeCount: 3, PartitionCount: 16})
	lost := f.loseTwoNodes()
	f.waitForStatus("both nodes are down", func(status *keelsonv1.GetStatusResponse) bool { return status.NodesDown == 2 })
	if _, err := f.runRecovery(lost[:1], "--yes"); err == nil || !strings.Contains(err.Error(), "which is not in --lost") {
		t.Fatalf("the recovery without one of the nodes returned %v, expected a refusal", err)
	}
	output, err := f.runRecovery(lost, "--dry-run")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, strings.Count(output, "default/"), 16)
	testutil.RequireEqual(t, f.DescribePartition(0).RecoveryCount, 0)
	f.requireRecovery(lost)
}

func TestRecoveryWaitsForSurvivorThatStarts(t *testing.T) {
	f := startCluster(t, devcluster.Shape{NodeCount: 5, PartitionCount: 4, ReplicaCount: 5})
	late, lost := f.ListNodes()[1], f.ListNodes()[2:]
	f.Kill(f.ListNodes()[1:]...)
	f.waitForStatus("four nodes are down", func(status *keelsonv1.GetStatusResponse) bool { return status.NodesDown == 4 })
	result := make(chan error, 1)
	go func() {
		_, err := f.runRecovery(lost, "--dry-run")
		result <- err
	}()
	time.Sleep(time.Second)
	f.StartProcesses(late)
	testutil.RequireNoError(t, <-result)
}

func TestOneCommandRecoversFromTwoLostMachines(t *testing.T) {
	f := startCluster(t, devcluster.Shape{NodeCount: 3, PartitionCount: 16})
	lost := f.loseTwoNodes()
	f.eraseProcesses(f.ListManagers()...)
	member := f.ListManagers()[0]
	member.Argv[slices.Index(member.Argv, "--managers")+1] = member.Address
	f.StartProcesses(member)
	f.waitForStatus("the status asks for a rebuild", (*keelsonv1.GetStatusResponse).GetRebuildRequired)
	output, err := f.runRecovery(lost, "--dry-run")
	if err != nil || !strings.Contains(output, "rebuilds the manager") || !f.GetStatus().RebuildRequired {
		t.Fatalf("the dry run returned %v and %q, and the status is {%v}", err, output, f.GetStatus())
	}
	f.requireRecovery(lost)
}

// startWithReplacedVoter returns a stopped node whose obsolete replica has the item "kept".
func startWithReplacedVoter(t *testing.T) (*fixture, *harness.Process) {
	t.Parallel()
	f := &fixture{t: t, Cluster: harness.Start(t, harness.Options{
		Shape:        devcluster.Shape{NodeCount: 5, RackCount: 5, PartitionCount: 1},
		ManagerFlags: []string{"--balance-delay", "1h", "--replace-delay", "2s"},
	})}
	f.writeItems(f.NewClient(), "kept", 1)
	replaced := f.ListVoters(0)[2]
	f.Kill(replaced)
	f.waitForStatus("the voter is replaced", func(status *keelsonv1.GetStatusResponse) bool {
		return status.PartitionsUnderReplicated == 0 && !slices.Contains(f.ListVoters(0), replaced)
	})
	return f, replaced
}

func TestClusterRecoveryNamesObsoleteReplica(t *testing.T) {
	f, replaced := startWithReplacedVoter(t)
	lost := f.ListVoters(0)
	f.Kill(lost...)
	f.waitForStatus("all voters are down", func(status *keelsonv1.GetStatusResponse) bool { return status.NodesDown == 4 })
	f.StartProcesses(replaced)
	f.WaitUntil(harness.RecoveryTimeout, "the refusal names the replaced voter", func() error {
		if _, err := f.runRecovery(lost, "--dry-run"); err == nil || !strings.Contains(err.Error(), replaced.Name) {
			return errors.Join(errors.New("no refusal names "+replaced.Name), err)
		}
		return nil
	})
	for _, flags := range [][]string{{"--dry-run"}, {"--dry-run", "--json"}, {"--yes"}} {
		output, err := f.runRecovery(lost, append(flags, "--allow-empty")...)
		if err != nil || !strings.Contains(output, replaced.Name) {
			t.Fatalf("the recovery with %v returned %v and %q, expected the name %q", flags, err, output, replaced.Name)
		}
	}
}
