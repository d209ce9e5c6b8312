package scale

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	statusInterval       = 100 * time.Millisecond
	routingInterval      = 2 * time.Second
	metricsInterval      = time.Second
	sampleTimeout        = 3 * time.Second
	victimSampleDuration = 5 * time.Second
)

// StatusSample is one answer of the manager.
type StatusSample struct {
	// RequestTime and ResponseTime are relative to the start. The manager was in this state at some time between them.
	RequestTime    time.Duration `json:"request_time_ns"`
	ResponseTime   time.Duration `json:"response_time_ns"`
	NodesDown      int           `json:"nodes_down"`
	WithoutPrimary int           `json:"partitions_without_primary"`
	// WithoutQuorum is part of WithoutPrimary. It is sampled only after the second fault, because it costs the manager more.
	WithoutQuorum    int    `json:"partitions_without_quorum"`
	UnderReplicated  int    `json:"partitions_under_replicated"`
	Reconfigurations uint64 `json:"reconfigurations_total"`
	NodeFailures     uint64 `json:"node_failures_total"`
	// VictimsWithoutPrimary is the part of WithoutPrimary whose primary was on a victim of the first fault. It is sampled
	// for victimSampleDuration after that fault, and is all of WithoutPrimary at other times.
	VictimsWithoutPrimary int `json:"victims_partitions_without_primary"`
	// FailoverAge is the time since the manager last gave a primary to a partition without one.
	FailoverAge time.Duration `json:"failover_age_ns"`
}

// CPUSample is the CPU use of one process since its previous sample.
type CPUSample struct {
	Time  time.Duration `json:"time_ns"`
	Cores float64       `json:"cores"`
}

// monitor samples a cluster from start to end.
type monitor struct {
	client           *client.Client
	start, end       time.Time
	tables           []string
	quorumSampleTime time.Duration
	managerAddresses []string
	// victims stop at faultTime.
	victims   []id.Node
	faultTime time.Duration
	// stopped, if not nil, is closed to end the sampling before end.
	stopped <-chan struct{}

	mutex     sync.Mutex
	statuses  []StatusSample
	cpu       map[string][]CPUSample
	primaries []checker.Primary
	// victimPartitions has, for each table, the indexes whose primary was a victim in the last routing before faultTime.
	victimPartitions map[string][]uint32
}

func (m *monitor) runSamplers(ctx context.Context) {
	m.cpu, m.victimPartitions = map[string][]CPUSample{}, map[string][]uint32{}
	var group sync.WaitGroup
	group.Go(func() {
		// Each status request has its own goroutine, so that one that waits for a dead node delays no later sample.
		m.repeatSample(ctx, statusInterval, func() { group.Go(func() { m.sampleStatus(ctx) }) })
	})
	group.Go(func() { m.sampleRouting(ctx) })
	for _, address := range m.managerAddresses {
		group.Go(func() { m.sampleCPU(ctx, address) })
	}
	group.Wait()
	slices.SortFunc(m.statuses, func(a, b StatusSample) int { return cmp.Compare(a.ResponseTime, b.ResponseTime) })
}

func (m *monitor) repeatSample(ctx context.Context, interval time.Duration, sample func()) {
	for next := m.start; !next.After(m.end) && wait.SleepUntil(ctx, next); {
		select {
		case <-m.stopped:
			return
		default:
			sample()
		}
		next = m.start.Add(time.Since(m.start).Truncate(interval) + interval)
	}
}

// sampleStatus records nothing if the manager does not answer, which leaves a gap in the series.
func (m *monitor) sampleStatus(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	requestTime := time.Since(m.start)
	status, err := m.client.GetAdmin().GetStatus(ctx, &keelsonv1.GetStatusRequest{})
	if err != nil {
		return
	}
	sample := StatusSample{
		RequestTime: requestTime, NodesDown: int(status.GetNodesDown()), WithoutPrimary: int(status.GetPartitionsWithoutPrimary()),
		UnderReplicated: int(status.GetPartitionsUnderReplicated()), Reconfigurations: status.GetReconfigurationsTotal(),
		NodeFailures: status.GetNodeFailuresTotal(), FailoverAge: time.Duration(status.GetSecondsSinceFailover() * float64(time.Second)),
	}
	if sample.WithoutPrimary > 0 && m.classifyPartitions(ctx, &sample) != nil {
		return
	}
	sample.ResponseTime = time.Since(m.start)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.statuses = append(m.statuses, sample)
}

