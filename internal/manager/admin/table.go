package admin

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/manager/recovery"
	"github.com/dilworth-freight/keelson/internal/manager/split"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const maxTableCount = 1024

var tableNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)

// TableHandler answers the calls that create, list, change and drop tables.
type TableHandler struct {
	// restoredEpochs has, by the ID of the original, the latest version epoch before this term's restores, and then theirs.
	restoredEpochs map[uint64][]uint32

	term      *view.Term
	lists     *view.StoreLists
	nodes     *view.NodeSet
	tables    *view.TableSet
	dropper   *recovery.Dropper
	publisher *recovery.Publisher
	calls     *Calls
}

func NewTableHandler(
	term *view.Term, lists *view.StoreLists, nodeSet *view.NodeSet, tables *view.TableSet, dropper *recovery.Dropper,
	publisher *recovery.Publisher, calls *Calls,
) *TableHandler {
	return &TableHandler{
		term: term, lists: lists, nodes: nodeSet, tables: tables, dropper: dropper, publisher: publisher, calls: calls,
	}
}

// ValidateTableShape returns an error if a table cannot have these counts of partitions and replicas.
func ValidateTableShape(partitionCount, replicaCount int) error {
	var partitionErr, replicaErr error
	if partitionCount < 1 || partitionCount > view.MaxPartitionCount {
		partitionErr = fmt.Errorf("partition count is %d; it must be from 1 to %d", partitionCount, view.MaxPartitionCount)
	}
	if replicaCount != 1 && (replicaCount < 3 || replicaCount > int(id.MaxInitialReplica)) {
		replicaErr = fmt.Errorf("replica count is %d; it must be from 3 to %d, or 1 for development", replicaCount,
			id.MaxInitialReplica)
	}
	return errors.Join(partitionErr, replicaErr)
}

func (th *TableHandler) handleCreateTable(call *Call, request *keelsonv1.CreateTableRequest) {
	th.createTable(call, request, nil)
}

// createTable takes a restored table's request together with its restore, and any other with nil.
func (th *TableHandler) createTable(call *Call, request *keelsonv1.CreateTableRequest, restore *wire.RestoredTable) {
	if tableID := id.Table(th.calls.records.FindRecord(call.session).GetTableId()); tableID != 0 {
		th.awaitListedTable(call, tableID)
		return
	}
	tableLayout := layout.New(request.PartitionCount)
	partitionCount := max(layout.CountShapeLeaves(tableLayout, restore.GetShape()), len(request.LeafIndexes))
	replicaCount := cmp.Or(int(request.ReplicaCount), view.DefaultReplicaCount)
	totalPartitionCount, totalReplicaCount := th.tables.CountPartitions()
	totalPartitionCount += partitionCount
	totalReplicaCount += partitionCount * replicaCount
	leaves, shapeErr := layout.NewLeaves(tableLayout), ValidateTableShape(partitionCount, replicaCount)
	if shapeErr == nil && len(request.LeafIndexes) > 0 {
		leaves, shapeErr = layout.ParseLeaves(tableLayout, request.LeafIndexes)
	} else if shapeErr == nil {
		leaves, shapeErr = layout.DecodeShape(tableLayout, restore.GetShape())
	}
	version := th.term.State.GetClusterVersion()
	nodeCount := th.nodes.CountEligibleNodes()
	settings := AddDefaultSettings(makeInitialSettings(request), version)
	switch {
	case !tableNamePattern.MatchString(request.Name):
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT,
			"table name %.80q must have 1 to 64 letters, digits, '_', '.' or '-', and start with a letter or digit", request.Name)
	case len(settings.GetSubscriptions()) > 0:
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "settings has subscriptions; add them with UpdateTable")
	case shapeErr != nil:
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "%v", shapeErr)
	case leaves.CountSplits() > 0 && version < id.ClusterVersion5:
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "%s", split.DescribeOldVersion(version))
	case th.term.IsRebuildStarting():
		call.respondWithError(wire.Code_CODE_UNAVAILABLE, "the manager is recovering its tables from the nodes")
	case th.dropper.FindDrop(request.Name) != nil:
		call.respondWithError(wire.Code_CODE_UNAVAILABLE, "table %q is being dropped", request.Name)
	case th.tables.FindTable(request.Name) != nil:
		call.respondWithError(wire.Code_CODE_ALREADY_EXISTS, "table %q already exists", request.Name)
	case restore != nil && !th.hasExclusiveEpochs(restore):
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "another restore of the same original has claimed its versions meanwhile")
	case nodeCount < replicaCount:
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
			"%d replicas need as many nodes, but only %d are up and not draining", replicaCount, nodeCount)
	case len(th.tables.All) >= maxTableCount:
		call.respondWithError(wire.Code_CODE_RESOURCE_EXHAUSTED, "the cluster has reached its limit of %d tables",
			maxTableCount)
	case totalPartitionCount > view.MaxPartitionCount:
		call.respondWithError(wire.Code_CODE_RESOURCE_EXHAUSTED,
			"the cluster would have %d partitions; the limit is %d", totalPartitionCount, view.MaxPartitionCount)
	case totalReplicaCount > nodeCount*view.MaxNodeReplicaCount:
		call.respondWithError(wire.Code_CODE_RESOURCE_EXHAUSTED, "each node would have %d replicas; the limit is %d",
			totalReplicaCount/nodeCount, view.MaxNodeReplicaCount)
	// The node that restores a backup has compared its cluster version, under which its table had these settings.
	case call.acceptSettings(settings) && (restore != nil || call.acceptSettingsVersion(settings)):
		if restore != nil {
			th.recordRestoredEpoch(restore)
		}
		t := th.tables.CreateTable(request.Name, leaves, uint32(replicaCount), settings)
		th.calls.recordCall(call, &wire.AdminCallRecord{TableId: t.Info.Id})
		th.awaitListedTable(call, id.Table(t.Info.Id))
	}
}

