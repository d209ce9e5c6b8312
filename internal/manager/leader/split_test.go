package leader

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/memhost"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// growTable repeats SplitTable until the default table has partitionCount partitions.
func (c *fakeCluster) growTable(partitionCount uint32) {
	c.t.Helper()
	response := &keelsonv1.SplitTableResponse{}
	for deadline := c.now + 10*time.Minute; !response.Complete; {
		if c.invokeMethod("SplitTable", &keelsonv1.SplitTableRequest{PartitionCount: partitionCount}, response); c.now > deadline {
			c.t.Fatalf("the growth has stopped at {%v}", response)
		}
	}
}

func (c *fakeCluster) listLeaves(table string) []uint32 {
	return slices.Collect(c.leader.tables.FindTable(table).Leaves.Iterate())
}

func requireRefusal(t *testing.T, response *wire.Response, code wire.Code, text string) {
	t.Helper()
	if response.Code != code || !strings.Contains(response.Message, text) {
		t.Errorf("the response is %v: %s; expected %v with %q", response.Code, response.Message, code, text)
	}
}

func TestGrowthSplitsTheShallowestLeavesAndLeavesNoParent(t *testing.T) {
	c := startCluster(t, 6, 6, 3, view.Options{BalanceDelay: time.Hour})
	c.growTable(8)
	if leaves := c.listLeaves(""); !slices.Equal(leaves, []uint32{9, 10, 11, 12, 5, 6, 7, 8}) {
		t.Fatalf("the leaves are %v", leaves)
	}
	table := c.leader.tables.FindTable("")
	for _, left := range []uint32{5, 7, 9, 11} {
		if table.FindLeaf(left).Primary == table.FindLeaf(left+1).Primary {
			t.Errorf("the partitions %d and %d have one primary", left, left+1)
		}
	}
	c.runUntilIdle()
	c.requireNoObsoleteReplicas()
	testutil.RequireValue(t, "the parents in memory", len(table.Parents)+len(c.state.Tables[id.Table(table.Info.Id)].Parents), 0)
	c.replaceLeader()
	c.runUntilIdle()
	testutil.RequireValue(t, "the partition count of the next leader", c.getStatus().PartitionCount, 8)
	testutil.RequireValue(t, "the partition count of the routing", c.state.Routing.CountPartitions(), 8)
	requireRefusal(t, c.invokeMethod("DescribePartition", &keelsonv1.DescribePartitionRequest{}, nil),
		wire.Code_CODE_FAILED_PRECONDITION, "its keys are in the partitions 9, 10, 11, 12")
}

func TestSplitThatCannotStartSaysWhyAndChangesNothing(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.killNodes(c.listVoters(0)[2])
	c.runFor(time.Second)
	requireRefusal(t, c.invokeMethod("SplitPartition", &keelsonv1.SplitPartitionRequest{}, nil), wire.Code_CODE_FAILED_PRECONDITION, "is down")
	requireRefusal(t, c.invokeMethod("SplitPartition", &keelsonv1.SplitPartitionRequest{}, nil), wire.Code_CODE_FAILED_PRECONDITION, "has 2 of 3")
	requireRefusal(t, c.invokeMethod("SplitPartition", &keelsonv1.SplitPartitionRequest{Partition: 1<<32 - 1}, nil), wire.Code_CODE_NOT_FOUND, "0 to 0")
	requireRefusal(t, c.invokeMethod("SplitTable", &keelsonv1.SplitTableRequest{PartitionCount: 1 << 21}, nil), wire.Code_CODE_INVALID_ARGUMENT, "from 1 to")
	requireRefusal(t, c.invokeMethod("SplitTable", &keelsonv1.SplitTableRequest{PartitionCount: 60_000}, nil),
		wire.Code_CODE_FAILED_PRECONDITION, "each node would have 60000 replicas")
	progress := &keelsonv1.SplitTableResponse{}
	if c.invokeMethod("SplitTable", &keelsonv1.SplitTableRequest{PartitionCount: 2}, progress); len(progress.Blockers) != 1 {
		t.Errorf("the progress is {%v}, expected one blocker", progress)
	}
	c.runFor(5 * time.Second)
	c.startNodes(c.listVoters(0)[2])
	c.runUntilIdle()
	testutil.RequireValue(t, "the partition count", c.getStatus().PartitionCount, 1)
}

