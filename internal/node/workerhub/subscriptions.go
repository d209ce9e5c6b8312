package workerhub

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/dataplane/feed"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
)

// minReportedLag is far above the lag that a failover causes.
const minReportedLag = 30 * time.Second

type subscriptionKey struct{ table, name string }

// subscriptionProblems holds the statuses that need an operator's attention.
type subscriptionProblems map[subscriptionKey]map[id.Partition]feed.Status

// ReportSubscription is for workflowcore.Config.
func (h *Hub) ReportSubscription(table, name string, partitionID id.Partition, status feed.Status) {
	h.problems.mutex.Lock()
	defer h.problems.mutex.Unlock()
	problems, key := h.problems.subscriptions, subscriptionKey{table, name}
	if status.Lag < minReportedLag && status.Failure == "" && status.Gap == "" {
		if delete(problems[key], partitionID); len(problems[key]) == 0 {
			delete(problems, key)
		}
		return
	}
	if problems[key] == nil {
		problems[key] = map[id.Partition]feed.Status{}
	}
	problems[key][partitionID] = status
}

// subscriptionSummary combines the statuses of several partitions.
type subscriptionSummary struct {
	feed.Status
	partitionCount, gapCount int
}

func (s subscriptionSummary) addStatus(status feed.Status) subscriptionSummary {
	s.Lag, s.Failure, s.Gap = max(s.Lag, status.Lag), max(s.Failure, status.Failure), max(s.Gap, status.Gap)
	if s.partitionCount++; status.Gap != "" {
		s.gapCount++
	}
	return s
}

func (p subscriptionProblems) describeProblems(messages map[problem.Kind][]string) {
	for key, statuses := range p {
		var summary subscriptionSummary
		for _, status := range statuses {
			summary = summary.addStatus(status)
		}
		subject := fmt.Sprintf("Subscription %q of table %q", key.name, key.table)
		if summary.gapCount > 0 {
			messages[problem.FeedGap] = append(messages[problem.FeedGap],
				fmt.Sprintf("%s has lost changes in %d of this node's partitions: %s.", subject, summary.gapCount, summary.Gap))
		}
		if count := summary.partitionCount - summary.gapCount; count > 0 {
			message := fmt.Sprintf("%s is up to %v behind, in %d of this node's partitions.", subject, summary.Lag.Round(time.Second), count)
			if summary.Failure != "" {
				message += fmt.Sprintf(" Its deliveries keep failing: %q.", summary.Failure)
			}
			messages[problem.FeedLag] = append(messages[problem.FeedLag], message)
		}
	}
}

var (
	feedLagDescription = prometheus.NewDesc("keelson_feed_lag_seconds",
		"Age of the oldest unacknowledged change on this node's primaries.", []string{"table", "subscription"}, nil)
	feedGapsDescription = prometheus.NewDesc("keelson_feed_gap_partitions",
		"This node's primaries on which the subscription has lost changes.", []string{"table", "subscription"}, nil)
)

func (m *metrics) collectSubscriptions(samples chan<- prometheus.Metric) {
	summaries := map[subscriptionKey]subscriptionSummary{}
	m.hub.config.RunOnShards(allShards, func(service *workflowcore.Service) {
		service.VisitSubscriptions(func(table, name string, status feed.Status) {
			key := subscriptionKey{table, name}
			summaries[key] = summaries[key].addStatus(status)
		})
	})
	for key, summary := range summaries {
		samples <- prometheus.MustNewConstMetric(feedLagDescription, prometheus.GaugeValue, summary.Lag.Seconds(), key.table, key.name)
		samples <- prometheus.MustNewConstMetric(feedGapsDescription, prometheus.GaugeValue, float64(summary.gapCount), key.table, key.name)
	}
}
