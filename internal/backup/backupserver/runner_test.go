package backupserver

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestSilentRunnerIsReplacedDespiteShortTerms(t *testing.T) {
	record := &wire.BackupJobRecord{}
	testutil.RequireValue(t, "the delay of the first claim", claimJob(record, 0, id.ClusterVersion4), 0)
	firstToken := record.RunnerToken
	for elapsed := time.Duration(0); elapsed <= runnerTimeout; elapsed += time.Second {
		delay := claimJob(record, (time.Hour + elapsed).Microseconds(), id.ClusterVersion4)
		testutil.RequireValue(t, "the delay", delay, runnerTimeout-elapsed)
		testutil.RequireValue(t, "whether the first runner is fenced", record.RunnerToken != firstToken, elapsed == runnerTimeout)
	}
	state := &wire.BackupControlState{Age: (2 * time.Hour).Microseconds()}
	releaseJob(state, record)
	testutil.RequireValue(t, "the delay after a release", claimJob(record, state.Age, id.ClusterVersion4), 0)
	testutil.RequireValue(t, "the delay at cluster version 3", claimJob(record, state.Age, id.ClusterVersion3), 0)
}