func TestSplitsNeedClusterVersion5(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{ClusterVersion: id.ClusterVersion4})
	testutil.RequireValue(t, "the size threshold", c.getPartition(0).Table.Info.Settings.GetSplitBytes(), 0)
	for method, request := range map[string]proto.Message{
		"SplitPartition": &keelsonv1.SplitPartitionRequest{},
		"CreateTable":    &keelsonv1.CreateTableRequest{Name: "leaves", PartitionCount: 1, LeafIndexes: []uint32{1, 2}},
		"UpdateTable":    &keelsonv1.UpdateTableRequest{Fields: []string{"split_bytes"}, Settings: &keelsonv1.TableSettings{SplitBytes: proto.Int64(1 << 30)}},
	} {
		requireRefusal(t, c.invokeMethod(method, request, nil), wire.Code_CODE_FAILED_PRECONDITION, "finalize-upgrade")
	}
}

func TestCandidatesSplitUnlessTheyHaveAnObstacleOrAreOutdated(t *testing.T) {
	c := startCluster(t, 3, 3, 3, view.Options{BalanceDelay: time.Hour})
	testutil.RequireValue(t, "the size threshold", c.getPartition(0).Table.Info.Settings.GetSplitBytes(), 32<<30)
	for index, candidate := range []*wire.SplitCandidate{{}, {Obstacle: "one key is busy"}, {Number: 1}} {
		p, heartbeat := c.getPartition(index), c.listVoters(index)[0].heartbeat
		candidate.Partition, candidate.Number, candidate.Cause = uint64(p.ID), uint64(p.Number)-candidate.Number, "it is large"
		heartbeat.SplitCandidates = append(heartbeat.SplitCandidates, candidate)
	}
	c.runUntilIdle()
	if leaves := c.listLeaves(""); !slices.Equal(leaves, []uint32{3, 4, 1, 2}) {
		t.Errorf("the leaves are %v, expected a split of partition 0 alone", leaves)
	}
	testutil.RequireValue(t, "the warnings", strings.Join(c.getStatus().Warnings, "|"),
		"Partition default/1 is not split although it is large: one key is busy.")
}

func TestLoadMustLastFiveMinutesAcrossMovesOfThePrimary(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{BalanceDelay: time.Hour})
	for _, phase := range []struct {
		duration      time.Duration
		isBusy        bool
		expectedCount uint32
	}{{time.Minute, true, 1}, {time.Minute, false, 1}, {4 * time.Minute, true, 1}, {20 * time.Second, false, 1}, {90 * time.Second, true, 1}, {30 * time.Second, true, 2}} {
		c.invokeMethod("MovePrimary", &keelsonv1.MovePrimaryRequest{Node: c.listVoters(0)[1].heartbeat.Name}, &keelsonv1.MovePrimaryResponse{})
		if p := c.getPartition(0); phase.isBusy {
			c.listVoters(0)[0].heartbeat.SplitCandidates = []*wire.SplitCandidate{{Partition: uint64(p.ID), Number: uint64(p.Number), IsLoad: true}}
		}
		c.runFor(phase.duration)
		if count := c.getStatus().PartitionCount; count != phase.expectedCount {
			t.Fatalf("the table has %d partitions after the phase %+v", count, phase)
		}
	}
}

func TestNextLeaderRecordsCommittedSplit(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	hasDropped := c.dropResponses(wire.ResponseType_RESPONSE_TYPE_SPLIT_COMMITTED)
	c.invokeMethod("SplitPartition", &keelsonv1.SplitPartitionRequest{}, &keelsonv1.SplitPartitionResponse{})
	c.runUntil(time.Second, "the split commits", hasDropped)
	c.replaceLeader()
	c.dropsResponse = nil
	c.runUntilIdle()
	testutil.RequireValue(t, "the partition count", c.getStatus().PartitionCount, 2)
	c.requireNoObsoleteReplicas()
}

