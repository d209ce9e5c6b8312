package replica

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A split ends a partition with a SPLIT entry. The primary first stages its own records, while it serves. It then drains: it
// stops serving, and waits until every voter holds its last entry, so that each can clone both children (child.go).
// docs/internals/splits.md describes the protocol.

const (
	// preparationTimeout ends a preparation for which the manager has stopped asking.
	preparationTimeout = time.Minute
	// voterTimeout ends a preparation during which some voter has been unfit for that long, unless it only lags and makes progress.
	voterTimeout = 5 * time.Second
	lagRefusal   = "a voter is not caught up"
	// drainTimeout, plus the allowances for a slow disk and a distant voter, ends a term whose voters do not all take its last entry.
	drainTimeout, maxDistanceAllowance = 200 * time.Millisecond, time.Second
	// maxMirroredBytes is the size above which the staged copies of a batch take an entry of their own.
	maxMirroredBytes = 1 << 20
)

// splitter executes the PREPARE_SPLIT and SPLIT commands of a term.
type splitter struct {
	primary *Primary
	// staging is nil except during a preparation.
	staging partition.Staging
	// stagedIndex is the last index at the end of the staging, or 0. isReported is true once PREPARED has been sent.
	stagedIndex id.Index
	isReported  bool
	// stagedTime is when stagedIndex was set, and replicationDelay the time until every voter had that entry.
	stagedTime, replicationDelay time.Duration
	// deadline is the timeout of the preparation or of the drain.
	deadline time.Duration
	// voterDeadline is voterTimeout after the last command that found all voters fit, or found progress of the slowest.
	voterDeadline time.Duration
	// slowestIndex is the result of getSlowestIndex at the last command.
	slowestIndex id.Index
	copies       partition.Batch
}

// handleCommand takes PREPARE_SPLIT or SPLIT for this term.
func (s *splitter) handleCommand(command *wire.ReplicaCommand) {
	p := s.primary
	isPreparation := command.Type == wire.CommandType_COMMAND_TYPE_PREPARE_SPLIT
	if p.state == primaryDraining || p.replica.getConfiguration().Split != nil {
		p.respondReady()
		return
	}
	refusal, previousIndex := s.findPartitionRefusal(), s.slowestIndex
	s.slowestIndex = s.getSlowestIndex()
	switch voterRefusal := s.findVoterRefusal(); {
	case refusal != "":
	case voterRefusal == "":
		s.voterDeadline = p.host.now + voterTimeout
	case !isPreparation || s.staging == nil:
		refusal = voterRefusal
	case voterRefusal == lagRefusal && s.slowestIndex > previousIndex:
		// The staging does not wait for the slowest voter, so it can cause the lag.
		s.voterDeadline = p.host.now + voterTimeout
	case p.host.now >= s.voterDeadline:
		refusal = voterRefusal
		s.cancelPreparation()
	}
	switch {
	case refusal != "":
		s.sendRefusal(refusal)
	case isPreparation:
		s.prepareSplit()
	case !s.isPrepared():
		s.sendRefusal("it is not prepared")
	default:
		s.startDrain()
	}
}

func (s *splitter) findPartitionRefusal() string {
	p := s.primary
	switch {
	case p.GetClusterVersion() < id.ClusterVersion5:
		return "the upgrade to cluster version 5 is not finalized"
	case !p.GetTable().GetLayout().CanSplit(p.GetID().GetIndex()):
		return "the indexes of its children would exceed the limit"
	case p.GetTable().GetSettings().GetRestoring():
		return "its table is being restored"
	case !p.isFinalized() || len(p.learners) > 0:
		return "its members are changing"
	case len(p.configuration.NewVoters) > int(id.MaxInitialReplica):
		return fmt.Sprintf("it has %d voters; the limit is %d", len(p.configuration.NewVoters), id.MaxInitialReplica)
	case p.replica.data.Damage.IsReported():
		return "its primary is damaged"
	case p.host.environment.GetDiskState() >= partition.DiskFull:
		return "the disk of its primary is full"
	default:
		return ""
	}
}

func (s *splitter) findVoterRefusal() string {
	for _, f := range s.primary.members.followers {
		switch {
		case f.isDiskFull:
			return "the disk of a voter is full"
		case f.isDamaged:
			return "a voter is damaged"
		case !f.isCaughtUp() || s.primary.host.hasExceededStallTimeout(f.waitStart):
			return lagRefusal
		}
	}
	return ""
}

// getSlowestIndex returns the highest index that all followers hold with complete data, or 0 if one is in doubt.
func (s *splitter) getSlowestIndex() id.Index {
	index := s.primary.replica.log.GetLastIndex()
	for _, f := range s.primary.members.followers {
		if f.isInDoubt {
			return 0
		}
		index = min(index, f.consistentMatch)
	}
	return index
}

func (s *splitter) sendRefusal(refusal string) {
	r := s.primary.replica
	response := r.responder.makeResponse(wire.ResponseType_RESPONSE_TYPE_SPLIT_REFUSED, r.promised)
	response.SplitRefusal = refusal
	r.host.environment.SendResponse(response)
}

