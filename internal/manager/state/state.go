// Package state holds the manager's replicated state, which every member builds from the committed commands.
package state

import (
	"cmp"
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
	Identity Identity
	LeaderID uint64
	Sequence uint64

	ClusterVersion id.ClusterVersion
	// Time is nil until a leader has had the cluster's time.
	Time                 *wire.ClusterTime
	IsBootstrapped       bool
	ReconfigurationCount uint64
	CopyCount            uint64
	NodeFailureCount     uint64
	Nodes                map[id.Node]*wire.NodeRecord
	Tables               map[id.Table]*TableState
	DroppedTables        map[id.Table]bool

	AdminCalls AdminCallLog
	// StoreList is replaced and never modified.
	StoreList *wire.StoreListRecord

	Routing     *routing.Table
	nodeVersion uint64
}

// NewState returns the state before the first command.
func NewState(identity Identity) *State {
	return &State{
		Identity: identity, Nodes: map[id.Node]*wire.NodeRecord{}, Tables: map[id.Table]*TableState{},
		DroppedTables: map[id.Table]bool{}, Routing: routing.New(), ClusterVersion: id.OldestClusterVersion,
	}
}

// Apply applies one committed command. It ignores a repeated command and the commands of a superseded Leader. An
// error means that the command is damaged.
func (s *State) Apply(command []byte) error {
	decoded := &wire.ManagerCommand{}
	if err := decoded.UnmarshalVT(command); err != nil {
		return fmt.Errorf("decode manager command of %d bytes: %w", len(command), err)
	}
	isFirst := decoded.Sequence == 1 && decoded.LeaderId != s.LeaderID
	isNext := decoded.Sequence == s.Sequence+1 && decoded.LeaderId == s.LeaderID
	if !isFirst && !isNext {
		return nil
	}
	return s.applyCommand(decoded)
}

func (s *State) applyCommand(command *wire.ManagerCommand) error {
	if unknown := command.ProtoReflect().GetUnknown(); len(unknown) > 0 {
		return fmt.Errorf("manager command %d has %d bytes of fields that this release does not know", command.Sequence,
			len(unknown))
	}
	s.LeaderID = command.LeaderId
	s.Sequence = command.Sequence
	s.Time = cmp.Or(command.ClusterTime, s.Time)
	s.ClusterVersion = max(s.ClusterVersion, id.ClusterVersion(command.ClusterVersion))
	s.IsBootstrapped = s.IsBootstrapped || command.Bootstrapped
	s.ReconfigurationCount += command.ReconfigurationCount
	s.CopyCount += command.CopyCount
	s.NodeFailureCount += command.NodeFailureCount
	update := &wire.RoutingUpdate{
		Generation: uint64(s.Identity.Generation), BaseVersion: s.Routing.GetVersion(),
		Version: s.Routing.GetVersion() + 1,
	}
	for _, call := range command.AdminCalls {
		s.AdminCalls.AddRecord(call)
	}
	if command.StoreList != nil {
		s.StoreList = command.StoreList
	}
	s.applyNodes(command, update)
	s.applyTables(command, update)
	for _, encoded := range command.Parents {
		if table := s.Tables[id.Partition(encoded.Partition).GetTable()]; table != nil {
			if err := table.applyParent(encoded, update); err != nil {
				return err
			}
		}
	}
	for _, encoded := range command.Partitions {
		// The table is missing if the same command has dropped it.
		if table := s.Tables[id.Partition(encoded.Partition).GetTable()]; table != nil {
			if err := table.applyPartition(encoded, update); err != nil {
				return err
			}
		}
	}
	if command.RoutingVersion != 0 {
		update.Version = command.RoutingVersion
	} else if len(update.Nodes)+len(update.RemovedNodes)+len(update.Tables)+len(update.DroppedTables)+len(update.Partitions) == 0 {
		return nil
	}
	return s.Routing.Apply(update)
}

func (s *State) applyNodes(command *wire.ManagerCommand, update *wire.RoutingUpdate) {
	// A command may hold several values of one record. Routing gets only the last one.
	for _, node := range command.Nodes {
		s.Nodes[id.Node(node.Id)] = node
		s.nodeVersion++
	}
	for _, node := range command.Nodes {
		route := &wire.NodeRoute{
			Id: node.Id, Name: node.Name, Zone: node.Zone, Rack: node.Rack, Address: node.Address, HttpAddress: node.HttpAddress,
			Alive: !node.Down,
		}
		switch {
		case s.Nodes[id.Node(node.Id)] != node:
		case node.Removed:
			update.RemovedNodes = append(update.RemovedNodes, node.Id)
		default:
			update.Nodes = append(update.Nodes, route)
		}
	}
	for _, mark := range command.HighWaterMarks {
		if node := s.Nodes[id.Node(mark.NodeId)]; node != nil && node.StoreId == mark.StoreId {
			node.HighWaterMark = max(node.HighWaterMark, mark.Position)
			if mark.RestartWait != nil && mark.RestartWait.Incarnation == node.Incarnation {
				node.RestartWait = mark.RestartWait
			}
			if mark.PrimaryWeight != nil {
				node.PrimaryWeight = mark.PrimaryWeight
			}
		}
	}
}

func (s *State) applyTables(command *wire.ManagerCommand, update *wire.RoutingUpdate) {
	for _, table := range command.DroppedTables {
		delete(s.Tables, id.Table(table))
		s.DroppedTables[id.Table(table)] = true
	}
	update.DroppedTables = command.DroppedTables
	for _, encoded := range command.Tables {
		tableID := id.Table(encoded.Table.GetId())
		if s.DroppedTables[tableID] {
			continue
		}
		if s.Tables[tableID] == nil {
			s.Tables[tableID] = newTableState(encoded.Table)
		}
		s.Tables[tableID].TableRecord = encoded
		update.Tables = append(update.Tables, encoded.Table)
	}
}

