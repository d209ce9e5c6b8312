package backup_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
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

	removal := makeAdminAttempt(t, 2, "SetBackupSchedule", &keelsonv1.SetBackupScheduleRequest{})
	c.requireSuccessfulAttempt(removal)
	c.requireSuccess("backup", "schedule", url)
	c.requireSuccessfulAttempt(removal)
	testutil.RequireValue(t, "the URL of the later schedule", c.getBackupStatus().Schedule.GetUrl(), url)

	c.waitForJob("default", "of the schedule succeeds", func(job *keelsonv1.BackupJob) bool { return job.Number >= 2 && hasSucceeded(job) })
	c.recreateDefaultTable()
	c.requireSuccess("backup", "schedule", url)
	c.waitForJob("default", "succeeds", hasSucceeded)
	t.Log("the attempt on the later table:", c.sendAttempt(removal))
	testutil.RequireValue(t, "the URL of the later table's schedule", c.getBackupStatus().Schedule.GetUrl(), url)
}

func TestDelayedBackupCallWithoutManagerSparesLaterTable(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	removal := makeAdminAttempt(t, 1, "SetBackupSchedule", &keelsonv1.SetBackupScheduleRequest{})
	c.requireSuccessfulAttempt(removal)
	c.recreateDefaultTable()
	c.requireSuccess("backup", "schedule", url)
	c.requireSuccessfulAttempt(makeAdminAttempt(t, 2, "GetBackupStatus", &keelsonv1.GetBackupStatusRequest{}))
	c.WaitUntilHealthy()
	c.Kill(c.ListManagers()...)
	c.requireSuccessfulAttempt(removal)
	var violation error
	if c.getBackupStatus().Schedule == nil {
		violation = errors.New("a call for the dropped table has removed the schedule of the later one")
	}
	knownbug.ExpectFailure(t, violation)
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
