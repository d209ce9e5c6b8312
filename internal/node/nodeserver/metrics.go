package nodeserver

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/traffic"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/node/loadmeter"
	"github.com/dilworth-freight/keelson/internal/storage/runengine"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

type metrics struct {
	latencies [len(traffic.Operations)]prometheus.Observer
	// samplerMutex guards sampler and load.
	samplerMutex sync.Mutex
	sampler      traffic.Sampler
	load         loadmeter.Meter
	syncDuration prometheus.Observer
	shedRequests prometheus.Counter
}

func newMetrics(n *node) *metrics {
	n.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), holdCollector{n})
	factory := promauto.With(n.registry)
	buckets := prometheus.ExponentialBuckets(50e-6, 2, 18)
	latency := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "keelson_request_duration_seconds", Help: "Time from the arrival of a request to its response, for 1 request in 16.", Buckets: buckets,
	}, []string{"operation"})
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addCounter := func(name, help string, getValue func() float64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, getValue)
	}
	addGauge("keelson_disk_full", "1 if the node refuses writes for lack of space.", func() float64 { return countTrue(n.core.IsDiskFull()) })
	addGauge("keelson_disk_stalled", "1 if a disk operation has run for over a second.", func() float64 { return countTrue(n.core.IsDiskStalled()) })
	addGauge("keelson_erasure_pending", "1 if the files may still hold bytes of a purged key, also in the quarantine or a saved suffix.",
		func() float64 { return countTrue(n.core.IsErasurePending() || hasRetainedData(n)) })
	addGauge("keelson_wal_bytes", "Size of the retained WAL.", func() float64 { return float64(n.core.GetLogBytes()) })
	addCounter("keelson_wal_written_bytes_total", "Bytes written to the WAL, padding included.",
		func() float64 { return float64(n.log.CountWrittenBytes()) })
	addGauge("keelson_retired_stores", "Stores that were quarantined as old or corrupt and whose replicas are not replaced yet.", func() float64 {
		stores, _ := n.directory.ListQuarantinedStores() // A directory that cannot be read stops the node elsewhere.
		return float64(len(stores))
	})
	addGauge("keelson_replicas", "Replicas on the node.", sumStatistic(n, func(s replica.Statistics) int { return s.Replicas }))
	addGauge("keelson_primaries", "Primaries on the node.", sumStatistic(n, func(s replica.Statistics) int { return s.Primaries }))
	addGauge("keelson_replicas_copying", "Replicas whose copy is incomplete.", sumStatistic(n, func(s replica.Statistics) int { return s.Copying }))
	addCounter("keelson_copies_started_total", "Copies to this node that started from the first key.",
		sumStatistic(n, func(s replica.Statistics) uint64 { return s.CopiesStarted }))
	addCounter("keelson_copy_received_bytes_total", "Bytes of the chunks that this node installed.",
		sumStatistic(n, func(s replica.Statistics) uint64 { return s.CopiedBytes }))
	addGauge("keelson_copy_rate_bytes", "Bytes a second that the clients' latency allowed for the latest chunk of a copy.",
		func() float64 { return n.core.GetCopyRate() })
	addCounter("keelson_scrubbed_ranges_total", "Key ranges that were read and compared with the other replicas.",
		sumStatistic(n, func(s replica.Statistics) uint64 { return s.ScrubbedEntries }))
	addDamageMetrics(n, addGauge, addCounter)
	addEngineMetrics(n, addGauge, addCounter)
	addCounter("keelson_checkpoints_total", "Store flushes followed by WAL recycling.", func() float64 { return float64(n.core.CountCheckpoints()) })
	addCounter("keelson_batch_cycles_total", "Cycles of the event loop that were delayed to gather more requests.",
		func() float64 { return float64(n.loop.pacedCycleCount.Load()) })
	addCounter("keelson_blocked_cycles_total", "Cycles of the event loop that blocked, so that another thread took over.",
		func() float64 { return float64(n.loop.blockedCycleCount.Load()) })
	var latencies [len(traffic.Operations)]prometheus.Observer
	for index, name := range traffic.Operations {
		latencies[index] = latency.WithLabelValues(name)
	}
	return &metrics{
		latencies:    latencies,
		syncDuration: factory.NewHistogram(prometheus.HistogramOpts{Name: "keelson_wal_sync_duration_seconds", Help: "Duration of a group commit.", Buckets: buckets}),
		shedRequests: factory.NewCounter(prometheus.CounterOpts{Name: "keelson_requests_shed_total", Help: "Requests refused because of overload."}),
	}
}