// awaitListedTable answers a CreateTable call once no manager rebuild can miss the table.
func (th *TableHandler) awaitListedTable(call *Call, tableID id.Table) {
	call.poll = func() {
		if t := th.tables.ByID[tableID]; t == nil {
			call.respondWithError(wire.Code_CODE_NOT_FOUND, "the new table %010x has been dropped", uint64(tableID))
		} else if th.lists.IsTableListed(t) {
			call.respondWithResult(&keelsonv1.CreateTableResponse{Table: t.DescribeTable()})
		} else if warnings := th.publisher.ListStoreListWarnings(); len(warnings) > 0 {
			call.respondWithError(wire.Code_CODE_INTERRUPTED, "the creation of table %q has begun and waits. %s",
				t.Info.Name, warnings[0])
		}
	}
}

func (th *TableHandler) handleListTables(call *Call) {
	if th.term.IsRebuildStarting() {
		call.respondWithError(wire.Code_CODE_UNAVAILABLE, "the manager is recovering its tables from the nodes")
		return
	}
	call.respondWithResult(th.ListTables())
}

func (th *TableHandler) ListTables() *keelsonv1.ListTablesResponse {
	response := &keelsonv1.ListTablesResponse{}
	for _, t := range th.tables.All {
		response.Tables = append(response.Tables, t.DescribeTable())
	}
	for _, drop := range th.dropper.Drops {
		response.Tables = append(response.Tables, drop.Table.DescribeTable())
	}
	slices.SortFunc(response.Tables, func(a, b *keelsonv1.TableInfo) int { return cmp.Compare(a.Name, b.Name) })
	return response
}

func (th *TableHandler) handleSetReplicas(call *Call, request *keelsonv1.SetReplicasRequest) {
	t := call.requireCurrentTable(request.Table)
	if t == nil || !call.requireTableID(t, request.TableId) {
		return
	}
	if err := ValidateTableShape(len(t.Partitions), int(request.ReplicaCount)); err != nil {
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "%v", err)
		return
	}
	if nodeCount := th.nodes.CountEligibleNodes(); request.ReplicaCount > t.Info.ReplicaCount &&
		nodeCount < int(request.ReplicaCount) {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
			"%d replicas need as many nodes, but only %d are up and not draining", request.ReplicaCount, nodeCount)
		return
	}
	if request.ReplicaCount != t.Info.ReplicaCount {
		info := proto.CloneOf(t.Info)
		info.ReplicaCount = request.ReplicaCount
		info.Revision = th.tables.MakeRevision()
		th.tables.ReplaceTableInfo(t, info)
	}
	call.respondWithResult(&keelsonv1.SetReplicasResponse{Table: t.DescribeTable()})
}

func (th *TableHandler) handleDropTable(call *Call, request *keelsonv1.DropTableRequest) {
	if request.Table == "" {
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "the name of the table to drop is empty")
		return
	}
	// An earlier attempt has resolved the name, which may belong to another table by now.
	tableID := id.Table(th.calls.records.FindRecord(call.session).GetTableId())
	if tableID == 0 {
		t := th.resolveDropTarget(call, request)
		if t == nil {
			return
		}
		tableID = id.Table(t.Info.Id)
		th.calls.recordCall(call, &wire.AdminCallRecord{TableId: t.Info.Id})
		if !t.IsDropped {
			th.dropper.BeginDrop(t)
		}
	}
	call.poll = func() {
		drop := th.dropper.FindDropByID(tableID)
		if drop == nil {
			if th.lists.IsDropListed(tableID) {
				call.respondWithResult(&keelsonv1.DropTableResponse{})
			}
			return
		}
		drop.IsForced = drop.IsForced || request.Force
		if problem := th.dropper.DescribeBlockedDrop(drop); problem != "" {
			call.respondWithError(wire.Code_CODE_INTERRUPTED, "%s", problem)
		}
	}
}

// resolveDropTarget returns the table that request may drop, or fails the call and returns nil.
func (th *TableHandler) resolveDropTarget(call *Call, request *keelsonv1.DropTableRequest) *view.Table {
	if th.term.IsRebuildStarting() {
		call.respondWithError(wire.Code_CODE_UNAVAILABLE, "the manager is recovering its tables from the nodes")
		return nil
	}
	var t *view.Table
	if drop := th.dropper.FindDrop(request.Table); drop != nil {
		t = drop.Table
	} else {
		t = call.requireTable(request.Table)
	}
	if t == nil || !call.requireTableID(t, request.TableId) {
		return nil
	}
	if t.IsDropped || request.Force {
		return t
	}
	for _, p := range t.Partitions {
		if !th.dropper.CanFence(p) {
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "table %q was not dropped: %s", t.Info.Name,
				th.dropper.DescribeUnfenceable(p))
			return nil
		}
	}
	return t
}
