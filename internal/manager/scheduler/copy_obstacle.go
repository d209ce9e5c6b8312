package scheduler

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

// This file tells the operator what a copy waits for.

const (
	// maxUnreportedStall bounds the time after which a copy whose messages fail is reported.
	maxUnreportedStall = 30 * time.Second
	// ExplainQueue examines the last listSampleCount partitions of each list, and maxSampleCount in all.
	listSampleCount, maxSampleCount = 16, 256
)

// ExplainCopy returns a clause about p with the reason why its copy does not start or continue, or "" if it needs none or only time.
func (rp *Repairer) ExplainCopy(p *view.Partition) string {
	if stall := rp.ExplainStall(p); stall != "" || p.HasLearner() {
		return stall
	}
	return rp.explainMissingTarget(p)
}

// ExplainStall is ExplainCopy for the copies that have started.
func (rp *Repairer) ExplainStall(p *view.Partition) string {
	if p.Task == nil || p.Health.IsUnavailable() {
		return ""
	}
	if p.HasLearner() {
		return rp.explainProgress(p, p.Learner, &p.Task.Copy)
	}
	for _, m := range p.Task.CopyingVoters {
		if progress := p.Task.VoterCopies[m]; progress != nil {
			if stall := rp.explainProgress(p, m, progress); stall != "" {
				return stall
			}
		}
	}
	return ""
}

func (rp *Repairer) explainProgress(p *view.Partition, m state.Member, progress *view.CopyProgress) string {
	timeout := min(rp.term.Options.ReplaceDelay/2, maxUnreportedStall)
	n := rp.nodes.GetNode(m.Node)
	var cause string
	switch {
	case !rp.nodes.IsReachable(m):
		cause = "that node is " + string(n.GetState())
		if rp.term.Now < n.UnreachableSince+timeout {
			return ""
		}
	case n.IsFull:
		cause = "its disk is full"
	case progress.LogStall.GetDuration() >= timeout:
		cause = fmt.Sprintf("it has acknowledged no entry of the primary %s for %v; check the network between them",
			rp.nodes.GetNode(p.Primary).GetName(), progress.LogStall.GetDuration().Round(time.Second))
	case progress.HasFailedFor(timeout):
		sources := slices.DeleteFunc(slices.Clone(p.Voters), func(voter state.Member) bool { return voter == m || !rp.nodes.IsReachable(voter) })
		cause = fmt.Sprintf("its requests to %s have returned no data for %v; check the network between them, also for large packets",
			view.FormatNames(rp.nodes.ListNames(sources)), progress.FailureDuration.Round(time.Second))
	case progress.ChunkStall.GetDuration() >= max(rp.term.Options.ReplaceDelay, 2*maxUnreportedStall) && !p.IsBalancing:
		cause = fmt.Sprintf("it has waited for its copy rate or its disk for %v", progress.ChunkStall.GetDuration().Round(time.Second))
	default:
		return ""
	}
	return fmt.Sprintf("the copy of partition %s to %s makes no progress: %s", p.GetName(), n.GetName(), cause)
}

// explainMissingTarget names the obstacle of each node that would otherwise take the copy that p needs.
func (rp *Repairer) explainMissingTarget(p *view.Partition) string {
	replaced, needsCopy := rp.FindDeficit(p)
	if !needsCopy {
		return ""
	}
	isSpreadMove := rp.isSpreadMove(p, replaced)
	namesByObstacle := map[string][]string{}
	for _, n := range rp.nodes.All {
		if !n.IsRegistered() || p.HasVoter(n.ID, n.Condition.Store) || isSpreadMove && !rp.improvesSpread(p, replaced, &n.Node) {
			continue
		}
		obstacle := rp.explainTarget(p, replaced, n)
		if obstacle == "" {
			return ""
		}
		namesByObstacle[obstacle] = append(namesByObstacle[obstacle], n.GetName())
	}
	var obstacles []string
	for _, obstacle := range slices.Sorted(maps.Keys(namesByObstacle)) {
		obstacles = append(obstacles, fmt.Sprintf("%s (%s)", obstacle, view.FormatNames(slices.Sorted(slices.Values(namesByObstacle[obstacle])))))
	}
	subject := "every other node"
	if isSpreadMove {
		subject = "every node in a better rack or zone"
	}
	return fmt.Sprintf("partition %s has no node to move to: %s %s", p.GetName(), subject,
		strings.Join(slices.Insert(obstacles, 0, "holds one of its replicas"), ", or "))
}

// explainTarget returns a predicate with the reason why n, which has no voter of p, takes no copy of it; or "".
func (rp *Repairer) explainTarget(p *view.Partition, replaced state.Member, n *view.Node) string {
	failure := rp.failures.findFailure(n, rp.term.Now)
	switch {
	case !n.Condition.IsReachable:
		return "is down"
	case n.Condition.IsLeaving:
		return "is draining or stopping"
	case n.IsFull:
		return "is full"
	case n.Connectivity.IsCutOff || rp.nodes.IsCutFromKeptVoter(n, p, replaced) && !rp.isLeaving(p, replaced):
		return "has a network fault"
	case !n.Eligible:
		return "waits for the confirmation of the store list"
	case n.HasQuarantinedReplica(p):
		return "holds a quarantined one"
	case rp.nodes.LacksRoom(n, p):
		return fmt.Sprintf("would be over 90%% full with its %.0f MiB", math.Ceil(rp.nodes.EstimateReplicaBytes(p)/(1<<20)))
	case failure != nil && rp.term.Now < failure.retryTime:
		return "waits after a copy that stalled or filled its disk"
	default:
		return ""
	}
}

// ExplainQueue returns the result of ExplainCopy for one queued partition that has no target, or "".
func (rp *Repairer) ExplainQueue() string {
	sampleCount := 0
	for priority := range view.RepairListCount {
		for _, t := range rp.repairQueue.queuedTables {
			// The partitions for which the latest pass has found no target are last.
			list := t.Repairs.Lists[priority]
			for _, p := range list[max(len(list)-listSampleCount, 0):] {
				if int(p.RepairPriority) != priority || p.IsRemoved() || p.Health.IsUnavailable() {
					continue
				}
				sampleCount++
				if obstacle := rp.explainMissingTarget(p); obstacle != "" || sampleCount == maxSampleCount {
					return obstacle
				}
			}
		}
	}
	return ""
}
