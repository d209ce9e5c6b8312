package coordinator

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func makeSummary(age int64, parentSequence uint64) *wire.BackupSummary {
	return &wire.BackupSummary{Backup: &keelsonv1.Backup{Time: timestamppb.New(time.UnixMicro(age))}, Age: age, ParentSequence: parentSequence}
}

// makeRetention keeps the backups from minAge on, at a cut with the age 1000.
func makeRetention(minAge int64) Retention {
	return Retention{Summary: makeSummary(1000, 0), Manifest: &wire.BackupManifest{Verification: &wire.VerificationPass{StartAge: minAge}}}
}

func TestExpiryKeepsAncestorsOfKeptBackups(t *testing.T) {
	const damaged = -1
	// The backup at index i has the sequence i+2, which is also its age.
	for name, test := range map[string]struct {
		parents               []int
		minAge, expectedCount int
		isFinal               bool
	}{
		"none is old":                      {[]int{0, 2, 3}, 2, 0, true},
		"some are old":                     {[]int{0, 2, 3, 4}, 4, 2, true},
		"the newest stays":                 {[]int{0, 2, 3}, 100, 2, false},
		"a full backup has no parent":      {[]int{0, 2, 3, 0}, 4, 2, false},
		"two backups share a parent":       {[]int{0, 2, 3, 3}, 4, 1, true},
		"a shared parent has been deleted": {[]int{1, 1, 3}, 2, -1, true},
		"an old summary is damaged":        {[]int{damaged, 2, 3, 4}, 4, 2, true},
		"a kept summary is damaged":        {[]int{0, 2, damaged, 4}, 4, 2, true},
	} {
		var backups []StoredBackup
		for index, parent := range test.parents {
			if backups = append(backups, StoredBackup{Sequence: uint64(index + 2)}); parent != damaged {
				backups[index].Summary = makeSummary(int64(index+2), uint64(parent))
			}
		}
		count, isFinal := makeRetention(int64(test.minAge)).CountExpired(backups)
		testutil.RequireValue(t, name, count, test.expectedCount)
		testutil.RequireValue(t, name+": isFinal", isFinal, test.isFinal)
	}
}

func TestExpiryNeedsBothClocksAndRespectsPins(t *testing.T) {
	for name, test := range map[string]struct {
		change        func(first *StoredBackup)
		expectedCount int
	}{
		"plain":                 {func(*StoredBackup) {}, 2},
		"pinned":                {func(b *StoredBackup) { b.IsPinned = true }, 0},
		"age that was set back": {func(b *StoredBackup) { b.Summary.Age = 5000 }, 2},
	} {
		backups := []StoredBackup{{1, makeSummary(1, 0), false}, {2, makeSummary(2, 1), false}, {3, makeSummary(1000, 2), false}}
		test.change(&backups[0])
		count, _ := makeRetention(500).CountExpired(backups)
		testutil.RequireValue(t, name, count, test.expectedCount)
	}

	jumped := makeSummary(900, 0)
	jumped.Age = 1
	count, _ := makeRetention(500).CountExpired([]StoredBackup{{1, jumped, false}, {2, makeSummary(1000, 1), false}})
	testutil.RequireValue(t, "the count after a jump of the age", count, 0)
}

func TestPredecessorExpiresOnlyAfterItsTakeover(t *testing.T) {
	for name, test := range map[string]struct {
		predecessor         *wire.BackupPredecessor
		isPinned, isExpired bool
	}{
		"no predecessor":           {nil, false, false},
		"another cluster's table":  {&wire.BackupPredecessor{}, false, false},
		"recent takeover":          {&wire.BackupPredecessor{Age: 500, IsTakenOver: true}, false, false},
		"old takeover":             {&wire.BackupPredecessor{Age: 499, IsTakenOver: true}, false, true},
		"old takeover with a pin":  {&wire.BackupPredecessor{Age: 499, IsTakenOver: true}, true, false},
		"takeover of a later keep": {&wire.BackupPredecessor{ProtectedSeconds: 1, IsTakenOver: true}, false, false},
	} {
		testutil.RequireValue(t, name, makeRetention(500).IsPredecessorExpired(test.predecessor, test.isPinned), test.isExpired)
	}
}

// A row is deleted just after a base has copied it. The model replaces bases as the partitions do.
func TestScheduleErasesRowWithinBound(t *testing.T) {
	const keep = 2 * day
	for _, test := range [][2]time.Duration{
		{20 * time.Minute, DefaultVerifyInterval}, {day, DefaultVerifyInterval}, {3 * day, DefaultVerifyInterval}, {7 * day, DefaultVerifyInterval},
		{time.Hour, day}, {time.Hour, MaxVerifyInterval}, {5 * day, MaxVerifyInterval}, {6 * day, MaxVerifyInterval}, {7 * day, MaxVerifyInterval},
	} {
		interval := test[0]
		schedule := &keelsonv1.SetBackupScheduleRequest{
			IntervalSeconds: uint64(interval / time.Second), KeepSeconds: uint64(keep / time.Second), VerifyIntervalSeconds: uint64(test[1] / time.Second),
		}
		record := &wire.BackupJobRecord{Job: &keelsonv1.BackupJob{}, IntervalSeconds: schedule.IntervalSeconds}
		m, maxBaseAge := newScrubModel(800<<40), GetMaxBaseAge(&wire.BackupControl{Schedule: schedule}, record)
		m.verifyInterval = test[1]
		deletionAge, replacementAge, lastAgeWithRow := m.now.Age, int64(0), m.now.Age
		for isErased := false; !isErased; {
			m.advanceClocks(interval)
			m.runJob(record, 2)
			if replacementAge == 0 && lastAgeWithRow-deletionAge > maxBaseAge {
				replacementAge = m.now.Age
			}
			if replacementAge == 0 || m.now.Age-replacementAge < ReplacementDuration.Microseconds() {
				lastAgeWithRow = m.now.Age
			}
			isErased = Retention{makeSummary(m.now.Age, 0), m.manifest, schedule.KeepSeconds}.isExpired(lastAgeWithRow, false, 0)
		}
		duration := time.Duration(m.now.Age-deletionAge)*time.Microsecond - keep
		if t.Logf("intervals %v: %.1f days", test, duration.Hours()/24); duration > erasureDuration {
			t.Errorf("with the intervals %v, the row stays for %v plus the keep duration", test, duration)
		}
	}
}
