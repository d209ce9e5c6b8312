package backupserver

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
)

func TestLongTransfersLeavePermitsForOtherTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transferCount = 10 * tasksPerNode
		limiter, ctx := newTransferLimiter(2), t.Context()
		runTransfer := func(owner transferOwner, duration time.Duration) {
			if release, err := limiter.acquirePermit(ctx, owner); err == nil {
				wait.Sleep(ctx, duration)
				release()
			}
		}
		for range tasksPerNode {
			go func() {
				for ctx.Err() == nil {
					runTransfer(transferOwner{table: 1}, sliceDuration)
				}
			}()
		}
		synctest.Wait()
		var completedCount atomic.Int64
		for range tasksPerNode {
			go func() {
				for ctx.Err() == nil {
					runTransfer(transferOwner{table: 2}, 10*time.Millisecond)
					completedCount.Add(1)
				}
			}()
		}
		time.Sleep(2 * sliceDuration)
		if count := completedCount.Load(); count < transferCount {
			t.Fatalf("table 2 has completed %d transfers, expected at least %d", count, transferCount)
		}
	})
}
