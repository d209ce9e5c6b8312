package upgrade_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

const timeout = harness.RecoveryTimeout

// fixture is a cluster that an earlier release has created.
type fixture struct {
	*harness.Cluster
	t                    *testing.T
	oldBinary, newBinary string
	// afterRestart, unless it is nil, runs after each server's restart in rollBinary.
	afterRestart func()
}

func startReleasedCluster(t *testing.T, version uint32, workerCount int) *fixture {
	f := &fixture{t: t, oldBinary: harness.GetBinaryOfVersion(t, version), newBinary: harness.GetBinary()}
	f.Cluster = harness.Start(t, harness.Options{
		Shape: devcluster.Shape{ManagerCount: 3, NodeCount: 4, WorkerCount: workerCount, PartitionCount: 4},
		Configure: func(spec *devcluster.Spec) {
			spec.Binary = f.oldBinary
			if spec.Role == devcluster.RoleWorker {
				spec.Flags = append(spec.Flags, "--table", "default")
			}
		},
	})
	return f
}

// rollBinary restarts processes one at a time with binary. Every second one crashes instead of stopping.
func (f *fixture) rollBinary(load *harness.Load, binary string, processes ...*harness.Process) {
	f.t.Helper()
	for index, process := range processes {
		if index%2 == 0 {
			f.Terminate(process)
		} else {
			f.Kill(process)
		}
		process.InstallBinary(binary)
		f.StartProcesses(process)
		f.waitForManagers()
		f.WaitUntilHealthy()
		load.WaitForProgress()
		if f.afterRestart != nil && process.Role != devcluster.RoleWorker {
			f.afterRestart()
		}
	}
}

func (f *fixture) waitForManagers() {
	f.t.Helper()
	admin := f.NewClient().GetAdmin()
	f.WaitUntil(timeout, "every manager member votes", func() error {
		response, err := admin.ListManagers(f.t.Context(), &keelsonv1.ListManagersRequest{})
		if err == nil && slices.ContainsFunc(response.Managers, func(m *keelsonv1.ManagerInfo) bool { return !m.Voter || !m.Reachable }) {
			return fmt.Errorf("the members are %v", response.Managers)
		}
		return err
	})
}

func (f *fixture) finalizeUpgrade() error {
	_, err := f.RunCommand(f.t.Context(), "cluster", "finalize-upgrade", "--yes", "--timeout", timeout.String())
	return err
}

func TestRollingUpgradeRollbackAndFinalization(t *testing.T) {
	harness.RunForEachRelease(t, testRollingUpgradeRollbackAndFinalization)
}

func testRollingUpgradeRollbackAndFinalization(t *testing.T, version uint32) {
	t.Parallel()
	f := startReleasedCluster(t, version, 3)
	workers, servers := f.ListWorkers()[:2], slices.Concat(f.ListManagers(), f.ListNodes())
	billing := startHeldBilling(f, f.ListWorkers()[2])
	load := f.StartLoad(verify.Options{Rate: 300})
	checkReleasedLoad, stored := f.startReleasedLoad(), f.createStoredData()
	f.afterRestart = stored.addStage

	f.rollBinary(load, f.newBinary, slices.Concat(servers, workers[:1])...)
	f.WaitForStatus(timeout, "the status warns of the open upgrade", func(status *keelsonv1.GetStatusResponse) bool {
		return status.ClusterVersion == version && strings.Contains(strings.Join(status.Warnings, " "), "finalize-upgrade")
	})
	billing.addWork()
	f.rollBinary(load, f.oldBinary, slices.Concat(workers[:1], f.ListNodes(), f.ListManagers())...)
	billing.addWork()

	// The other order: nodes first. One worker keeps the old release throughout.
	f.rollBinary(load, f.newBinary, slices.Concat(f.ListNodes(), f.ListManagers(), workers[:1])...)
	testutil.RequireNoError(t, f.finalizeUpgrade())
	testutil.RequireValue(t, "the cluster version", f.GetStatus().ClusterVersion, 6)
	load.WaitForProgress()
	stored.addStage()
	f.Restart(servers...)
	load.WaitForProgress()
	stored.addStage()
	stored.requireAll()
	billing.checkDelivery()
	checkReleasedLoad()
	load.Check()

	for _, process := range []*harness.Process{f.ListNodes()[0], f.ListManagers()[0]} {
		f.Kill(process)
		process.InstallBinary(f.oldBinary)
		f.StartProcesses(process)
		process.AllowExit()
		f.WaitForLogText(timeout, process, fmt.Sprint("has format version 6, and this release reads versions up to ", version))
	}
}

func TestFinalizationWaitsForRunningServersAndExcludesOthers(t *testing.T) {
	harness.RunForEachRelease(t, testFinalizationWaitsForRunningServersAndExcludesOthers)
}

func testFinalizationWaitsForRunningServersAndExcludesOthers(t *testing.T, version uint32) {
	t.Parallel()
	f := startReleasedCluster(t, version, 0)
	load := f.StartLoad(verify.Options{Rate: 300})
	straggler := f.ListNodes()[0]
	f.rollBinary(load, f.newBinary, slices.Concat(f.ListManagers(), f.ListNodes()[1:])...)
	if err := f.finalizeUpgrade(); err == nil || !strings.Contains(err.Error(), straggler.Name) {
		t.Fatalf("the finalization returned %v, expected a refusal that names %s", err, straggler)
	}

	// A paused process keeps its connections.
	f.Pause(straggler)
	f.WaitUntil(timeout, "the finalization succeeds", f.finalizeUpgrade)
	straggler.AllowExit()
	f.Resume(straggler)
	f.WaitForLogText(timeout, straggler, "install a newer release")
	load.WaitForProgress()

	f.Kill(straggler)
	straggler.InstallBinary(f.newBinary)
	f.StartProcesses(straggler)
	f.WaitUntilHealthy()
	load.WaitForProgress()
	load.Check()
}

// Release 0.4.0 gives format 1 to a directory until it joins a cluster.
func TestDirectoriesThatHaveJoinedNoClusterNeedNoMigration(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, oldBinary: harness.GetReleasedBinary(t), newBinary: harness.GetBinary()}
	f.Cluster = harness.New(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 3, NodeCount: 3, PartitionCount: 1}})
	f.replaceBinary(f.oldBinary, f.ListProcesses()...)
	f.WaitForStatus(timeout, "the status asks for a cluster", (*keelsonv1.GetStatusResponse).GetInitRequired)
	f.Kill(f.ListProcesses()...)
	f.replaceBinary(f.newBinary, f.ListProcesses()...)
	f.runCommand(f.newBinary, "cluster", "init")
	f.putItem("first")
	testutil.RequireValue(t, "the cluster version", f.GetStatus().ClusterVersion, 6)
}
