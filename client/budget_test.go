package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestThrottleTimeRestartsAfterProgress(t *testing.T) {
	for _, hasProgress := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := &cluster{lifetime: t.Context(), startTime: time.Now(), defaultTimeout: time.Minute}
			o := &operation{cluster: c, partition: 1}
			o.setDeadline(t.Context(), time.Now())
			defer o.stopWaiting()
			o.recordFailedAttempt(nil, retry.AccountShed)
			testutil.RequireValue(t, "whether the first retry is allowed", o.waitAfterShedding(), true)
			// The retry waits for a permit, and is shed again when the budget is empty.
			time.Sleep(5 * retry.MaxThrottleTime)
			if hasProgress {
				c.successCount.Add(1)
			}
			testutil.RequireValue(t, "whether the second backoff is allowed", o.waitAfterShedding(), true)
			testutil.RequireValue(t, "whether the second retry may wait for a token", o.waitForToken(nil), hasProgress)
		})
	}
}
