package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Each of these schedules detects a mutant of mutate/discard.go.

func TestOlderItemsOfRebuiltVoterCanBeKept(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) {
		p.checkpointBytes = 32 << 10
		p.retentionBytes = 32 << 10
	}, func(s *script) {
		lagging, keyRange := s.secondaries[0], s.writeUnrecordedItem()
		expected := bytes.Clone(lagging.data.getRows(s.getPartitionID()).List(keyRange)[0].Value)
		// The next entry records the commit of the item, so the replica applies it again after its restart.
		s.commitWrite()
		s.runFor(time.Second)
		s.stopNodes(lagging)
		s.writeUnrecordedItem()
		s.exceedLogRetention()
		s.damage.exceeded[s.getPartitionID()] = true
		s.damageRange(keyRange, s.primary, s.secondaries[1])
		s.startNodes(lagging)
		s.runFor(10 * time.Second)
		s.requireItemAfterDiscard(lagging, keyRange, expected)
	})
}

func (s *script) exceedLogRetention() {
	stopWorkload := s.startWorkload(5 * time.Millisecond)
	s.waitUntil("the WAL exceeds its retention limit", func() bool { return s.primary.core.CountCheckpoints() > 10 })
	stopWorkload()
}

// requireItemAfterDiscard discards the lost ranges, keeps the items of lagging, and checks the item in keyRange.
func (s *script) requireItemAfterDiscard(lagging *node, keyRange keys.Range, expected []byte) {
	isDiscarded := false
	s.repeatUntil("the range is discarded", func() {
		s.operator.callAdmin("DiscardLostRanges", &keelsonv1.DiscardLostRangesRequest{Confirm: true, KeepItemsNode: lagging.name}, func(body []byte) {
			response := &keelsonv1.DiscardLostRangesResponse{}
			mustSucceed(response.UnmarshalVT(body))
			isDiscarded = isDiscarded || response.Discarded
		})
		// The first discard must fail.
		s.runFor(time.Second)
		s.operator.callAdmin("MovePrimary", &keelsonv1.MovePrimaryRequest{Node: lagging.name}, nil)
	}, func() bool { return isDiscarded })
	s.waitForDamageRepair(s.nodes...)
	for _, voter := range s.nodes {
		if rows := voter.data.getRows(s.getPartitionID()).List(keyRange); len(rows) != 1 || !bytes.Equal(rows[0].Value, expected) {
			s.reportViolation("needed copy deleted: %s has the rows %v, expected the older item of %s", voter.name, rows, lagging.name)
		}
	}
}

func TestDelayedAttemptOfDiscardSparesLaterLoss(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.damage.exceeded[s.getPartitionID()] = true
		s.damageRange(s.writeUnrecordedItem(), s.nodes...)
		s.runFor(3 * time.Second)
		discardCount, isDropping := 0, true
		s.dropMessages(func(_, _ *machine, message any) bool {
			control, _ := message.(*wire.ControlMessage)
			hasDiscard := slices.ContainsFunc(control.GetReplicaCommands().GetReplicaCommands(), func(command *wire.ReplicaCommand) bool {
				return command.Type == wire.CommandType_COMMAND_TYPE_DISCARD_RANGES
			})
			if hasDiscard {
				discardCount++
			}
			return hasDiscard && isDropping
		})
		body := mustMarshal(&keelsonv1.DiscardLostRangesRequest{Confirm: true})
		attempt := &wire.Invocation{Method: "DiscardLostRanges", Body: body, Session: &wire.Session{Id: 1, Sequence: 1}}
		s.operator.sendAttempt(s.nodes[0], attempt, nil)
		s.waitUntil("the discard has begun", func() bool { return discardCount > 0 })
		s.managers[0].restartAfter(time.Second, false)
		s.damageRange(s.findOwnArea(s.getPartitionID()).GetRange(), s.nodes...)
		s.runFor(5 * time.Second)

		discardCount, isDropping = 0, false
		s.operator.sendAttempt(s.nodes[0], attempt, nil)
		s.runFor(3 * time.Second)
		if discardCount > 0 {
			s.reportViolation("a delayed attempt has discarded a range that was lost after its call began")
		}
		if !s.tryDiscard() {
			s.reportViolation("a new call has not discarded the lost ranges")
		}
	})
}

func TestRetryAfterDiscardOfSessionsIsNotExecuted(t *testing.T) {
	runScript(t, 3, func(s *script) {
		increment := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Increment{Increment: &keelsonv1.Increment{Delta: 1}}}
		session := &wire.Session{Id: 1, Sequence: 1}
		sendAttempt := func(isRetry bool) (response *wire.Response) {
			s.findLatestPrimary().sendRequest(s.clients[0].machine, &wire.Request{
				Partition: uint64(s.getPartitionID()), Session: session, Retry: isRetry,
				Write: &keelsonv1.WriteRequest{PartitionKey: "unrecorded", Mutations: []*keelsonv1.Mutation{increment}},
			}, func(received *wire.Response) { response = received })
			s.waitUntil("the attempt is answered", func() bool { return response != nil })
			return response
		}
		session.IssueTime = sendAttempt(false).PartitionTime
		if code := sendAttempt(false).Code; code != wire.Code_CODE_OK {
			s.reportViolation("the first attempt had the result %v", code)
		}
		s.damage.exceeded[s.getPartitionID()] = true
		s.damageRange(s.findOwnArea(s.getPartitionID()).GetRange(), s.nodes...)
		if !s.tryDiscard() {
			s.reportViolation("the lost range was not discarded")
		}
		s.commitWrite()
		if code := sendAttempt(true).Code; code != wire.Code_CODE_OUTCOME_UNKNOWN {
			s.reportViolation("the retry had the result %v, expected an unknown outcome", code)
		}
	})
}
