package coordinator

import (
	"slices"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A backup refers only to objects of its parent, and to objects with a sequence above its parent's. So if no later backup
// has a parent below the oldest kept one, an object up to that one's sequence is needed only if that one refers to it.
// That stays true whatever runs later, so the deletion needs no lock, and a superseded coordinator may finish it.

const (
	// pinDuration is the time by which an incomplete restore delays the expiry of its backup. It may have been abandoned.
	pinDuration = 7 * 24 * time.Hour
	// erasureDuration, plus the time for which backups are kept, bounds the time for which they hold a deleted row.
	erasureDuration = 31 * 24 * time.Hour
	// ReplacementDuration is the time over which backups spread the upload of a new base, so that none of them is late.
	ReplacementDuration = 24 * time.Hour
)

// GetMaxBaseAge returns the age at which the job with record starts to replace a base. The rest of erasureDuration is for
// that upload, for the scrub that retention awaits, for the three jobs that notice these events, and a day for late jobs.
func GetMaxBaseAge(control *wire.BackupControl, record *wire.BackupJobRecord) int64 {
	interval := convertSeconds(FindSchedule(control, record).GetIntervalSeconds())
	return max((erasureDuration-2*ReplacementDuration).Microseconds()-GetVerifyInterval(control, record)-3*interval, 1)
}

// measureAgeJump returns the microseconds by which the age has advanced more than the time. A partition that restarts empty
// loses the lag of its age. With this correction a backup expires only if both clocks agree.
func measureAgeJump(earlier, later Instant) int64 {
	return max(later.Age-earlier.Age-(later.Time-earlier.Time), 0)
}

func getCutInstant(summary *wire.BackupSummary) Instant {
	return Instant{summary.Age, summary.Backup.Time.AsTime().UnixMicro()}
}

// Retention decides what the job of a complete backup deletes.
type Retention struct {
	Summary     *wire.BackupSummary
	Manifest    *wire.BackupManifest
	KeepSeconds uint64
}

// isExpired counts from the verification, and not from the cut. A backup is therefore deleted only if every object of a later
// one has been found intact since it expired.
func (r Retention) isExpired(age int64, isPinned bool, protectedSeconds uint64) bool {
	if isPinned {
		age += pinDuration.Microseconds()
	}
	return age < min(GetVerifiedAge(r.Manifest), r.Summary.Age)-convertSeconds(r.KeepSeconds) &&
		age < r.Summary.Age-convertSeconds(protectedSeconds)
}

// IsPredecessorExpired reports whether the backups of predecessor, which may be nil, have expired.
func (r Retention) IsPredecessorExpired(predecessor *wire.BackupPredecessor, isPinned bool) bool {
	return predecessor.GetIsTakenOver() && r.isExpired(predecessor.Age, isPinned, predecessor.ProtectedSeconds)
}

// StoredBackup is a backup of the job's table. Summary is nil if it is damaged.
type StoredBackup struct {
	Sequence uint64
	Summary  *wire.BackupSummary
	IsPinned bool
}

// CountExpired takes the table's oldest backups, without those of an earlier owner. It returns the
// number of leading backups that may be deleted: they have expired, and every later backup descends from the next one or from
// none. The count is -1 if not even the first has that property. isFinal is false if further backups could change the count.
func (r Retention) CountExpired(backups []StoredBackup) (count int, isFinal bool) {
	// A rollback or a forced recovery can set the age back. No backup is younger than a later one.
	ages, age := make([]int64, len(backups)), r.Summary.Age
	for index, backup := range slices.Backward(backups) {
		if backup.Summary != nil {
			age = min(age, backup.Summary.Age+measureAgeJump(getCutInstant(backup.Summary), getCutInstant(r.Summary)))
		}
		ages[index] = age
	}
	for index, backup := range backups[:len(backups)-1] {
		if !r.isExpired(ages[index], backup.IsPinned, 0) {
			break
		}
		count = index + 1
	}
	isFinal = count < len(backups)-1 && ages[len(backups)-1] < r.Summary.Age
	hasDescendant := false
	for index := len(backups) - 1; index > count && count >= 0; index-- {
		parentSequence := backups[index].Summary.GetParentSequence()
		for parentSequence != 0 && count >= 0 && parentSequence < backups[count].Sequence {
			count--
		}
		// Every later job has listed this parent.
		hasDescendant = hasDescendant || parentSequence != 0
	}
	return count, isFinal && hasDescendant
}
