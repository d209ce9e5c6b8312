package state

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/quorum"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// NoChange is shared by all records with no pending configuration, learner or awaited log.
var NoChange = &Change{}

// Member is one replica of a partition. The zero value means none.
type Member struct {
	Node    id.Node
	Store   id.Store
	Replica id.Replica
}

func DecodeMember(m *wire.Member) Member {
	return Member{id.Node(m.GetNodeId()), id.Store(m.GetStoreId()), id.Replica(m.GetReplicaId())}
}

func (m Member) EncodeMember() *wire.Member {
	return &wire.Member{NodeId: uint64(m.Node), StoreId: uint64(m.Store), ReplicaId: uint64(m.Replica)}
}

func DecodeMembers(encoded []*wire.Member) []Member {
	if len(encoded) == 0 {
		return nil
	}
	members := make([]Member, len(encoded))
	for index, m := range encoded {
		members[index] = DecodeMember(m)
	}
	return members
}

func EncodeMembers(members []Member) []*wire.Member { return reuseMembers(nil, members) }

// reuseMembers is EncodeMembers, but overwrites the messages within the capacity of encoded if they suffice.
func reuseMembers(encoded []*wire.Member, members []Member) []*wire.Member {
	if cap(encoded) < len(members) {
		messages := make([]wire.Member, len(members))
		encoded = make([]*wire.Member, len(members))
		for index := range encoded {
			encoded[index] = &messages[index]
		}
	}
	encoded = encoded[:len(members)]
	for index, m := range members {
		encoded[index].NodeId = uint64(m.Node)
		encoded[index].StoreId = uint64(m.Store)
		encoded[index].ReplicaId = uint64(m.Replica)
	}
	return encoded
}

func ContainsNode(members []Member, node id.Node) bool {
	return slices.ContainsFunc(members, func(m Member) bool { return m.Node == node })
}

// PartitionRecord is the replicated state of one partition; wire.PartitionRecord describes its fields. Copies of a
// record share its voters and its change, so neither is modified in place.
type PartitionRecord struct {
	Counter          uint32
	RecoveryCount    uint32
	Number           id.ConfigurationNumber
	Primary          id.Node
	Incarnation      uint64
	Voters           []Member
	SettingsRevision uint64
	ForkCounter      uint32
	*Change
}

// Change holds the fields that are zero in most records.
type Change struct {
	PendingNumber id.ConfigurationNumber
	// PendingVoters is nil if it equals the current voters.
	PendingVoters []Member
	IsJoint       bool
	IsBalancing   bool
	Learner       Member
	Replaced      id.Replica
	SealedWaits   []SealedWait
	AwaitedLogs   []ReportedLog
	// IsRestartingEmpty is true from a forced recovery without survivors until its finalization.
	IsRestartingEmpty bool
}

// EditChange gives r its own change and returns it.
func (r *PartitionRecord) EditChange() *Change {
	edited := *r.Change
	r.Change = &edited
	return r.Change
}

func (r *PartitionRecord) HasLearner() bool { return r.Learner.Replica != 0 }

func (r *PartitionRecord) ClearLearner() {
	c := r.EditChange()
	c.Learner = Member{}
	c.Replaced = 0
	c.IsBalancing = false
}

// GetNewVoters returns the voters of the pending configuration, or else the current ones.
func (r *PartitionRecord) GetNewVoters() []Member {
	if r.PendingVoters != nil {
		return r.PendingVoters
	}
	return r.Voters
}

// ListMembers returns every replica that r names. The caller must not modify the result.
func (r *PartitionRecord) ListMembers() []Member {
	members := slices.Clip(r.Voters)
	for _, m := range r.PendingVoters {
		if !slices.Contains(members, m) {
			members = append(members, m)
		}
	}
	if r.HasLearner() && !slices.Contains(members, r.Learner) {
		members = append(members, r.Learner)
	}
	return members
}

// CompactMembers releases a change that holds nothing.
func (r *PartitionRecord) CompactMembers() {
	if r.PendingNumber == 0 && r.PendingVoters == nil && !r.HasLearner() && len(r.AwaitedLogs) == 0 {
		r.Change = NoChange
	}
}

