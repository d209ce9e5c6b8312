package manager

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// deletionTimeout bounds the wait for a node's proof that it has deleted quarantined data.
	deletionTimeout = 10 * time.Second
	// deletionRetryInterval is the time between two commands for one deletion.
	deletionRetryInterval = 200 * time.Millisecond
)

// The values of QuarantineInfo.Kind.
const (
	kindReplica = "replica"
	kindStore   = "store"
	kindFiles   = "files"
)

// quarantineEntry is one row of ListQuarantine, with the data that it describes.
type quarantineEntry struct {
	*keelsonv1.QuarantineInfo
	node *node
	// replica is nil for files and for a store without a readable replica.
	replica *wire.ReplicaResponse
	// store is set for kindStore, and fileName for kindFiles.
	store    id.Store
	fileName string
}

func (n *node) countQuarantined() int {
	if n.record.Removed {
		return 0
	}
	return len(n.listQuarantinedReplicas()) + len(n.quarantinedStores) + len(n.quarantine.files)
}

func (l *Leader) listQuarantineEntries(n *node) (entries []quarantineEntry) {
	if n.countQuarantined() == 0 {
		return nil
	}
	replicas := n.listQuarantinedReplicas()
	for _, partition := range slices.Sorted(maps.Keys(replicas)) {
		entry := l.makeQuarantineEntry(n, kindReplica, fmt.Sprintf("%016x", uint64(partition)), replicas[partition])
		entry.Reason = explainQuarantine(entry.replica)
		if p := l.findPartition(partition); p != nil {
			entry.BlocksRepair = l.isRepairBlockedBy(p, n)
		}
		entries = append(entries, entry)
	}
	for _, store := range n.quarantinedStores {
		entries = append(entries, l.listStoreEntries(n, store)...)
	}
	for _, files := range n.quarantine.files {
		entry := l.makeQuarantineEntry(n, kindFiles, files.Name, nil)
		entry.fileName = files.Name
		entry.Reason = files.Reason
		entry.SizeBytes = files.SizeBytes
		entries = append(entries, entry)
	}
	return entries
}

func (l *Leader) listStoreEntries(n *node, store *quarantinedStore) (entries []quarantineEntry) {
	name := fmt.Sprintf("%016x", store.StoreId)
	storeReason := "other data of its store is still kept"
	if n.mayHaveDiverged(store.QuarantinedStore) {
		storeReason = "its store may have writes that another copy of the directory lacked"
	}
	for _, replica := range store.Replicas {
		entry := l.makeQuarantineEntry(n, kindStore, name, replica)
		entry.store = id.Store(store.StoreId)
		entry.Reason = cmp.Or(l.explainQuarantinedReplica(replica), storeReason)
		entry.SizeBytes = store.SizeBytes
		entries = append(entries, entry)
	}
	if store.Incomplete || len(entries) == 0 {
		entry := l.makeQuarantineEntry(n, kindStore, name, nil)
		entry.store = id.Store(store.StoreId)
		entry.Reason = "the store may hold replicas that its WAL does not show"
		entry.SizeBytes = store.SizeBytes
		entries = append(entries, entry)
	}
	return entries
}

func (l *Leader) makeQuarantineEntry(n *node, kind, name string, replica *wire.ReplicaResponse) quarantineEntry {
	info := &keelsonv1.QuarantineInfo{
		Id: n.getName() + ":" + kind + "-" + name, Kind: kind, Node: n.getName(),
		Table: replica.GetConfiguration().GetTable().GetName(), Partition: id.Partition(replica.GetPartition()).GetIndex(),
		LastIndex: cmp.Or(replica.GetRecoverableIndex(), replica.GetLastIndex()), Consistent: replica.GetConsistent(), SizeBytes: replica.GetTotalBytes(),
	}
	if p := l.findPartition(id.Partition(replica.GetPartition())); p != nil {
		info.Table = p.table.info.Name
	}
	return quarantineEntry{QuarantineInfo: info, node: n, replica: replica}
}

// findQuarantineEntries returns the entries with an ID. A store has several.
func (l *Leader) findQuarantineEntries(entryID string) (found []quarantineEntry) {
	for _, n := range l.nodes {
		for _, entry := range l.listQuarantineEntries(n) {
			if entry.Id == entryID {
				found = append(found, entry)
			}
		}
	}
	return found
}

// refreshQuarantine calls done once every reachable node that holds quarantined data has sent a new inventory and every
// other one has sent any, or after inspectionTimeout. isConfirmed tells whether a node has done so.
func (l *Leader) refreshQuarantine(call *adminCall, done func(isConfirmed func(*node) bool)) {
	deadline := l.now + inspectionTimeout
	outdatedCounts := map[*node]int{}
	for _, n := range l.nodes {
		// A node whose inventory is due may have just reported a change.
		if n.countQuarantined() > 0 || n.inventory.isReceived && (n.inventory.requestID != 0 || n.inventory.nextTime <= l.now) {
			outdatedCounts[n] = n.quarantine.inventoryCount
			l.requestNewInventory(n)
		}
	}
	isConfirmed := func(n *node) bool {
		return n.condition.isReachable && n.inventory.isReceived && n.quarantine.inventoryCount > outdatedCounts[n]
	}
	call.poll = func() {
		if l.now >= deadline || !slices.ContainsFunc(l.nodes, func(n *node) bool { return n.condition.isReachable && !isConfirmed(n) }) {
			done(isConfirmed)
		}
	}
}

