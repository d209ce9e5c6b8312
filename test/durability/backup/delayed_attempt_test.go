package backup_test

import (
	"context"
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

func makeAdminAttempt(t *testing.T, sequence uint64, method string, message repository.Message) *wire.Request {
	body, err := message.MarshalVT()
	testutil.RequireNoError(t, err)
	return &wire.Request{Id: 1, Session: &wire.Session{Id: 7, Sequence: sequence}, Admin: &wire.Invocation{Method: method, Body: body}}
}

func (c *cluster) sendAttempt(request *wire.Request) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	return harness.SendAttempt(ctx, c.ListNodes()[0], request)
}

func (c *cluster) requireSuccessfulAttempt(request *wire.Request) {
	c.t.Helper()
	c.WaitUntil(timeout, request.Admin.Method+" succeeds", func() error { return c.sendAttempt(request) })
}

// makeRemoval returns an attempt of `backup unschedule`, with the horizon that a client would read now.
func (c *cluster) makeRemoval(sequence uint64) *wire.Request {
	return makeAdminAttempt(c.t, sequence, "SetBackupSchedule", &keelsonv1.SetBackupScheduleRequest{Horizon: c.getBackupStatus().Horizon})
}

func (c *cluster) requireFailedAttempt(request *wire.Request, expectedCode wire.Code) {
	c.t.Helper()
	c.WaitUntil(timeout, request.Admin.Method+" fails", func() error {
		err := c.sendAttempt(request)
		if err == nil {
			c.t.Fatalf("%s has succeeded, expected %v", request.Admin.Method, expectedCode)
		} else if strings.Contains(err.Error(), expectedCode.String()) {
			return nil
		}
		return err
	})
}

func (c *cluster) getBackupStatus() *keelsonv1.GetBackupStatusResponse {
	status, err := c.client.GetAdmin().GetBackupStatus(c.t.Context(), &keelsonv1.GetBackupStatusRequest{})
	testutil.RequireNoError(c.t, err)
	return status
}

func TestDelayedAttemptOfBackupCallHasNoSecondEffect(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	creation := makeAdminAttempt(t, 1, "CreateBackup", &keelsonv1.CreateBackupRequest{Location: &keelsonv1.BackupLocation{Url: url}})
	for range 2 {
		c.requireSuccessfulAttempt(creation)
		c.waitForJob("default", "succeeds", hasSucceeded)
	}
	testutil.RequireValue(t, "the job count", len(c.getBackupStatus().Jobs), 1)

	removal := c.makeRemoval(2)
	c.requireSuccessfulAttempt(removal)
	c.requireSuccess("backup", "schedule", url)
	c.requireSuccessfulAttempt(removal)
	testutil.RequireValue(t, "the URL of the later schedule", c.getBackupStatus().Schedule.GetUrl(), url)

	c.waitForJob("default", "of the schedule succeeds", func(job *keelsonv1.BackupJob) bool { return job.Number >= 2 && hasSucceeded(job) })
	c.recreateDefaultTable()
	c.requireSuccess("backup", "schedule", url)
	c.requireFailedAttempt(removal, wire.Code_CODE_NOT_FOUND)
	testutil.RequireValue(t, "the URL of the later table's schedule", c.getBackupStatus().Schedule.GetUrl(), url)
}

func TestDelayedBackupCallWithoutManagerSparesLaterTable(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	removal := c.makeRemoval(1)
	c.requireSuccessfulAttempt(removal)
	c.recreateDefaultTable()
	c.requireSuccess("backup", "schedule", url)
	c.requireSuccessfulAttempt(makeAdminAttempt(t, 2, "GetBackupStatus", &keelsonv1.GetBackupStatusRequest{}))
	c.WaitUntilHealthy()
	c.Kill(c.ListManagers()...)
	c.requireFailedAttempt(removal, wire.Code_CODE_NOT_FOUND)
	testutil.RequireValue(t, "the URL of the later table's schedule", c.getBackupStatus().Schedule.GetUrl(), url)
}

func TestDelayedBackupCallAfterEvictionOfItsRecordHasUnknownOutcome(t *testing.T) {
	t.Parallel()
	const recordedCallCount = 4096
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	removal := c.makeRemoval(1)
	c.requireSuccessfulAttempt(removal)
	runConcurrently(t, recordedCallCount, func(int) error {
		_, err := c.client.GetAdmin().CancelBackup(t.Context(), &keelsonv1.CancelBackupRequest{})
		return err
	})
	c.requireSuccess("backup", "schedule", url)
	c.requireFailedAttempt(removal, wire.Code_CODE_OUTCOME_UNKNOWN)
	testutil.RequireValue(t, "the URL of the later schedule", c.getBackupStatus().Schedule.GetUrl(), url)
}

