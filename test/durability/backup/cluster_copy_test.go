package backup_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// In these tests the action of undoOnAllDisks is what the original does, and the rest is done by a copy of its disks.

// dropDefaultTable waits for the quorums of a cluster that has just started.
func (c *cluster) dropDefaultTable() {
	c.WaitUntil(timeout, "the table is dropped", func() error {
		_, err := c.runCommand("table", "drop", "default", "--yes")
		return err
	})
}

func (c *cluster) recreateDefaultTable() {
	c.dropDefaultTable()
	c.requireSuccess("table", "create", "default", "--partitions", "1", "--replicas", "1")
}

// The original's schedule keeps backups for 30 days.
func TestCopyThatReusesTableNameDeletesNoBackupOfOriginal(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	var originalID string
	c.undoOnAllDisks(func() {
		c.requireSuccess("backup", "schedule", url, "--every", "24h", "--keep", "720h")
		originalID = c.createBackup(url).BackupID
	})
	c.recreateDefaultTable()
	c.requireFailure("another table with this name", "backup", "create", url)
	c.createBackup(url, "--full")
	c.runShortRetention(url)
	c.requireSuccess("backup", "verify", url, "--backup", originalID)
}

// The copy's table is the earlier one. The backups of both expire by the original's --keep.
func TestCopyDeletesNoBackupOfTableThatOriginalHasCreatedSince(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	var originalID string
	c.undoOnAllDisks(func() {
		c.recreateDefaultTable()
		originalID = c.createBackup(url, "--keep", "1h").BackupID
	})
	c.requireFailure("another table with this name", "backup", "create", url)
	c.createBackup(url, "--full")
	c.runShortRetention(url)
	c.requireSuccess("backup", "verify", url, "--backup", originalID)
}

// The original has no --keep, and its backups share the copy's directories.
func TestOneFullBackupContinuesAfterRollbackOfAllDisks(t *testing.T) {
	t.Parallel()
	store, c, items, undoneItems := openDirectory(t), startCluster(t, 1, 3), make(itemSet, 20), make(itemSet, 20)
	url := store.url
	items.changeItems(t, c.client, 1, 64)
	var firstID, undoneID string
	c.undoOnAllDisks(func() {
		undoneItems.changeItems(t, c.newTableClient("default"), 1, 64)
		firstID, undoneID = c.createBackup(url).BackupID, c.createBackup(url).BackupID
	})
	if _, err := c.runCommand("backup", "create", url); err == nil || !strings.Contains(err.Error(), "backup create --full") ||
		strings.Contains(err.Error(), "Repeat the command") {
		t.Fatalf("the backup returned %v, expected an error whose only advice is a takeover", err)
	}
	takeoverID := c.createBackup(url, "--full").BackupID
	c.requireSuccess("partition", "split", "1")
	c.runShortRetention(url)
	c.requireFailure("has no backup", "backup", "verify", url, "--backup", takeoverID)
	c.requireRestoredItems(url, "undone", undoneItems, "--backup", undoneID)
	c.requireFailure("is "+undoneID, "backup", "delete", url, "--yes", "--newest-backup", firstID)
	c.requireDeletionOnlyByCommand(url, undoneID)
	c.createBackup(url)
	c.requireRestoredItems(url, "restored", items)
}