// An empty replica would vote for a log without the parent's data.
func TestLostInitialMemberOfChildIsNotCreatedEmpty(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.growTable(2)
	c.runUntilIdle()
	voters := c.listVoters(0)
	c.killNodes(voters...)
	voters[1].disk = memhost.NewDisk()
	c.replicaCommands = nil
	c.startNodes(voters...)
	c.runUntilIdle()
	for _, command := range c.replicaCommands {
		if command.Type == wire.CommandType_COMMAND_TYPE_SEAL && command.Configuration != nil && command.Configuration.Origin == nil {
			t.Fatalf("the command {%v} creates an empty child", command)
		}
	}
	c.requireWrite(0)
}

func TestTableWithGivenLeavesSurvivesRebuild(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{})
	request := &keelsonv1.CreateTableRequest{Name: "restored", PartitionCount: 2, LeafIndexes: []uint32{0, 4}}
	requireRefusal(t, c.invokeMethod("CreateTable", request, nil), wire.Code_CODE_INVALID_ARGUMENT, "do not cover each hash")
	request.LeafIndexes = []uint32{0, 4, 12, 13}
	c.invokeMethod("CreateTable", request, &keelsonv1.CreateTableResponse{})
	c.replaceLeader()
	c.runUntilIdle()
	c.rebuildManager(1)
	c.runUntilIdle()
	if leaves := c.listLeaves("restored"); !slices.Equal(leaves, request.LeafIndexes) {
		t.Fatalf("the leaves are %v, expected %v", leaves, request.LeafIndexes)
	}
	for _, p := range c.leader.tables.FindTable("restored").Partitions {
		testutil.RequireValue(t, "the acknowledgement of a write", c.writeEntry(p.ID), true)
	}
	c.requireNoObsoleteReplicas()
}

func TestNoSplitStartsAfterItsCall(t *testing.T) {
	c := startCluster(t, 3, 3, 4, view.Options{})
	progress := &keelsonv1.SplitTableResponse{}
	c.invokeMethod("SplitTable", &keelsonv1.SplitTableRequest{PartitionCount: 1024}, progress)
	c.runFor(10 * time.Second)
	// Each partition is on all nodes, so one split runs at a time.
	if count := c.getStatus().PartitionCount; count == 4 || count > progress.Table.PartitionCount+1 {
		t.Errorf("the table has %d partitions, and had %d at the end of the call", count, progress.Table.PartitionCount)
	}
}

func TestSplitEndsBesideChangesOfSettings(t *testing.T) {
	for preparation, maxUpdateDuration := range map[time.Duration]time.Duration{time.Second: 3 * time.Second, 100 * time.Second: 102 * time.Second} {
		c := startCluster(t, 3, 3, 1, view.Options{})
		startTimes := map[uint64]time.Duration{}
		c.dropsCommand = func(_ *fakeNode, command *wire.ReplicaCommand) bool {
			if command.Type != wire.CommandType_COMMAND_TYPE_PREPARE_SPLIT {
				return false
			}
			startTimes[command.Number] = cmp.Or(startTimes[command.Number], c.now)
			return c.now < startTimes[command.Number]+preparation
		}
		table := c.leader.tables.FindTable("")
		for count := 1; len(table.Partitions) == 1; count++ {
			if count > 30 {
				t.Fatalf("a split whose preparation takes %v has not ended after %d tries", preparation, len(startTimes))
			}
			for !isSplitting(table.Partitions[0]) && len(table.Partitions) == 1 {
				c.invokeMethod("SplitTable", &keelsonv1.SplitTableRequest{PartitionCount: 2}, &keelsonv1.SplitTableResponse{})
			}
			c.invokeMethod("UpdateTable", makePauseRequest(count%2 == 1), &keelsonv1.UpdateTableResponse{})
			c.runUntil(maxUpdateDuration, "the partitions have the settings", func() bool { return table.DescribeTable().PartitionsUpdating == 0 })
			c.runFor(100 * time.Millisecond)
		}
	}
}

func isSplitting(p *view.Partition) bool { return p.Task != nil && p.Task.Split != nil }
