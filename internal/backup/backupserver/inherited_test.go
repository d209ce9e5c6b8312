package backupserver

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestScheduledBackupsOfLargeTableShareOnePass(t *testing.T) {
	const passHours = 10
	backedUp := &wire.PartitionBackup{TotalBytes: 1 << 40}
	manifest := &wire.BackupManifest{Partitions: []*wire.PartitionBackup{backedUp}}
	record := &wire.BackupJobRecord{Job: &keelsonv1.BackupJob{}, IntervalSeconds: 3600}
	getAge := func(hour int) int64 { return int64(1+hour) * time.Hour.Microseconds() }
	var expectedAge int64
	for hour := range 25 {
		record.Job.BackupId = fmt.Sprint(hour)
		testutil.RequireEqual(t, isVerificationPlanned(manifest, record), false)
		planVerification(manifest, record, getAge(hour))
		testutil.RequireEqual(t, isVerificationPlanned(manifest, record), true)
		testutil.RequireValue(t, "the start of the share", backedUp.VerifiedFraction, float64(hour%passHours)/passHours)
		backedUp.VerifiedFraction = float64(hour%passHours+1) / passHours
		if hour%passHours == passHours-1 {
			expectedAge = getAge(hour + 1 - passHours)
		}
		testutil.RequireValue(t, "the verified age", getVerifiedAge(manifest), expectedAge)
	}

	record.IntervalSeconds = 0 // A request joins the job.
	testutil.RequireEqual(t, isVerificationPlanned(manifest, record), false)
	planVerification(manifest, record, getAge(25))
	testutil.RequireValue(t, "the start of a request's pass", backedUp.VerifiedFraction, 0)
	testutil.RequireValue(t, "the verified age", getVerifiedAge(manifest), expectedAge)
}

func TestRequestThatJoinsScheduledJobNeedsNewPass(t *testing.T) {
	manifest := &wire.BackupManifest{Partitions: []*wire.PartitionBackup{{}}}
	record := &wire.BackupJobRecord{Job: &keelsonv1.BackupJob{BackupId: "1"}, IntervalSeconds: 240}
	planVerification(manifest, record, 1)
	record.IntervalSeconds = 0
	testutil.RequireEqual(t, isVerificationPlanned(manifest, record), false)
}

// makeScheduledJob returns a schedule with an interval of 60 s and a cut at age 0, and its job from startAge.
func makeScheduledJob(startAge time.Duration) (*wire.BackupControl, *wire.BackupJobRecord) {
	return &wire.BackupControl{Schedule: &keelsonv1.SetBackupScheduleRequest{IntervalSeconds: 60}},
		&wire.BackupJobRecord{Job: &keelsonv1.BackupJob{}, IntervalSeconds: 60, StartAge: startAge.Microseconds()}
}

func TestScheduledJobStoresDueBackupBeforePreemption(t *testing.T) {
	control, record := makeScheduledJob(30 * time.Second)
	second := time.Second.Microseconds()
	testutil.RequireValue(t, "preemption within preemptionDelay", isPreemptible(control, record, 34*second, false), false)
	testutil.RequireValue(t, "preemption before a backup is due", isPreemptible(control, record, 59*second, false), true)
	testutil.RequireValue(t, "preemption while a backup is due", isPreemptible(control, record, 60*second, false), false)
	testutil.RequireValue(t, "preemption during a retry", isPreemptible(control, record, 60*second, true), true)
	control.ProtectedAge = 61 * second
	testutil.RequireValue(t, "preemption after an intermediate backup", isPreemptible(control, record, 200*second, false), true)
}

func TestIntermediateBackupPrecedesRoundThatExceedsInterval(t *testing.T) {
	control, record := makeScheduledJob(0)
	age := (40 * time.Second).Microseconds()
	testutil.RequireEqual(t, isIntermediateBackupDue(control, record, age, 10*time.Second), false)
	testutil.RequireEqual(t, isIntermediateBackupDue(control, record, age, 40*time.Second), true)
}
