package rebuild_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

const laterItemCount = 200

// In this shape the nodes without a replica of a partition are a majority.
var sevenNodes = devcluster.Shape{ManagerCount: 1, NodeCount: 7, PartitionCount: 1}

// loseManagerAfterForcedRecovery returns a waiting rebuild. The abandoned quorum runs, and the holders of the recovered
// partition are paused.
func loseManagerAfterForcedRecovery(f *fixture) (holders, running []*harness.Process) {
	f.writeItems(f.NewClient(), "early", 1)
	abandoned := f.listHolders("default")[:2]
	f.Kill(abandoned...)
	f.WaitUntil(timeout, "the forced recovery starts", func() error {
		_, err := harness.TryAdmin(f.Cluster, admin.ForceRecover, &keelsonv1.ForceRecoverRequest{Confirm: true})
		if err != nil && f.DescribePartition(0).RecoveryCount == 0 {
			return err
		}
		return nil
	})
	holders = f.listHolders("default")
	f.writeItems(f.connectTo(holders), "later", laterItemCount)

	f.eraseProcesses(f.ListManagers()...)
	f.Pause(holders...)
	f.StartProcesses(abandoned...)
	running = harness.Exclude(f.ListNodes(), holders...)
	f.startRebuild(running)
	return holders, running
}

// requireQuarantinedReplicas requires that the abandoned replicas still exist.
func requireQuarantinedReplicas(f *fixture) {
	f.WaitUntil(timeout, "both abandoned replicas are quarantined", func() error {
		response, err := harness.TryAdmin(f.Cluster, admin.ListQuarantine, &keelsonv1.ListQuarantineRequest{})
		if err == nil && len(response.Entries) != 2 {
			return fmt.Errorf("the quarantine is {%v}", response)
		}
		return err
	})
}

func TestRebuildWaitsForHoldersOfForcedRecovery(t *testing.T) {
	f := startCluster(t, sevenNodes)
	holders, running := loseManagerAfterForcedRecovery(f)
	status := f.waitForOutcome(holders)
	f.requireUnavailable(f.connectTo(running), "later0")
	f.requireOnlyWarning(status, holders)

	f.Resume(holders...)
	f.WaitUntilHealthy()
	f.requireItems(f.NewClient(), "later", laterItemCount)
	requireQuarantinedReplicas(f)
}

func TestAbandonedQuorumDoesNotWinWhenHoldersAreNamedAsMissing(t *testing.T) {
	f := startCluster(t, sevenNodes)
	holders, running := loseManagerAfterForcedRecovery(f)
	f.continueWithout(running, holders)
	f.requireUnavailable(f.connectTo(running), "later0")
	if problem := f.DescribePartition(0).Problem; !strings.Contains(problem, "forced recovery") {
		t.Fatalf("the problem is %q, expected the forced recovery", problem)
	}

	f.Resume(holders...)
	f.WaitUntilHealthy()
	f.requireItems(f.NewClient(), "later", laterItemCount)
	requireQuarantinedReplicas(f)
}

func (f *fixture) createTable(ctx context.Context, nodes []*harness.Process, name string) error {
	_, err := f.connectTo(nodes).GetAdmin().CreateTable(ctx, &keelsonv1.CreateTableRequest{Name: name, PartitionCount: 1})
	return err
}

// createTableApart creates a table on nodes that hold nothing else, and returns them.
func createTableApart(f *fixture, name string) (holders, others []*harness.Process) {
	for _, node := range f.listHolders("default") {
		harness.CallAdmin(f.Cluster, admin.DrainNode, &keelsonv1.DrainNodeRequest{Node: node.Name, KeepReplicas: true})
	}
	f.WaitUntil(timeout, "the table is created", func() error { return f.createTable(f.newContext(), f.ListNodes(), name) })
	holders = f.listHolders(name)
	f.writeItems(f.NewClient().SelectTable(name), "item", 1)
	return holders, harness.Exclude(f.ListNodes(), holders...)
}

func TestTableOnPausedNodesKeepsItsName(t *testing.T) {
	f := startCluster(t, sevenNodes)
	holders, running := createTableApart(f, "events")
	f.eraseProcesses(f.ListManagers()...)
	f.Pause(holders...)
	f.startRebuild(running)
	status := f.waitForOutcome(holders)
	f.requireUnavailable(f.connectTo(running).SelectTable("events"), "item0")
	ctx, cancel := context.WithTimeout(t.Context(), observationPeriod)
	defer cancel()
	if err := f.createTable(ctx, running, "events"); err == nil {
		t.Fatal("a waiting rebuild created the table a second time")
	}
	f.requireOnlyWarning(status, holders)

	f.continueWithout(running, holders)
	if err := f.createTable(f.newContext(), running, "events"); !errors.Is(err, client.ErrAlreadyExists) {
		t.Fatalf("the second creation returned %v, expected %v", err, client.ErrAlreadyExists)
	}
	f.Resume(holders...)
	f.requireItems(f.NewClient().SelectTable("events"), "item", 1)
}

func TestDroppedTableIsNotRevived(t *testing.T) {
	f := startCluster(t, sevenNodes)
	holders, _ := createTableApart(f, "events")
	stale, tombstoneHolders := holders[0], holders[1:]
	f.Kill(stale)
	f.WaitUntil(timeout, "the table is dropped", func() error {
		_, err := f.connectTo(tombstoneHolders).GetAdmin().DropTable(f.newContext(), &keelsonv1.DropTableRequest{Table: "events"})
		return err
	})
	f.eraseProcesses(f.ListManagers()...)
	f.Pause(tombstoneHolders...)
	f.StartProcesses(stale)
	running := harness.Exclude(f.ListNodes(), tombstoneHolders...)
	f.startRebuild(running)
	f.continueWithout(running, tombstoneHolders)
	tables, err := f.connectTo(running).GetAdmin().ListTables(f.newContext(), &keelsonv1.ListTablesRequest{})
	testutil.RequireNoError(t, err)
	if len(tables.Tables) != 1 {
		t.Fatalf("the tables are {%v}, expected only the default one", tables)
	}
}

func TestRebuildWithoutMajorityNeedsConsent(t *testing.T) {
	f := startCluster(t, sevenNodes)
	f.writeItems(f.NewClient(), "item", 1)
	running := f.listHolders("default")
	dead := harness.Exclude(f.ListNodes(), running...)
	f.eraseProcesses(slices.Concat(f.ListManagers(), dead)...)
	f.startRebuild(running)
	f.waitForOutcome(dead)
	f.WaitUntil(timeout, "the command asks for --allow-minority", func() error {
		err := f.runRebuild(running, "--wait=false", "--timeout", "2s", "--missing", strings.Join(listNames(dead), ","))
		if err == nil {
			t.Fatal("the rebuild continued with 3 of 7 stores")
		}
		if strings.Contains(err.Error(), "--allow-minority") {
			return nil
		}
		return err
	})
	f.continueWithout(running, dead, "--allow-minority")
	f.requireItems(f.connectTo(running), "item", 1)
	// The new list no longer needs the missing stores.
	f.WaitUntil(timeout, "a table is created", func() error { return f.createTable(f.newContext(), running, "events") })
}
