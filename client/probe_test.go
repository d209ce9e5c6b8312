package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestRetriesInOutageDoNotGrowWithWaitingCalls(t *testing.T) {
	const callerCount = 1000
	for _, code := range []wire.Code{wire.Code_CODE_NOT_PRIMARY, wire.Code_CODE_UNAVAILABLE} {
		t.Run(code.String(), func(t *testing.T) {
			// The outage ends after the same time for any client, and a slower machine only lowers the count.
			var refusalCount atomic.Int64
			outageEnd := time.Now().Add(time.Second)
			_, c := startCluster(t, func(int, *wire.Request) *wire.Response {
				if time.Now().After(outageEnd) {
					return makeWriteResponse()
				}
				refusalCount.Add(1)
				return &wire.Response{Code: code}
			}, client.WithDefaultTimeout(time.Minute))
			var callers sync.WaitGroup
			for range callerCount {
				callers.Go(func() {
					if _, err := c.Put(t.Context(), findKey(), "", nil); err != nil {
						t.Error(err)
					}
				})
			}
			callers.Wait()
			t.Logf("%d calls were refused %d times", callerCount, refusalCount.Load())
			// A probe that is slow to fail lets all calls retry, which the backoff allows at most three times here.
			if refusalCount.Load() > 5*callerCount {
				t.Error("each call has retried by itself")
			}
		})
	}
}

func TestAcceptedProbeWithoutResponseReleasesWaitingCalls(t *testing.T) {
	const callerCount = 1000
	var attemptCount atomic.Int64
	_, c := startCluster(t, func(int, *wire.Request) *wire.Response {
		if attemptCount.Add(1) <= callerCount {
			return &wire.Response{Code: wire.Code_CODE_NOT_PRIMARY}
		}
		return nil
	}, client.WithDefaultTimeout(time.Minute))
	var callers sync.WaitGroup
	defer callers.Wait()
	defer c.Close()
	for range callerCount {
		callers.Go(func() { _, _ = c.Put(t.Context(), findKey(), "", nil) })
	}
	// One probe for each backoff would take over 100 s.
	for deadline := time.Now().Add(30 * time.Second); attemptCount.Load() < 2*callerCount; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d of %d calls are at the node", attemptCount.Load()-callerCount, callerCount)
		}
	}
}
