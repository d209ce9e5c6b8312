package replica

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// doubt is the state of a replica whose disk may have been rolled back without the knowledge of any reachable holder
// of a high-water mark. The replica acknowledges entries as usual, but the manager rests no failover on its log.
// journal/restart-evidence.md has the reasoning.
//
// The doubt ends when the durable log holds all that an earlier process can have acknowledged: it has an entry of a
// term above number, or it matches the primary of number up to an index that the primary named to this process.
type doubt struct {
	replica *replica
	// level is never DOUBT_LEVEL_NONE.
	level wire.DoubtLevel
	// number is the highest number under which an earlier process can have acknowledged an entry.
	number id.ConfigurationNumber
	// index is the last index of the primary of the promised number at some time after this process started, or 0.
	index id.Index
	// deadline is the time of the next request for index.
	deadline     time.Duration
	requestCount int
}

// restartState is what the admission of this process has told a replica.
type restartState struct {
	replica *replica
	// doubt is nil unless the replica is in doubt.
	doubt *doubt
	// savedDoubtLevel is that of the latest state record.
	savedDoubtLevel wire.DoubtLevel
	// restsOnCleanStop is that of a wire.ReplicaResponse.
	restsOnCleanStop bool
	// needsAnnouncement is true from the admission after a clean stop until the next tick.
	needsAnnouncement bool
	// minimumNumber fences a replica that the admission did not list: a forced recovery may have abandoned it.
	minimumNumber id.ConfigurationNumber
}

// AdmitReplicas applies the manager's admission. The driver calls it once, before any message or command. storeLevel is
// the doubt about the whole WAL. token is random for each process and not 0. isLocal selects the partitions of this Host.
func (h *Host) AdmitReplicas(
	admission *wire.ReplicaAdmission, storeLevel wire.DoubtLevel, token uint64, isLocal func(id.Partition) bool,
) {
	h.doubtToken = token
	// A listed doubt can have ended between the clean stop and the exit, so only the local evidence decides about it.
	hasCleanStop := func(partitionID id.Partition) bool {
		cleanStop := admission.GetCleanStop()
		return cleanStop != nil && !slices.Contains(cleanStop.DoubtedPartitions, uint64(partitionID))
	}
	// The record of a clean stop may have been restored together with a copy.
	isCopy := storeLevel == wire.DoubtLevel_DOUBT_LEVEL_SUSPECTED
	getLevel := func(partitionID id.Partition, savedLevel wire.DoubtLevel) wire.DoubtLevel {
		if hasCleanStop(partitionID) && !isCopy {
			return wire.DoubtLevel_DOUBT_LEVEL_NONE
		}
		return max(storeLevel, savedLevel)
	}
	h.admitAbsentReplicas(admission, isLocal, func(partitionID id.Partition) wire.DoubtLevel {
		return getLevel(partitionID, wire.DoubtLevel_DOUBT_LEVEL_NONE)
	})
	numbers := map[id.Partition]id.ConfigurationNumber{}
	for index, partitionID := range admission.GetPartitions() {
		numbers[id.Partition(partitionID)] = id.ConfigurationNumber(admission.Numbers[index])
	}
	for _, r := range h.listReplicas() {
		if r.role == roleTombstone {
			continue
		}
		number, isListed := numbers[r.partition]
		if !isListed {
			r.restart.minimumNumber = id.ConfigurationNumber(admission.GetUnlistedNumber())
		}
		switch level := getLevel(r.partition, r.restart.savedDoubtLevel); {
		case r.isQuarantinedWithoutEvidence():
			r.history.releasedQuarantine = r.quarantine
			r.setRole(roleSecondary)
			r.stable = r.log.GetBaseIndex()
			r.restart.startDoubt(number, max(level, wire.DoubtLevel_DOUBT_LEVEL_UNPROVEN))
		case r.role == roleQuarantined:
		case level != wire.DoubtLevel_DOUBT_LEVEL_NONE:
			r.restart.startDoubt(number, level)
			if isCopy {
				r.restart.setRestsOnCleanStop(hasCleanStop(r.partition))
			}
		default:
			r.restart.saveDoubt()
			r.restart.needsAnnouncement = isListed
			r.scheduleTick(h.now)
		}
	}
}

// SetAdmissionNumber sets the number by which the primaries tell this process from an earlier one on a copy of its store.
func (h *Host) SetAdmissionNumber(number uint64) { h.admissionNumber = number }

