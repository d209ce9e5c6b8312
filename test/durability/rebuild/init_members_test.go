package rebuild_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestInitIsRefusedIfMembersListOnlyThemselves(t *testing.T) {
	f := startCluster(t, devcluster.Shape{NodeCount: 3, PartitionCount: 1})
	members := f.ListManagers()
	flagIndex := slices.Index(members[0].Argv, "--managers") + 1
	allAddresses := members[0].Argv[flagIndex]
	f.eraseProcesses(f.ListProcesses()...)
	for _, member := range members {
		member.Argv[flagIndex] = member.Address
	}
	f.StartProcesses(f.ListProcesses()...)
	f.waitForStatus("the members answer", (*keelsonv1.GetStatusResponse).GetInitRequired)
	_, err := f.RunCommand(f.newContext(), "cluster", "init", "--timeout", timeout.String())
	if err == nil || !strings.Contains(err.Error(), "start every member with the addresses of all members") {
		t.Fatalf("cluster init returned %v, expected a refusal that names the cause", err)
	}

	f.Kill(members...)
	for _, member := range members {
		member.Argv[flagIndex] = allAddresses
	}
	f.StartProcesses(members...)
	f.waitForStatus("no member has created a cluster", (*keelsonv1.GetStatusResponse).GetInitRequired)
	_, err = f.RunCommand(f.newContext(), "cluster", "init", "--timeout", timeout.String())
	testutil.RequireNoError(t, err)
	f.WaitUntilHealthy()
}