func addEngineMetrics(n *node, addGauge, addCounter func(name, help string, getValue func() float64)) {
	read := func(selectValue func(runengine.Statistics) int64) func() float64 {
		return func() float64 { return float64(selectValue(n.engine.GetStatistics())) }
	}
	type statistics = runengine.Statistics
	addCounter("keelson_store_committed_bytes_total", "Bytes of the keys and values that left the write buffer.",
		read(func(s statistics) int64 { return s.CommittedBytes }))
	addCounter("keelson_store_flushed_bytes_total", "Bytes written for them.", read(func(s statistics) int64 { return s.FlushedBytes }))
	addCounter("keelson_store_merged_bytes_total", "Bytes written by merges.", read(func(s statistics) int64 { return s.MergedBytes }))
	addCounter("keelson_store_cold_gets_total", "Gets that missed the memory.", read(func(s statistics) int64 { return s.Gets.QueryCount }))
	addCounter("keelson_store_cold_get_reads_total", "Their disk reads.", read(func(s statistics) int64 { return s.Gets.ReadCount }))
	addCounter("keelson_store_cold_scans_total", "Scans that missed the memory.", read(func(s statistics) int64 { return s.Scans.QueryCount }))
	addCounter("keelson_store_cold_scan_reads_total", "Their disk reads.", read(func(s statistics) int64 { return s.Scans.ReadCount }))
	addGauge("keelson_store_index_bytes", "Memory of the indexes and filters.", read(func(s statistics) int64 { return s.IndexBytes }))
	addGauge("keelson_store_buffer_bytes", "Resident memory of the write buffers, row caches and read buffers, outside the Go heap.",
		func() float64 { return float64(n.arena.GetResidentBytes()) })
	addGauge("keelson_store_files", "Data files of the store.", read(func(s statistics) int64 { return s.FileCount }))
	addGauge("keelson_store_runs", "Runs of all replicas.", read(func(s statistics) int64 { return s.RunCount }))
}

func addDamageMetrics(n *node, addGauge, addCounter func(name, help string, getValue func() float64)) {
	addCounter("keelson_damaged_files_total", "Files of the store that were found damaged or missing.",
		func() float64 { return float64(n.database.CountDamagedFiles()) })
	addCounter("keelson_scrub_divergences_total", "Scrubbed ranges that differed from those of a quorum.",
		func() float64 { return float64(n.core.GetDamageStatistics().Divergences) })
	addGauge("keelson_replicas_damaged", "Replicas with damage whose repair is not complete.",
		func() float64 { return float64(n.core.GetDamageStatistics().DamagedReplicas) })
	addGauge("keelson_replicas_with_lost_ranges", "Replicas with a key range that is damaged on every voter.",
		func() float64 { return float64(n.core.GetDamageStatistics().LostReplicas) })
	addCounter("keelson_repaired_bytes_total", "Bytes of the rows that replaced damaged key ranges.",
		sumStatistic(n, func(s replica.Statistics) uint64 { return s.RepairedBytes }))
	addGauge("keelson_quarantined_file_bytes", "Size of the damaged files that are kept until the repair is complete.", func() float64 {
		sizeBytes, _ := n.database.MeasureQuarantine()
		return float64(sizeBytes)
	})
}

func countTrue(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

// sumStatistic returns a function that sums a statistic over the shards.
func sumStatistic[T int | uint64](n *node, getValue func(replica.Statistics) T) func() float64 {
	return func() (sum float64) {
		n.enterShards(allShards, func(runner *shardRunner) { sum += float64(getValue(runner.shard.GetStatistics())) })
		return sum
	}
}

// hasRetainedData reports whether the node keeps a copy that no purge changes, because it may be the last one of some write.
// The node cannot know which keys were purged since, on any node.
func hasRetainedData(n *node) bool {
	_, hasDamagedFiles := n.database.MeasureQuarantine()
	return hasDamagedFiles || n.directory.HasRetainedData() || sumStatistic(n, func(s replica.Statistics) int { return s.Quarantined })() > 0
}

// recordSample ignores the requests that are not in traffic.Operations.
func (m *metrics) recordSample(request *wire.Request, latency, cost time.Duration) {
	if operation := traffic.FindOperation(request); operation >= 0 {
		m.latencies[operation].Observe(latency.Seconds())
		m.samplerMutex.Lock()
		defer m.samplerMutex.Unlock()
		m.sampler.AddSample(request, latency)
		m.load.AddCost(id.Partition(request.Partition), cost*traffic.SampleInterval)
	}
}

func (m *metrics) forgetPartition(partitionID id.Partition) {
	m.samplerMutex.Lock()
	defer m.samplerMutex.Unlock()
	m.load.ForgetPartition(partitionID)
}
