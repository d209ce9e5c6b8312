package admin

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Replicas repair damaged key ranges among themselves. The manager counts a damaged voter as incomplete, keeps the
// replicas that the repair may need, and relays the operator's decision to give up what all of them have lost.

const (
	discardTimeout       = 10 * time.Second
	discardRetryInterval = 200 * time.Millisecond
	discardWarning       = "The ranges are deleted on all replicas, with their items, workflow states, " +
		"timers, messages, effects and deduplication " +
		"records, and so are the damaged files. A request ID or a message whose record was there can run again."
)

func formatRanges(ranges keys.RangeSet) (formatted []string) {
	for _, keyRange := range ranges {
		formatted = append(formatted, keyRange.String())
	}
	return formatted
}

// computeRangesDigest takes a result of formatRanges. It returns "" for no range.
func computeRangesDigest(ranges []string) string {
	if len(ranges) == 0 {
		return ""
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(ranges, "\n"))))
}

// matchesRanges reports whether actual equals the ranges of a plan, which has them, their digest or both.
func matchesRanges(actual, expected []string, expectedDigest string) bool {
	if len(expected) > 0 {
		return slices.Equal(actual, expected)
	}
	return computeRangesDigest(actual) == expectedDigest
}

// findLostRanges returns the keys that are damaged on every replica that has answered, and the nodes of the replicas
// that may hold them nevertheless: silent voters that can return, and replicas whose copy is incomplete.
func (ph *PartitionHandler) findLostRanges(
	p *view.Partition, answers []view.Answer,
) (lost keys.RangeSet, undecided []string) {
	lost = keys.RangeSet{keys.MakeFullRange()}
	answerCount := 0
	for _, s := range answers {
		isAnswered := s.Response.GetType() == wire.ResponseType_RESPONSE_TYPE_STATUS
		switch {
		case isAnswered && s.Response.Consistent:
			lost = lost.Intersect(wire.DecodeKeyRanges(s.Response.DamagedRanges))
			answerCount++
		case isAnswered, s.Response == nil && s.Member != p.Learner && ph.nodes.MayReturn(s.Member):
			undecided = append(undecided, ph.nodes.GetNode(s.Node).GetName())
		}
	}
	if answerCount == 0 {
		return nil, undecided
	}
	return lost, undecided
}

func hasConsistentAnswer(answers []view.Answer) bool {
	return slices.ContainsFunc(answers, func(s view.Answer) bool {
		return s.Response.GetType() == wire.ResponseType_RESPONSE_TYPE_STATUS && s.Response.Consistent
	})
}

// isBlockedByRebuilds reports whether a quorum has answered, and each replica in it is incomplete or is behind the log
// of one that is. Only the loss of applied data causes that.
func (ph *PartitionHandler) isBlockedByRebuilds(p *view.Partition, answers []view.Answer) bool {
	var baseIndex uint64
	for _, s := range answers {
		if s.Member != p.Learner {
			baseIndex = max(baseIndex, s.Response.GetBaseIndex())
		}
	}
	isAnswered := func(m state.Member) bool {
		return view.FindAnswer(answers, m).GetResponse().GetType() == wire.ResponseType_RESPONSE_TYPE_STATUS
	}
	return p.Health.IsUnavailable() && p.HasQuorum(isAnswered) &&
		!slices.ContainsFunc(answers, func(s view.Answer) bool {
			return s.Member != p.Learner && isAnswered(s.Member) && s.Response.Consistent &&
				s.Response.LastIndex >= baseIndex
		})
}

// explainDamage returns empty strings if no replica has reported damage.
func (ph *PartitionHandler) explainDamage(p *view.Partition, answers []view.Answer) (problem, remedy string) {
	var names []string
	for _, s := range answers {
		if s.Response.GetDamaged() {
			names = append(names, ph.nodes.GetNode(s.Node).GetName())
		}
	}
	switch lost, undecided := ph.findLostRanges(p, answers); {
	case ph.isBlockedByRebuilds(p, answers):
		return fmt.Sprintf("The voters with the latest entries have lost their applied data, and no other has "+
				"answered with a recent copy: %s.", ph.nodes.DescribeVoters(p)),
			"Start the nodes that are down. If they are gone for good, `keelson partition force-recover` restarts " +
				"the partition from an older copy with --source, or empty with --allow-empty."
	case len(names) == 0 || p.Health.IsUnavailable():
		return "", ""
	case len(lost) == 0:
		return fmt.Sprintf("Key ranges are damaged on %s.",
			strings.Join(names, ", ")), "They are being fetched from the other replicas."
	case len(undecided) > 0:
		return fmt.Sprintf("%d key ranges are damaged on every complete replica that has answered, and calls for "+
				"them fail.", len(lost)),
			fmt.Sprintf("They may be intact on %s. Start those nodes, or remove those that are gone for good.",
				strings.Join(undecided, ", "))
	default:
		return fmt.Sprintf("%d key ranges are damaged on every replica. Calls for them fail, and the voters do not "+
				"change.", len(lost)),
			"`keelson partition discard-lost` gives those ranges up. `keelson quarantine list` shows older copies, " +
				"if there are any."
	}
}

