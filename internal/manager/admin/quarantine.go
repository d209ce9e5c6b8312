package admin

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/manager/recovery"
	"github.com/dilworth-freight/keelson/internal/manager/scheduler"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// deletionTimeout bounds the wait for a node's proof that it has deleted quarantined data.
	deletionTimeout = 10 * time.Second
	// deletionRetryInterval is the time between two commands for one deletion.
	deletionRetryInterval = 200 * time.Millisecond
)

const migrationAdvice = "before a recovery from it, stop its node and run `keelson-migrate` on the data directory"

// The values of QuarantineInfo.Kind.
const (
	kindReplica = "replica"
	kindStore   = "store"
	kindFiles   = "files"
)

// QuarantineHandler answers the calls that list and delete quarantined data.
type QuarantineHandler struct {
	term        *view.Term
	nodes       *view.NodeSet
	tables      *view.TableSet
	sender      *view.Sender
	repairer    *scheduler.Repairer
	inventories *recovery.InventoryScanner
	collector   *recovery.StoreCollector
}

func NewQuarantineHandler(
	term *view.Term, nodeSet *view.NodeSet, tables *view.TableSet, sender *view.Sender, repairer *scheduler.Repairer,
	inventories *recovery.InventoryScanner, collector *recovery.StoreCollector,
) *QuarantineHandler {
	return &QuarantineHandler{
		term: term, nodes: nodeSet, tables: tables, sender: sender, repairer: repairer, inventories: inventories,
		collector: collector,
	}
}

// QuarantineEntry is one row of ListQuarantine, with the data that it describes.
type QuarantineEntry struct {
	*keelsonv1.QuarantineInfo
	holder *view.Node
	// replica is nil for files and for a store without a readable replica.
	replica *wire.ReplicaResponse
	// store is set for kindStore, and fileName for kindFiles.
	store    id.Store
	fileName string
	// needsMigration means that the node cannot read the data of the store.
	needsMigration bool
}

func countQuarantined(n *view.Node) int {
	if n.Record.Removed {
		return 0
	}
	return len(n.ListQuarantinedReplicas()) + len(n.QuarantinedStores) + len(n.Quarantine.Files)
}

func (qh *QuarantineHandler) ListQuarantineEntries(n *view.Node) (entries []QuarantineEntry) {
	if countQuarantined(n) == 0 {
		return nil
	}
	replicas := n.ListQuarantinedReplicas()
	for _, partition := range slices.Sorted(maps.Keys(replicas)) {
		entry := qh.makeQuarantineEntry(n, kindReplica, fmt.Sprintf("%016x", uint64(partition)), replicas[partition])
		entry.Reason = recovery.ExplainQuarantine(entry.replica)
		if p := qh.tables.FindPartition(partition); p != nil {
			entry.BlocksRepair = qh.repairer.IsRepairBlockedBy(p, n)
		}
		entries = append(entries, entry)
	}
	for _, store := range n.QuarantinedStores {
		entries = append(entries, qh.listStoreEntries(n, store)...)
	}
	for _, files := range n.Quarantine.Files {
		entry := qh.makeQuarantineEntry(n, kindFiles, files.Name, nil)
		entry.fileName = files.Name
		entry.Reason = files.Reason
		entry.SizeBytes = files.SizeBytes
		entries = append(entries, entry)
	}
	return entries
}

func (qh *QuarantineHandler) listStoreEntries(n *view.Node, store *view.QuarantinedStore) (entries []QuarantineEntry) {
	name := fmt.Sprintf("%016x", store.StoreId)
	storeReason := "other data of its store is still kept"
	if recovery.MayHaveDiverged(n, store.QuarantinedStore) {
		storeReason = "its store may have writes that another copy of the directory lacked"
	}
	for _, replica := range store.Replicas {
		entry := qh.makeQuarantineEntry(n, kindStore, name, replica)
		entry.store = id.Store(store.StoreId)
		entry.Reason = cmp.Or(qh.collector.ExplainQuarantinedReplica(replica), storeReason)
		entry.SizeBytes = store.SizeBytes
		if replica.Unreadable || store.Incomplete && replica.Consistent && replica.RecoverableIndex == 0 {
			entry.LastIndex = 0
		}
		if entry.needsMigration = store.NeedsMigration; entry.needsMigration {
			entry.Reason += "; " + migrationAdvice
		}
		entries = append(entries, entry)
	}
	if store.Incomplete || len(entries) == 0 {
		entry := qh.makeQuarantineEntry(n, kindStore, name, nil)
		entry.store = id.Store(store.StoreId)
		entry.Reason = "the store may hold replicas that its WAL does not show"
		entry.SizeBytes = store.SizeBytes
		entries = append(entries, entry)
	}
	return entries
}

