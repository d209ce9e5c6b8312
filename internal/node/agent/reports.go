package agent

import (
	"slices"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// The interval between two messages with STALLED reports doubles from minStallInterval to maxStallInterval. With
	// the delay until the next Tick, the latter stays within the slack between a primary's repetitions and the validity
	// of a report.
	minStallInterval = 10 * time.Millisecond
	maxStallInterval = 320 * time.Millisecond
	// stallResetDelay without such a message resets the interval.
	stallResetDelay     = time.Second
	maxStallReportCount = 4096
)

// stallBatch collects STALLED reports. Under overload every primary of the cluster repeats one twice a second, and a
// message for each would exceed what the manager's machine can receive.
type stallBatch struct {
	reports            []*wire.Report
	sendTime, interval time.Duration
}

// SendReports sends reports to the leader and does not retain them. inventoryID is that of the Orders that they answer
// in full, or 0.
func (a *Agent) SendReports(now time.Duration, reports []*wire.Report, inventoryID uint64) {
	a.now = now
	if slices.ContainsFunc(reports, isStallReport) {
		reports = a.stalls.deferReports(reports)
		if a.flushStallReports(); len(reports) == 0 {
			return
		}
	}
	a.sendReportMessage(reports, inventoryID)
}

func isStallReport(report *wire.Report) bool {
	return report.Type == wire.ReportType_REPORT_TYPE_STALLED
}

// deferReports copies the STALLED reports into the batch, and returns the others.
func (b *stallBatch) deferReports(reports []*wire.Report) (others []*wire.Report) {
	for _, report := range reports {
		if !isStallReport(report) {
			others = append(others, report)
		} else if len(b.reports) < maxStallReportCount {
			b.reports = append(b.reports, &wire.Report{
				Type: report.Type, Partition: report.Partition, Number: report.Number, ReplicaId: report.ReplicaId, Promised: report.Promised,
			})
		}
	}
	return others
}

// takeReports empties the batch and starts the next interval.
func (b *stallBatch) takeReports(now time.Duration) []*wire.Report {
	reports, interval := b.reports, minStallInterval
	if now < b.sendTime+stallResetDelay {
		interval = min(max(2*b.interval, minStallInterval), maxStallInterval)
	}
	*b = stallBatch{sendTime: now, interval: interval}
	return reports
}

func (a *Agent) flushStallReports() {
	if len(a.stalls.reports) > 0 && a.now >= a.stalls.sendTime+a.stalls.interval {
		a.sendReportMessage(a.stalls.takeReports(a.now), 0)
	}
}

func (a *Agent) sendReportMessage(reports []*wire.Report, inventoryID uint64) {
	a.sendToLeader(&wire.ControlMessage{Reports: &wire.Reports{
		NodeId: uint64(a.node), StoreId: uint64(a.identity.Store), Reports: reports, InventoryId: inventoryID,
		DurablePosition: uint64(a.host.GetHealth().DurablePosition),
	}})
}
