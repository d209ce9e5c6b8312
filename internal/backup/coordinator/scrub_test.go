package coordinator

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const day = 24 * time.Hour

// scrubModel has two partitions with evenly spaced objects, and the true time of each object's last read.
type scrubModel struct {
	manifest  *wire.BackupManifest
	readTimes [2][512]int64
	now       Instant
	jobCount  int
	// verifyInterval is 0 for the default.
	verifyInterval time.Duration
}

// newScrubModel returns the state after a full backup.
func newScrubModel(totalBytes uint64) *scrubModel {
	m := &scrubModel{manifest: &wire.BackupManifest{Partitions: []*wire.PartitionBackup{{}, {}}}, now: Instant{1e15, 2e15}}
	m.runJob(&wire.BackupJobRecord{}, 2)
	m.manifest.Partitions[0].TotalBytes = totalBytes
	return m
}

func (m *scrubModel) advanceClocks(duration time.Duration) {
	m.now = Instant{m.now.Age + duration.Microseconds(), m.now.Time + duration.Microseconds()}
}

// runJob returns the share that it has read. The job fails after its first task if partitionCount is 1.
func (m *scrubModel) runJob(record *wire.BackupJobRecord, partitionCount int) (share float64) {
	m.jobCount++
	record.Job = &keelsonv1.BackupJob{BackupId: fmt.Sprint(m.jobCount)}
	for isLast := false; !isLast; isLast = isLast || partitionCount == 1 {
		PlanScrub(m.manifest, record, m.now, cmp.Or(m.verifyInterval, DefaultVerifyInterval).Microseconds()) // As each new runner does.
		var target float64
		target, isLast = AdvanceScrub(m.manifest)
		for index, backedUp := range m.manifest.Partitions[:partitionCount] {
			for object := range m.readTimes[index] {
				if position := float64(object) / float64(len(m.readTimes[index])); position >= backedUp.VerifiedFraction && position < target {
					m.readTimes[index][object] = m.now.Time
				}
			}
			share += max(target-backedUp.VerifiedFraction, 0) / 2
			backedUp.VerifiedFraction = max(backedUp.VerifiedFraction, target)
		}
	}
	return share
}

// getUnreadDuration returns the age of verified_since, and fails if an object has not been read since.
func (m *scrubModel) getUnreadDuration(t *testing.T) time.Duration {
	t.Helper()
	verifiedTime := m.now.Time - (m.now.Age - GetVerifiedAge(m.manifest))
	if oldest := min(slices.Min(m.readTimes[0][:]), slices.Min(m.readTimes[1][:])); oldest < verifiedTime {
		t.Fatalf("after job %d, an object was last read %d µs before verified_since", m.jobCount, verifiedTime-oldest)
	}
	return time.Duration(m.now.Time-verifiedTime) * time.Microsecond
}

func TestScheduleReadsItsShareAndEveryObjectInTime(t *testing.T) {
	for _, interval := range []time.Duration{4 * time.Minute, time.Hour, day, 3 * day, 10 * day} {
		m, evenShare := newScrubModel(800<<40), min(float64(interval)/float64(DefaultVerifyInterval), 1)
		var totalShare, maxShare float64
		jobCount := int(max(70*day/interval, 20))
		for range jobCount {
			m.advanceClocks(interval)
			share := m.runJob(&wire.BackupJobRecord{IntervalSeconds: uint64(interval / time.Second)}, 2)
			totalShare, maxShare = totalShare+share, max(maxShare, share)
			if duration := m.getUnreadDuration(t); duration > DefaultVerifyInterval {
				t.Fatalf("with an interval of %v, job %d leaves an object unread for %v", interval, m.jobCount, duration)
			}
		}
		meanRatio, maxRatio := totalShare/float64(jobCount)/evenShare, maxShare/evenShare
		t.Logf("interval %v: a job reads %.3f times the even share on average, and at most %.3f times", interval, meanRatio, maxRatio)
		if meanRatio > 1.2 || maxRatio > 2 {
			t.Errorf("with an interval of %v, the shares exceed the even one", interval)
		}
	}
}

func TestJobReadsAtLeastMinimumShare(t *testing.T) {
	for totalBytes, expectedShare := range map[uint64]float64{1: 1, minShareBytes: 1, 2 * minShareBytes: 0.5, minShareBytes * 8 / 3: 0.375} {
		m := newScrubModel(totalBytes)
		for range 10 {
			m.advanceClocks(time.Second)
			testutil.RequireValue(t, "the share", float32(m.runJob(&wire.BackupJobRecord{}, 2)), float32(expectedShare))
			testutil.RequireValue(t, "whether the job has verified all objects", m.getUnreadDuration(t) == 0, expectedShare == 1)
		}
	}
}

func TestScheduleCatchesUpGraduallyAfterOutage(t *testing.T) {
	const interval = 4 * time.Minute
	m, overdueJobCount := newScrubModel(800<<40), 0
	m.now.Time += (8 * day).Microseconds() // The age omits the outage.
	for ; overdueJobCount == 0 || m.getUnreadDuration(t) > DefaultVerifyInterval; overdueJobCount++ {
		m.advanceClocks(interval)
		if share := m.runJob(&wire.BackupJobRecord{IntervalSeconds: 240}, 2); share > 1.001/(7*24) {
			t.Fatalf("a job reads the share %v, expected at most that of an hour", share)
		}
	}
	if overdueJobCount < 7*24 || overdueJobCount > 7*24+1 {
		t.Fatalf("the scrub was overdue for %d jobs, expected %d", overdueJobCount, 7*24)
	}
}

func TestScrubContinuesPassThatEarlierReleaseHasAdvanced(t *testing.T) {
	m := newScrubModel(800 << 40)
	m.advanceClocks(time.Hour)
	m.runJob(&wire.BackupJobRecord{}, 2)
	startAge := m.now.Age
	for _, backedUp := range m.manifest.Partitions {
		backedUp.VerifiedFraction = 1
	}
	m.advanceClocks(time.Hour)
	m.runJob(&wire.BackupJobRecord{}, 2)
	testutil.RequireValue(t, "the verified age", GetVerifiedAge(m.manifest), startAge)
}

// Jobs fail, ages are set back or stop, and a coordinator at cluster version 4 stores only a part of the state.
func TestVerifiedSinceHoldsInRandomHistories(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		m, hasVersion4 := newScrubModel(1<<(20+random.IntN(20))), seed%3 == 0
		for range 200 {
			m.advanceClocks(time.Duration(random.Int64N(int64(20*day))) >> random.IntN(14))
			if pass := m.manifest.Verification; hasVersion4 && random.IntN(2) == 0 {
				m.manifest.Verification = &wire.VerificationPass{StartAge: pass.StartAge, VerifiedAge: pass.VerifiedAge}
			} else if !hasVersion4 && random.IntN(20) == 0 {
				m.now.Age -= random.Int64N((2 * day).Microseconds())
			}
			record := &wire.BackupJobRecord{IntervalSeconds: 240 * uint64(random.IntN(2)), Verify: random.IntN(30) == 0}
			if random.IntN(5) == 0 {
				m.runJob(record, 1)
				continue
			}
			m.runJob(record, 2)
			duration := m.getUnreadDuration(t)
			if record.Verify && duration != 0 || record.IntervalSeconds == 0 && duration > DefaultVerifyInterval {
				t.Fatalf("seed %d: job {%v} leaves an object unread for %v", seed, record, duration)
			}
		}
	}
}