func (qh *QuarantineHandler) makeQuarantineEntry(
	n *view.Node, kind, name string, replica *wire.ReplicaResponse,
) QuarantineEntry {
	info := &keelsonv1.QuarantineInfo{
		Id: n.GetName() + ":" + kind + "-" + name, Kind: kind, Node: n.GetName(),
		Table:     replica.GetConfiguration().GetTable().GetName(),
		Partition: id.Partition(replica.GetPartition()).GetIndex(),
		LastIndex: cmp.Or(replica.GetRecoverableIndex(), replica.GetLastIndex()), Consistent: replica.GetConsistent(),
		SizeBytes: replica.GetTotalBytes(),
	}
	if p := qh.tables.FindPartition(id.Partition(replica.GetPartition())); p != nil {
		info.Table = p.Table.Info.Name
	}
	return QuarantineEntry{QuarantineInfo: info, holder: n, replica: replica}
}

// findQuarantineEntries returns the entries with an ID. A store has several.
func (qh *QuarantineHandler) findQuarantineEntries(entryID string) (found []QuarantineEntry) {
	for _, n := range qh.nodes.All {
		for _, entry := range qh.ListQuarantineEntries(n) {
			if entry.Id == entryID {
				found = append(found, entry)
			}
		}
	}
	return found
}

// refreshQuarantine calls done once every reachable node that holds quarantined data has sent a new inventory and every
// other one has sent any, or after inspectionTimeout. isConfirmed tells whether a node has done so.
func (qh *QuarantineHandler) refreshQuarantine(call *Call, done func(isConfirmed func(*view.Node) bool)) {
	deadline := qh.term.Now + inspectionTimeout
	outdatedCounts := map[*view.Node]int{}
	for _, n := range qh.nodes.All {
		// A node whose inventory is due may have just reported a change.
		if countQuarantined(n) > 0 ||
			n.Inventory.IsReceived && (n.Inventory.RequestID != 0 || n.Inventory.NextTime <= qh.term.Now) {
			outdatedCounts[n] = n.Quarantine.InventoryCount
			qh.inventories.RequestNewInventory(n)
		}
	}
	isConfirmed := func(n *view.Node) bool {
		return n.Condition.IsReachable && n.Inventory.IsReceived && n.Quarantine.InventoryCount > outdatedCounts[n]
	}
	call.poll = func() {
		if qh.term.Now >= deadline || !slices.ContainsFunc(qh.nodes.All,
			func(n *view.Node) bool { return n.Condition.IsReachable && !isConfirmed(n) }) {
			done(isConfirmed)
		}
	}
}

func (qh *QuarantineHandler) handleListQuarantine(call *Call) {
	qh.refreshQuarantine(call, func(isConfirmed func(*view.Node) bool) {
		response := &keelsonv1.ListQuarantineResponse{}
		for _, n := range qh.nodes.All {
			if n.IsRegistered() && !isConfirmed(n) {
				response.UnconfirmedNodes = append(response.UnconfirmedNodes, n.GetName())
			}
			for _, entry := range qh.ListQuarantineEntries(n) {
				entry.Confirmed = isConfirmed(n)
				response.Entries = append(response.Entries, entry.QuarantineInfo)
			}
		}
		slices.Sort(response.UnconfirmedNodes)
		slices.SortStableFunc(response.Entries, func(a, b *keelsonv1.QuarantineInfo) int {
			return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Id, b.Id))
		})
		call.respondWithResult(response)
	})
}

// requireQuarantine calls done with the entries of an ID on a reachable node, or fails the call.
func (qh *QuarantineHandler) requireQuarantine(call *Call, entryID string, done func(entries []QuarantineEntry)) {
	qh.refreshQuarantine(call, func(isConfirmed func(*view.Node) bool) {
		entries := qh.findQuarantineEntries(entryID)
		isIncomplete := slices.ContainsFunc(qh.nodes.All,
			func(n *view.Node) bool { return n.Condition.IsReachable && !isConfirmed(n) })
		switch {
		case len(entries) > 0 && isConfirmed(entries[0].holder):
			done(entries)
		case len(entries) > 0 && !entries[0].holder.Condition.IsReachable:
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "node %q, which holds %q, is %s", entries[0].Node,
				entryID, entries[0].holder.GetState())
		case isIncomplete:
			call.respondWithError(wire.Code_CODE_UNAVAILABLE,
				"a node has not listed its quarantined data within %s; repeat the call", inspectionTimeout)
		default:
			call.respondWithError(wire.Code_CODE_NOT_FOUND,
				"no reachable node holds quarantined data with the ID %q; see `keelson quarantine list`", entryID)
		}
	})
}

