package manager

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Replicas repair damaged key ranges among themselves. The manager counts a damaged voter as incomplete, keeps the
// replicas that the repair may need, and relays the operator's decision to give up what all of them have lost.

const (
	discardTimeout       = 10 * time.Second
	discardRetryInterval = 200 * time.Millisecond
	discardWarning       = "The ranges are deleted on all replicas, with their items, workflow states, timers, messages, effects and deduplication " +
		"records, and so are the damaged files. A request ID or a message whose record was there can run again."
)

// hasDamage reports whether the status of a primary shows a damaged voter.
func hasDamage(status *wire.ReplicaResponse) bool {
	return status.Damaged || slices.ContainsFunc(status.Followers, func(f *wire.FollowerStatus) bool { return f.Damaged && !f.Learner })
}

// keepsUndamagedVoter reports whether voters can repair the present damage without the members that they leave out. A
// replica outside the configuration gets no entries, so it cannot be a source.
func (p *partitionState) keepsUndamagedVoter(voters []replicaMember, status *wire.ReplicaResponse) bool {
	return !hasDamage(status) || !status.Damaged && slices.Contains(voters, p.getPrimaryMember()) ||
		slices.ContainsFunc(status.Followers, func(f *wire.FollowerStatus) bool {
			return f.CaughtUp && !f.Unresponsive && !f.Damaged && slices.Contains(voters, decodeMember(f.Member))
		})
}

func hasOwnRecords(p *partitionState, ranges keys.RangeSet) bool {
	_, hasOverlap := ranges.FindOverlap(keys.MakeOwnRecordRange(keys.MakePartitionRange(p.id, p.table.info.PartitionCount)))
	return hasOverlap
}

func formatRanges(ranges keys.RangeSet) (formatted []string) {
	for _, keyRange := range ranges {
		formatted = append(formatted, keyRange.String())
	}
	return formatted
}

// findLostRanges returns the keys that are damaged on every replica that has answered, and the nodes of the replicas that
// may hold them nevertheless: silent voters that can return, and replicas whose copy is incomplete.
func (l *Leader) findLostRanges(p *partitionState, answers []slot) (lost keys.RangeSet, undecided []string) {
	lost = keys.RangeSet{keys.MakeFullRange()}
	answerCount := 0
	for _, s := range answers {
		isAnswered := s.response.GetType() == wire.ResponseType_RESPONSE_TYPE_STATUS
		switch {
		case isAnswered && s.response.Consistent:
			lost = lost.Intersect(wire.DecodeKeyRanges(s.response.DamagedRanges))
			answerCount++
		case isAnswered, s.response == nil && s.replicaMember != p.learner && l.mayReturn(s.replicaMember):
			undecided = append(undecided, l.getNode(s.node).getName())
		}
	}
	if answerCount == 0 {
		return nil, undecided
	}
	return lost, undecided
}

func hasConsistentAnswer(answers []slot) bool {
	return slices.ContainsFunc(answers, func(s slot) bool {
		return s.response.GetType() == wire.ResponseType_RESPONSE_TYPE_STATUS && s.response.Consistent
	})
}

// isBlockedByRebuilds reports whether a quorum has answered, and each replica in it is incomplete or is behind the log
// of one that is. Only the loss of applied data causes that.
func (l *Leader) isBlockedByRebuilds(p *partitionState, answers []slot) bool {
	var baseIndex uint64
	for _, s := range answers {
		if s.replicaMember != p.learner {
			baseIndex = max(baseIndex, s.response.GetBaseIndex())
		}
	}
	isAnswered := func(m replicaMember) bool {
		return findSlot(answers, m).getResponse().GetType() == wire.ResponseType_RESPONSE_TYPE_STATUS
	}
	return p.health.isUnavailable() && p.hasQuorum(isAnswered) && !slices.ContainsFunc(answers, func(s slot) bool {
		return s.replicaMember != p.learner && isAnswered(s.replicaMember) && s.response.Consistent && s.response.LastIndex >= baseIndex
	})
}

// explainDamage returns empty strings if no replica has reported damage.
func (l *Leader) explainDamage(p *partitionState, answers []slot) (problem, remedy string) {
	var names []string
	for _, s := range answers {
		if s.response.GetDamaged() {
			names = append(names, l.getNode(s.node).getName())
		}
	}
	switch lost, undecided := l.findLostRanges(p, answers); {
	case l.isBlockedByRebuilds(p, answers):
		return fmt.Sprintf("The voters with the latest entries have lost their applied data, and no other has answered with a recent copy: %s.", l.describeVoters(p)),
			"Start the nodes that are down. If they are gone for good, `keelson partition force-recover` restarts the partition from an older " +
				"copy with --source, or empty with --allow-empty."
	case len(names) == 0 || p.health.isUnavailable():
		return "", ""
	case len(lost) == 0:
		return fmt.Sprintf("Key ranges are damaged on %s.", strings.Join(names, ", ")), "They are being fetched from the other replicas."
	case len(undecided) > 0:
		return fmt.Sprintf("%d key ranges are damaged on every complete replica that has answered, and calls for them fail.", len(lost)),
			fmt.Sprintf("They may be intact on %s. Start those nodes, or remove those that are gone for good.", strings.Join(undecided, ", "))
	default:
		return fmt.Sprintf("%d key ranges are damaged on every replica. Calls for them fail, and the voters do not change.", len(lost)),
			"`keelson partition discard-lost` gives those ranges up. `keelson quarantine list` shows older copies, if there are any."
	}
}

