package promotion

import (
	"cmp"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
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
		log = makeReportedLog(m, response)
	} else if index := slices.IndexFunc(p.AwaitedLogs, func(log state.ReportedLog) bool { return log.Member == m }); index >= 0 {
		log = p.AwaitedLogs[index]
	}
	if !se.nodes.GetNode(m.Node).HoldsStore(m.Store) || !isLongerLog(log, source.Response) {
		return nil
	}
	return &log
}

func makeReportedLog(m state.Member, response *wire.ReplicaResponse) state.ReportedLog {
	return state.ReportedLog{
		Member: m, Number: cmp.Or(response.ServedNumber, response.LastNumber), Index: cmp.Or(response.ServedIndex, response.LastIndex),
	}
}

func isLongerLog(log state.ReportedLog, other *wire.ReplicaResponse) bool {
	return cmp.Or(cmp.Compare(log.Number, other.GetLastNumber()), cmp.Compare(log.Index, other.GetLastIndex())) > 0
}

// RecordReportedLogs commits each log of history in the inventories of p. It precedes the end of a rebuild's wait, after which
// a new Leader no longer needs an inventory from every store. Equal logs count too, because replaced voters can return later.
func RecordReportedLogs(term *view.Term, tables *view.TableSet, p *view.Partition, history *wire.ForcedRecovery) {
	var logs []state.ReportedLog
	answers := p.Task.InventoryResponses
	for _, answer := range answers {
		hasOtherFork := func(other view.Answer) bool {
			return view.IsInHistory(other.Response, history) && lacksCommittedFork(answer.Response, other.Response)
		}
		if view.IsInHistory(answer.Response, history) && !slices.ContainsFunc(answers, hasOtherFork) {
			logs = append(logs, makeReportedLog(answer.Member, answer.Response))
		}
	}
	writeAwaitedLogs(term, tables, p, logs)
}

// LacksReportedTerm reports whether a store outside the voters of response has reported entries of a later term than its log
// has. That term has committed, so only a rollback can have given these voters a quorum.
func (se *Selector) LacksReportedTerm(p *view.Partition, response *wire.ReplicaResponse) bool {
	current, joint := state.GetRequiredVoters(response.Configuration)
	return slices.ContainsFunc(p.AwaitedLogs, func(log state.ReportedLog) bool {
		return log.Number > response.LastNumber && !slices.Contains(slices.Concat(current, joint), log.Member) &&
			se.nodes.GetNode(log.Node).HoldsStore(log.Store)
	})
}

// recordAwaitedLogs commits those of logs whose node is unreachable. The next Leader gets no inventory from it.
func (se *Selector) recordAwaitedLogs(p *view.Partition, logs []state.ReportedLog) {
	isReachable := func(log state.ReportedLog) bool { return se.nodes.IsReachable(log.Member) }
	writeAwaitedLogs(se.term, se.tables, p, slices.DeleteFunc(slices.Clone(logs), isReachable))
}

// writeAwaitedLogs replaces the earlier reports of the members of logs.
func writeAwaitedLogs(term *view.Term, tables *view.TableSet, p *view.Partition, logs []state.ReportedLog) {
	isNew := func(log state.ReportedLog) bool { return !slices.Contains(p.AwaitedLogs, log) }
	if slices.ContainsFunc(logs, isNew) && term.State.GetClusterVersion() >= id.ClusterVersion6 {
		kept := slices.DeleteFunc(slices.Clone(p.AwaitedLogs), func(old state.ReportedLog) bool {
			return slices.ContainsFunc(logs, func(log state.ReportedLog) bool { return log.Member == old.Member })
		})
		next := p.PartitionRecord
		next.EditChange().AwaitedLogs = append(kept, logs...)
		tables.WriteRecord(p, next)
	}
}
