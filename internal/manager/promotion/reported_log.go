package promotion

import (
	"cmp"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

// A rebuilt manager has no high-water marks, and no record of a copy that has acknowledged entries in the place of a voter. So
// no quorum proves to it that a longer log is uncommitted. The first promotion of a partition continues every log that a voter's
// inventory has shown, and records a fork if it has not seen a voter.

// IsFirstOfGeneration reports whether p has a configuration of an earlier generation, or an unknown one.
func (se *Selector) IsFirstOfGeneration(p *view.Partition) bool {
	return len(p.Task.InventoryResponses) > 0 || p.Number != id.InitialNumber && p.Number.GetGeneration() < se.term.GetGeneration()
}

// findLongerLog returns the log that the voter m has reported to a manager rebuild, or nil unless source may lack a write of it.
func (se *Selector) findLongerLog(p *view.Partition, m state.Member, source *view.Answer) *state.ReportedLog {
	var log state.ReportedLog
	if response := view.FindAnswer(p.Task.InventoryResponses, m).GetResponse(); response != nil {
		if response.Tombstone || lacksCommittedFork(response, source.Response) ||
			response.Configuration.GetRecoveryCount() != source.Response.Configuration.GetRecoveryCount() {
			return nil
		}
		log = state.ReportedLog{
			Member: m, Number: cmp.Or(response.ServedNumber, response.LastNumber), Index: cmp.Or(response.ServedIndex, response.LastIndex),
		}
	} else if index := slices.IndexFunc(p.AwaitedLogs, func(log state.ReportedLog) bool { return log.Member == m }); index >= 0 {
		log = p.AwaitedLogs[index]
	}
	if !se.nodes.GetNode(m.Node).HoldsStore(m.Store) ||
		cmp.Or(cmp.Compare(log.Number, source.Response.LastNumber), cmp.Compare(log.Index, source.Response.LastIndex)) <= 0 {
		return nil
	}
	return &log
}

// recordAwaitedLogs commits those of logs whose node is unreachable. The next Leader gets no inventory from it.
func (se *Selector) recordAwaitedLogs(p *view.Partition, logs []state.ReportedLog) {
	awaited := slices.Clip(p.AwaitedLogs)
	for _, log := range logs {
		if !se.nodes.IsReachable(log.Member) && !slices.ContainsFunc(awaited, func(other state.ReportedLog) bool { return other.Member == log.Member }) {
			awaited = append(awaited, log)
		}
	}
	if len(awaited) > len(p.AwaitedLogs) && se.term.State.GetClusterVersion() >= id.ClusterVersion6 {
		next := p.PartitionRecord
		next.EditChange().AwaitedLogs = awaited
		se.tables.WriteRecord(p, next)
	}
}