// Snapshot is a copy of a State that later commands do not change.
type Snapshot struct {
	// Command lacks the partitions. tables[i] holds those of command.Tables[i].
	Command *wire.ManagerCommand
	tables  []TableState
}

// Capture copies the state without serializing it.
func (s *State) Capture() Snapshot {
	command := &wire.ManagerCommand{
		LeaderId: s.LeaderID, Sequence: s.Sequence, Bootstrapped: s.IsBootstrapped,
		RoutingVersion:       s.Routing.GetVersion(),
		ReconfigurationCount: s.ReconfigurationCount, CopyCount: s.CopyCount, NodeFailureCount: s.NodeFailureCount,
		ClusterTime:    s.Time,
		ClusterVersion: uint32(s.ClusterVersion), AdminCalls: s.AdminCalls.listRecords(), StoreList: s.StoreList,
	}
	for _, node := range slices.Sorted(maps.Keys(s.Nodes)) {
		command.Nodes = append(command.Nodes, proto.CloneOf(s.Nodes[node]))
	}
	for _, table := range slices.Sorted(maps.Keys(s.DroppedTables)) {
		command.DroppedTables = append(command.DroppedTables, uint64(table))
	}
	var tables []TableState
	for _, table := range slices.Sorted(maps.Keys(s.Tables)) {
		command.Tables = append(command.Tables, s.Tables[table].TableRecord)
		stored := s.Tables[table]
		for _, index := range slices.Sorted(maps.Keys(stored.Parents)) {
			command.Parents = append(command.Parents, stored.Parents[index])
		}
		tables = append(tables, TableState{Leaves: stored.Leaves.Clone(), Records: slices.Clone(stored.Records)})
	}
	return Snapshot{command, tables}
}

// Encode returns the argument of State.Restore.
func (s Snapshot) Encode() ([]byte, error) {
	command := s.Command
	snapshot, err := command.MarshalVT()
	if err != nil {
		return nil, fmt.Errorf("encode manager snapshot: %w", err)
	}
	// The partitions are appended one at a time, so that they never all exist as messages.
	field := command.ProtoReflect().Descriptor().Fields().ByName("partitions").Number()
	encoded := &wire.PartitionRecord{}
	for tableIndex, table := range command.Tables {
		info, captured := table.Table, s.tables[tableIndex]
		snapshot = slices.Grow(snapshot, len(captured.Records)*(recordBytes+memberBytes*int(info.ReplicaCount)))
		for index, slot := range captured.Leaves.IterateSlots() {
			size := captured.Records[slot].EncodeRecord(id.MakePartition(id.Table(info.Id), index), encoded).SizeVT()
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
	restored := NewState(s.Identity)
	err := command.UnmarshalVT(snapshot)
	if err == nil {
		err = restored.applyCommand(command)
	}
	if err != nil {
		return fmt.Errorf("restore manager snapshot of %d bytes: %w", len(snapshot), err)
	}
	for _, table := range restored.Tables {
		if table.Leaves.CountSplits() > 0 {
			// This frees the capacity that the growth has left.
			table.Leaves, table.Records = table.Leaves.Clone(), slices.Clone(table.Records)
		}
	}
	restored.nodeVersion = s.nodeVersion + 1
	*s = *restored
	return nil
}

// ListNodes returns the registered nodes, ordered by ID. The caller must not modify them.
func (s *State) ListNodes() []*wire.NodeRoute { return s.Routing.ListNodes() }

// GetNodeVersion returns a number that changes whenever the result of ListNodes does.
func (s *State) GetNodeVersion() uint64 { return s.nodeVersion }

// GetRoutingVersion returns the version of the routing table, which is the same on every member. During the first
// seconds of a manager rebuild it is 0, so that nodes and clients keep their complete table of the lost generation.
func (s *State) GetRoutingVersion() uint64 {
	if s.Identity.Rebuilt && !s.IsBootstrapped {
		return 0
	}
	return s.Routing.GetVersion()
}

// MakeRoutingUpdate returns the changes after a version, a full update, or nil if nothing is newer.
func (s *State) MakeRoutingUpdate(generation id.Generation, version uint64) *wire.RoutingUpdate {
	if s.GetRoutingVersion() == 0 || !s.Routing.IsNewerThan(uint64(generation), version) {
		return nil
	}
	return s.Routing.MakeUpdate(uint64(generation), version)
}

// Identity names one lifetime of the manager's state. All members pass the same value to NewState.
type Identity struct {
	ClusterID  uint64
	Generation id.Generation
	// Rebuilt is true if the cluster had an earlier generation, whose tables are to be recovered from the nodes.
	Rebuilt bool
}

// IsRebuildWaiting reports whether a manager rebuild still waits for nodes.
func (s *State) IsRebuildWaiting() bool {
	return s.Identity.Rebuilt && !s.IsBootstrapped && s.StoreList == nil
}

// GetNodeRecord returns nil for an unknown node. The caller must not modify the record.
func (s *State) GetNodeRecord(nodeID id.Node) *wire.NodeRecord { return s.Nodes[nodeID] }

// GetIncarnation returns the process with which a node is registered, or 0.
func (s *State) GetIncarnation(nodeID id.Node) uint64 {
	if record := s.Nodes[nodeID]; record != nil && !record.Removed {
		return record.Incarnation
	}
	return 0
}

// GetClusterVersion returns the committed cluster version.
func (s *State) GetClusterVersion() id.ClusterVersion { return s.ClusterVersion }
