package manager

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Estimates of the encoded sizes of a partition record without its voters, and of a voter.
const recordBytes, memberBytes = 44, 32

// State is the replicated state. It makes no decision: commands carry the new values of its records. It accepts the
// commands of one Leader at a time and only in their order, so it passes through exactly the states that Leader
// computed.
type State struct {
	identity Identity
	leaderID uint64
	sequence uint64

	clusterVersion       id.ClusterVersion
	time                 committedTime
	isBootstrapped       bool
	reconfigurationCount uint64
	copyCount            uint64
	nodeFailureCount     uint64
	nodes                map[id.Node]*wire.NodeRecord
	tables               map[id.Table]*tableState
	droppedTables        map[id.Table]bool

	adminCalls adminCallLog
	// storeList is replaced and never modified.
	storeList *wire.StoreListRecord

	routing     *routing.Table
	nodeVersion uint64
}

type tableState struct {
	*wire.TableRecord
	records []partitionRecord
}

// NewState returns the state before the first command.
func NewState(identity Identity) *State {
	return &State{
		identity: identity, nodes: map[id.Node]*wire.NodeRecord{}, tables: map[id.Table]*tableState{},
		droppedTables: map[id.Table]bool{}, routing: routing.New(), clusterVersion: id.ClusterVersion1,
	}
}

// Apply applies one committed command. It ignores a repeated command and the commands of a superseded Leader. An
// error means that the command is damaged.
func (s *State) Apply(command []byte) error {
	decoded := &wire.ManagerCommand{}
	if err := decoded.UnmarshalVT(command); err != nil {
		return fmt.Errorf("decode manager command of %d bytes: %w", len(command), err)
	}
	isFirst := decoded.Sequence == 1 && decoded.LeaderId != s.leaderID
	isNext := decoded.Sequence == s.sequence+1 && decoded.LeaderId == s.leaderID
	if !isFirst && !isNext {
		return nil
	}
	return s.applyCommand(decoded)
}

func (s *State) applyCommand(command *wire.ManagerCommand) error {
	if unknown := command.ProtoReflect().GetUnknown(); len(unknown) > 0 {
		return fmt.Errorf("manager command %d has %d bytes of fields that this release does not know", command.Sequence, len(unknown))
	}
	s.leaderID = command.LeaderId
	s.sequence = command.Sequence
	s.time.applyReading(command.ClusterTime)
	s.clusterVersion = max(s.clusterVersion, id.ClusterVersion(command.ClusterVersion))
	s.isBootstrapped = s.isBootstrapped || command.Bootstrapped
	s.reconfigurationCount += command.ReconfigurationCount
	s.copyCount += command.CopyCount
	s.nodeFailureCount += command.NodeFailureCount
	update := &wire.RoutingUpdate{
		Generation: uint64(s.identity.Generation), BaseVersion: s.routing.GetVersion(), Version: s.routing.GetVersion() + 1,
	}
	for _, call := range command.AdminCalls {
		s.adminCalls.addRecord(call)
	}
	if command.StoreList != nil {
		s.storeList = command.StoreList
	}
	s.applyNodes(command, update)
	s.applyTables(command, update)
	for _, encoded := range command.Partitions {
		partition := id.Partition(encoded.Partition)
		table := s.tables[partition.GetTable()]
		if table == nil {
			continue // The same command dropped the table.
		}
		if int(partition.GetIndex()) >= len(table.records) {
			return fmt.Errorf("manager command names partition %s of a table with %d partitions", partition, len(table.records))
		}
		stored := &table.records[partition.GetIndex()]
		next := decodeRecord(encoded)
		if stored.number != next.number || stored.incarnation != next.incarnation || !slices.Equal(stored.voters, next.voters) {
			update.Partitions = append(update.Partitions, next.makeRoute(partition))
		}
		*stored = next
	}
	if command.RoutingVersion != 0 {
		update.Version = command.RoutingVersion
	} else if len(update.Nodes)+len(update.RemovedNodes)+len(update.Tables)+len(update.DroppedTables)+len(update.Partitions) == 0 {
		return nil
	}
	return s.routing.Apply(update)
}

func (s *State) applyNodes(command *wire.ManagerCommand, update *wire.RoutingUpdate) {
	// A command may hold several values of one record. Routing gets only the last one.
	for _, node := range command.Nodes {
		s.nodes[id.Node(node.Id)] = node
		s.nodeVersion++
	}
	for _, node := range command.Nodes {
		route := &wire.NodeRoute{
			Id: node.Id, Name: node.Name, Rack: node.Rack, Address: node.Address, HttpAddress: node.HttpAddress,
			Alive: !node.Down,
		}
		switch {
		case s.nodes[id.Node(node.Id)] != node:
		case node.Removed:
			update.RemovedNodes = append(update.RemovedNodes, node.Id)
		default:
			update.Nodes = append(update.Nodes, route)
		}
	}
	for _, mark := range command.HighWaterMarks {
		if node := s.nodes[id.Node(mark.NodeId)]; node != nil && node.StoreId == mark.StoreId {
			node.HighWaterMark = max(node.HighWaterMark, mark.Position)
			if mark.RestartWait != nil && mark.RestartWait.Incarnation == node.Incarnation {
				node.RestartWait = mark.RestartWait
			}
		}
	}
}