func decodeRecord(encoded *wire.PartitionRecord) PartitionRecord {
	r := PartitionRecord{
		Counter: encoded.Counter, RecoveryCount: encoded.RecoveryCount, Number: id.ConfigurationNumber(encoded.Number),
		Primary: id.Node(encoded.PrimaryNodeId), Incarnation: encoded.PrimaryIncarnation,
		Voters: DecodeMembers(encoded.Voters), SettingsRevision: encoded.SettingsRevision, ForkCounter: encoded.ForkCounter,
		Change: &Change{
			PendingNumber: id.ConfigurationNumber(encoded.PendingNumber),
			PendingVoters: DecodeMembers(encoded.PendingVoters),
			IsJoint:       encoded.Joint, IsBalancing: encoded.Balancing, IsRestartingEmpty: encoded.RestartingEmpty,
			Learner: DecodeMember(encoded.Learner), Replaced: id.Replica(encoded.ReplacedReplica),
			SealedWaits: decodeSealedWaits(encoded.SealedWaits), AwaitedLogs: decodeReportedLogs(encoded.AwaitedLogs),
		},
	}
	r.CompactMembers()
	return r
}

// EncodeRecord overwrites encoded and returns it.
func (r *PartitionRecord) EncodeRecord(partition id.Partition, encoded *wire.PartitionRecord) *wire.PartitionRecord {
	*encoded = wire.PartitionRecord{
		Partition: uint64(partition), Counter: r.Counter, RecoveryCount: r.RecoveryCount, Number: uint64(r.Number),
		PrimaryNodeId: uint64(r.Primary), PrimaryIncarnation: r.Incarnation,
		Voters:        reuseMembers(encoded.Voters, r.Voters),
		PendingNumber: uint64(r.PendingNumber), PendingVoters: EncodeMembers(r.PendingVoters), Joint: r.IsJoint,
		ReplacedReplica: uint64(r.Replaced), Balancing: r.IsBalancing, SettingsRevision: r.SettingsRevision,
		SealedWaits: encodeSealedWaits(r.SealedWaits), RestartingEmpty: r.IsRestartingEmpty,
		AwaitedLogs: encodeReportedLogs(r.AwaitedLogs), ForkCounter: r.ForkCounter,
	}
	if r.HasLearner() {
		encoded.Learner = r.Learner.EncodeMember()
	}
	return encoded
}

func (r *PartitionRecord) makeRoute(partition id.Partition) *wire.PartitionRoute {
	route := &wire.PartitionRoute{Partition: uint64(partition), Number: uint64(r.Number), Voters: make([]uint64, len(r.Voters))}
	for index, m := range r.Voters {
		route.Voters[index] = uint64(m.Node)
	}
	if r.Incarnation != 0 {
		route.Primary = uint64(r.Primary)
	}
	return route
}

// SealedWait is a wire.SealedWait.
type SealedWait struct {
	Member
	EndContactDuration int64
}

func encodeSealedWaits(waits []SealedWait) (encoded []*wire.SealedWait) {
	for _, wait := range waits {
		encoded = append(encoded,
			&wire.SealedWait{Member: wait.EncodeMember(), EndContactDuration: wait.EndContactDuration})
	}
	return encoded
}

func decodeSealedWaits(encoded []*wire.SealedWait) (waits []SealedWait) {
	for _, wait := range encoded {
		waits = append(waits, SealedWait{DecodeMember(wait.Member), wait.EndContactDuration})
	}
	return waits
}

// ReportedLog is a wire.ReportedLog.
type ReportedLog struct {
	Member
	Number, Index uint64
}

func encodeReportedLogs(logs []ReportedLog) (encoded []*wire.ReportedLog) {
	for _, log := range logs {
		encoded = append(encoded, &wire.ReportedLog{Member: log.EncodeMember(), Number: log.Number, Index: log.Index})
	}
	return encoded
}

func decodeReportedLogs(encoded []*wire.ReportedLog) (logs []ReportedLog) {
	for _, log := range encoded {
		logs = append(logs, ReportedLog{DecodeMember(log.Member), log.Number, log.Index})
	}
	return logs
}

func CountMembers(members []Member, matches func(Member) bool) int {
	count := 0
	for _, m := range members {
		if matches(m) {
			count++
		}
	}
	return count
}

func HasMajority(voters []Member, matches func(Member) bool) bool {
	return CountMembers(voters, matches) >= quorum.CountMajority(len(voters))
}

// GetRequiredVoters returns the voters whose quorums a log that ends under configuration requires. After a ConfigFinal
// they are its New. After a ConfigChange they are its Old and, as joint, its New, since the lost manager may have
// finalized it.
func GetRequiredVoters(configuration *wire.Configuration) (current, joint []Member) {
	oldVoters := DecodeMembers(configuration.GetOldVoters())
	newVoters := DecodeMembers(configuration.GetNewVoters())
	if oldVoters == nil || slices.Equal(oldVoters, newVoters) {
		return newVoters, nil
	}
	return oldVoters, newVoters
}

func MeetsRequirement(configuration *wire.Configuration, matches func(Member) bool) bool {
	current, joint := GetRequiredVoters(configuration)
	return HasMajority(current, matches) && (joint == nil || HasMajority(joint, matches))
}
