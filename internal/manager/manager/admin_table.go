package manager

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxPartitionCount bounds the partitions of all tables together.
	maxPartitionCount = 1 << 20
	// maxNodeReplicaCount bounds the mean number of replicas on a node after the creation of a table.
	maxNodeReplicaCount = 50_000
	maxTableCount       = 1024
)

var tableNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)

// ValidateTableShape returns an error if a table cannot have these counts of partitions and replicas.
func ValidateTableShape(partitionCount, replicaCount int) error {
	var partitionErr, replicaErr error
	if partitionCount < 1 || partitionCount > maxPartitionCount {
		partitionErr = fmt.Errorf("partition count is %d; it must be from 1 to %d", partitionCount, maxPartitionCount)
	}
	if replicaCount != 1 && (replicaCount < 3 || replicaCount > int(id.MaxInitialReplica)) {
		replicaErr = fmt.Errorf("replica count is %d; it must be from 3 to %d, or 1 for development", replicaCount, id.MaxInitialReplica)
	}
	return errors.Join(partitionErr, replicaErr)
}

func (l *Leader) handleCreateTable(call *adminCall, request *keelsonv1.CreateTableRequest) {
	if tableID := id.Table(l.adminCalls.findRecord(call.session).GetTableId()); tableID != 0 {
		l.awaitListedTable(call, tableID)
		return
	}
	partitionCount := int(request.PartitionCount)
	replicaCount := cmp.Or(int(request.ReplicaCount), defaultReplicaCount)
	totalPartitionCount := partitionCount
	totalReplicaCount := partitionCount * replicaCount
	for _, t := range l.tables {
		totalPartitionCount += len(t.partitions)
		totalReplicaCount += len(t.partitions) * int(t.info.ReplicaCount)
	}
	shapeErr := ValidateTableShape(partitionCount, replicaCount)
	nodeCount := l.countEligibleNodes()
	settings := makeInitialSettings(request, l.state.GetClusterVersion())
	switch {
	case !tableNamePattern.MatchString(request.Name):
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT,
			"table name %.80q must have 1 to 64 letters, digits, '_', '.' or '-', and start with a letter or digit", request.Name)
	case shapeErr != nil:
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "%v", shapeErr)
	case l.isRebuildStarting():
		call.respondWithError(wire.Code_CODE_UNAVAILABLE, "the manager is recovering its tables from the nodes")
	case l.findDrop(request.Name) != nil:
		call.respondWithError(wire.Code_CODE_UNAVAILABLE, "table %q is being dropped", request.Name)
	case l.findTable(request.Name) != nil:
		call.respondWithError(wire.Code_CODE_ALREADY_EXISTS, "table %q already exists", request.Name)
	case nodeCount < replicaCount:
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "%d replicas need as many nodes, but only %d are up and not draining", replicaCount, nodeCount)
	case len(l.tables) >= maxTableCount:
		call.respondWithError(wire.Code_CODE_RESOURCE_EXHAUSTED, "the cluster has reached its limit of %d tables", maxTableCount)
	case totalPartitionCount > maxPartitionCount:
		call.respondWithError(wire.Code_CODE_RESOURCE_EXHAUSTED, "the cluster would have %d partitions; the limit is %d", totalPartitionCount, maxPartitionCount)
	case totalReplicaCount > nodeCount*maxNodeReplicaCount:
		call.respondWithError(wire.Code_CODE_RESOURCE_EXHAUSTED, "each node would have %d replicas; the limit is %d", totalReplicaCount/nodeCount, maxNodeReplicaCount)
	case call.acceptSettings(settings, l.state.GetClusterVersion()):
		t := l.createTable(request.Name, uint32(partitionCount), uint32(replicaCount), settings)
		l.recordCall(call, &wire.AdminCallRecord{TableId: t.info.Id})
		l.awaitListedTable(call, id.Table(t.info.Id))
	}
}

// awaitListedTable answers a CreateTable call once no manager rebuild can miss the table.
func (l *Leader) awaitListedTable(call *adminCall, tableID id.Table) {
	call.poll = func() {
		if t := l.tablesByID[tableID]; t == nil {
			call.respondWithError(wire.Code_CODE_NOT_FOUND, "the new table %010x has been dropped", uint64(tableID))
		} else if l.isTableListed(t) {
			call.respondWithResult(&keelsonv1.CreateTableResponse{Table: t.describeTable()})
		} else if warnings := l.listStoreListWarnings(); len(warnings) > 0 {
			call.respondWithError(wire.Code_CODE_INTERRUPTED, "the creation of table %q has begun and waits. %s", t.info.Name, warnings[0])
		}
	}
}

func (l *Leader) handleListTables(call *adminCall) {
	if l.isRebuildStarting() {
		call.respondWithError(wire.Code_CODE_UNAVAILABLE, "the manager is recovering its tables from the nodes")
		return
	}
	call.respondWithResult(l.listTables())
}

func (l *Leader) listTables() *keelsonv1.ListTablesResponse {
	response := &keelsonv1.ListTablesResponse{}
	for _, t := range l.tables {
		response.Tables = append(response.Tables, t.describeTable())
	}
	for _, drop := range l.drops {
		response.Tables = append(response.Tables, drop.table.describeTable())
	}
	slices.SortFunc(response.Tables, func(a, b *keelsonv1.TableInfo) int { return cmp.Compare(a.Name, b.Name) })
	return response
}

func (l *Leader) handleSetReplicas(call *adminCall, request *keelsonv1.SetReplicasRequest) {
	t := call.requireCurrentTable(request.Table)
	if t == nil || !call.requireTableID(t, request.TableId) {
		return
	}
	if err := ValidateTableShape(len(t.partitions), int(request.ReplicaCount)); err != nil {
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "%v", err)
		return
	}
	if nodeCount := l.countEligibleNodes(); request.ReplicaCount > t.info.ReplicaCount && nodeCount < int(request.ReplicaCount) {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "%d replicas need as many nodes, but only %d are up and not draining", request.ReplicaCount, nodeCount)
		return
	}
	if request.ReplicaCount != t.info.ReplicaCount {
		info := proto.CloneOf(t.info)
		info.ReplicaCount = request.ReplicaCount
		info.Revision = l.makeRevision()
		l.replaceTableInfo(t, info)
	}
	call.respondWithResult(&keelsonv1.SetReplicasResponse{Table: t.describeTable()})
}
