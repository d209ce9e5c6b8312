package workerhub

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestIdleHubResumesWithoutFreeFileDescriptor(t *testing.T) {
	hub := newFakeCluster(t, 1).hubs["1"]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- hub.Run(ctx) }()
	// A demand that is not reported again is forgotten by a tick, after which the hub is idle.
	waitUntilNeedIsForgotten := func() {
		hub.addDemand(workerDemand{table: "default", workflowType: "account", sink: ""})
		for demandCount := 1; demandCount > 0; {
			select {
			case err := <-result:
				t.Fatalf("Run returned %v", err)
			case <-time.After(tickInterval):
			}
			hub.mutex.Lock()
			demandCount = len(hub.demands)
			hub.mutex.Unlock()
		}
	}
	waitUntilNeedIsForgotten()
	var original syscall.Rlimit
	testutil.RequireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	testutil.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 3, Max: original.Max}))
	defer func() { testutil.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	waitUntilNeedIsForgotten()
	cancel()
	testutil.RequireNoError(t, <-result)
}
