package heal

import (
	"reflect"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func eraseManagers(cluster *harness.Cluster) {
	cluster.Kill(cluster.ListManagers()...)
	for _, member := range cluster.ListManagers() {
		cluster.WipeData(member)
	}
}

// rebuildManager starts the erased members, and waits until the new generation serves expectedCount partitions.
func rebuildManager(t *testing.T, cluster *harness.Cluster, expectedCount uint32, flags ...string) {
	cluster.StartProcesses(cluster.ListManagers()...)
	cluster.WaitForStatus(harness.RecoveryTimeout, "the status asks for a rebuild", (*keelsonv1.GetStatusResponse).GetRebuildRequired)
	start := time.Now()
	if output, err := cluster.RunCommand(t.Context(), append([]string{"manager", "rebuild", "--yes"}, flags...)...); err != nil {
		t.Fatalf("%v; output: %s", err, output)
	}
	cluster.WaitForStatus(harness.RecoveryTimeout, "every partition is recovered", func(s *keelsonv1.GetStatusResponse) bool {
		return s.PartitionCount == expectedCount && s.PartitionsWithoutPrimary == 0 && len(s.Warnings) == 0
	})
	cluster.Logf("the rebuild of %d partitions took %v", expectedCount, time.Since(start).Round(time.Millisecond))
}

func TestManagerRebuildCompletesInterruptedReconfiguration(t *testing.T) {
	runAtEachStep(t, func(t *testing.T, s *swap, _ step) {
		eraseManagers(s.cluster)
		s.breakpoints.releaseBreakpoint()
		rebuildManager(t, s.cluster, 1)
		s.requireRecovery()
	})
}

// The pause outlasts the time after which a member counts as unreachable, and one attempt of the command.
func TestManagerRebuildWaitsForPausedMember(t *testing.T) {
	const pauseDuration = 4 * time.Second
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 1}})
	eraseManagers(cluster)
	cluster.StartProcesses(cluster.ListManagers()...)
	cluster.WaitForStatus(harness.RecoveryTimeout, "the status asks for a rebuild", (*keelsonv1.GetStatusResponse).GetRebuildRequired)
	paused, result := cluster.ListManagers()[0], make(chan error, 1)
	cluster.Pause(paused)
	time.Sleep(pauseDuration / 2)
	go func() {
		_, err := cluster.RunCommand(t.Context(), "manager", "rebuild", "--yes", "--timeout", harness.RecoveryTimeout.String())
		result <- err
	}()
	time.Sleep(pauseDuration)
	cluster.Resume(paused)
	if err := <-result; err != nil {
		t.Fatal(err)
	}
	cluster.WaitUntilHealthy()
}

func TestManagerRebuildRecoversEveryTable(t *testing.T) {
	t.Parallel()
	breakpoints := newBreakpoints(t)
	partitionCount := selectSize(48, 1000)
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{NodeCount: 6, RackCount: 6, PartitionCount: partitionCount}, Configure: breakpoints.configureSpec,
	})
	for _, name := range []string{"resized", "dropped"} {
		harness.CreateTable(cluster, &keelsonv1.CreateTableRequest{Name: name, PartitionCount: 4})
	}
	harness.CallAdmin(cluster, admin.SetReplicas, &keelsonv1.SetReplicasRequest{Table: "resized", ReplicaCount: 5})
	harness.DropTable(cluster, &keelsonv1.DropTableRequest{Table: "dropped"})
	waitUntilIdle(cluster)
	waitUntilNoObsoleteReplicas(cluster)
	tables := listTables(cluster)
	loads := []*harness.Load{cluster.StartLoad(verify.Options{KeyCount: 96}), cluster.StartTableLoad("resized", verify.Options{Rate: 200})}

	// The drain moves the node's primaries and replicas, so many reconfigurations are at different steps.
	drained := cluster.ListNodes()[0]
	breakpoints.setBreakpoint(catchUpStep.message)
	startDrain(cluster, drained)
	breakpoints.waitForHit(cluster)
	eraseManagers(cluster)
	breakpoints.releaseBreakpoint()
	rebuildManager(t, cluster, uint32(partitionCount+4))
	for _, load := range loads {
		load.WaitForProgress()
	}
	drainNode(cluster, drained)
	waitUntilIdle(cluster)
	waitUntilNoObsoleteReplicas(cluster)
	for index, table := range listTables(cluster) {
		if index >= len(tables) || table.String() != tables[index].String() {
			t.Fatalf("the rebuild recovered the table {%v}, expected the tables %v", table, tables)
		}
	}

	// A second rebuild, of an idle cluster, must find exactly the same members.
	cluster.Kill(drained)
	before := listVoters(cluster, tables[1])
	eraseManagers(cluster)
	rebuildManager(t, cluster, uint32(partitionCount+4), "--missing", drained.Name)
	if after := listVoters(cluster, tables[1]); !reflect.DeepEqual(after, before) {
		t.Fatalf("the voters changed from %v to %v", before, after)
	}
	for _, load := range loads {
		load.WaitForProgress()
		load.Check()
	}
}
