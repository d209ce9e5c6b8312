package tuning

import (
	"context"
	"sync"
	"testing"
	"time"
)

// The pauses end the waits in the kernel, so the notifications meet every state.
func TestParkerLosesNoNotification(t *testing.T) {
	const roundCount, pausePeriod = 2000, 200
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request, response := NewParker(), NewParker()
	answeredCount := 0
	var group sync.WaitGroup
	group.Go(func() {
		for request.Wait(ctx) {
			answeredCount++
			response.Notify()
		}
	})
	for round := range roundCount {
		if round%pausePeriod == 0 {
			time.Sleep(MaxKernelWait)
		}
		request.Notify()
		if !response.Wait(ctx) || answeredCount != round+1 {
			t.Fatalf("round %d: %d answers, context error %v", round, answeredCount, ctx.Err())
		}
	}
	cancel()
	group.Wait()
}