// requestNewInventory supersedes any outstanding request, whose answer may already be on its way.
func (l *Leader) requestNewInventory(n *node) {
	if n.condition.isReachable {
		n.inventory.requestID = l.random.Uint64() | 1
		n.inventory.nextTime = l.now + inventoryTimeout
		l.output.SendCommands(n.ID, &wire.ReplicaCommands{
			Generation: uint64(l.getGeneration()), StoreId: n.record.StoreId, InventoryId: n.inventory.requestID,
			// A waiting manager rebuild takes every inventory as the node's answer.
			MembershipRequested: l.isRebuildWaiting(),
		})
	}
}

func (l *Leader) handleListQuarantine(call *adminCall) {
	l.refreshQuarantine(call, func(isConfirmed func(*node) bool) {
		response := &keelsonv1.ListQuarantineResponse{}
		for _, n := range l.nodes {
			if n.isRegistered() && !isConfirmed(n) {
				response.UnconfirmedNodes = append(response.UnconfirmedNodes, n.getName())
			}
			for _, entry := range l.listQuarantineEntries(n) {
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
func (l *Leader) requireQuarantine(call *adminCall, entryID string, done func(entries []quarantineEntry)) {
	l.refreshQuarantine(call, func(isConfirmed func(*node) bool) {
		entries := l.findQuarantineEntries(entryID)
		isIncomplete := slices.ContainsFunc(l.nodes, func(n *node) bool { return n.condition.isReachable && !isConfirmed(n) })
		switch {
		case len(entries) > 0 && isConfirmed(entries[0].node):
			done(entries)
		case len(entries) > 0 && !entries[0].node.condition.isReachable:
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "node %q, which holds %q, is %s", entries[0].Node, entryID, entries[0].node.describeState())
		case isIncomplete:
			call.respondWithError(wire.Code_CODE_UNAVAILABLE, "a node has not listed its quarantined data within %s; repeat the call", inspectionTimeout)
		default:
			call.respondWithError(wire.Code_CODE_NOT_FOUND, "no reachable node holds quarantined data with the ID %q; see `keelson quarantine list`", entryID)
		}
	})
}

func (l *Leader) handleDeleteQuarantine(call *adminCall, request *keelsonv1.DeleteQuarantineRequest) {
	l.requireQuarantine(call, request.Id, func(entries []quarantineEntry) {
		entry := entries[0]
		if l.isRecoverySource(entry) {
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "%q is the source of a forced recovery in progress", request.Id)
			return
		}
		l.options.Logger.Warn("deleting quarantined data", "id", request.Id)
		deadline := l.now + deletionTimeout
		retryTime := l.now
		call.poll = func() {
			switch {
			case !slices.ContainsFunc(l.listQuarantineEntries(entry.node), func(other quarantineEntry) bool { return other.Id == request.Id }):
				call.respondWithResult(&keelsonv1.DeleteQuarantineResponse{})
			case l.now >= deadline || l.isRecoverySource(entry):
				call.respondWithError(wire.Code_CODE_UNAVAILABLE, "node %q has not confirmed the deletion of %q; repeat the call", entry.Node, request.Id)
			case l.now >= retryTime:
				retryTime = l.now + deletionRetryInterval
				l.requestDeletion(entry)
			}
		}
	})
}

func (l *Leader) isRecoverySource(entry quarantineEntry) bool {
	p := l.findPartition(id.Partition(entry.replica.GetPartition()))
	return entry.Kind == kindReplica && p != nil && p.recoveryCount > entry.replica.Quarantine.RecoveryCount &&
		slices.Contains(p.voters, replicaMember{entry.node.ID, entry.node.condition.store, id.Replica(entry.replica.ReplicaId)})
}

func (l *Leader) requestDeletion(entry quarantineEntry) {
	if entry.Kind == kindStore {
		l.deleteQuarantinedStore(entry.node, entry.store)
		return
	}
	l.queueCommand(entry.node, &wire.ReplicaCommand{
		Type: wire.CommandType_COMMAND_TYPE_DELETE_QUARANTINED, Name: entry.fileName,
		Partition: entry.replica.GetPartition(), ReplicaId: entry.replica.GetReplicaId(), Number: entry.replica.GetPromised(),
	})
	if entry.Kind == kindReplica && l.findPartition(id.Partition(entry.replica.Partition)) == nil && entry.node.inventory.requestID == 0 {
		// trackQuarantine sees no response for an unknown partition.
		entry.node.inventory.nextTime = l.now
	}
}

// summarizeQuarantine adds the count of quarantined data to status, and its problems.
func (l *Leader) summarizeQuarantine(problems *problem.List, status *keelsonv1.GetStatusResponse) {
	var holders, blockers []string
	for _, n := range l.nodes {
		if n.countQuarantined() == 0 {
			continue
		}
		status.QuarantinedCount += uint32(n.countQuarantined())
		holders = append(holders, n.getName())
		for partition := range n.listQuarantinedReplicas() {
			if p := l.findPartition(partition); p != nil && l.isRepairBlockedBy(p, n) {
				blockers = append(blockers, p.getName()+" on "+n.getName())
			}
		}
	}
	if len(holders) > 0 {
		problems.Addf(problem.Quarantine, "Nodes with quarantined data: %s. `keelson quarantine list` describes it.", formatSample(holders))
	}
	if len(blockers) > 0 {
		problems.Addf(problem.Quarantine, "Quarantined replicas that block a repair: %s. Add a node, or run `keelson quarantine delete`.",
			formatSample(blockers))
	}
}
