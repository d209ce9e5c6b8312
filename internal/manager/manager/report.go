package manager

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// HandleReports takes ownership of reports.
func (l *Leader) HandleReports(now time.Duration, reports *wire.Reports) {
	l.now = now
	if !l.isLoaded {
		l.deferInput(func() { l.HandleReports(l.now, reports) })
		return
	}
	n := l.nodesByID[id.Node(reports.NodeId)]
	if n == nil || !n.isRegistered() || !n.holdsStore(id.Store(reports.StoreId)) {
		return
	}
	// The mark rises first, so that a disk that later lacks one of these promises is retired.
	n.record.Mark = max(n.record.Mark, reports.DurablePosition)
	if reports.InventoryId != 0 {
		l.handleInventory(n, reports)
		return
	}
	for _, report := range reports.Reports {
		if p := l.findPartition(id.Partition(report.Partition)); p != nil {
			l.handleReport(n, p, report)
		}
	}
}

func (l *Leader) handleReport(n *node, p *partitionState, report *wire.Report) {
	sender, number := member{n.ID, n.condition.store, id.Replica(report.ReplicaId)}, id.Number(report.Number)
	l.checkPromise(p, id.Number(report.Promised))
	l.markDirty(p)
	switch {
	case number == inspectionNumber:
		l.handleInspection(p, sender, report)
	case number == p.pendingNumber:
		if p.task != nil && p.task.attempt != nil {
			l.handleAttemptReport(p, sender, report)
		}
	case number != p.number:
	case report.Type == wire.ReportType_REPORT_TYPE_ABSENT:
		if p.task != nil {
			p.task.garbage = slices.DeleteFunc(p.task.garbage, func(m member) bool { return isReportedAbsent(m, sender, report) })
		}
	case p.pendingNumber == 0 && p.incarnation != 0 && sender == p.getPrimaryMember():
		l.handlePrimaryReport(p, report)
	}
}

// checkPromise detects a promise that this manager cannot have asked for.
func (l *Leader) checkPromise(p *partitionState, promised id.Number) {
	l.highestGeneration = max(l.highestGeneration, promised.GetGeneration())
	if promised.GetGeneration() == l.getGeneration() && promised.GetCounter() > p.counter && !l.isOutdated {
		l.isOutdated = true
		l.options.Logger.Warn("a replica has promised a number that this leader has not issued; it stops all reconfigurations",
			"partition", p.getName(), "promised", promised.String())
	}
}

// isReportedAbsent reports whether an ABSENT report from sender shows that m does not exist.
func isReportedAbsent(m, sender member, report *wire.Report) bool {
	return m.node == sender.node && m.store == sender.store && (report.Tombstone || m.replica != sender.replica)
}

func (l *Leader) handleAttemptReport(p *partitionState, sender member, report *wire.Report) {
	a := p.task.attempt
	if report.Type == wire.ReportType_REPORT_TYPE_SEALED || report.Type == wire.ReportType_REPORT_TYPE_READY {
		l.getNode(sender.node).readyTime = l.now
	}
	switch report.Type {
	case wire.ReportType_REPORT_TYPE_READY:
		a.isReady = a.isReady || sender == a.primary
	case wire.ReportType_REPORT_TYPE_SEALED, wire.ReportType_REPORT_TYPE_REFUSED:
		if s := findSlot(a.slots, sender); s != nil && s.report == nil {
			s.report = report
			l.recordConsistency(p, sender, report.Consistent || !s.isSealed())
		} else if sender == a.primary && report.Type == wire.ReportType_REPORT_TYPE_REFUSED && !a.isReady && !a.hasFailed {
			l.failAttempt(p, sender.node, "the replica refused its promotion")
		}
	case wire.ReportType_REPORT_TYPE_ABSENT:
		for index := range a.slots {
			if s := &a.slots[index]; s.report == nil && isReportedAbsent(s.member, sender, report) {
				s.report = report
			}
		}
	}
}

// handlePrimaryReport handles a report of the current configuration's primary.
func (l *Leader) handlePrimaryReport(p *partitionState, report *wire.Report) {
	t := l.getTask(p)
	switch report.Type {
	case wire.ReportType_REPORT_TYPE_READY:
		t.needsStatus = true
	case wire.ReportType_REPORT_TYPE_REFUSED:
		t.isDeposed = true
	case wire.ReportType_REPORT_TYPE_STALLED:
		l.recordStall(p)
	case wire.ReportType_REPORT_TYPE_STATUS:
		if report.Primary && report.Settled {
			t.status = report
		}
		// An inventory from before its promotion may have listed the primary as copying.
		l.recordConsistency(p, p.getPrimaryMember(), report.Consistent)
		for _, f := range report.Followers {
			// The primary knows nothing of a follower that has acknowledged nothing.
			if f.MatchIndex != 0 {
				l.recordConsistency(p, decodeMember(f.Member), f.Consistent)
			}
		}
	}
}
