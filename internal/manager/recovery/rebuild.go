package recovery

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxRebuildStart bounds the time after the wait for nodes in which a manager rebuild publishes no routing table and
// accepts no change to tables, because a partition is not recovered yet.
const maxRebuildStart = 10 * time.Second

// abandonedSealInterval is the time between two searches for abandoned replicas that can still serve.
const abandonedSealInterval = 500 * time.Millisecond

// IsRecoveryComplete reports whether a rebuild has recovered what it can without an operator.
func (rb *Rebuilder) IsRecoveryComplete() bool {
	if rb.lists.IsRebuildWaiting() {
		return false
	}
	hasAllInventories := !slices.ContainsFunc(rb.nodes.All,
		func(n *view.Node) bool { return n.Condition.IsReachable && !n.Inventory.IsReceived })
	return hasAllInventories && !slices.ContainsFunc(rb.work.Active, rb.reconfigurer.CanRebuild) ||
		rb.term.Now >= max(rb.term.LoadTime, rb.endTime)+maxRebuildStart
}

// discoverTables recovers tables, their latest replica counts and their drops from an inventory.
func (rb *Rebuilder) discoverTables(replicaResponses []*wire.ReplicaResponse) {
	for _, response := range replicaResponses {
		if tableID := id.Partition(response.Partition).GetTable(); response.TableDropped &&
			!rb.tables.Dropped[tableID] {
			rb.tables.DropTable(tableID)
		}
	}
	for _, response := range replicaResponses {
		rb.DiscoverTable(response.Configuration.GetTable())
	}
}

func (rb *Rebuilder) DiscoverTable(info *wire.Table) {
	if info.GetPartitionCount() == 0 || rb.tables.Dropped[id.Table(info.Id)] {
		return
	}
	if t := rb.tables.ByID[id.Table(info.Id)]; t == nil {
		rb.addDiscoveredTable(info)
	} else {
		rb.tables.AdoptTableRevision(t, info)
	}
}

// addDiscoveredTable resolves a conflict of names in favor of the later table. The earlier one was dropped, but only a
// tombstone proves that, so it keeps its data under another name.
func (rb *Rebuilder) addDiscoveredTable(info *wire.Table) {
	older := rb.tables.FindTable(info.Name)
	t := rb.tables.AddTable(&wire.TableRecord{Table: info, Discovered: true}, layout.NewLeaves(info.GetLayout()))
	if older != nil {
		if older.Info.Revision > info.Revision {
			older = t
		}
		older.Info = proto.CloneOf(older.Info)
		older.Info.Name = fmt.Sprintf("%s.%010x", info.Name, older.Info.Id)
		rb.tables.WriteTable(older)
	}
	rb.term.Options.Logger.Info("table recovered", "table", t.Info.Name, "partition_count", info.PartitionCount)
	rb.tables.WriteTable(t)
}

func recordInventoryResponse(work *view.WorkQueue, p *view.Partition, m state.Member, response *wire.ReplicaResponse) {
	t := work.GetTask(p)
	t.InventoryResponses = append(slices.DeleteFunc(t.InventoryResponses,
		func(s view.Answer) bool { return s.Node == m.Node }), view.Answer{Member: m, Response: response})
	work.MarkDirty(p)
}

// SealAbandonedReplicas deposes the primaries of abandoned configurations while their partitions cannot be recovered,
// also during the wait for nodes. It does not quarantine them: a survivor of the recovery can have the same
// configuration.
func (rb *Rebuilder) SealAbandonedReplicas() {
	if rb.term.Now < rb.nextAbandonedSeal || rb.tables.CountRebuilding() == 0 {
		return
	}
	rb.nextAbandonedSeal = rb.term.Now + abandonedSealInterval
	// This number is above those of earlier generations, and no configuration has it.
	number := id.MakeNumber(rb.term.GetGeneration(), 0)
	for _, p := range rb.work.Active {
		for _, s := range rb.lists.ListAbandonedResponses(p) {
			if id.ConfigurationNumber(s.Response.Promised) < number && s.Response.Quarantine == nil &&
				rb.nodes.IsReachable(s.Member) {
				rb.sender.SendCommand(p, s.Member,
					&wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_SEAL, Number: uint64(number)})
			}
		}
	}
}
