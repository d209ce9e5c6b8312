package workerhub

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
)

// statistic is a metric that is the sum of one field of workflowcore.Stats over the shards.
type statistic struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	getValue    func(*workflowcore.Stats) float64
}

func makeCounter(name, help string, getValue func(*workflowcore.Stats) uint64) statistic {
	return statistic{prometheus.NewDesc(name, help, nil, nil), prometheus.CounterValue, func(s *workflowcore.Stats) float64 { return float64(getValue(s)) }}
}

func makeGauge(name, help string, getValue func(*workflowcore.Stats) int) statistic {
	return statistic{prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, func(s *workflowcore.Stats) float64 { return float64(getValue(s)) }}
}

var statistics = []statistic{
	makeCounter("keelson_workflow_steps_total", "Accepted steps.",
		func(s *workflowcore.Stats) uint64 { return s.Steps }),
	makeCounter("keelson_workflow_failed_steps_total", "Handler errors, panics, timeouts and failed conditions.",
		func(s *workflowcore.Stats) uint64 { return s.FailedSteps }),
	makeCounter("keelson_workflow_conflicts_total", "Steps that ran again because an item that they read had changed.",
		func(s *workflowcore.Stats) uint64 { return s.Conflicts }),
	makeCounter("keelson_workflow_activations_total", "Activations.",
		func(s *workflowcore.Stats) uint64 { return s.Activations }),
	makeCounter("keelson_workflow_stale_activations_retired_total", "Activations that were retired because their primary stopped.",
		func(s *workflowcore.Stats) uint64 { return s.Deactivations[dispatch.ReasonPrimaryStopped] }),
	makeCounter("keelson_workflow_rejected_results_total", "Results and step requests of fenced activations.",
		func(s *workflowcore.Stats) uint64 { return s.RejectedResults }),
	makeCounter("keelson_workflows_parked_total", "Workflows that were parked after repeated failures.",
		func(s *workflowcore.Stats) uint64 { return s.ParkedWorkflows }),
	makeCounter("keelson_workflow_discarded_messages_total", "Messages that were skipped, or whose workflow had completed or was cancelled.",
		func(s *workflowcore.Stats) uint64 { return s.DiscardedMessages }),
	makeCounter("keelson_workflow_delivered_effects_total", "Effects that a sink or another workflow accepted.",
		func(s *workflowcore.Stats) uint64 { return s.DeliveredEffects }),
	makeCounter("keelson_workflow_failed_deliveries_total", "Failed attempts to deliver effects.",
		func(s *workflowcore.Stats) uint64 { return s.FailedDeliveries }),
	makeCounter("keelson_feed_recorded_changes_total", "Change records that this node's primaries have proposed.",
		func(s *workflowcore.Stats) uint64 { return s.RecordedChanges }),
	makeCounter("keelson_feed_delivered_changes_total", "Changes that subscriptions have acknowledged.",
		func(s *workflowcore.Stats) uint64 { return s.DeliveredChanges }),
	makeCounter("keelson_feed_failed_deliveries_total", "Failed attempts to deliver changes.",
		func(s *workflowcore.Stats) uint64 { return s.FailedChangeDeliveries }),
	makeGauge("keelson_workflow_undelivered_effects", "Effects in the outboxes of this node's primaries.",
		func(s *workflowcore.Stats) int { return int(s.UndeliveredEffects) }),
	makeGauge("keelson_workflow_live_activations", "Live activations on this node's primaries.",
		func(s *workflowcore.Stats) int { return s.LiveActivations }),
	makeGauge("keelson_workflow_queued_calls", "Calls that wait for a step or its result.",
		func(s *workflowcore.Stats) int { return s.QueuedCalls }),
	makeGauge("keelson_workflow_running_tasks", "Steps and deliveries in progress.",
		func(s *workflowcore.Stats) int { return s.RunningTasks }),
}

var (
	deactivationsDescription = prometheus.NewDesc("keelson_workflow_deactivations_total", "Ended activations.", []string{"reason"}, nil)
	timerLagDescription      = prometheus.NewDesc("keelson_workflow_timer_lag_seconds",
		"Age of the oldest due timer or message that waits for a worker or for capacity.", nil, nil)
	timerDelayDescription = prometheus.NewDesc("keelson_workflow_timer_delay_seconds", "Time from a timer's due time to its step.", nil, nil)
	workersDescription    = prometheus.NewDesc("keelson_workflow_workers", "Connected workers.", nil, nil)
)

// metrics is a prometheus.Collector that reads the shards at each scrape, so that a step updates no shared counter.
type metrics struct {
	hub          *Hub
	retiredTasks prometheus.Counter
}

func newMetrics(hub *Hub) *metrics {
	m := &metrics{hub: hub, retiredTasks: prometheus.NewCounter(prometheus.CounterOpts{
		Name: "keelson_workflow_worker_retired_tasks_total",
		Help: "Handlers and Run functions that workers cancelled after they lost this node, as reported when they reconnected.",
	})}
	if hub.config.Registerer != nil {
		hub.config.Registerer.MustRegister(m, m.retiredTasks)
	}
	return m
}

func (m *metrics) Describe(descriptions chan<- *prometheus.Desc) {
	for _, entry := range statistics {
		descriptions <- entry.description
	}
	for _, description := range []*prometheus.Desc{
		deactivationsDescription, timerLagDescription, timerDelayDescription, workersDescription, feedLagDescription, feedGapsDescription,
	} {
		descriptions <- description
	}
}

func (m *metrics) Collect(samples chan<- prometheus.Metric) {
	m.collectSubscriptions(samples)
	var shards []workflowcore.Stats
	m.hub.config.RunOnShards(allShards, func(service *workflowcore.Service) { shards = append(shards, service.GetStats()) })
	sum := func(getValue func(*workflowcore.Stats) float64) (total float64) {
		for index := range shards {
			total += getValue(&shards[index])
		}
		return total
	}
	for _, entry := range statistics {
		samples <- prometheus.MustNewConstMetric(entry.description, entry.valueType, sum(entry.getValue))
	}
	for reason := range dispatch.ReasonCount {
		count := sum(func(s *workflowcore.Stats) float64 { return float64(s.Deactivations[reason]) })
		samples <- prometheus.MustNewConstMetric(deactivationsDescription, prometheus.CounterValue, count, reason.String())
	}
	var total workflowcore.Stats
	for _, stats := range shards {
		total.ScheduleLag = max(total.ScheduleLag, stats.ScheduleLag)
		total.FiredTimers += stats.FiredTimers
		total.TimerLagSum += stats.TimerLagSum
	}
	samples <- prometheus.MustNewConstMetric(timerLagDescription, prometheus.GaugeValue, total.ScheduleLag.Seconds())
	samples <- prometheus.MustNewConstSummary(timerDelayDescription, total.FiredTimers, total.TimerLagSum.Seconds(), nil)
	m.hub.mutex.Lock()
	workerCount := m.hub.sessionCount
	m.hub.mutex.Unlock()
	samples <- prometheus.MustNewConstMetric(workersDescription, prometheus.GaugeValue, float64(workerCount))
}
