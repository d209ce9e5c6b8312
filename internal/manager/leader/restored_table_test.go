package leader

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const originalTableID = 7

func makeRestoredTable(name string, previousEpoch, epoch uint32) *wire.RestoredTable {
	origin := &keelsonv1.TableOrigin{
		BackupId: "0000000007-0000000001", OriginalTableId: originalTableID, VersionEpoch: epoch, OriginalTableName: strings.Repeat("n", 64),
	}
	return &wire.RestoredTable{PreviousVersionEpoch: previousEpoch, EpochCount: 192, Creation: &keelsonv1.CreateTableRequest{
		Name: name, PartitionCount: 1, Settings: &keelsonv1.TableSettings{Origin: origin, Restoring: true, WorkflowsPaused: true},
	}}
}

func TestRestoredTableGetsLeavesOfItsShape(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	restore := makeRestoredTable("restored", 0, 192)
	for _, shape := range [][]byte{{0b10}, bytes.Repeat([]byte{0xff}, 256<<10)} {
		restore.Shape = shape
		testutil.RequireValue(t, "the code", c.invokeMethod("CreateRestoredTable", restore, nil).Code, wire.Code_CODE_INVALID_ARGUMENT)
	}
	restore.Shape = []byte{0b101}
	c.invokeMethod("CreateRestoredTable", restore, &keelsonv1.CreateTableResponse{})
	if leaves, expected := c.listLeaves("restored"), []uint32{1, 5, 6}; !slices.Equal(leaves, expected) {
		t.Fatalf("the leaves are %v, expected %v", leaves, expected)
	}
}

func TestTableWithLargestSettingsIsPausedSubscribedAndRestored(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	request := &keelsonv1.CreateTableRequest{Name: "orders", PartitionCount: 1, Settings: &keelsonv1.TableSettings{}}
	for length := 1024; c.leader.tables.FindTable("orders") == nil; length-- {
		request.Settings.BusinessKeyScope = strings.Repeat("s", length)
		c.invokeMethod("CreateTable", request, nil)
	}
	restore := makeRestoredTable("restored", 0, 192)
	proto.Merge(restore.Creation.Settings, c.leader.tables.FindTable("orders").Info.Settings)
	c.invokeMethod("CreateRestoredTable", restore, &keelsonv1.CreateTableResponse{})
	update := makePauseRequest(true)
	update.Table, update.AddSubscription = "orders", "consumer"
	c.invokeMethod("UpdateTable", update, &keelsonv1.UpdateTableResponse{})

	restore = makeRestoredTable("oversized", 192, 384)
	restore.Creation.Settings.Origin.BackupId = strings.Repeat("b", 1024)
	requireRefusal(t, c.invokeMethod("CreateRestoredTable", restore, nil), wire.Code_CODE_INVALID_ARGUMENT, "settings.origin has")
}

func TestLatestRestoreOutlastsDropAndRebuild(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	requireEpoch := func(expected uint32) {
		t.Helper()
		c.runUntilIdle()
		latest := &wire.LatestRestore{}
		c.invokeMethod("GetLatestRestore", &wire.LatestRestore{OriginalTableId: originalTableID}, latest)
		testutil.RequireValue(t, "the version epoch", latest.VersionEpoch, expected)
	}
	requireEpoch(0)
	c.invokeMethod("CreateRestoredTable", makeRestoredTable("first", 0, 192), &keelsonv1.CreateTableResponse{})
	requireRefusal(t, c.invokeMethod("CreateRestoredTable", makeRestoredTable("second", 0, 192), nil),
		wire.Code_CODE_FAILED_PRECONDITION, "another restore")
	c.invokeMethod("CreateRestoredTable", makeRestoredTable("second", 192, 384), &keelsonv1.CreateTableResponse{})
	requireEpoch(384)
	c.invokeMethod("DropTable", &keelsonv1.DropTableRequest{Table: "second"}, &keelsonv1.DropTableResponse{})
	c.replaceLeader()
	requireEpoch(384)
	c.rebuildManager(1)
	requireEpoch(384)
}

