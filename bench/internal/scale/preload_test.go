package scale

import (
	"io"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/fakecluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// startSortKeyStore returns the endpoints of a store that keeps only sort keys, and that refuses writes to refusedKey.
func startSortKeyStore(t *testing.T, refusedKey string) string {
	var mutex sync.Mutex
	items := map[string][]*keelsonv1.Item{}
	cluster := fakecluster.Start(t, func(_ int, request *wire.Request) *wire.Response {
		mutex.Lock()
		defer mutex.Unlock()
		key := strings.Clone(request.Write.GetPartitionKey())
		switch {
		case request.Scan != nil:
			return &wire.Response{Scan: &keelsonv1.ScanResponse{Items: items[request.Scan.PartitionKey]}}
		case key == refusedKey:
			return &wire.Response{Code: wire.Code_CODE_INVALID_ARGUMENT, Message: "refused by the test"}
		}
		for _, mutation := range request.Write.GetMutations() {
			items[key] = append(items[key], &keelsonv1.Item{SortKey: strings.Clone(mutation.GetPut().GetSortKey()), Version: 1})
		}
		return &wire.Response{Write: &keelsonv1.WriteResponse{Version: 1}}
	})
	return strings.Join(cluster.ListEndpoints(), ",")
}

func TestLoadRequiresEveryPreload(t *testing.T) {
	for refusedKey, expectsRefusal := range map[string]bool{"keelson.tracking-7": true, "other": false} {
		endpoints := startSortKeyStore(t, refusedKey)
		runCommand := func(arguments ...string) error {
			command := NewCommand()
			command.SetOut(io.Discard)
			command.SetErr(io.Discard)
			command.SetArgs(append(arguments, "--endpoints", endpoints, "--keys", "10", "--generator-count", "2", "--clients", "1"))
			return command.ExecuteContext(t.Context())
		}
		if err := runCommand("preload", "--generator-index", "0"); err != nil {
			t.Fatal(err)
		}
		if err := runCommand("preload", "--generator-index", "1"); (err != nil) != expectsRefusal {
			t.Fatalf("with key %q refused, the second preload returned %v", refusedKey, err)
		}
		merger := newRecordMerger(1, 0)
		server := httptest.NewServer(merger)
		err := runCommand("load", "--collector", server.Listener.Addr().String(), "--start-at", "2020-01-01T00:00:00Z", "--history-rate", "0")
		server.Close()
		if isRefused := err != nil && strings.Contains(err.Error(), "1 of 2 shares"); isRefused != expectsRefusal || isRefused != (merger.result == nil) {
			t.Errorf("with key %q refused, the load returned %v and uploaded the result %v", refusedKey, err, merger.result)
		}
	}
}
