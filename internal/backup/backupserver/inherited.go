package backupserver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A job reads all objects that it inherits before it succeeds, and uploads a partition again if one of them is damaged.
// If that pass outlasts the interval of its schedule, the job stores intermediate backups meanwhile. Each object has a
// fixed position in [0, 1), so the state of a pass stays valid while backups add and remove objects.

// isVerificationPlanned reports whether the pass of manifest meets the needs of the job with record.
func isVerificationPlanned(manifest *wire.BackupManifest, record *wire.BackupJobRecord) bool {
	pass := manifest.Verification
	return pass.GetBackupId() == record.Job.BackupId && (pass.GetIsWhole() || record.IntervalSeconds != 0)
}

// planVerification starts a pass, unless the job with record is scheduled and one is incomplete. age is that of partition 0.
func planVerification(manifest *wire.BackupManifest, record *wire.BackupJobRecord, age int64) {
	isNewPass := manifest.Verification == nil || findVerifiedFraction(manifest) == 1 || record.IntervalSeconds == 0
	if isNewPass {
		manifest.Verification = &wire.VerificationPass{StartAge: age, VerifiedAge: getVerifiedAge(manifest)}
		for _, inherited := range manifest.Partitions {
			inherited.VerifiedFraction = 0
		}
	}
	manifest.Verification.BackupId, manifest.Verification.IsWhole = record.Job.BackupId, record.IntervalSeconds == 0
}

// hasEndedEarlierPass reports whether the job with record has completed a pass that began before it, and so needs its own.
func hasEndedEarlierPass(manifest *wire.BackupManifest, record *wire.BackupJobRecord) bool {
	return record.IntervalSeconds != 0 && findVerifiedFraction(manifest) == 1 && manifest.Verification.GetStartAge() < record.StartAge
}

// isIntermediateBackupDue reports whether the job with record belongs to the schedule, whose latest cut is an interval old
// after a further roundDuration.
func isIntermediateBackupDue(control *wire.BackupControl, record *wire.BackupJobRecord, age int64, roundDuration time.Duration) bool {
	return record.IntervalSeconds != 0 && usesRepository(record, control.Schedule.GetLocation(), control.ScheduleRepositoryId) &&
		age+roundDuration.Microseconds() >= control.ProtectedAge+convertSeconds(control.Schedule.IntervalSeconds).Microseconds()
}

func findVerifiedFraction(manifest *wire.BackupManifest) float64 {
	fraction := 1.0
	for _, backedUp := range manifest.Partitions {
		fraction = min(fraction, backedUp.VerifiedFraction)
	}
	return fraction
}

// getVerifiedAge returns the age since which every object of manifest has been read and found intact, or 0.
func getVerifiedAge(manifest *wire.BackupManifest) int64 {
	if findVerifiedFraction(manifest) == 1 {
		return manifest.Verification.GetStartAge()
	}
	return manifest.Verification.GetVerifiedAge()
}

func computePassPosition(object *wire.ObjectReference) float64 {
	const mantissaBits = 53
	return float64(xxh3.Hash(object.Checksum)>>(64-mantissaBits)) / (1 << mantissaBits)
}

// verifyInherited advances verifiedFraction towards the request's target, until the deadline.
func (u *upload) verifyInherited(ctx context.Context) error {
	target := u.request.TargetFraction
	objects := slices.DeleteFunc(listKeptObjects(u.list), func(object *wire.ObjectReference) bool {
		position := computePassPosition(object)
		return object.Sequence == u.backupID.Sequence || position < u.verifiedFraction || position >= target
	})
	slices.SortFunc(objects, func(a, b *wire.ObjectReference) int {
		return cmp.Compare(computePassPosition(a), computePassPosition(b))
	})
	for index, object := range objects {
		u.verifiedFraction = computePassPosition(object)
		// Objects with equal content have one position, and a task must pass at least one position.
		if index > 0 && u.verifiedFraction > computePassPosition(objects[0]) && time.Now().After(u.deadline) {
			return nil
		}
		if err := u.verifyObject(ctx, object); err != nil {
			return err
		}
	}
	u.verifiedFraction = max(u.verifiedFraction, target)
	return nil
}

// verifyModified reads the objects whose size or time has changed, until the deadline. The pass may reach them only in days.
func (u *upload) verifyModified(ctx context.Context) error {
	for _, object := range listKeptObjects(u.list) {
		if !object.NeedsVerification {
			continue
		}
		if err := u.verifyObject(ctx, object); err != nil || time.Now().After(u.deadline) {
			return err
		}
	}
	return nil
}

func (u *upload) verifyObject(ctx context.Context, object *wire.ObjectReference) error {
	if err := u.directory.CheckObject(ctx, object, &u.buffers.Buffers); err != nil {
		return err
	}
	u.hasVerifiedObject, object.NeedsVerification = true, false
	u.service.paceTransfer(ctx, int(object.SizeBytes))
	return nil
}