func (ph *PartitionHandler) handleDiscardLostRanges(call *Call, request *keelsonv1.DiscardLostRangesRequest) {
	p := call.requirePartition(request.Table, request.TableId, request.Partition)
	if p == nil {
		return
	}
	if p.Table.Info.Settings.GetRestoring() {
		// The restore would succeed without the discarded rows.
		call.refuseDuringRestore(p)
		return
	}
	ph.calls.inspectReplicas(call, p, func() {
		lost, undecided := ph.findLostRanges(p, call.answers)
		response := &keelsonv1.DiscardLostRangesResponse{Ranges: formatRanges(lost)}
		response.RangesDigest = computeRangesDigest(response.Ranges)
		switch {
		case len(undecided) > 0 && (len(lost) > 0 || !ph.nodes.HasPrimary(p)):
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"the replicas of partition %s on %s did not answer or are still copying, and may have the ranges "+
					"intact; start those nodes and wait for their copies, or remove those that are gone for good",
				p.GetName(), strings.Join(undecided, ", "))
		case len(lost) == 0:
			call.respondWithResult(response)
		case request.ExpectedPlan != nil && !matchesRanges(response.Ranges, request.ExpectedPlan.Ranges, request.ExpectedPlan.RangesDigest),
			!isWithinFirstAttempt(call, lost):
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"the lost ranges of partition %s have changed since they were listed, and none was discarded; "+
					"repeat the command", p.GetName())
		case !ph.canKeepItems(p, request):
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"node %q is not the primary of partition %s; run `keelson partition move-primary` first", request.KeepItemsNode, p.GetName())
		case !request.Confirm:
			response.Warning = getDiscardWarning(request) + ph.describeObsoleteSources(p, "")
			call.respondWithResult(response)
		default:
			response.Warning = getDiscardWarning(request)
			ph.discardRanges(call, p, lost, request, response)
		}
	})
}

func getDiscardWarning(request *keelsonv1.DiscardLostRangesRequest) string {
	if request.KeepItemsNode == "" {
		return discardWarning + " A replica that was down for long can still have older items there, which " +
			"--keep-items-of keeps."
	}
	return discardWarning + fmt.Sprintf(" Only the items that %s still has there are kept. They can be outdated, or "+
		"have been deleted since.", request.KeepItemsNode)
}

func (ph *PartitionHandler) canKeepItems(p *view.Partition, request *keelsonv1.DiscardLostRangesRequest) bool {
	return request.KeepItemsNode == "" ||
		ph.nodes.HasPrimary(p) && ph.nodes.GetNode(p.Primary).GetName() == request.KeepItemsNode
}

// isWithinFirstAttempt reports whether no earlier attempt of call has begun a discard, or that discard includes lost.
func isWithinFirstAttempt(call *Call, lost keys.RangeSet) bool {
	record, first := call.calls.records.FindRecord(call.session), &wire.ReplicaCommand{}
	return record == nil || first.UnmarshalVT(record.Body) == nil &&
		slices.Equal(formatRanges(lost.Intersect(wire.DecodeKeyRanges(first.KeyRanges))), formatRanges(lost))
}

// discardRanges repeats its command until the primary has applied the deletion.
func (ph *PartitionHandler) discardRanges(call *Call, p *view.Partition, lost keys.RangeSet, request *keelsonv1.DiscardLostRangesRequest,
	response *keelsonv1.DiscardLostRangesResponse,
) {
	ph.term.Options.Logger.Warn("discarding lost key ranges", "partition", p.GetName(), "ranges", response.Ranges)
	deadline := ph.term.Now + discardTimeout
	ph.calls.recordCall(call, &wire.AdminCallRecord{Body: encodeResult(&wire.ReplicaCommand{KeyRanges: wire.EncodeKeyRanges(lost)})})
	sendTime := deadline
	ph.term.Commands.RunAfterCommit(func() { sendTime = ph.term.Now })
	call.poll = func() {
		isServing := !p.IsRemoved() && p.PendingNumber == 0 && ph.nodes.HasPrimary(p) && ph.canKeepItems(p, request)
		var status *wire.ReplicaResponse
		if isServing {
			status = view.FindAnswer(call.answers, p.GetPrimaryMember()).GetResponse()
		}
		switch {
		case status.GetPrimary() && len(lost.Intersect(wire.DecodeKeyRanges(status.DamagedRanges))) == 0:
			// A new term drops what the primary's services have cached from the ranges.
			ph.work.GetTask(p).IsDeposed = true
			ph.work.MarkDirty(p)
			response.Discarded = true
			call.respondWithResult(response)
		case ph.term.Now >= deadline || p.IsRemoved():
			call.respondWithError(wire.Code_CODE_UNAVAILABLE, "partition %s did not commit the deletion within %s: %s",
				p.GetName(), discardTimeout, ph.nodes.DescribeVoters(p))
		case isServing && ph.term.Now >= sendTime:
			sendTime = ph.term.Now + discardRetryInterval
			ph.sender.SendCommand(p, p.GetPrimaryMember(), &wire.ReplicaCommand{
				Type: wire.CommandType_COMMAND_TYPE_DISCARD_RANGES, Number: uint64(p.Number),
				KeyRanges: wire.EncodeKeyRanges(lost),
				KeepItems: request.KeepItemsNode != "",
			})
			ph.sender.InspectReplica(p, p.GetPrimaryMember())
		}
	}
}