func (qh *QuarantineHandler) handleDeleteQuarantine(call *Call, request *keelsonv1.DeleteQuarantineRequest) {
	qh.requireQuarantine(call, request.Id, func(entries []QuarantineEntry) {
		entry := entries[0]
		if qh.isRecoverySource(entry) {
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"%q is the source of a forced recovery in progress", request.Id)
			return
		}
		// A replica's ID names only its node and partition, so it can recur after an earlier attempt has deleted its target.
		target := fmt.Appendf(nil, "%x/%x", entry.replica.GetReplicaId(), entry.replica.GetPromised())
		if record := call.calls.records.FindRecord(call.session); record != nil && !bytes.Equal(record.Body, target) {
			call.respondWithResult(&keelsonv1.DeleteQuarantineResponse{})
			return
		}
		call.calls.recordCall(call, &wire.AdminCallRecord{Body: target})
		qh.term.Options.Logger.Warn("deleting quarantined data", "id", request.Id)
		deadline := qh.term.Now + deletionTimeout
		retryTime := deadline
		qh.term.Commands.RunAfterCommit(func() { retryTime = qh.term.Now })
		call.poll = func() {
			switch {
			case !slices.ContainsFunc(qh.ListQuarantineEntries(entry.holder),
				func(other QuarantineEntry) bool { return other.Id == request.Id }):
				call.respondWithResult(&keelsonv1.DeleteQuarantineResponse{})
			case qh.term.Now >= deadline || qh.isRecoverySource(entry):
				call.respondWithError(wire.Code_CODE_UNAVAILABLE,
					"node %q has not confirmed the deletion of %q; repeat the call", entry.Node, request.Id)
			case qh.term.Now >= retryTime:
				retryTime = qh.term.Now + deletionRetryInterval
				qh.requestDeletion(entry)
			}
		}
	})
}

func (qh *QuarantineHandler) isRecoverySource(entry QuarantineEntry) bool {
	p := qh.tables.FindPartition(id.Partition(entry.replica.GetPartition()))
	return entry.Kind == kindReplica && p != nil && p.RecoveryCount > entry.replica.Quarantine.RecoveryCount &&
		slices.Contains(p.Voters,
			state.Member{Node: entry.holder.ID, Store: entry.holder.Condition.Store, Replica: id.Replica(entry.replica.ReplicaId)})
}

func (qh *QuarantineHandler) requestDeletion(entry QuarantineEntry) {
	if entry.Kind == kindStore {
		qh.collector.DeleteQuarantinedStore(entry.holder, entry.store)
		return
	}
	qh.sender.QueueCommand(entry.holder, &wire.ReplicaCommand{
		Type: wire.CommandType_COMMAND_TYPE_DELETE_QUARANTINED, Name: entry.fileName,
		Partition: entry.replica.GetPartition(), ReplicaId: entry.replica.GetReplicaId(),
		Number: entry.replica.GetPromised(),
	})
	if entry.Kind == kindReplica && qh.tables.FindPartition(id.Partition(entry.replica.Partition)) == nil &&
		entry.holder.Inventory.RequestID == 0 {
		// TrackQuarantine sees no response for an unknown partition.
		entry.holder.Inventory.NextTime = qh.term.Now
	}
}

// summarizeQuarantine adds the count of quarantined data to status, and its problems.
func (qh *QuarantineHandler) summarizeQuarantine(problems *problem.List, status *keelsonv1.GetStatusResponse) {
	var holders, blockers []string
	for _, n := range qh.nodes.All {
		if countQuarantined(n) == 0 {
			continue
		}
		status.QuarantinedCount += uint32(countQuarantined(n))
		holders = append(holders, n.GetName())
		for partition := range n.ListQuarantinedReplicas() {
			if p := qh.tables.FindPartition(partition); p != nil && qh.repairer.IsRepairBlockedBy(p, n) {
				blockers = append(blockers, p.GetName()+" on "+n.GetName())
			}
		}
	}
	if len(holders) > 0 {
		problems.Addf(problem.Quarantine, "Nodes with quarantined data: %s. `keelson quarantine list` describes it.",
			formatSample(holders))
	}
	if len(blockers) > 0 {
		problems.Addf(problem.Quarantine,
			"Quarantined replicas that block a repair: %s. Add a node, or run `keelson quarantine delete`.",
			formatSample(blockers))
	}
}