func TestDelayedAttemptOfRestoreResumesNoLaterTable(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	make(itemSet, 20).changeItems(t, c.client, 1, 1024)
	c.createBackup(url)
	restore := makeAdminAttempt(t, 1, "RestoreBackup", &keelsonv1.RestoreBackupRequest{
		Location: &keelsonv1.BackupLocation{Url: url}, Table: "copy", Horizon: &keelsonv1.BackupHorizon{},
	})
	server.refuseRequests(http.MethodGet, server.findLargestKey("repository/tables/"))
	c.requireSuccess("backup", "restore", url, "--table", "copy", "--wait=false")
	c.requireSuccess("backup", "cancel", "--table", "copy")
	c.requireFailedAttempt(restore, wire.Code_CODE_ALREADY_EXISTS)
}

func TestRetryOfRestoreKeepsBackupOfItsFirstAttempt(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 20)
	url := server.makeURL("repository")
	items.changeItems(t, c.client, 1, 1024)
	c.createBackup(url)
	makeRestore := func(sequence uint64) *wire.Request {
		return makeAdminAttempt(t, sequence, "RestoreBackup", &keelsonv1.RestoreBackupRequest{
			Location: &keelsonv1.BackupLocation{Url: url}, Table: "copy", Horizon: &keelsonv1.BackupHorizon{},
		})
	}
	blocking, stopBlocking := context.WithCancel(t.Context())
	defer stopBlocking()
	var isBlocked atomic.Bool
	blockedKey := server.findLargestKey("repository/tables/")
	make(itemSet, 20).changeItems(t, c.client, 1, 64)
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodGet && key == blockedKey {
			isBlocked.Store(true)
			<-blocking.Done()
		}
		return s3Error{}
	})
	c.requireSuccessfulAttempt(makeRestore(1))
	testutil.WaitUntil(t, timeout, "the restore reads an object", isBlocked.Load)
	c.createBackup(url, "--full")
	requireOnlyFirstCallSucceeds := func() {
		c.requireSuccessfulAttempt(makeRestore(1))
		c.requireFailedAttempt(makeRestore(2), wire.Code_CODE_ALREADY_EXISTS)
	}
	requireOnlyFirstCallSucceeds()
	stopBlocking()
	c.waitForJob("copy", "succeeds", hasSucceeded)
	requireOnlyFirstCallSucceeds()
	items.requireItems(t, c.newTableClient("copy"))
}

func TestDelayedAttemptOfRestoreCreatesNoDroppedTable(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	c.createBackup(url)
	restore := makeAdminAttempt(t, 1, "RestoreBackup", &keelsonv1.RestoreBackupRequest{Location: &keelsonv1.BackupLocation{Url: url}, Table: "copy"})
	for range 2 {
		c.requireSuccessfulAttempt(restore)
		c.waitForJob("copy", "succeeds", hasSucceeded)
	}
	c.requireSuccess("table", "drop", "copy", "--yes")
	t.Log("the attempt after the drop:", c.sendAttempt(restore))
	testutil.RequireValue(t, "whether the table exists", strings.Contains(c.requireSuccess("table", "list"), "copy"), false)
}

func TestEmptyNodeRefusesNoRestoreForItsClusterVersion(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	c.createBackup(url)
	c.Kill(c.ListProcesses()...)
	c.WipeData(c.ListNodes()[0])
	c.StartProcesses(c.ListNodes()[0])
	restore := makeAdminAttempt(t, 1, "RestoreBackup", &keelsonv1.RestoreBackupRequest{Location: &keelsonv1.BackupLocation{Url: url}, Table: "copy"})
	restore.TimeoutMs = 1000
	var err error
	testutil.WaitUntil(t, timeout, "the node answers", func() bool {
		err = c.sendAttempt(restore)
		return err != nil && strings.Contains(err.Error(), "answered")
	})
	if !strings.Contains(err.Error(), wire.Code_CODE_UNAVAILABLE.String()) {
		t.Fatalf("%v, expected a code that the client retries", err)
	}
}

func TestRestoreBesideDropCreatesNoTableFromEarlierBackup(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	c.createBackup(url)
	blockedKey := server.findLargestKey("repository/backups/")
	c.requireSuccess("backup", "restore", url, "--table", "copy")
	c.createBackup(url)
	blocking, stopBlocking := context.WithCancel(t.Context())
	defer stopBlocking()
	var isBlocked atomic.Bool
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodGet && key == blockedKey {
			isBlocked.Store(true)
			<-blocking.Done()
		}
		return s3Error{}
	})
	result := make(chan error, 1)
	go func() {
		result <- c.sendAttempt(makeAdminAttempt(t, 1, "RestoreBackup", &keelsonv1.RestoreBackupRequest{
			Location: &keelsonv1.BackupLocation{Url: url}, Table: "copy", Horizon: &keelsonv1.BackupHorizon{},
		}))
	}()
	testutil.WaitUntil(t, timeout, "the restore reads the earlier backup", isBlocked.Load)
	c.requireSuccess("table", "drop", "copy", "--yes")
	stopBlocking()
	testutil.RequireValue(t, "whether the restore has failed", <-result != nil, true)
	testutil.RequireValue(t, "whether the table exists", strings.Contains(c.requireSuccess("table", "list"), "copy"), false)
}