// classifyPartitions sets the parts of sample.WithoutPrimary.
func (m *monitor) classifyPartitions(ctx context.Context, sample *StatusSample) error {
	countsQuorums := sample.RequestTime >= m.quorumSampleTime
	countsVictims := len(m.victims) > 0 && sample.RequestTime >= m.faultTime && sample.RequestTime < m.faultTime+victimSampleDuration
	if !countsVictims {
		if sample.VictimsWithoutPrimary = sample.WithoutPrimary; !countsQuorums {
			return nil
		}
	}
	for _, table := range m.tables {
		response, err := m.client.GetAdmin().GetPartitionMap(ctx, &keelsonv1.GetPartitionMapRequest{Table: table})
		if err != nil {
			return err
		}
		if countsQuorums {
			sample.WithoutQuorum += bytes.Count(response.GetHealth(), []byte{byte(keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_QUORUM)})
		}
		if countsVictims {
			m.mutex.Lock()
			sample.VictimsWithoutPrimary += countWithoutPrimary(response, m.victimPartitions[table])
			m.mutex.Unlock()
		}
	}
	return nil
}

// countWithoutPrimary counts the partitions among indexes that cannot serve.
func countWithoutPrimary(partitions *keelsonv1.GetPartitionMapResponse, indexes []uint32) (count int) {
	for position, health := range partitions.GetHealth() {
		index := uint32(position)
		if len(partitions.GetIndexes()) > 0 {
			index = partitions.Indexes[position]
		}
		switch keelsonv1.PartitionHealth(health) {
		case keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_PRIMARY, keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_QUORUM:
			if slices.Contains(indexes, index) {
				count++
			}
		default:
		}
	}
	return count
}

func (m *monitor) recordVictimPartitions(table string, primaries []checker.Primary) {
	var indexes []uint32
	for _, primary := range primaries {
		if slices.Contains(m.victims, primary.Node) {
			indexes = append(indexes, primary.Partition.GetIndex())
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.victimPartitions[table] = indexes
}

// sampleRouting collects the distinct primaries and member lists that the routing names for each configuration number.
func (m *monitor) sampleRouting(ctx context.Context) {
	type observation struct {
		partition id.Partition
		number    id.ConfigurationNumber
		node      id.Node
	}
	knownVoters := map[observation][]string{}
	m.repeatSample(ctx, routingInterval, func() {
		ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
		defer cancel()
		for _, table := range m.tables {
			_, primaries, err := verify.FetchTable(ctx, m.client, table) // A fault can cost a sample.
			if err == nil && time.Since(m.start) < m.faultTime {
				m.recordVictimPartitions(table, primaries)
			}
			for _, primary := range primaries {
				key := observation{primary.Partition, primary.Number, primary.Node}
				if voters, found := knownVoters[key]; !found || !slices.Equal(voters, primary.Voters) {
					knownVoters[key], m.primaries = primary.Voters, append(m.primaries, primary)
				}
			}
		}
	})
}

func (m *monitor) sampleCPU(ctx context.Context, address string) {
	var previousSeconds float64
	var previousTime time.Time
	m.repeatSample(ctx, metricsInterval, func() {
		ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
		defer cancel()
		counters, _ := rig.PlainPages.FetchCounters(ctx, address) // A fault can cost a sample.
		seconds, found := counters["process_cpu_seconds_total"]
		if !found {
			return
		}
		now := time.Now()
		if !previousTime.IsZero() && seconds >= previousSeconds {
			m.mutex.Lock()
			m.cpu[address] = append(m.cpu[address], CPUSample{Time: now.Sub(m.start), Cores: (seconds - previousSeconds) / now.Sub(previousTime).Seconds()})
			m.mutex.Unlock()
		}
		previousSeconds, previousTime = seconds, now
	})
}
