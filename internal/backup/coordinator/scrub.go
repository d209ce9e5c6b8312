package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The scrub reads the inherited objects in passes. Each object has a fixed position in [0, 1), so a pass stays valid while
// backups add and remove objects. A job advances it by the least share with which no object stays unread for an interval.

const (
	// DefaultVerifyInterval and MaxVerifyInterval apply to the verification interval of a schedule.
	DefaultVerifyInterval, MaxVerifyInterval = 7 * 24 * time.Hour, 14 * 24 * time.Hour
	// minShareBytes makes every job read a small table whole.
	minShareBytes = 64 << 20
	// A scheduled job reads at most the share of maxShareIntervals of its schedule or of maxShareDuration, whichever is more.
	// The backups after an outage therefore stay on time.
	maxShareIntervals, maxShareDuration = 4, time.Hour
	segmentCount                        = 128
)

// GetVerifyInterval returns the microseconds in which the jobs of the repository of record read every object.
func GetVerifyInterval(control *wire.BackupControl, record *wire.BackupJobRecord) int64 {
	seconds := FindSchedule(control, record).GetVerifyIntervalSeconds()
	return cmp.Or(convertSeconds(seconds), DefaultVerifyInterval.Microseconds())
}

// ComputePosition returns the position of object in each pass.
func ComputePosition(object *wire.ObjectReference) float64 {
	const mantissaBits = 53
	return float64(xxh3.Hash(object.Checksum)>>(64-mantissaBits)) / (1 << mantissaBits)
}

// FindPosition returns the position that all partitions have reached.
func FindPosition(manifest *wire.BackupManifest) float64 {
	position := 1.0
	for _, backedUp := range manifest.Partitions {
		position = min(position, backedUp.VerifiedFraction)
	}
	return position
}

// GetVerifiedAge returns the age since which every object of manifest has been read and found intact, or 0.
func GetVerifiedAge(manifest *wire.BackupManifest) int64 {
	pass, position := manifest.Verification, FindPosition(manifest)
	if index := int(position * segmentCount); index < len(pass.GetSegmentAges()) {
		return pass.SegmentAges[index]
	} else if position == 1 {
		return pass.GetStartAge()
	}
	return pass.GetVerifiedAge()
}

// PlanScrub sets the share of the job with record, which has started at start, unless manifest already has it.
func PlanScrub(manifest *wire.BackupManifest, record *wire.BackupJobRecord, start Instant, verifyInterval int64) {
	if manifest.Verification == nil {
		manifest.Verification = &wire.VerificationPass{StartAge: start.Age, VerifiedAge: start.Age}
		if record.ParentSequence != 0 { // Its release had no scrub.
			manifest.Verification.VerifiedAge = 0
		}
	}
	pass, position := manifest.Verification, FindPosition(manifest)
	if pass.BackupId == record.Job.BackupId && pass.TargetPosition != 0 {
		return
	}
	elapsed, lag := convertSeconds(record.IntervalSeconds), int64(0)
	first := int(position * segmentCount)
	// Cluster version 4 stores only the start of the last two passes, and release 0.4.0 advances a pass without its segments.
	if len(pass.SegmentAges) < first+segmentCount {
		pass.SegmentAges = slices.Repeat([]int64{pass.VerifiedAge}, segmentCount)
		for _, backedUp := range manifest.Partitions {
			stampSegments(pass, backedUp.VerifiedFraction, pass.StartAge)
		}
	} else {
		// An age omits the time in which the partition was down, and a rollback sets it back.
		elapsed = max(start.Age-pass.JobAge, start.Time-pass.JobTime, 0)
		lag = elapsed - (start.Age - pass.JobAge)
	}
	pass.StartAge, pass.VerifiedAge = pass.StartAge-lag, pass.VerifiedAge-lag
	for index := range pass.SegmentAges {
		pass.SegmentAges[index] -= lag
	}
	pass.BackupId, pass.JobAge, pass.JobTime = record.Job.BackupId, start.Age, start.Time

	var share, totalBytes float64
	for offset, age := range pass.SegmentAges[first : first+segmentCount] {
		distance, remaining := float64(first+offset+1)/segmentCount-position, age+verifyInterval-start.Age
		if remaining > 0 {
			distance *= float64(elapsed) / float64(remaining+elapsed)
		}
		share = max(share, distance)
	}
	if record.IntervalSeconds != 0 {
		maxElapsed := max(maxShareIntervals*convertSeconds(record.IntervalSeconds), maxShareDuration.Microseconds())
		share = min(share, float64(maxElapsed)/float64(verifyInterval))
	}
	for _, backedUp := range manifest.Partitions {
		totalBytes += float64(backedUp.TotalBytes)
	}
	pass.TargetPosition = position + max(share, minShareBytes/max(totalBytes, 1))
	// The segment of position can be read only from its start, so a share that returns to it is a whole pass.
	if record.Verify || pass.TargetPosition >= 1+float64(first)/segmentCount {
		startPass(manifest, slices.Repeat([]int64{GetVerifiedAge(manifest)}, segmentCount))
		pass.TargetPosition = 1
	}
	stampSegments(pass, pass.TargetPosition, start.Age)
}

// stampSegments gives age to the segments below position that have none yet. No read of them has preceded it.
func stampSegments(pass *wire.VerificationPass, position float64, age int64) {
	for float64(len(pass.SegmentAges)-segmentCount) < position*segmentCount {
		pass.SegmentAges = append(pass.SegmentAges, age)
	}
}

func startPass(manifest *wire.BackupManifest, segmentAges []int64) {
	pass := manifest.Verification
	pass.StartAge, pass.VerifiedAge, pass.SegmentAges = pass.JobAge, GetVerifiedAge(manifest), segmentAges
	for _, backedUp := range manifest.Partitions {
		backedUp.VerifiedFraction = 0
	}
}

// AdvanceScrub starts the next pass if the job's share continues there. It returns the position that the partitions must
// reach next, and whether the share ends at that one.
func AdvanceScrub(manifest *wire.BackupManifest) (target float64, isLast bool) {
	pass := manifest.Verification
	if pass.TargetPosition > 1 && FindPosition(manifest) == 1 {
		startPass(manifest, pass.SegmentAges[segmentCount:])
		pass.TargetPosition--
	}
	return min(pass.TargetPosition, 1), pass.TargetPosition <= 1
}

// GetMaxReplacementCount returns the number of partitions that one job uploads again for an object that the store refuses.
func GetMaxReplacementCount(partitionCount int) int64 { return max(int64(partitionCount)/100, 1) }
