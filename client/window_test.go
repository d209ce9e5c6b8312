package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/fakecluster"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// startCongestedCluster returns a client whose window to the primary of findKey, node 0, is below one call.
func startCongestedCluster(t *testing.T, handle fakecluster.Handler) (*fakecluster.Cluster, *client.Client) {
	t.Helper()
	var isCongested atomic.Bool
	cluster, c := startCluster(t, func(node int, request *wire.Request) *wire.Response {
		if isCongested.Load() {
			return handle(node, request)
		}
		response := makeWriteResponse()
		response.NodeDurationUs, response.BacklogMs = 1, 200
		return response
	}, client.WithDefaultTimeout(time.Minute))
	for range 4 {
		_, err := c.Put(t.Context(), findKey(), "", nil)
		testutil.RequireNoError(t, err)
	}
	isCongested.Store(true)
	return cluster, c
}

func TestCallsThatWaitForWindowFollowFailover(t *testing.T) {
	const callerCount = 100
	cluster, c := startCongestedCluster(t, func(int, *wire.Request) *wire.Response { return makeWriteResponse() })
	cluster.Nodes[0].Silent.Store(true)
	cluster.Hint.Store(&wire.PrimaryHint{Number: 2, NodeId: 2})
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			if _, err := c.Put(t.Context(), findKey(), "", nil); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
}

func TestCallsBeyondWindowFailUnsent(t *testing.T) {
	const callerCount = 100
	var receivedCount, unsentCount atomic.Int64
	_, c := startCongestedCluster(t, func(int, *wire.Request) *wire.Response {
		receivedCount.Add(1)
		response := makeWriteResponse()
		response.NodeDurationUs, response.BacklogMs = 1, 200
		return response
	})
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			if _, err := c.Put(ctx, findKey(), "", nil); errors.Is(err, client.ErrResourceExhausted) && !client.IsOutcomeUnknown(err) {
				unsentCount.Add(1)
			}
		})
	}
	callers.Wait()
	if receivedCount.Load() > 10 || unsentCount.Load() < callerCount/2 {
		t.Errorf("of %d calls, %d were sent and %d failed unsent", callerCount, receivedCount.Load(), unsentCount.Load())
	}
}

func TestCancelledCallKeepsItsPermitWhileItIsInTheNetwork(t *testing.T) {
	var receivedCount atomic.Int64
	isReceived, isReleased := make(chan struct{}), make(chan struct{})
	_, c := startCongestedCluster(t, func(int, *wire.Request) *wire.Response {
		if receivedCount.Add(1) == 1 {
			close(isReceived)
			<-isReleased
		}
		return makeWriteResponse()
	})
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-isReceived
		cancel()
	}()
	_, err := c.Put(ctx, findKey(), "", nil)
	testutil.RequireValue(t, "the first call's unknown outcome", client.IsOutcomeUnknown(err), true)
	ctx, cancel = context.WithTimeout(t.Context(), 700*time.Millisecond)
	defer cancel()
	_, err = c.Put(ctx, findKey(), "", nil)
	close(isReleased)
	if err == nil || client.IsOutcomeUnknown(err) {
		t.Errorf("the second call ended with %v, expected it to fail unsent", err)
	}
	_, err = c.Put(t.Context(), findKey(), "", nil)
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the received calls", receivedCount.Load(), 2)
}

func TestCallThatWaitsInNodeFreesItsPermit(t *testing.T) {
	isHeld := make(chan struct{})
	_, c := startCongestedCluster(t, func(_ int, request *wire.Request) *wire.Response {
		if request.Get != nil {
			close(isHeld)
			return nil
		}
		return makeWriteResponse()
	})
	var callers sync.WaitGroup
	defer callers.Wait()
	defer c.Close()
	callers.Go(func() { _, _ = c.Get(t.Context(), findKey(), "") }) // Close ends it.
	<-isHeld
	_, err := c.Put(t.Context(), findKey(), "", nil)
	testutil.RequireNoError(t, err)
}

func TestTimeoutInRunningNodeIsNoSilence(t *testing.T) {
	isHeld := make(chan struct{})
	_, c := startCluster(t, func(_ int, request *wire.Request) *wire.Response {
		if request.Get == nil {
			return makeWriteResponse()
		}
		close(isHeld)
		return nil
	}, client.WithDefaultTimeout(time.Minute))
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-isHeld
		_, _ = c.Put(t.Context(), findKey(), "", nil) // Its response shows that the get has arrived.
		cancel()
	}()
	_, err := c.Get(ctx, findKey(), "")
	if !strings.Contains(fmt.Sprint(err), "is running, and the request still waits there") {
		t.Errorf("the error is %v, expected it to say that the node is running", err)
	}
}

func TestErrorHasReasonOfResponse(t *testing.T) {
	for _, test := range []struct {
		response *wire.Response
		expected bool
	}{
		{&wire.Response{Reason: wire.Reason_REASON_SESSION_EXPIRED, NodeDurationUs: 1}, true},
		{&wire.Response{Message: wire.SessionExpiredMessage + ", says release 0.4.0"}, true},
		{&wire.Response{Message: wire.SessionExpiredMessage, NodeDurationUs: 1}, false},
	} {
		test.response.Code = wire.Code_CODE_OUTCOME_UNKNOWN
		_, c := startCluster(t, func(int, *wire.Request) *wire.Response { return test.response })
		_, err := c.Put(t.Context(), findKey(), "", nil)
		testutil.RequireValue(t, "the reason of "+err.Error(), errors.Is(err, wire.ReasonError(wire.Reason_REASON_SESSION_EXPIRED)), test.expected)
	}
}
