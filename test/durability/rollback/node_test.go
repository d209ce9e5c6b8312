package rollback

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// The manager has the marks of the writes, although it loses its power right after them.
func TestBlockRollbackWithSilentHolderLosesNoWrite(t *testing.T) {
	f := startFixture(t, harness.Options{})
	snapshots := f.writeAfterSnapshots(f.rolledBack)
	f.Reboot(append(f.ListManagers(), f.holder)...)
	f.RollBackBlocks(f.rolledBack, snapshots[0])
	f.StartProcesses(append(f.ListManagers(), f.rolledBack, f.lagging)...)
	f.WaitUntil(stepTimeout, "the restored store is quarantined", func() error {
		if !bytes.Contains(f.rolledBack.ReadLog(), []byte("but the manager has seen position")) {
			return errors.New("the manager has refused no store")
		}
		return nil
	})
	f.StartProcesses(f.holder)
	f.requireAcknowledgedWrites()
}

// The holder's restart erases the only high-water mark that shows the rollback, and its slow disk answers a SEAL last.
func TestRollbackWithRestartedHolderLosesNoWrite(t *testing.T) {
	f := startFixture(t, harness.Options{DiskFaults: true})
	f.rollBackWrites()
	f.Kill(f.holder)
	f.holder.Disk.SetSyncDelay(200 * time.Millisecond)
	f.StartProcesses(f.holder)
	f.startOthers()
	f.requireAcknowledgedWrites()
	f.holder.Disk.SetSyncDelay(0)
	f.waitUntilFullyReplicated()
}

func TestRollbackWithPausedHolderLosesNoWrite(t *testing.T) {
	const pauseDuration = 5 * time.Second
	f := startFixture(t, harness.Options{})
	f.rollBackWrites()
	f.Pause(f.holder)
	f.startOthers()
	time.Sleep(pauseDuration)
	description := f.DescribePartition(0)
	f.Resume(f.holder)
	f.requireAcknowledgedWrites()
	f.waitUntilFullyReplicated()
	if description.Primary != "" {
		t.Errorf("%s was the primary while the holder was paused", description.Primary)
	}
}

// The partition continues without the writes. The holder must neither crash nor lose them, and the operator restores them.
func TestHolderThatReturnsAfterTheWaitIsQuarantined(t *testing.T) {
	f := startFixture(t, harness.Options{})
	f.rollBackWrites()
	f.Kill(f.holder)
	f.startOthers()
	f.putItem("later")
	if count := f.countItems("acknowledged-"); count != 0 {
		t.Fatalf("the rollback has left %d writes, expected 0", count)
	}

	f.StartProcesses(f.holder)
	var entry *keelsonv1.QuarantineInfo
	f.WaitUntil(stepTimeout, "the holder's replica blocks the repair", func() error {
		if !f.holder.IsRunning() {
			t.Fatalf("the holder has exited:\n%s", f.holder.ReadLogTail(30))
		}
		response, err := harness.TryAdmin(f.Cluster, admin.ListQuarantine, &keelsonv1.ListQuarantineRequest{})
		if len(response.GetEntries()) != 1 || !response.Entries[0].BlocksRepair {
			return errors.Join(errors.New("the list is {"+response.String()+"}"), err)
		}
		entry = response.Entries[0]
		return nil
	})
	if entry.Node != f.holder.Name || !strings.Contains(entry.Reason, "acknowledged writes") {
		t.Fatalf("the quarantined data is {%v}, expected the conflicting replica of %s", entry, f.holder)
	}
	f.putItem("later")

	if _, err := f.RunCommand(t.Context(), "partition", "force-recover", "0", "--source", entry.Id, "--yes", "--timeout", "90s"); err != nil {
		t.Fatal(err)
	}
	f.WaitUntil(stepTimeout, "the holder is the primary", func() error {
		if primary := f.DescribePartition(0).Primary; primary != f.holder.Name {
			return errors.New("the primary is " + primary)
		}
		return nil
	})
	f.requireAcknowledgedWrites()
}

// Each restart needs the failover that a replica in doubt would delay: the primary cannot move to the third voter.
func TestCleanStopLeavesNoReplicaInDoubt(t *testing.T) {
	f := startFixture(t, harness.Options{})
	f.Kill(f.lagging)
	f.putItem("first")
	for range 2 {
		f.Terminate(f.holder)
		f.Terminate(f.rolledBack)
		f.Reboot(f.holder, f.rolledBack)
		f.StartProcesses(f.holder, f.rolledBack)
		f.putItem("second")
	}
	for _, member := range f.ListManagers() {
		if bytes.Contains(member.ReadLog(), []byte("rests on a replica in doubt")) {
			t.Errorf("%s has waited for the node that is down, although the others had stopped cleanly", member)
		}
	}
}
