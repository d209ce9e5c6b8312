package dragonboat

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/bench/internal/peer"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

func findFreeAddress(t *testing.T) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

func TestServerPassesTheChecksOfKeyValue(t *testing.T) {
	flags := serverFlags{shardCount: 2, logShardCount: 1, applyShardCount: 1, ServerFlags: peer.ServerFlags{
		ClientAddresses: []string{findFreeAddress(t)}, PeerAddresses: []string{findFreeAddress(t)}, DataDirectory: t.TempDir(),
	}}
	ctx, cancel := context.WithCancel(t.Context())
	serverErrors := make(chan error, 1)
	go func() {
		defer cancel()
		serverErrors <- runServer(ctx, flags)
	}()
	plan := loadgen.Plan{
		Parameters: loadgen.Parameters{Name: "kv", KeyCount: 100}, Options: loadgen.Options{Concurrency: 8, Duration: 300 * time.Millisecond},
		ClientCount: 2, Phases: []string{loadgen.PhasePreload, loadgen.PhaseRun, loadgen.PhaseVerify},
	}
	cluster := &system{ClientFlags: peer.ClientFlags{Endpoints: flags.ClientAddresses, AttemptTimeout: 5 * time.Second}, shardCount: 2}
	report, err := plan.ExecutePhases(ctx, cluster, t.Output())
	cancel()
	if serverErr := <-serverErrors; err != nil || serverErr != nil {
		t.Fatalf("load error: %v; server error: %v", err, serverErr)
	}
	if summary := report.Result.Summarize(); summary.SuccessCount == 0 || summary.ErrorCount > 0 {
		t.Errorf("got %d successes and %d errors, expected only successes", summary.SuccessCount, summary.ErrorCount)
	}
}
