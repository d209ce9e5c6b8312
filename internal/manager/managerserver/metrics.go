package managerserver

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/manager/managercore"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

var problemsDescription = prometheus.NewDesc("keelson_problems", "Problems that the status lists.", []string{"kind", "severity", "runbook"}, nil)

var weightDescription = prometheus.NewDesc("keelson_outlier_primary_weight",
	"Primary weight of each node on which it is below 1.", []string{"node", "reason"}, nil)

// statusCollector exports the cluster's status on the leader, and keelson_manager_is_leader on every member.
type statusCollector struct{ server *server }

// Describe describes nothing, because the set of metrics depends on the member's role.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	emitMetric := func(name, help string, valueType prometheus.ValueType, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), valueType, value)
	}
	emitGauge := func(name, help string, value uint32) { emitMetric(name, help, prometheus.GaugeValue, float64(value)) }
	status, err := queryMember(c.server, getStatus)
	const leaderName, leaderHelp = "keelson_manager_is_leader", "1 on the manager leader, 0 on the other members."
	if err != nil || status == nil {
		emitGauge(leaderName, leaderHelp, 0)
		return
	}
	emitGauge(leaderName, leaderHelp, 1)
	emitGauge("keelson_nodes", "Registered nodes.", status.NodeCount)
	emitGauge("keelson_nodes_down", "Nodes that are down.", status.NodesDown)
	emitGauge("keelson_partitions", "Partitions of all tables.", status.PartitionCount)
	emitGauge("keelson_partitions_without_primary", "Partitions that cannot serve.", status.PartitionsWithoutPrimary)
	emitGauge("keelson_partitions_under_replicated", "Partitions with too few live voters.", status.PartitionsUnderReplicated)
	emitGauge("keelson_reconfigurations_active", "Reconfigurations in progress.", status.ReconfigurationsActive)
	emitGauge("keelson_copies_active", "Replica copies in progress.", status.CopiesActive)
	emitGauge("keelson_copies_queued", "Partitions that wait for a copy.", status.CopiesQueued)
	emitGauge("keelson_quarantined", "Quarantined replicas, stores and files.", status.QuarantinedCount)
	emitMetric("keelson_reconfigurations_total", "Finalized reconfigurations in this manager generation.",
		prometheus.CounterValue, float64(status.ReconfigurationsTotal))
	emitMetric("keelson_node_failures_total", "Verdicts that a node is down in this manager generation.",
		prometheus.CounterValue, float64(status.NodeFailuresTotal))
	emitGauge("keelson_partitions_on_too_few_racks", "Partitions that would lose their quorum with one rack.", status.PartitionsOnTooFewRacks)
	emitGauge("keelson_partitions_on_too_few_zones", "Partitions that would lose their quorum with one zone.", status.PartitionsOnTooFewZones)
	for _, outlier := range status.Outliers {
		metrics <- prometheus.MustNewConstMetric(weightDescription, prometheus.GaugeValue, outlier.PrimaryWeight,
			outlier.Node, outlier.WeightReason)
	}
	counts := map[string]float64{}
	for _, listed := range status.Problems {
		counts[listed.Kind]++
	}
	for _, kind := range problem.ListKinds() {
		labels := kind.MakeProblem("")
		metrics <- prometheus.MustNewConstMetric(problemsDescription, prometheus.GaugeValue, counts[labels.Kind], labels.Kind, labels.Severity, labels.Runbook)
	}
}

func getStatus(now time.Duration, member *managercore.Member) *keelsonv1.GetStatusResponse {
	return member.GetStatus(now)
}
