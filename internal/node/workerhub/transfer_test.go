package workerhub

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestFirstAttemptsHoldNoBudgetForUnavailablePartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recovered := make(chan struct{})
		hub := New(Config{
			Logger:        slog.New(slog.DiscardHandler),
			FindPartition: func(table id.Table, key string) id.Partition { return id.MakePartition(table, uint32(key[0])) },
			Invoke: func(ctx context.Context, _, workflowID, _ string, _ []byte) ([]byte, error) {
				if workflowID == "a" {
					select {
					case <-ctx.Done():
					case <-recovered:
					}
				}
				return nil, ctx.Err()
			},
		})
		expectTransfer := func(workflowID string, isFirstAttempt, expectedIsSent bool, expectedDuration time.Duration) {
			t.Helper()
			startTime := time.Now()
			_, err := hub.runTransfer(&wire.Table{Id: 1}, &wire.TransferRequest{Id: workflowID}, isFirstAttempt)
			testutil.RequireValue(t, "the success", err == nil, expectedIsSent)
			testutil.RequireValue(t, "the duration", time.Since(startTime), expectedDuration)
		}
		expectTransfer("a", true, false, 4*time.Second)
		expectTransfer("a", true, false, 0)
		expectTransfer("b", true, true, 0)
		expectTransfer("a", false, false, 4*time.Second)
		time.Sleep(time.Second)
		close(recovered)
		synctest.Wait()
		expectTransfer("a", true, true, 0)
	})
}