// SaveDoubts reports whether the WAL's records describe every doubt. Before cluster version 5 they describe none.
func (h *Host) SaveDoubts() (isSaved bool) {
	isSaved = true
	for _, r := range h.listReplicas() {
		r.restart.saveDoubt()
		isSaved = isSaved && r.restart.savedDoubtLevel >= r.restart.getDoubtLevel()
	}
	return isSaved && !h.hasUnsavedAbsentDoubt()
}

func (s *restartState) getDoubtLevel() wire.DoubtLevel {
	if s.doubt == nil {
		return wire.DoubtLevel_DOUBT_LEVEL_NONE
	}
	return s.doubt.level
}

// getStorableDoubtLevel returns the level for a state record. Release 0.4.0 refuses a record that has one.
func (s *restartState) getStorableDoubtLevel() wire.DoubtLevel {
	if s.replica.host.environment.GetClusterVersion() < id.ClusterVersion5 {
		return wire.DoubtLevel_DOUBT_LEVEL_NONE
	}
	return s.getDoubtLevel()
}

func (s *restartState) saveDoubt() {
	if s.savedDoubtLevel != s.getStorableDoubtLevel() {
		s.replica.writeState(false)
	}
}

func (s *restartState) setRestsOnCleanStop(restsOnCleanStop bool) {
	wasStored := s.isCleanStopStorable()
	s.restsOnCleanStop = restsOnCleanStop
	if s.isCleanStopStorable() != wasStored {
		s.replica.writeState(false)
	}
}

// isCleanStopStorable returns wire.ReplicaState.RestsOnCleanStop.
func (s *restartState) isCleanStopStorable() bool {
	return s.restsOnCleanStop && s.replica.host.environment.GetClusterVersion() >= id.ClusterVersion6
}

// noteCurrentTerm follows a contact with the primary of the promised number. Its history has a fork if one was needed.
func (s *restartState) noteCurrentTerm() {
	if r := s.replica; s.restsOnCleanStop && r.log.FindNumber(r.commit) == r.promised {
		s.setRestsOnCleanStop(false)
	}
}

// admitCreatedReplica puts a new replica in doubt if an earlier process may have held it.
func (s *restartState) admitCreatedReplica() {
	r := s.replica
	s.doubt = nil
	s.minimumNumber = 0
	if absent, isInDoubt := r.host.absent.takeDoubt(r.partition, r.id, r.getConfiguration().GetOrigin()); isInDoubt {
		s.startDoubt(absent.number, absent.level)
	}
	s.saveDoubt()
}

// startDoubt repeats any promise up to number that a rollback has undone.
func (s *restartState) startDoubt(number id.ConfigurationNumber, level wire.DoubtLevel) {
	r := s.replica
	s.doubt = &doubt{replica: r, level: level, number: max(number, r.promised, s.minimumNumber)}
	if number > r.promised {
		r.raisePromise(number)
	}
	s.saveDoubt()
	r.scheduleTick(r.host.now)
}

// noteSeal follows a SEAL of the promised number. The manager addresses a SEAL to one process and sends none after the
// promotion, so no earlier process has acknowledged an entry of that term.
func (s *restartState) noteSeal() {
	s.minimumNumber = 0
	if s.doubt != nil {
		s.doubt.number = min(s.doubt.number, s.replica.promised-1)
	}
}

// handleTick contacts the primary, whose probes of a node that was down have backed off.
func (s *restartState) handleTick() {
	r := s.replica
	switch {
	case r.host.isStopped:
	case s.doubt != nil:
		s.doubt.handleTick()
	case s.needsAnnouncement:
		s.needsAnnouncement = false
		r.requestCommit()
	}
}

// handleTick asks the primary for its last index. An idle primary would otherwise never contact the replica.
func (d *doubt) handleTick() {
	r := d.replica
	if r.restart.minimumNumber > r.promised {
		return
	}
	if r.host.now >= d.deadline {
		d.deadline = r.host.now + retry.DoubleDelay(maintenanceInterval, d.requestCount, maxProbeInterval)
		d.requestCount++
		for _, target := range d.listPossiblePrimaries() {
			last := r.log.GetLastIndex()
			request := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_COMMIT_REQUEST, target, r.promised)
			request.DoubtToken = r.host.doubtToken
			request.CommitIndex = uint64(r.commit)
			request.Index = uint64(last)
			request.IndexNumber = uint64(r.log.GetLastNumber())
			r.sendMessage(target, request)
		}
	}
	r.scheduleTick(d.deadline)
}