func TestConcurrentRestoresKeepDisjointClaimsInAnyOrder(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	requireRestore := func(name string, previousEpoch, epoch uint32, expectedLatest uint32) {
		t.Helper()
		restore, latest := makeRestoredTable(name, previousEpoch, epoch), &wire.LatestRestore{}
		restore.Creation.Settings.Origin.ReusesVersions = epoch <= previousEpoch
		c.invokeMethod("CreateRestoredTable", restore, &keelsonv1.CreateTableResponse{})
		c.runUntilIdle()
		c.invokeMethod("GetLatestRestore", &wire.LatestRestore{OriginalTableId: originalTableID}, latest)
		testutil.RequireValue(t, "the latest epoch after "+name, latest.VersionEpoch, expectedLatest)
	}
	requireConflict := func(previousEpoch, epoch uint32) {
		t.Helper()
		requireRefusal(t, c.invokeMethod("CreateRestoredTable", makeRestoredTable("refused", previousEpoch, epoch), nil),
			wire.Code_CODE_FAILED_PRECONDITION, "another restore")
	}
	requireRestore("middle", 0, 384, 384)
	requireRestore("highest", 0, 768, 768)
	requireRestore("lowest", 0, 192, 768)
	c.invokeMethod("DropTable", &keelsonv1.DropTableRequest{Table: "middle"}, &keelsonv1.DropTableResponse{})
	for _, epoch := range []uint32{192, 384, 512, 640, 896} {
		requireConflict(0, epoch)
	}
	c.replaceLeader()
	c.runUntilIdle()
	requireRestore("later", 768, 960, 960)
	requireConflict(0, 384)
	requireRestore("reusing", 960, 576, 576)
	requireConflict(960, 384)
}

// The next restore under its name would continue the table of a delayed creation.
func TestDelayedRestoreBelowDroppedOneIsRefused(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.invokeMethod("CreateRestoredTable", makeRestoredTable("copy", 0, 384), &keelsonv1.CreateTableResponse{})
	c.runUntilIdle()
	c.invokeMethod("DropTable", &keelsonv1.DropTableRequest{Table: "copy"}, &keelsonv1.DropTableResponse{})
	c.runUntilIdle()
	requireRefusal(t, c.invokeMethod("CreateRestoredTable", makeRestoredTable("copy", 0, 192), nil), wire.Code_CODE_FAILED_PRECONDITION, "another restore")
}

func TestDelayedRestoreBelowCompleteOneIsRefused(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	c.invokeMethod("CreateRestoredTable", makeRestoredTable("other", 0, 384), &keelsonv1.CreateTableResponse{})
	c.runUntilIdle()
	c.invokeMethod("FinishRestore", c.leader.tables.FindTable("other").Info, &keelsonv1.UpdateTableResponse{})
	c.runUntilIdle()
	requireRefusal(t, c.invokeMethod("CreateRestoredTable", makeRestoredTable("copy", 0, 192), nil), wire.Code_CODE_FAILED_PRECONDITION, "another restore")
}

// A manager of release 0.4.0 has stored the original's setting as an unknown field.
func TestTableWithSettingOfLaterVersionIsRestoredAndChanged(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{ClusterVersion: id.ClusterVersion4})
	restore := makeRestoredTable("restored", 0, 192)
	restore.Creation.Settings.SplitBytes = proto.Int64(0)
	c.invokeMethod("CreateRestoredTable", restore, &keelsonv1.CreateTableResponse{})
	update := makePauseRequest(false)
	update.Table = "restored"
	c.invokeMethod("UpdateTable", update, &keelsonv1.UpdateTableResponse{})
	update.Settings.SplitBytes, update.Fields = proto.Int64(1<<40), []string{"split_bytes"}
	requireRefusal(t, c.invokeMethod("UpdateTable", update, nil), wire.Code_CODE_FAILED_PRECONDITION, "finalize-upgrade")
}

func TestRebuildCompletesCreationOfRestoredTableWithSplits(t *testing.T) {
	for name, isCreated := range map[string]func(isFirstNode bool, index uint32) bool{
		"no replica":               func(bool, uint32) bool { return false },
		"one leaf":                 func(_ bool, index uint32) bool { return index == 5 },
		"one replica of each leaf": func(isFirstNode bool, _ uint32) bool { return isFirstNode },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3, 1, view.Options{})
			c.dropsCommand = func(n *fakeNode, command *wire.ReplicaCommand) bool {
				return !isCreated(n == c.nodes[0], id.Partition(command.Partition).GetIndex())
			}
			restore := makeRestoredTable("restored", 0, 192)
			restore.Shape = []byte{0b101}
			c.invokeMethod("CreateRestoredTable", restore, &keelsonv1.CreateTableResponse{})
			c.runFor(2 * time.Second)
			c.dropsCommand = nil
			c.rebuildManager(1)
			c.runUntil(time.Minute, "the rebuild has heard from the nodes", func() bool { return !c.state.IsRebuildWaiting() })
			c.replaceLeader()
			c.runUntilAvailable()
			if leaves, expected := c.listLeaves("restored"), []uint32{1, 5, 6}; !slices.Equal(leaves, expected) {
				t.Fatalf("the leaves are %v, expected %v", leaves, expected)
			}
			for _, p := range c.leader.tables.FindTable("restored").Partitions {
				testutil.RequireValue(t, "the acknowledgement of a write", c.writeEntry(p.ID), true)
			}
		})
	}
}
