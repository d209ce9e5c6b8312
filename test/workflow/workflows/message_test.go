package workflows

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/workflow"
)

// Each sender gets a stream of messages, some of them delayed, and forwards a nonce for each to a receiver in another
// partition. Meanwhile every node and worker in turn is killed, paused and cut off.
func TestMessagesArriveOnceAndInOrder(t *testing.T) {
	f := startFixture(t, harness.Options{NetworkFaults: true})
	f.addWorker()
	f.addWorker()
	count := selectSize(30, 1000)
	senderIDs, receiverIDs, sentCounts := f.makeIDs("sender", count, nil), f.makeIDs("receiver", count, nil), make([]int, count)
	var isStopped atomic.Bool
	sending := make(chan error, 1)
	go func() {
		sending <- runForEach(t.Context(), senderIDs, count, func(ctx context.Context, index int, senderID string) error {
			for isLast := false; !isLast; sentCounts[index]++ {
				delay, requestID := time.Duration(sentCounts[index]%2)*time.Second, strconv.Itoa(sentCounts[index])
				if err := forward.Send(ctx, f.client, senderID, receiverIDs[index], workflow.WithDelay(delay), workflow.WithRequestID(requestID)); err != nil {
					return err
				}
				time.Sleep(rand.N(selectSize(100*time.Millisecond, 500*time.Millisecond)))
				isLast = isStopped.Load()
			}
			return nil
		})
	}()
	const faultDuration = 1200 * time.Millisecond
	for _, victim := range selectSize([]*harness.Process{f.ListNodes()[0], f.ListWorkers()[0]}, slices.Concat(f.ListNodes(), f.ListWorkers())) {
		for _, fault := range [][2]func(...*harness.Process){
			{f.Kill, f.StartProcesses}, {f.Pause, f.Resume}, {f.Isolate, func(...*harness.Process) { f.HealNetwork() }},
		} {
			fault[0](victim)
			time.Sleep(faultDuration)
			fault[1](victim)
			f.WaitUntilHealthy()
		}
	}
	isStopped.Store(true)
	testutil.RequireNoError(f.t, <-sending)

	sent := f.checkLedger(accountType, senderIDs)
	for index, received := range f.readHistories(accountType, receiverIDs) {
		hasSameNonce := func(a, b committedStep) bool { return a.Nonce == b.Nonce }
		if len(sent[index].Steps) != sentCounts[index] || !slices.EqualFunc(sent[index].Steps, received.Steps, hasSameNonce) {
			t.Fatalf("%q got %d messages and committed %+v; its receiver committed %+v", senderIDs[index], sentCounts[index], sent[index], received)
		}
	}
}