func (l *Leader) handleDiscardLostRanges(call *adminCall, request *keelsonv1.DiscardLostRangesRequest) {
	p := call.requirePartition(request.Table, request.Partition)
	if p == nil {
		return
	}
	if p.table.info.Settings.GetRestoring() {
		// The restore would succeed without the discarded rows.
		call.refuseDuringRestore(p)
		return
	}
	l.inspectReplicas(call, p, func() {
		lost, undecided := l.findLostRanges(p, call.answers)
		response := &keelsonv1.DiscardLostRangesResponse{Ranges: formatRanges(lost)}
		switch {
		case len(undecided) > 0 && (len(lost) > 0 || !l.hasPrimary(p)):
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"the replicas of partition %s on %s did not answer or are still copying, and may have the ranges intact; "+
					"start those nodes and wait for their copies, or remove those that are gone for good", p.getName(), strings.Join(undecided, ", "))
		case len(lost) == 0:
			call.respondWithResult(response)
		case request.ExpectedPlan != nil && !slices.Equal(response.Ranges, request.ExpectedPlan.Ranges):
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"the lost ranges of partition %s have changed since they were listed, and none was discarded; repeat the command", p.getName())
		case l.state.GetClusterVersion() < id.ClusterVersion2 && hasOwnRecords(p, lost):
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"the lost ranges of partition %s hold its sessions, counters or schedule, without which release 0.1.0 would repeat requests and "+
					"activation numbers; run `keelson cluster finalize-upgrade` first", p.getName())
		case request.KeepItemsNode != "" && l.state.GetClusterVersion() < id.ClusterVersion2:
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "release 0.1.0 cannot keep items; run `keelson cluster finalize-upgrade` first")
		case !l.canKeepItems(p, request):
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"node %q is not the primary of partition %s; run `keelson partition move-primary` first", request.KeepItemsNode, p.getName())
		case !request.Confirm:
			response.Warning = getDiscardWarning(request) + l.describeObsoleteSources(p, "")
			call.respondWithResult(response)
		default:
			response.Warning = getDiscardWarning(request)
			l.discardRanges(call, p, lost, request, response)
		}
	})
}

func getDiscardWarning(request *keelsonv1.DiscardLostRangesRequest) string {
	if request.KeepItemsNode == "" {
		return discardWarning + " A replica that was down for long can still have older items there, which --keep-items-of keeps."
	}
	return discardWarning + fmt.Sprintf(" Only the items that %s still has there are kept. They can be outdated, or have been deleted since.", request.KeepItemsNode)
}

func (l *Leader) canKeepItems(p *partitionState, request *keelsonv1.DiscardLostRangesRequest) bool {
	return request.KeepItemsNode == "" || l.hasPrimary(p) && l.getNode(p.primary).getName() == request.KeepItemsNode
}

// discardRanges repeats its command until the primary has applied the deletion.
func (l *Leader) discardRanges(call *adminCall, p *partitionState, lost keys.RangeSet, request *keelsonv1.DiscardLostRangesRequest,
	response *keelsonv1.DiscardLostRangesResponse,
) {
	l.options.Logger.Warn("discarding lost key ranges", "partition", p.getName(), "ranges", response.Ranges)
	deadline := l.now + discardTimeout
	sendTime := l.now
	call.poll = func() {
		isServing := !p.table.isDropped && p.pendingNumber == 0 && l.hasPrimary(p) && l.canKeepItems(p, request)
		var status *wire.ReplicaResponse
		if isServing {
			status = findSlot(call.answers, p.getPrimaryMember()).getResponse()
		}
		switch {
		case status.GetPrimary() && len(lost.Intersect(wire.DecodeKeyRanges(status.DamagedRanges))) == 0:
			// A new term drops what the primary's services have cached from the ranges.
			l.getTask(p).isDeposed = true
			l.markDirty(p)
			response.Discarded = true
			call.respondWithResult(response)
		case l.now >= deadline || p.table.isDropped:
			call.respondWithError(wire.Code_CODE_UNAVAILABLE, "partition %s did not commit the deletion within %s: %s", p.getName(), discardTimeout, l.describeVoters(p))
		case isServing && l.now >= sendTime:
			sendTime = l.now + discardRetryInterval
			l.sendCommand(p, p.getPrimaryMember(), &wire.ReplicaCommand{
				Type: wire.CommandType_COMMAND_TYPE_DISCARD_RANGES, Number: uint64(p.number), KeyRanges: wire.EncodeKeyRanges(lost),
				KeepItems: request.KeepItemsNode != "",
			})
			l.inspectReplica(p, p.getPrimaryMember())
		}
	}
}