func (s *splitter) prepareSplit() {
	p := s.primary
	s.deadline = p.host.now + preparationTimeout
	p.replica.scheduleTick(s.deadline)
	if s.staging == nil {
		s.staging = p.host.config.StartStaging(p, p.host.config.ChunkBytes, s.handleStagingResult)
	}
	if s.isPrepared() {
		p.replica.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_PREPARED, p.replica.promised)
	} else if s.staging != nil {
		p.replica.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, p.replica.promised)
	}
}

// handleStagingResult can follow the end of an earlier staging.
func (s *splitter) handleStagingResult() {
	if s.checkStaging() && s.stagedIndex == 0 {
		s.stagedIndex, s.stagedTime = s.primary.replica.log.GetLastIndex(), s.primary.host.now
		s.advanceSplit()
	}
}

// checkStaging ends a preparation whose staging has been refused, and reports whether all records are staged.
func (s *splitter) checkStaging() (isComplete bool) {
	if s.staging == nil {
		return false
	}
	isComplete, refusal := s.staging.GetResult()
	if refusal != "" {
		s.endPreparation()
		s.sendRefusal(refusal)
	}
	return isComplete
}

// isPrepared also requires that every voter has answered since the staging, so that the drain rarely waits for a dead one.
func (s *splitter) isPrepared() bool {
	return s.checkStaging() && s.stagedIndex != 0 && s.isHeldByAll(s.stagedIndex)
}

func (s *splitter) endPreparation() { *s = splitter{primary: s.primary} }

func (s *splitter) cancelPreparation() {
	s.staging.Cancel()
	s.endPreparation()
}

// isHeldByAll reports whether every voter could clone the data at index.
func (s *splitter) isHeldByAll(index id.Index) bool {
	p := s.primary
	return p.replica.durableIndex >= index && !slices.ContainsFunc(p.members.followers, func(f *follower) bool {
		return f.consistentMatch < index || f.isInDoubt || f.isDamaged || f.isDiskFull
	})
}

// mirrorBatch returns batch with its staged copies, or the two apart if they are large. Both are valid until the next call.
func (s *splitter) mirrorBatch(batch partition.Batch) (extended, separateCopies partition.Batch) {
	if s.copies = s.staging.AppendCopies(s.copies[:0], batch); len(s.copies) == 0 || len(batch)+len(s.copies) > maxMirroredBytes {
		return batch, s.copies
	}
	s.copies = slices.Insert(s.copies, 0, batch...)
	return s.copies, nil
}

func (s *splitter) startDrain() {
	p := s.primary
	distanceAllowance := min(s.replicationDelay, maxDistanceAllowance)
	s.endPreparation()
	s.deadline = p.host.now + drainTimeout + p.host.getSyncAllowance() + distanceAllowance
	p.replica.scheduleTick(s.deadline)
	p.stopServices(primaryDraining)
	s.advanceSplit()
}

// advanceSplit follows each acknowledgement.
func (s *splitter) advanceSplit() {
	switch p := s.primary; {
	case p.state == primaryDraining && s.isHeldByAll(p.replica.log.GetLastIndex()):
		s.appendSplit()
	case s.stagedIndex != 0 && !s.isReported && s.isPrepared():
		s.isReported, s.replicationDelay = true, p.host.now-s.stagedTime
		p.replica.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_PREPARED, p.replica.promised)
	}
}

func (s *splitter) appendSplit() {
	p := s.primary
	r := p.replica
	configuration := proto.CloneOf(r.getConfiguration())
	configuration.Split = &wire.Split{
		Number: uint64(r.promised), Index: uint64(r.log.GetLastIndex() + 1), Time: int64(p.GetAge()),
		PreviousNumber: uint64(r.log.GetLastNumber()), Voters: configuration.NewVoters, RecoveryCount: configuration.RecoveryCount,
	}
	if split := configuration.Split; p.GetClusterVersion() >= id.ClusterVersion6 {
		split.DescribedAncestorCount = configuration.Origin.GetDescribedAncestorCount() + 1
		split.AncestorForks = slices.Clip(configuration.Origin.GetAncestorForks())
		if len(configuration.Forks) > 0 {
			split.AncestorForks = append(split.AncestorForks, &wire.PartitionForks{Partition: uint64(r.partition), Forks: configuration.Forks})
		}
	}
	p.appendEntry(wire.EntryKind_ENTRY_KIND_SPLIT, mustMarshal(configuration))
	p.state = primarySplitting
}

// handleTick may end the term.
func (s *splitter) handleTick() {
	switch p := s.primary; {
	case p.state != primaryDraining && s.staging == nil:
	case p.host.now < s.deadline:
		p.replica.scheduleTick(s.deadline)
	case p.state == primaryDraining:
		p.stopServing()
		p.replica.responder.reportEndedTerm()
	default:
		s.cancelPreparation()
	}
}

// getStableLimit returns the highest stable index. No log may start after the entry before SPLIT, or a voter that lacks only
// SPLIT would be reset, and would lose the rows that its children clone.
func (r *replica) getStableLimit() id.Index {
	if split := r.getConfiguration().Split; split != nil {
		return min(r.commit, id.Index(split.Index-1))
	}
	return r.commit
}