// addClaim stores the next claim of the only chain, as a copy of the cluster would, after change has modified it.
func addClaim(t *testing.T, url string, change func(*wire.BackupClaim)) {
	opened := openRepository(t, url)
	claims, err := opened.ReadNewestClaims(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the chain count", len(claims), 1)
	for chainID, claim := range claims {
		claim.Number, claim.Sequence, claim.Token = claim.Number+1, claim.Sequence+1, claim.Token+2
		change(claim)
		testutil.RequireNoError(t, opened.WriteClaim(t.Context(), chainID, claim))
	}
}

func TestUnreadableClaimLetsNoCopyContinueAndStopsNoOtherTable(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	c.createBackup(url)
	addClaim(t, url, func(claim *wire.BackupClaim) { claim.TableId ^= 1 })
	c.requireFailure("another table with this name", "backup", "create", url)
	claimKeys := server.listKeys("repository/claims/")
	server.failReads(claimKeys[len(claimKeys)-1], accessDenied)
	c.requireFailure("damaged or unreadable", "backup", "create", url)
	c.requireSuccess("table", "create", "orders", "--partitions", "1")
	c.createBackup(url, "--table", "orders")
	c.createBackup(url, "--full")
	c.createBackup(url)
}

// The repository has no claims, like one of release 0.4.0. A later table of the original has superseded this one.
func TestUnreadableSummaryLetsNoCopyContinue(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	successor := readSummary(t, url, c.createBackup(url).BackupID)
	droppedID, err := repository.ParseBackupID(successor.Backup.Id)
	testutil.RequireNoError(t, err)
	successor.Backup.Id = repository.BackupID{Table: droppedID.Table ^ 1, Sequence: 1}.String()
	successor.Predecessors = []*wire.BackupPredecessor{{TableId: uint64(droppedID.Table), Sequence: droppedID.Sequence, IsDropped: true}}
	testutil.RequireNoError(t, openRepository(t, url).WriteSummary(t.Context(), successor))
	server.deleteObject(server.listKeys("repository/claims/")[0])
	c.requireFailure("another table with this name", "backup", "create", url)
	server.failReads("repository/backups/"+successor.Backup.Id, accessDenied)
	c.requireFailure("is unreadable", "backup", "create", url)
}

func TestDirectoryStoresOneOfConcurrentClaims(t *testing.T) {
	t.Parallel()
	checkOneOfConcurrentClaimsIsStored(t, openDirectory(t).url, 20)
}

func checkOneOfConcurrentClaimsIsStored(t *testing.T, url string, claimCount uint64) {
	opened, chainID := openRepository(t, url), repository.MakeChainID(1, "orders")
	for number := range claimCount {
		var successCount, storedToken atomic.Uint64
		runConcurrently(t, 8, func(index int) error {
			if opened.WriteClaim(t.Context(), chainID, &wire.BackupClaim{Number: number + 1, Token: uint64(index)}) == nil {
				successCount.Add(1)
				storedToken.Store(uint64(index))
			}
			return nil
		})
		claim, err := opened.ReadClaim(t.Context(), chainID, number+1)
		testutil.RequireNoError(t, err)
		testutil.RequireValue(t, "the successful writes", successCount.Load(), 1)
		testutil.RequireValue(t, "the stored token", claim.Token, storedToken.Load())
	}
}

// The clocks do not decide: the lost cluster has the later backup.
func TestRestoreByNameFollowsRestoresBetweenClusters(t *testing.T) {
	t.Parallel()
	url, original, c, items := openDirectory(t).url, startCluster(t, 1, 3), startCluster(t, 1, 3), make(itemSet, 20)
	original.createBackup(url)
	c.dropDefaultTable()
	c.requireSuccess("backup", "restore", url)
	items.changeItems(t, c.newTableClient("default"), 1, 64)
	c.createBackup(url)
	c.requireRestoredItems(url, "restored", items)
	original.createBackup(url)
	c.requireFailure("select one with --backup", "backup", "restore", url, "--table", "ambiguous")
}

// swapAllDisks restarts the cluster, from volume snapshots unless those are nil, and returns snapshots of the previous contents.
func (c *cluster) swapAllDisks(snapshots map[*harness.Process]string) map[*harness.Process]string {
	c.Kill(c.ListProcesses()...)
	previous := map[*harness.Process]string{}
	for _, process := range c.ListProcesses() {
		previous[process] = c.SnapshotData(process)
	}
	for process, snapshot := range snapshots {
		c.RollBackBlocks(process, snapshot)
	}
	c.StartProcesses(c.ListProcesses()...)
	return previous
}

// copyDirectories restarts processes from file copies of their present directories.
func (c *cluster) copyDirectories(processes ...*harness.Process) {
	c.Kill(c.ListProcesses()...)
	for _, process := range processes {
		c.RollBackData(process, c.SnapshotData(process))
	}
	c.StartProcesses(c.ListProcesses()...)
	c.WaitUntilHealthy()
}

// The copy has the token of the newest claim, like its original.
func TestFileCopyOfAllVotersDoesNotWriteFirst(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	c.createBackup(url)
	c.copyDirectories(c.FindPrimary(0))
	c.createBackup(url)
	c.copyDirectories(c.ListProcesses()...)
	// A later term, whose replicas are no longer suspected, is the first to run a job.
	c.pinCoordinator()
	c.requireFailure("which this table did not create", "backup", "create", url)
	c.createBackup(url, "--full")
	c.swapAllDisks(nil)
	c.createBackup(url)
}

// The third voter is gone, so only the two others decide whether the partition is a copy.
func TestRemovedVoterNeitherDiscardsNorKeepsTokens(t *testing.T) {
	t.Parallel()
	for _, copyCount := range []int{1, 2} {
		url, c := openDirectory(t).url, startCluster(t, 1, 4)
		c.createBackup(url)
		voters := c.ListVoters(0)
		c.Kill(c.ListProcesses()...)
		for _, voter := range voters[:copyCount] {
			c.RollBackData(voter, c.SnapshotData(voter))
		}
		c.StartProcesses(harness.Exclude(c.ListProcesses(), voters[2])...)
		c.WaitUntil(timeout, "the third voter is removed", func() error {
			_, err := c.runCommand("node", "remove", voters[2].Name, "--yes", "--force")
			return err
		})
		if copyCount == 1 {
			c.createBackup(url)
		} else {
			c.requireFailure("which this table did not create", "backup", "create", url)
		}
	}
}

// This is the boundary of the assumption that a volume's clone gets no access to the URL.
func TestOriginalFailsVisiblyAfterVolumeCloneHasWrittenFirst(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	c.createBackup(url)
	snapshots := c.swapAllDisks(nil)
	c.swapAllDisks(snapshots)
	c.createBackup(url)
	c.swapAllDisks(snapshots)
	c.requireFailure("which this table did not create", "backup", "create", url)
}

func TestCopyWithHigherSequenceDoesNotTakeOverURL(t *testing.T) {
	t.Parallel()
	sharedURL, ownURL, c := openDirectory(t).url, openDirectory(t).url, startCluster(t, 1, 3)
	c.createBackup(sharedURL)
	var originalID string
	c.undoOnAllDisks(func() { originalID = c.createBackup(sharedURL).BackupID })
	c.createBackup(ownURL)
	c.requireFailure(fmt.Sprintf("backup %s, which this table did not create", originalID), "backup", "create", sharedURL)
}

func TestBackupsAndRetentionContinueAfterRestarts(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	c.createBackup(url)
	c.Kill(c.ListProcesses()...)
	c.StartProcesses(c.ListProcesses()...)
	droppedID := c.createBackup(url).BackupID
	c.WaitUntilHealthy()
	for _, process := range c.ListProcesses() {
		c.Restart(process)
		c.WaitUntilHealthy()
	}
	c.recreateDefaultTable()
	c.createBackup(url, "--full")
	c.runShortRetention(url)
	c.requireFailure("has no backup", "backup", "verify", url, "--backup", droppedID)
}

func openRepository(t *testing.T, url string) *repository.Repository {
	opened, err := repository.Open(t.Context(), &keelsonv1.BackupLocation{Url: url}, false)
	testutil.RequireNoError(t, err)
	return opened
}

func readSummary(t *testing.T, url, backupID string) *wire.BackupSummary {
	parsedID, err := repository.ParseBackupID(backupID)
	testutil.RequireNoError(t, err)
	summary, err := openRepository(t, url).ReadSummary(t.Context(), parsedID)
	testutil.RequireNoError(t, err)
	return summary
}

// addSuccessor stores a copy of a backup's summary under a sequence that is higher by offset, after change has modified it.
func addSuccessor(t *testing.T, url, backupID string, offset uint64, change func(*wire.BackupSummary)) {
	summary := readSummary(t, url, backupID)
	parsedID, err := repository.ParseBackupID(backupID)
	testutil.RequireNoError(t, err)
	parsedID.Sequence += offset
	summary.Backup.Id = parsedID.String()
	change(summary)
	testutil.RequireNoError(t, openRepository(t, url).WriteSummary(t.Context(), summary))
}

// The job's sequence is 2 above that of its parent. While it runs, a copy stores a claim, or a lower or a higher backup.
func TestBackupDoesNotSucceedAfterOneOfCopy(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	for _, offset := range []uint64{0, 1, 3} {
		url := server.makeURL(fmt.Sprint("shared-", offset))
		firstID := c.createBackup(url).BackupID
		c.createBackup(server.makeURL("own"))
		server.refuseRequests(http.MethodPut, fmt.Sprint("shared-", offset, "/tables/"))
		c.requireSuccess("backup", "create", url, "--wait=false")
		c.waitForJob("default", "retries an upload", func(job *keelsonv1.BackupJob) bool { return strings.Contains(job.Error, "AccessDenied") })
		if offset == 0 {
			addClaim(t, url, func(*wire.BackupClaim) {})
		} else {
			addSuccessor(t, url, firstID, offset, func(summary *wire.BackupSummary) { summary.Token++ })
		}
		server.clearHook()
		c.waitForJob("default", "fails", func(job *keelsonv1.BackupJob) bool {
			if hasSucceeded(job) {
				t.Fatalf("job {%v} has succeeded beside a copy", job)
			}
			return job.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_FAILED
		})
	}
}
