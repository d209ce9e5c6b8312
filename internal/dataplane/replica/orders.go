package replica

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// HandleOrder executes an order of the manager and takes ownership of it. order.proto defines the orders.
func (h *Host) HandleOrder(order *wire.Order) {
	partitionID, replicaID := id.Partition(order.Partition), id.Replica(order.ReplicaId)
	r := h.replicas[partitionID]
	if order.Type == wire.OrderType_ORDER_TYPE_DELETE || order.Type == wire.OrderType_ORDER_TYPE_DROP {
		if r == nil {
			r = h.addReplica(partitionID)
		}
		r.handleDelete(order)
		return
	}
	if r == nil && order.Type == wire.OrderType_ORDER_TYPE_SEAL && replicaID.IsInitial() && order.Configuration.GetTable() != nil {
		r = h.addReplica(partitionID)
		r.id, r.promised = replicaID, id.InitialNumber
		r.replaceLog(&wire.LogBase{Index: 1, Number: uint64(id.InitialNumber), Configuration: order.Configuration})
	}
	switch {
	case r == nil:
		h.environment.Report(&wire.Report{Type: wire.ReportType_REPORT_TYPE_ABSENT, Partition: order.Partition, Number: order.Number})
	case r.isTombstone || r.id != replicaID:
		r.sendReport(wire.ReportType_REPORT_TYPE_ABSENT, id.Number(order.Number))
	case order.Type == wire.OrderType_ORDER_TYPE_SEAL:
		r.handleSeal(id.Number(order.Number))
	case order.Type == wire.OrderType_ORDER_TYPE_PROMOTE:
		r.handlePromote(order)
	case order.Type == wire.OrderType_ORDER_TYPE_INSPECT:
		r.sendReport(wire.ReportType_REPORT_TYPE_STATUS, id.Number(order.Number))
	case r.primary == nil || r.promised != id.Number(order.Number):
		r.sendReport(wire.ReportType_REPORT_TYPE_REFUSED, id.Number(order.Number))
	case order.Type == wire.OrderType_ORDER_TYPE_FINALIZE:
		r.primary.finalizeConfiguration()
	case order.Type == wire.OrderType_ORDER_TYPE_SET_LEARNERS:
		r.primary.setLearners(order.Learners)
	}
}

// ListReplicas returns a STATUS report for every replica and an ABSENT report for every tombstone.
func (h *Host) ListReplicas() []*wire.Report {
	reports := make([]*wire.Report, 0, len(h.replicas))
	for _, r := range h.listReplicas() {
		reportType := wire.ReportType_REPORT_TYPE_STATUS
		if r.isTombstone {
			reportType = wire.ReportType_REPORT_TYPE_ABSENT
		}
		reports = append(reports, r.makeReport(reportType, r.promised))
	}
	return reports
}

func (r *replica) handleSeal(number id.Number) {
	if number < r.promised {
		r.sendReport(wire.ReportType_REPORT_TYPE_REFUSED, number)
		return
	}
	if number > r.promised {
		r.raisePromise(number)
		r.promotable = number
	}
	r.reportWhenDurable(wire.ReportType_REPORT_TYPE_SEALED, number)
}

func (r *replica) handlePromote(order *wire.Order) {
	number := id.Number(order.Number)
	if number == r.promised && (r.fetch != nil || r.primary != nil) {
		if r.primary != nil {
			r.primary.reportReady()
		}
		return
	}
	// A second term under one number could write a different entry at an index that the first term has sent.
	if number != r.promotable || r.copy != nil || !listsReplica(order.Configuration.GetNewVoters(), r.id) {
		r.sendReport(wire.ReportType_REPORT_TYPE_REFUSED, number)
		return
	}
	r.promotable = 0
	r.fetch = &fetch{order: order, cursor: r.commit}
	r.continueFetch()
}

func (r *replica) handleDelete(order *wire.Order) {
	configuration, replicaID := order.Configuration, id.Replica(order.ReplicaId)
	isVacant := r.isTombstone || r.id == 0
	switch {
	case r.isTableDropped:
	case order.Type == wire.OrderType_ORDER_TYPE_DROP:
		r.isTableDropped = true
		r.becomeTombstone(r.getConfiguration())
	case isVacant && replicaID > r.id, !isVacant && replicaID == r.id && r.promised <= id.Number(configuration.GetNumber()):
		r.id, r.promised = replicaID, max(r.promised, id.Number(configuration.GetNumber()))
		r.becomeTombstone(configuration)
	case !isVacant && replicaID == r.id:
		r.sendReport(wire.ReportType_REPORT_TYPE_STATUS, id.Number(order.Number))
		return
	case !isVacant:
		r.sendReport(wire.ReportType_REPORT_TYPE_ABSENT, id.Number(order.Number))
		return
	}
	r.reportWhenDurable(wire.ReportType_REPORT_TYPE_ABSENT, id.Number(order.Number))
}

// becomeTombstone deletes the data after the tombstone is durable.
func (r *replica) becomeTombstone(configuration *wire.Configuration) {
	r.leaveTerm()
	if table := r.log.base.Configuration.GetTable(); table != nil {
		// Recovery needs the table to find the data.
		configuration.Table = table
		r.needsDrop = true
	}
	r.isTombstone = true
	r.replaceLog(&wire.LogBase{Configuration: configuration})
}

func listsReplica(members []*wire.Member, replicaID id.Replica) bool {
	return slices.ContainsFunc(members, func(member *wire.Member) bool { return id.Replica(member.ReplicaId) == replicaID })
}

func (r *replica) sendReport(reportType wire.ReportType, number id.Number) {
	r.host.environment.Report(r.makeReport(reportType, number))
}

// reportWhenDurable sends the replica's present state after every record written so far is durable.
func (r *replica) reportWhenDurable(reportType wire.ReportType, number id.Number) {
	r.pendingReport, r.pendingReportEnd = r.makeReport(reportType, number), r.writtenEnd
	r.sendPendingReport()
}

func (r *replica) sendPendingReport() {
	if r.pendingReport != nil && r.pendingReportEnd <= r.host.durable {
		r.host.environment.Report(r.pendingReport)
		r.pendingReport = nil
	}
}

func (r *replica) makeReport(reportType wire.ReportType, number id.Number) *wire.Report {
	last := r.log.getLastIndex()
	report := &wire.Report{
		Type: reportType, Partition: uint64(r.partition), Number: uint64(number), ReplicaId: uint64(r.id), Promised: uint64(r.promised),
		LastNumber: uint64(r.log.findRun(last).number), LastIndex: uint64(last), BaseIndex: r.log.base.Index,
		Consistent: r.copy == nil && !r.isTombstone, Promotable: number != 0 && r.promotable == number,
		Tombstone: r.isTombstone, TableDropped: r.isTableDropped,
		Primary: r.primary != nil, Settled: r.primary != nil && r.primary.isSettled(),
	}
	isStatus := reportType == wire.ReportType_REPORT_TYPE_STATUS
	if isStatus || reportType == wire.ReportType_REPORT_TYPE_SEALED || reportType == wire.ReportType_REPORT_TYPE_ABSENT {
		report.Configuration = r.getConfiguration()
	}
	if r.primary != nil && (isStatus || reportType == wire.ReportType_REPORT_TYPE_STALLED) {
		report.Followers = r.primary.describeFollowers()
	}
	if isStatus && r.copy != nil {
		report.TotalBytes, report.CopiedBytes = r.copy.totalBytes, r.progress.CopiedBytes
	} else if isStatus {
		report.TotalBytes = r.host.config.Store.EstimateSize(r.keyRange)
	}
	return report
}
