package view

import (
	"cmp"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	ReasonCreate   Reason = "create"
	ReasonFailover Reason = "failover"
	ReasonStall    Reason = "stalled primary"
	ReasonRetry    Reason = "retry"
	ReasonRebuild  Reason = "manager rebuild"
	ReasonRecover  Reason = "forced recovery"
	ReasonMove     Reason = "move primary"
	ReasonMembers  Reason = "change voters"
	ReasonSettings Reason = "change settings"
	ReasonSplit    Reason = "split"
)

// Task is the volatile state of the work on one partition. A new Leader recovers it from the record and the
// inventories.
type Task struct {
	// activeIndex is the partition's index in WorkQueue.Active.
	activeIndex int
	wakeTime    time.Duration
	Attempt     *Attempt

	// IsDeposed is true if the primary of the current configuration has reported that it no longer is.
	IsDeposed bool
	// StallTime is the time of the primary's latest STALLED response, and StallStartTime that of the first in a row.
	StallTime, StallStartTime time.Duration
	// FailureCount counts the recent failed attempts and stalls, the last of them at FailureTime.
	FailureCount int
	FailureTime  time.Duration
	// ConsecutiveFailureCount counts those since the last finalization.
	ConsecutiveFailureCount int
	// FailedPrimaries lists the nodes that failed as the primary, the latest last.
	FailedPrimaries []id.Node
	// FailedPairs lists the failed promotions since the last finalization, the latest last.
	FailedPairs []FailedPair

	// NeedsStatus is true until the primary reports that it is finalized and has only the recorded learner.
	NeedsStatus bool
	PollTime    time.Duration
	// NeedsVerification makes the next poll ask the primary to read all its data.
	NeedsVerification bool
	// Until CopyEvidenceExpiry, the completed copy of a new voter replaces that read.
	CopyEvidenceExpiry time.Duration
	// Status is a response of the primary that has not been acted on.
	Status *wire.ReplicaResponse
	// MoveTarget is the node that is to become the primary before MoveDeadline.
	MoveTarget   id.Node
	MoveDeadline time.Duration
	// The task lasts until PinEnd, which keeps balancing from undoing an operator's move.
	PinEnd time.Duration
	// CopyingVoters lists the voters that are being rebuilt in place or are damaged. They vote, but lack data.
	CopyingVoters []state.Member
	// MissingVoters lists the voters that are quarantined, deleted or lost in a rollback, on stores that still exist.
	MissingVoters []state.Member
	// ObsoleteReplicas lists replicas that the record no longer names.
	ObsoleteReplicas []state.Member
	CancelledLearner state.Member
	DeleteTime       time.Duration
	Copy             CopyProgress
	// VoterCopies has the progress of CopyingVoters, which were last inspected at VoterInspectionTime.
	VoterCopies         map[state.Member]*CopyProgress
	VoterInspectionTime time.Duration

	// AbandonedReplicas lists replicas of another history that have yet to confirm their quarantine.
	AbandonedReplicas []Answer
	DoubtWait         DoubtWait
	// HasSkippedNumbers is true if this Leader has prepared the partition's numbers for a fork since the last finalization.
	HasSkippedNumbers bool

	// OriginNumber is that of the origin in the primary's latest status.
	OriginNumber uint64
	// Split is the split in progress, or nil.
	Split *SplitRun

	// InventoryResponses describe a partition whose configuration is unknown.
	InventoryResponses []Answer
}

// Attempt is one run of the reconfiguration procedure, for the record's pending number. Only the Leader that proposed
// a number has its attempt, so no other promotes for it. An attempt promotes at most one replica; whatever goes wrong
// after that needs a new number.
type Attempt struct {
	Reason    Reason
	StartTime time.Duration
	// Preferred is the node that should become the primary, or 0.
	Preferred id.Node
	HasFailed bool

	// Answers has an entry for each replica to seal. It is empty until the proposal is applied.
	Answers []Answer
	// SealTime is when the first SEAL was sent, or 0.
	SealTime time.Duration
	// QuorumTime is when a primary could first be chosen, or 0.
	QuorumTime time.Duration
	// AwaitedVoters lists the voters for which the attempt waits because other replicas are in doubt.
	AwaitedVoters []state.Member
	// IsWaitUnbounded is true if the wait for AwaitedVoters has no timeout.
	IsWaitUnbounded bool
	// ClearedWaits are the sealed waits that the attempt has removed from the record. They hold until its promotion.
	ClearedWaits []state.SealedWait

	// The fields below are set by the promotion.
	Primary     state.Member
	Incarnation uint64
	Source      Answer
	Table       *wire.Table
	PromoteTime time.Duration
	// ReadyTimeout is the time for the promoted replica to become ready.
	ReadyTimeout time.Duration
	Promotion    Resender
	IsReady      bool
	// IsUnverified is true if the log of source may lack committed entries.
	IsUnverified bool
	// SuspectedNumber is that of the promoted wire.Configuration. It depends on Answers, which the promotion clears.
	SuspectedNumber uint64
}

// Answer is a replica and its answer.
type Answer struct {
	state.Member
	// Response is nil until the replica answers.
	Response *wire.ReplicaResponse
	// Incarnation is the process that was registered when a response to SEAL arrived.
	Incarnation    uint64
	Seal, Prefetch Resender
	// LacksOrigin is true if the SEAL could not create this initial member of a child, because the origin was unknown.
	LacksOrigin bool
	// IsFirstPromise is true if no earlier process of the replica can have promised the number.
	IsFirstPromise bool
}

// Reason is why an attempt began.
type Reason string

// IsPlanned reports whether the partition had a working primary when the attempt began.
func (r Reason) IsPlanned() bool {
	return r == ReasonMove || r == ReasonMembers || r == ReasonSettings || r == ReasonSplit
}

func FindAnswer(slots []Answer, m state.Member) *Answer {
	for index := range slots {
		if slots[index].Member == m {
			return &slots[index]
		}
	}
	return nil
}

func (s *Answer) GetResponse() *wire.ReplicaResponse {
	if s == nil {
		return nil
	}
	return s.Response
}

func (s *Answer) IsSealed() bool {
	return s.GetResponse().GetType() == wire.ResponseType_RESPONSE_TYPE_SEALED
}

// CompareLogs orders two responses by their last entry.
func CompareLogs(a, b *wire.ReplicaResponse) int {
	return cmp.Or(cmp.Compare(a.LastNumber, b.LastNumber), cmp.Compare(a.LastIndex, b.LastIndex))
}

// IsReportedAbsent reports whether an ABSENT report from sender shows that m does not exist.
func IsReportedAbsent(m, sender state.Member, response *wire.ReplicaResponse) bool {
	return m.Node == sender.Node && m.Store == sender.Store &&
		(response.Tombstone || response.Quarantine != nil || m.Replica != sender.Replica)
}

func OrderTrueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	default:
		return 1
	}
}

// FailedPair counts the promotions of one pair that have not become ready.
type FailedPair struct {
	Source, Primary id.Node
	Count           int
}

// DoubtWait is a partition's wait for voters that do not deliver their logs. It starts with the first sealed quorum
// that is in doubt, and spans the attempts to replace one configuration.
type DoubtWait struct {
	Number    id.ConfigurationNumber
	StartTime time.Duration
}