func (d *doubt) listPossiblePrimaries() (targets []partition.Address) {
	r := d.replica
	if r.secondary.primaryAddress.Replica != 0 {
		return []partition.Address{r.secondary.primaryAddress}
	}
	for _, member := range r.getConfiguration().GetNewVoters() {
		if target := partition.GetAddress(member); target.Replica != r.id {
			targets = append(targets, target)
		}
	}
	return targets
}

// carriesAdmissionNumber reports whether a message of the type can count in a quorum or end a doubt.
func carriesAdmissionNumber(messageType wire.PeerMessageType) bool {
	return messageType == wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND_ACCEPTED ||
		messageType == wire.PeerMessageType_PEER_MESSAGE_TYPE_CONFIRMED ||
		messageType == wire.PeerMessageType_PEER_MESSAGE_TYPE_COMMIT_REQUEST
}

// acceptSender reports whether message is from the latest admitted process that the primary knows of. An earlier one can
// still run on a copy of the store, and the manager seals only the latest.
func (f *follower) acceptSender(message *wire.PeerMessage) bool {
	if message.AdmissionNumber > f.admissionNumber {
		f.admissionNumber = message.AdmissionNumber
		for kind := range f.marks {
			f.marks[kind].reported, f.marks[kind].position = 0, 0
		}
	}
	return message.AdmissionNumber == f.admissionNumber || !carriesAdmissionNumber(message.Type)
}

// adoptAdmissions precedes the first message of the term.
func (p *Primary) adoptAdmissions(admissions []*wire.StoreAdmission) {
	for _, f := range p.members.followers {
		for _, admission := range admissions {
			if id.Store(admission.StoreId) == f.Store {
				f.admissionNumber = admission.AdmissionNumber
			}
		}
	}
}

// answerDoubt lowers the match index of a follower that has lost entries, and names the index that ends its doubt.
func (f *follower) answerDoubt(request *wire.PeerMessage) {
	p := f.primary
	log := &p.replica.log
	heldIndex := id.Index(request.CommitIndex)
	if log.ContainsEntry(id.ConfigurationNumber(request.IndexNumber), id.Index(request.Index)) {
		heldIndex = id.Index(request.Index)
	}
	if f.match > heldIndex {
		f.match = heldIndex
		f.consistentMatch = min(f.consistentMatch, heldIndex)
		f.resetIndex = 0
		f.bulkIndex = 0
		f.startProbing(heldIndex)
	}
	if f.doubtToken != request.DoubtToken {
		f.doubtToken = request.DoubtToken
		f.doubtIndex = log.GetLastIndex()
		f.isInDoubt = true
		// The acknowledgement that ends the doubt can be lost, and an idle primary has no other reason to probe.
		p.replica.scheduleMaintenance()
	}
	f.next = max(f.next, log.GetBaseIndex()+1)
	answer := f.makeAppend()
	answer.Probe = true
	answer.DoubtToken = f.doubtToken
	answer.HintIndex = uint64(f.doubtIndex)
	p.host.environment.Send(f.Node, f.selectTrafficClass(0), answer)
}

// recordIndex takes the index that ends the doubt from an APPEND. It asks a primary that was unknown at once.
func (d *doubt) recordIndex(message *wire.PeerMessage, isNewPrimary bool) {
	r := d.replica
	if isNewPrimary {
		d.deadline = r.host.now
		d.requestCount = 0
		r.scheduleTick(r.host.now)
	}
	// Any other APPEND can have been sent before this process started.
	if message.DoubtToken == r.host.doubtToken {
		d.index = id.Index(message.HintIndex)
	}
}

// resolveDoubt ends the doubt if the durable log allows it.
func (s *restartState) resolveDoubt() {
	r := s.replica
	d := s.doubt
	if d == nil || r.resetEnd > r.host.durable {
		return
	}
	hasLaterTerm := r.log.FindNumber(r.durableIndex) > d.number
	if hasLaterTerm || d.index != 0 && min(r.secondary.matched, r.durableIndex) >= d.index {
		s.doubt = nil
		s.saveDoubt()
		// The next acknowledgement tells the primary.
		r.secondary.requestAcknowledgement()
	}
}

// StopReplicas ends all terms for good, so that nothing is acknowledged or promised beyond the WAL's present durable
// position. It returns the partitions whose replicas are still in doubt.
func (h *Host) StopReplicas() (doubted []id.Partition) {
	h.isStopped = true
	for _, r := range h.listReplicas() {
		r.leaveTerm()
		if r.restart.doubt != nil {
			doubted = append(doubted, r.partition)
		}
	}
	for partitionID := range h.absent.doubts {
		doubted = append(doubted, partitionID)
	}
	slices.Sort(doubted)
	return doubted
}
