package sim

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The table family creates, drops and re-creates one table name, and checks that those calls are linearizable with the
// data path: no table serves once its name was seen free, and no existing table is reported as missing.
var _ = registerFamily(family{name: "table", setUp: setUpTables, faults: []fault{
	{"table created", 3, func(i *injector) bool { return createExtraTable(i.world) }},
	{"table created by repeated attempts", 1, func(i *injector) bool { return repeatTableCreation(i.world) }},
	{"table dropped", 2, injectAlways(func(w *world) { dropExtraTables(w, w.drawChance(0.1)) })},
	{"table looked up", 2, injectAlways(lookUpExtraTable)},
}})

const (
	extraTableName      = "extra"
	extraPartitionCount = 2
	tableProbeInterval  = 150 * time.Millisecond
	// tableProbeDuration is the time for which a table is probed after its end.
	tableProbeDuration = 5 * time.Second
)

// extraTable is what the operator and the clients know of one table with the name extraTableName.
type extraTable struct {
	id id.Table
	// seenTime is the time of the first answer that named the table, and endTime that of the first one that proved it
	// dropped, or 0.
	seenTime, endTime time.Duration
	// isForced excuses a quorum that still serves: by --force the operator declares its nodes stopped.
	isDropRequested, isForced bool
	// isRestoring is true until the first request to finish the table's restore.
	isRestoring bool
}

type tableState struct {
	tables      []*extraTable
	isFinishing bool
}

func setUpTables(w *world) {
	state := getState[tableState](w)
	w.hooks.onFinalHeal.subscribe(func(*world) { state.isFinishing = true })
	w.hooks.onStatus.subscribe(func(status *keelsonv1.GetStatusResponse) {
		if state.isFinishing && status.TableCount > 1 {
			dropExtraTables(w, w.needsForcedDrop())
		}
	})
	w.hooks.onCommand.subscribe(func(event commandEvent) {
		tableID := id.Partition(event.command.Partition).GetTable()
		if event.command.Type == wire.CommandType_COMMAND_TYPE_DROP &&
			!slices.ContainsFunc(state.tables, func(t *extraTable) bool { return t.id == tableID && t.isDropRequested }) {
			w.reportViolation("table lost: %s drops partition %v, which no operator has requested", event.leader.name, id.Partition(event.command.Partition))
		}
	})
}

// needsForcedDrop reports whether faults may have cost a partition outside the default table its quorum.
func (w *world) needsForcedDrop() bool {
	hasLostStore := slices.ContainsFunc(slices.Collect(maps.Values(w.oracle.stores)), func(s *storeRecord) bool { return s.isDamaged })
	for _, t := range getState[tableState](w).tables {
		for index := range uint32(extraPartitionCount) {
			// The manager sends no command for a partition that has never had a reachable quorum.
			if hasLostStore && t.endTime == 0 && w.oracle.records[id.MakePartition(t.id, index)] == nil {
				return true
			}
		}
	}
	for _, record := range w.oracle.records {
		// The oracle learns the voters from the first promotion.
		mayHaveLostVoters := len(record.configurations) == 0 || w.hasLostQuorum(record) || w.hasQuarantinedVoter(record)
		if mayHaveLostVoters && !w.oracle.isDefault(record) {
			return true
		}
	}
	// A rebuild can recover a table whose partitions were not yet created, or already dropped.
	return w.injector.hasLostManager
}

// observeTable records an answer that named a table, to a call that began at startTime.
func observeTable(w *world, info *keelsonv1.TableInfo, startTime time.Duration) *extraTable {
	state := getState[tableState](w)
	tableID, err := strconv.ParseUint(info.Id, 16, 64)
	mustSucceed(err)
	index := slices.IndexFunc(state.tables, func(t *extraTable) bool { return t.id == id.Table(tableID) })
	if index < 0 {
		index = len(state.tables)
		state.tables = append(state.tables, &extraTable{id: id.Table(tableID), seenTime: w.now, isRestoring: info.Settings.GetRestoring()})
		if info.Settings.GetRestoring() {
			continueRestore(w, state.tables[index])
		}
		probeTable(w, state.tables[index])
	}
	if info.Name == extraTableName {
		observeEndOfTables(w, startTime, state.tables[index])
	}
	return state.tables[index]
}

// observeEndOfTables records that at some time since startTime the name belonged to no table but owner, which may be nil.
func observeEndOfTables(w *world, startTime time.Duration, owner *extraTable) {
	for _, t := range getState[tableState](w).tables {
		if t == owner || t.seenTime >= startTime || t.endTime != 0 {
			continue
		}
		if !t.isDropRequested && !w.isTableDestroyed(t.id) {
			w.reportViolation("table lost: table %010x has existed since %v, but a call that began at %v found its name free", t.id, t.seenTime, startTime)
		}
		t.endTime = w.now
	}
}

// isTableDestroyed reports whether faults have taken the manager's state, a majority of the store list's holders, and
// every store that had a replica of the table. No disk then needs to know that the table existed.
func (w *world) isTableDestroyed(tableID id.Table) bool {
	for _, store := range w.oracle.stores {
		for partitionID, written := range store.replicas {
			if partitionID.GetTable() == tableID && len(written.promises) > 0 && !store.isDamaged {
				return false
			}
		}
	}
	return getState[rebuildOperator](w).hasAcceptedMinority
}

