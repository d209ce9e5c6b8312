package nodes

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

// minDialFailureReportCount keeps one watcher that cannot dial from accusing its subjects.
const minDialFailureReportCount = 2

// cutOffUpdateInterval is the delay with which the verdicts follow the partitions' voters while no link changes.
const cutOffUpdateInterval = time.Second

// linkReports holds what the heartbeats say about one node.
type linkReports struct {
	cutLinks []view.CutLink
	// dialFailureCount is the number of watchers that cannot dial it, and dialFailureDuration the longest of their durations.
	dialFailureCount    int
	dialFailureDuration time.Duration
}

// updateConnectivity derives the Connectivity of all nodes from their latest heartbeats.
func (rg *Registry) updateConnectivity() {
	reports, reachableCount := rg.collectLinkReports()
	isRefusing := func(r *linkReports) bool {
		return r.dialFailureCount >= min(minDialFailureReportCount, reachableCount-1)
	}
	refusingCount := 0
	for _, r := range reports {
		if isRefusing(r) {
			refusingCount++
		}
	}
	// If most dials fail, the cause is shared, and no node is a better location for the primaries or the clients' requests.
	acceptsRefusals := 2*refusingCount <= reachableCount
	hasChanged := false
	for _, n := range rg.nodes.All {
		next := view.Connectivity{IsCutOff: n.Connectivity.IsCutOff}
		if own := reports[n.ID]; own != nil {
			next.CutLinks = own.cutLinks
			next.RefusesConnections = acceptsRefusals && isRefusing(own)
			next.IsRefusalExpired = next.RefusesConnections && own.dialFailureDuration >= rg.term.Options.ReplaceDelay
		}
		hasChanged = rg.nodes.SetConnectivity(n, next) || hasChanged
	}
	if hasChanged || len(reports) > 0 && rg.term.Now >= rg.cutOffUpdateTime+cutOffUpdateInterval {
		rg.cutOffUpdateTime = rg.term.Now
		rg.nodes.UpdateCutOffNodes()
	}
	// The partitions' health follows a change only after this tick.
	for _, n := range rg.nodes.All {
		n.HasLinkReport = n.HasLinkReport || n.HasHeartbeat && !hasChanged
	}
}

// collectLinkReports omits the nodes without a fault. A link is cut if either end says so.
func (rg *Registry) collectLinkReports() (reports map[id.Node]*linkReports, reachableCount int) {
	reports = map[id.Node]*linkReports{}
	ensureReports := func(node id.Node) *linkReports {
		if reports[node] == nil {
			reports[node] = &linkReports{}
		}
		return reports[node]
	}
	for _, observer := range rg.nodes.All {
		if !observer.Condition.IsReachable {
			continue
		}
		reachableCount++
		for _, fault := range observer.ReportedLinkFaults {
			subject := rg.nodes.ByID[id.Node(fault.NodeId)]
			if subject == nil || subject == observer || !subject.Condition.IsReachable {
				continue
			}
			duration, about := time.Duration(fault.Duration), ensureReports(subject.ID)
			if fault.IsDialFailure {
				about.dialFailureCount++
				about.dialFailureDuration = max(about.dialFailureDuration, duration)
				continue
			}
			isExpired, own := duration >= rg.term.Options.ReplaceDelay, ensureReports(observer.ID)
			about.cutLinks = append(about.cutLinks, view.CutLink{Peer: observer.ID, IsExpired: isExpired})
			own.cutLinks = append(own.cutLinks, view.CutLink{Peer: subject.ID, IsExpired: isExpired})
		}
	}
	for _, r := range reports {
		slices.SortFunc(r.cutLinks, func(a, b view.CutLink) int {
			return cmp.Or(cmp.Compare(a.Peer, b.Peer), view.OrderTrueFirst(a.IsExpired, b.IsExpired))
		})
		r.cutLinks = slices.CompactFunc(r.cutLinks, func(a, b view.CutLink) bool { return a.Peer == b.Peer })
	}
	return reports, reachableCount
}
