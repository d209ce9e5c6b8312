package workerhub

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/maintenance"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/stuck"
)

const (
	// maxProblemsOfKind bounds the size of a heartbeat.
	maxProblemsOfKind = 4
	// maxWorkerWaits bounds the memory for the types that clients have named.
	maxWorkerWaits = 64
	// workerWaitExpiry is far above the interval at which a shard repeats its request for a worker.
	workerWaitExpiry = 2 * time.Second
)

type stuckKey struct {
	table string
	cause stuck.Cause
}

// workerWait is an uninterrupted series of requests for one worker.
type workerWait struct{ firstTime, lastTime time.Time }

// problemTracker collects what the shards report, so that listing the problems takes no shard's lock.
type problemTracker struct {
	mutex           sync.Mutex
	partitionCounts map[stuckKey]int
	workerWaits     map[workerDemand]workerWait
	subscriptions   subscriptionProblems
}

func newProblemTracker() *problemTracker {
	return &problemTracker{partitionCounts: map[stuckKey]int{}, workerWaits: map[workerDemand]workerWait{}, subscriptions: subscriptionProblems{}}
}

// ReportStuckPartition is for workflowcore.Config.
func (h *Hub) ReportStuckPartition(table string, cause stuck.Cause, isStuck bool) {
	p, key := h.problems, stuckKey{table, cause}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isStuck {
		p.partitionCounts[key]++
	} else if p.partitionCounts[key]--; p.partitionCounts[key] == 0 {
		delete(p.partitionCounts, key)
	}
}

func (p *problemTracker) recordWorkerRequest(demand workerDemand) {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if wait, found := p.workerWaits[demand]; found || len(p.workerWaits) < maxWorkerWaits {
		p.workerWaits[demand] = workerWait{cmp.Or(wait.firstTime, now), now}
	}
}

// AddProblems adds parked workflows, stuck steps, effects and subscriptions, and work without a worker.
func (h *Hub) AddProblems(problems *problem.List) {
	messages := h.problems.describeProblems()
	for _, kind := range slices.Sorted(maps.Keys(messages)) {
		slices.Sort(messages[kind])
		problems.Add(kind, messages[kind][:min(len(messages[kind]), maxProblemsOfKind)]...)
		if omittedCount := len(messages[kind]) - maxProblemsOfKind; omittedCount > 0 {
			problems.Addf(kind, "At least %d further problems have the kind %q.", omittedCount, kind)
		}
	}
}

func (p *problemTracker) describeProblems() map[problem.Kind][]string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.partitionCounts)+len(p.workerWaits)+len(p.subscriptions) == 0 {
		return nil
	}
	messages := map[problem.Kind][]string{}
	p.subscriptions.describeProblems(messages)
	for key, count := range p.partitionCounts {
		kind, subject := problem.WorkflowsParked, "parked workflows"
		switch key.cause {
		case stuck.Effects:
			kind, subject = problem.EffectsStuck, "effects whose deliveries keep failing"
		case stuck.Steps:
			kind, subject = problem.StepsStuck, "steps that keep losing their workers or conflicting with writes"
		case stuck.Paused:
			kind, subject = problem.WorkflowsPaused, fmt.Sprintf("messages, timers or effects that wait for `keelson table resume-workflows %s`", key.table)
		}
		messages[kind] = append(messages[kind], fmt.Sprintf("Table %q has %s, in %d of this node's partitions.", key.table, subject, count))
	}
	for demand, wait := range p.workerWaits {
		if time.Since(wait.lastTime) > workerWaitExpiry {
			delete(p.workerWaits, demand)
		} else if wait.lastTime.Sub(wait.firstTime) >= maintenance.MissingWorkerDelay {
			subject := fmt.Sprintf("workflow type %q", demand.workflowType)
			if demand.sink != "" {
				subject = fmt.Sprintf("sink %q", demand.sink)
			} else if demand.subscription != "" {
				subject = fmt.Sprintf("subscription %q", demand.subscription)
			} else if demand.needsRun {
				subject = "Run function of the " + subject
			}
			messages[problem.NoWorker] = append(messages[problem.NoWorker],
				fmt.Sprintf("Table %q has work for the %s, which has no worker.", demand.table, subject))
		}
	}
	return messages
}
