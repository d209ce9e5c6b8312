// Package soak_test injects random faults into a cluster of real processes under a recorded load. By default it runs
// briefly with a fixed seed. A long run:
//
//	go test ./test/linearizability/soak -v -timeout 0 -soak.duration 1h -soak.seed 0
package soak_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/injector"
)

var (
	duration      = flag.Duration("soak.duration", 15*time.Second, "time under faults and load")
	roundDuration = flag.Duration("soak.round", 2*time.Minute, "time after which the history is checked and a new one starts")
	seed          = flag.Uint64("soak.seed", 1, "seed of the fault schedule, or 0 for a new one")
	rate          = flag.Int("soak.rate", 600, "operations per second on each of the two tables")
)

// resizedTable is the table whose replica count changes.
const resizedTable = "resized"

func TestMain(m *testing.M) { harness.Main(m) }

func TestRandomFaults(t *testing.T) {
	if *seed == 0 {
		*seed = rand.Uint64()
	}
	t.Logf("seed %d", *seed)
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{NodeCount: 7, RackCount: 7, WorkerCount: 2}, NetworkFaults: true, DiskFaults: true, Seed: *seed,
		NodeFlags: []string{"--log-retention", "16MiB", "--memory", "512MiB"},
	})
	cluster.Logf("the logs are in %s", cluster.Directory)
	harness.CreateTable(cluster, &keelsonv1.CreateTableRequest{Name: resizedTable, PartitionCount: 4, ReplicaCount: 5})
	faults := injector.New(t, cluster, resizedTable)
	var digests []keyDigest
	operationCount := 0
	for elapsed := time.Duration(0); elapsed < *duration; {
		clients := []verify.Client{cluster.NewLoadClient(nil), cluster.NewLoadClient(nil), cluster.NewLoadClient(faults.ClientHost),
			cluster.NewGatewayClient(cluster.ListNodes()[0])}
		loads := map[string]*harness.Load{
			"default":    cluster.StartLoad(verify.Options{Rate: *rate}, clients...),
			resizedTable: cluster.StartTableLoad(resizedTable, verify.Options{Rate: *rate, KeyCount: 8, WorkflowCount: -1}, clients...),
		}
		waitForProgress := func() {
			for _, load := range loads {
				load.WaitForProgress()
			}
		}
		start := time.Now()
		for time.Since(start) < min(*roundDuration, *duration-elapsed) {
			faults.RunEpisode(waitForProgress)
		}
		waitForProgress()
		elapsed += time.Since(start)
		for table, load := range loads {
			history := load.Check()
			operationCount += len(history.Operations)
			digests = append(digests, listDigests(table, history)...)
		}
		if cluster.CheckProcesses(); t.Failed() {
			t.FailNow()
		}
		cluster.Logf("no violation in %v and %d operations; faults: %v", elapsed.Round(time.Second), operationCount, faults.Counts)
	}
	requireDigests(t, cluster.NewClient(), digests)
	cluster.Logf("the %d keys of all rounds are intact", len(digests))
}

// keyDigest summarizes the final state of a key, so that later rounds need not keep its history. It covers the
// marker items, which are never overwritten, up to the highest version of the final scan.
type keyDigest struct {
	table, key    string
	version, hash uint64
}

func hashMarkers(items []checker.Item, version uint64) uint64 {
	hasher := xxh3.New()
	for _, item := range items {
		if strings.HasPrefix(item.SortKey, verify.MarkerPrefix) && item.Version <= version {
			fmt.Fprintln(hasher, item)
		}
	}
	return hasher.Sum64()
}

func listDigests(table string, history *checker.History) []keyDigest {
	var digests []keyDigest
	for _, operation := range history.Operations {
		if operation.Final && operation.Kind == checker.KindScan && operation.Outcome == checker.OutcomeOK {
			var version uint64
			for _, item := range operation.Items {
				version = max(version, item.Version)
			}
			digests = append(digests, keyDigest{table, operation.Key, version, hashMarkers(operation.Items, version)})
		}
	}
	return digests
}

func requireDigests(t *testing.T, store *client.Client, digests []keyDigest) {
	for _, digest := range digests {
		var items []checker.Item
		for item, err := range store.SelectTable(digest.table).ScanAll(t.Context(), digest.key, client.ScanOptions{}) {
			if err != nil {
				t.Fatal(err)
			}
			items = append(items, checker.Item{SortKey: item.SortKey, Value: checker.SummarizeValue(item.Value), Version: item.Version})
		}
		if hashMarkers(items, digest.version) != digest.hash {
			t.Fatalf("key %s of table %s changed after its round; it now holds %v", digest.key, digest.table, items)
		}
	}
}
