package export_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/itemfile"
)

// The writes that the primary has queued at its crash become uncertain, and the quota admits few within their timeout.
func TestImportWaitsForQuotaAfterCrashOfPrimary(t *testing.T) {
	const writeTimeout = 10 * time.Second
	f := startFixture(t)
	f.requireSuccess("table", "drop", "default", "--yes")
	f.requireSuccess("table", "create", "default", "--partitions", "1")
	f.requireSuccess("table", "set", "default", "--node-operations-per-second", "50")
	f.WaitUntilHealthy()
	primary, store := f.FindPrimary(0), f.NewClient(client.WithDefaultTimeout(writeTimeout))
	var content strings.Builder
	for index := range 5000 {
		fmt.Fprintf(&content, `{"partition_key":"%d","sort_key":"","value":"v"}`+"\n", index)
	}
	started, result := make(chan struct{}), make(chan error, 1)
	signalStart := sync.OnceFunc(func() { close(started) })
	go func() {
		_, _, err := itemfile.Import(t.Context(), store, strings.NewReader(content.String()), itemfile.Position{}, false,
			func(itemfile.Position) error {
				signalStart()
				return nil
			})
		result <- err
	}()
	select {
	case <-started:
	case err := <-result:
		t.Fatalf("the import returned %v before the crash", err)
	}
	f.Pause(primary)
	time.Sleep(time.Second) // Each shed write is sent again within this time.
	f.Kill(primary)
	f.requireSuccess("table", "set", "default", "--node-operations-per-second", "1")
	select {
	case err := <-result:
		t.Fatalf("the import returned %v, expected it to wait for the quota", err)
	case <-time.After(2 * writeTimeout):
	}
	f.requireSuccess("table", "set", "default", "--node-operations-per-second", "0")
	testutil.RequireNoError(t, <-result)
	testutil.RequireValue(t, "the imported items", strings.Count(f.requireSuccess("export"), "\n"), 5000)
}