func createExtraTable(w *world) bool {
	if !w.oracle.isTableFinalized() {
		return false
	}
	startTime := w.now
	request := &keelsonv1.CreateTableRequest{Name: extraTableName, PartitionCount: extraPartitionCount}
	if w.isSelected("backup") && w.drawChance(0.3) {
		request.Settings = &keelsonv1.TableSettings{Restoring: true}
	}
	w.operator.callAdmin("CreateTable", request, func(body []byte) {
		var response keelsonv1.CreateTableResponse
		mustSucceed(response.UnmarshalVT(body))
		observeTable(w, response.Table, startTime)
	})
	return true
}

// repeatTableCreation sends attempts of one call until the faults end, as paused nodes do. They create at most one table.
func repeatTableCreation(w *world) bool {
	if !w.oracle.isTableFinalized() {
		return false
	}
	startTime := w.now
	request := &keelsonv1.CreateTableRequest{Name: extraTableName, PartitionCount: extraPartitionCount}
	w.operator.prepareCall("CreateTable", request, func(invocation *wire.Invocation) {
		var created *extraTable
		var sendAttempt func()
		sendAttempt = func() {
			if getState[tableState](w).isFinishing {
				return
			}
			w.runAfter(w.drawDelay(time.Second), sendAttempt)
			w.operator.sendAttempt(chooseValue(w.random, w.nodes...), invocation, func(body []byte) {
				var response keelsonv1.CreateTableResponse
				mustSucceed(response.UnmarshalVT(body))
				t := observeTable(w, response.Table, startTime)
				if created != nil && t != created {
					w.reportViolation("admin call ran twice: one CreateTable has created the tables %010x and %010x", created.id, t.id)
				}
				created = t
			})
		}
		sendAttempt()
	})
	return true
}

// dropExtraTables drops by ID, as the command line does. A dropped name is sometimes used again at once.
func dropExtraTables(w *world, isForced bool) {
	startTime := w.now
	w.operator.callAdmin("ListTables", &keelsonv1.ListTablesRequest{}, func(body []byte) {
		var response keelsonv1.ListTablesResponse
		mustSucceed(response.UnmarshalVT(body))
		for _, info := range response.Tables {
			if len(w.oracle.partitions) == 0 || info.Id == fmt.Sprintf("%010x", uint64(w.oracle.partitions[0].id.GetTable())) {
				continue
			}
			t := observeTable(w, info, startTime)
			t.isDropRequested = true
			t.isForced = t.isForced || isForced
			w.operator.callAdmin("DropTable", &keelsonv1.DropTableRequest{Table: info.Name, TableId: info.Id, Force: isForced}, func([]byte) {
				if t.endTime == 0 {
					t.endTime = w.now
				}
				if !getState[tableState](w).isFinishing && w.drawChance(0.7) {
					createExtraTable(w)
				}
			})
		}
	})
}

func lookUpExtraTable(w *world) { lookUpTableThrough(w, chooseValue(w.random, w.nodes...)) }

func lookUpTableThrough(w *world, entry *node) {
	if !entry.isRunning() {
		return
	}
	startTime := w.now
	entry.process.runAction(func() {
		entry.agent.ResolveTable(entry.process.getTime(), extraTableName, func(response *wire.Response) {
			if response.Code == wire.Code_CODE_NOT_FOUND {
				w.counters["path: table not found"]++
				w.runAfter(0, func() { observeEndOfTables(w, startTime, nil) })
			}
		})
	})
}

// probeTable sends reads and writes to every node, as clients with any routing of the past would.
func probeTable(w *world, t *extraTable) {
	if t.endTime != 0 && w.now > t.endTime+tableProbeDuration || getState[tableState](w).isFinishing {
		return
	}
	key := fmt.Sprint(w.random.IntN(100))
	request := &wire.Request{Partition: uint64(id.MakePartition(t.id, layout.New(extraPartitionCount).FindKey(key)))}
	if w.drawChance(0.5) {
		request.Get = &keelsonv1.GetRequest{Table: extraTableName, PartitionKey: key}
	} else {
		mutation := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{}}}
		request.Write = &keelsonv1.WriteRequest{
			Table: extraTableName, PartitionKey: key, RequestId: fmt.Sprint(w.now), Mutations: []*keelsonv1.Mutation{mutation},
		}
	}
	hasEnded := t.endTime != 0 && !t.isForced
	for _, target := range w.nodes {
		target.sendRequest(w.clients[0].machine, request, func(response *wire.Response) {
			if response.Code != wire.Code_CODE_OK {
				return
			}
			w.counters["path: extra table served"]++
			if t.isRestoring {
				w.reportViolation("incomplete restore serves: %s answered a request for table %010x", target.name, t.id)
			}
			if hasEnded {
				w.reportViolation("dropped table serves: %s answered a request for table %010x that began after its end at %v", target.name, t.id, t.endTime)
			}
		})
	}
	w.runAfter(w.drawDelay(tableProbeInterval), func() { probeTable(w, t) })
}
