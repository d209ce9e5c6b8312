package sim

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	workflowrecord "github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The settings family pauses and resumes the workflows of the default table. It checks that a paused primary consumes no
// message, timer or effect, that settings which are reported as complete are in force, and that earlier ones never return.
var _ = registerFamily(family{name: "settings", setUp: setUpSettings, faults: []fault{
	{"table settings changed", 2, injectAlways(func(w *world) { changeSettings(w, w.drawChance(0.5)) })},
}})

type termID struct {
	partition id.Partition
	number    id.ConfigurationNumber
}

type settingsState struct {
	// tablesByTerm holds the table of each promotion.
	tablesByTerm map[termID]*wire.Table
	// hasSettings is true once a change was requested or promoted.
	hasSettings bool
	// isResumed is true if the latest listing has shown that no partition is paused.
	isResumed bool
}

func setUpSettings(w *world) {
	state := getState[settingsState](w)
	state.tablesByTerm = map[termID]*wire.Table{}
	w.hooks.onCommand.subscribe(func(event commandEvent) {
		if command := event.command; command.Type == wire.CommandType_COMMAND_TYPE_PROMOTE {
			table := proto.CloneOf(command.Configuration.Table)
			state.tablesByTerm[termID{id.Partition(command.Partition), id.ConfigurationNumber(command.Number)}] = table
			state.hasSettings = state.hasSettings || table.Settings.GetNodeOperationsPerSecond() != 0
		}
	})
	w.hooks.onCommit.subscribe(func(event commitEvent) { state.checkEntry(w, event) })
	w.hooks.onStatus.subscribe(func(*keelsonv1.GetStatusResponse) {
		if state.hasSettings {
			state.pollTable(w)
		}
	})
	w.hooks.delaysFinalReads.subscribe(func(*world) bool {
		return state.hasSettings && !state.isResumed && w.phases.countUnrecoverablePartitions() == 0
	})
}

// changeSettings also sets a quota that no run reaches, which distinguishes the settings of two changes.
func changeSettings(w *world, isPaused bool) {
	const minQuota = 1 << 30
	getState[settingsState](w).hasSettings = true
	w.operator.callAdmin("UpdateTable", &keelsonv1.UpdateTableRequest{
		Settings: &keelsonv1.TableSettings{WorkflowsPaused: isPaused, NodeOperationsPerSecond: minQuota + w.random.Uint32N(minQuota)},
		Fields:   []string{"workflows_paused", "node_operations_per_second"},
	}, nil)
}

// findTable returns nil if the entry precedes the world.
func (s *settingsState) findTable(record *partitionRecord, index id.Index) *wire.Table {
	return s.tablesByTerm[termID{record.id, record.entries[index].number}]
}

func (s *settingsState) checkEntry(w *world, event commitEvent) {
	record := event.partition
	table, previous := s.findTable(record, event.index), s.findTable(record, event.index-1)
	if table != nil && table.SettingsRevision < previous.GetSettingsRevision() && record.forks.firstNumber == 0 {
		w.reportViolation("settings lost: entry %d of partition %v has the table {%v} after {%v}", event.index, record.id, table, previous)
	}
	if !table.GetSettings().GetWorkflowsPaused() {
		return
	}
	w.counters["path: entry of a paused table"]++
	var deletedKeys [][]byte
	for mutation := range event.batch.IterateMutations() {
		if kind := findKind(mutation.Key); mutation.Operation == partition.OperationDelete &&
			(kind == kindInbox || kind == kindTimer || kind == kindEffect) {
			deletedKeys = append(deletedKeys, mutation.Key)
		} else if last := len(deletedKeys) - 1; last >= 0 && isReplyToRequest(mutation, deletedKeys[last]) {
			deletedKeys = deletedKeys[:last]
		}
	}
	if len(deletedKeys) > 0 {
		w.reportViolation("pause ignored: entry %d of partition %v deletes the records %q", event.index, record.id, deletedKeys)
	}
}

// isReplyToRequest reports whether deletedKey is that of a request record, and mutation stores a result in the inbox of the same
// workflow. Together they move the record, and consume nothing.
func isReplyToRequest(mutation partition.Mutation, deletedKey []byte) bool {
	if mutation.Operation != partition.OperationPut || findKind(mutation.Key) != kindInbox || findKind(deletedKey) != kindTimer {
		return false
	}
	timerType, timerName := workflowrecord.SplitName(deletedKey[keys.MeasurePrefix(deletedKey):])
	inboxType, _ := workflowrecord.SplitName(mutation.Key[keys.MeasurePrefix(mutation.Key):])
	message := &wire.StoredMessage{}
	mustSucceed(message.UnmarshalVT(mutation.Value))
	return workflowrecord.IsRequestName(string(timerName)) && workflowrecord.HasResult(message) && inboxType == timerType &&
		keys.DecodePartitionKey(mutation.Key) == keys.DecodePartitionKey(deletedKey)
}

// pollTable checks a listing, and resumes the workflows after the faults.
func (s *settingsState) pollTable(w *world) {
	var lastIndexes []id.Index
	leaves := slices.Clone(w.oracle.partitions)
	for _, record := range leaves {
		lastIndexes = append(lastIndexes, record.lastIndex)
	}
	w.operator.callAdmin("ListTables", &keelsonv1.ListTablesRequest{}, func(body []byte) {
		var response keelsonv1.ListTablesResponse
		mustSucceed(response.UnmarshalVT(body))
		index := slices.IndexFunc(response.Tables, func(info *keelsonv1.TableInfo) bool { return info.Name == "default" })
		if index < 0 {
			return
		}
		info := response.Tables[index]
		if info.Settings.GetWorkflowsPaused() && w.workload.isStopped {
			changeSettings(w, false)
		}
		s.isResumed = info.PartitionsUpdating == 0 && !info.Settings.GetWorkflowsPaused()
		for partitionIndex, lastIndex := range lastIndexes {
			if info.PartitionsUpdating == 0 && proto.Size(info.Settings) > 0 && !leaves[partitionIndex].isSplit() {
				s.checkSettingsInForce(w, leaves[partitionIndex], lastIndex, info.Settings)
			}
		}
	})
}

// checkSettingsInForce requires that an entry from firstIndex on has committed under settings.
func (s *settingsState) checkSettingsInForce(w *world, record *partitionRecord, firstIndex id.Index, settings *keelsonv1.TableSettings) {
	w.counters["path: settings reported as complete"]++
	if record.forks.firstNumber != 0 {
		return
	}
	for index := firstIndex; index <= record.lastIndex; index++ {
		if table := s.findTable(record, index); table == nil || proto.Equal(table.Settings, settings) {
			return
		}
	}
	w.reportViolation("settings not in force: no partition is reported as updating to {%v}, but partition %v has {%v}",
		settings, record.id, s.findTable(record, record.lastIndex).GetSettings())
}
