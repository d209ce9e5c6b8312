package isolation

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

// BenchmarkTableBesideScans reports the latency of a put and a get, while clients of another table scan 4 MiB pages.
func BenchmarkTableBesideScans(b *testing.B) {
	const keyCount, itemCount, itemBytes = 8, 64, 64 << 10
	cluster := harness.Start(b, harness.Options{
		Shape:     devcluster.Shape{ManagerCount: 1, NodeCount: 3, RackCount: 3},
		Configure: func(spec *devcluster.Spec) { spec.Environment = append(spec.Environment, "GOMAXPROCS=1") },
	})
	harness.CreateTable(cluster, &keelsonv1.CreateTableRequest{Name: "bulk", PartitionCount: 1})
	cluster.WaitUntilHealthy()
	victim, loader := cluster.NewClient(), cluster.NewClient(client.WithTable("bulk"))
	for index := range keyCount * itemCount {
		_, err := loader.Put(b.Context(), strconv.Itoa(index/itemCount), strconv.Itoa(index), make([]byte, itemBytes))
		testutil.RequireNoError(b, err)
	}
	for _, scannerCount := range []int{0, keyCount} {
		b.Run(fmt.Sprint("scanners=", scannerCount), func(b *testing.B) {
			ctx, cancel := context.WithCancel(b.Context())
			var scanners sync.WaitGroup
			defer scanners.Wait()
			defer cancel()
			var pageCount atomic.Int64
			for index := range scannerCount {
				scanner := cluster.NewClient(client.WithTable("bulk"))
				scanners.Go(func() {
					for ctx.Err() == nil {
						if _, err := scanner.Scan(ctx, strconv.Itoa(index), client.ScanOptions{}); err == nil {
							pageCount.Add(1)
						}
					}
				})
			}
			measureLatency(b, victim, findKeyOnPrimary(b, cluster))
			b.ReportMetric(float64(pageCount.Load())/b.Elapsed().Seconds(), "pages/s")
		})
	}
}

// findKeyOnPrimary returns a key of the table "default" that has the same primary as the table "bulk".
func findKeyOnPrimary(b *testing.B, cluster *harness.Cluster) string {
	bulk := harness.CallAdmin(cluster, keelsonv1connect.AdminServiceClient.DescribePartition, &keelsonv1.DescribePartitionRequest{Table: "bulk"})
	for index := range 100 {
		key := strconv.Itoa(index)
		if cluster.FindPrimary(int(layout.New(8).FindKey(key))).String() == bulk.Primary {
			return key
		}
	}
	b.Fatal("the tables share no primary")
	return ""
}

func measureLatency(b *testing.B, store *client.Client, key string) {
	var latencies []time.Duration
	for b.Loop() {
		startTime := time.Now()
		_, err := store.Put(b.Context(), key, "", nil)
		testutil.RequireNoError(b, err)
		_, err = store.Get(b.Context(), key, "")
		testutil.RequireNoError(b, err)
		latencies = append(latencies, time.Since(startTime))
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
}