func (s *State) applyTables(command *wire.ManagerCommand, update *wire.RoutingUpdate) {
	for _, table := range command.DroppedTables {
		delete(s.tables, id.Table(table))
		s.droppedTables[id.Table(table)] = true
	}
	update.DroppedTables = command.DroppedTables
	for _, encoded := range command.Tables {
		tableID := id.Table(encoded.Table.GetId())
		if s.droppedTables[tableID] {
			continue
		}
		if s.tables[tableID] == nil {
			s.tables[tableID] = &tableState{records: slices.Repeat([]partitionRecord{{change: noChange}}, int(encoded.Table.GetPartitionCount()))}
		}
		s.tables[tableID].TableRecord = encoded
		update.Tables = append(update.Tables, encoded.Table)
	}
}

// Snapshot is a copy of a State that later commands do not change.
type Snapshot struct {
	// command lacks the partitions. records[i] holds those of command.Tables[i].
	command *wire.ManagerCommand
	records [][]partitionRecord
}

// Capture copies the state without serializing it.
func (s *State) Capture() Snapshot {
	command := &wire.ManagerCommand{
		LeaderId: s.leaderID, Sequence: s.sequence, Bootstrapped: s.isBootstrapped, RoutingVersion: s.routing.GetVersion(),
		ReconfigurationCount: s.reconfigurationCount, CopyCount: s.copyCount, NodeFailureCount: s.nodeFailureCount,
		ClusterTime:    s.time.reading,
		ClusterVersion: s.clusterVersion.EncodeField(), AdminCalls: s.adminCalls.listRecords(), StoreList: s.storeList,
	}
	for _, node := range slices.Sorted(maps.Keys(s.nodes)) {
		command.Nodes = append(command.Nodes, proto.CloneOf(s.nodes[node]))
	}
	for _, table := range slices.Sorted(maps.Keys(s.droppedTables)) {
		command.DroppedTables = append(command.DroppedTables, uint64(table))
	}
	var records [][]partitionRecord
	for _, table := range slices.Sorted(maps.Keys(s.tables)) {
		command.Tables = append(command.Tables, s.tables[table].TableRecord)
		records = append(records, slices.Clone(s.tables[table].records))
	}
	return Snapshot{command, records}
}

// Encode returns the argument of State.Restore.
func (s Snapshot) Encode() ([]byte, error) {
	command := s.command
	snapshot, err := command.MarshalVT()
	if err != nil {
		return nil, fmt.Errorf("encode manager snapshot: %w", err)
	}
	// The partitions are appended one at a time, so that they never all exist as messages.
	field := command.ProtoReflect().Descriptor().Fields().ByName("partitions").Number()
	encoded := &wire.PartitionRecord{}
	for tableIndex, table := range command.Tables {
		info := table.Table
		snapshot = slices.Grow(snapshot, int(info.PartitionCount)*(recordBytes+memberBytes*int(info.ReplicaCount)))
		for index, r := range s.records[tableIndex] {
			size := r.encodeRecord(id.MakePartition(id.Table(info.Id), uint32(index)), encoded).SizeVT()
			snapshot = protowire.AppendVarint(protowire.AppendTag(snapshot, field, protowire.BytesType), uint64(size))
			snapshot = slices.Grow(snapshot, size)[:len(snapshot)+size]
			if _, err := encoded.MarshalToSizedBufferVT(snapshot); err != nil {
				return nil, fmt.Errorf("encode manager snapshot: %w", err)
			}
		}
	}
	return snapshot, nil
}

// Restore replaces the state with a snapshot. After an error the state is unchanged.
func (s *State) Restore(snapshot []byte) error {
	command := &wire.ManagerCommand{}
	restored := NewState(s.identity)
	err := command.UnmarshalVT(snapshot)
	if err == nil {
		err = restored.applyCommand(command)
	}
	if err != nil {
		return fmt.Errorf("restore manager snapshot of %d bytes: %w", len(snapshot), err)
	}
	restored.nodeVersion = s.nodeVersion + 1
	*s = *restored
	return nil
}

// ListNodes returns the registered nodes, ordered by ID. The caller must not modify them.
func (s *State) ListNodes() []*wire.NodeRoute { return s.routing.ListNodes() }

// GetNodeVersion returns a number that changes whenever the result of ListNodes does.
func (s *State) GetNodeVersion() uint64 { return s.nodeVersion }

// GetRoutingVersion returns the version of the routing table, which is the same on every member. During the first
// seconds of a manager rebuild it is 0, so that nodes and clients keep their complete table of the lost generation.
func (s *State) GetRoutingVersion() uint64 {
	if s.identity.Rebuilt && !s.isBootstrapped {
		return 0
	}
	return s.routing.GetVersion()
}

// MakeRoutingUpdate returns the changes after a version, a full update, or nil if nothing is newer.
func (s *State) MakeRoutingUpdate(generation id.Generation, version uint64) *wire.RoutingUpdate {
	if s.GetRoutingVersion() == 0 || !s.routing.IsNewerThan(uint64(generation), version) {
		return nil
	}
	return s.routing.MakeUpdate(uint64(generation), version)
}
