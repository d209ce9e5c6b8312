package sim

import (
	"slices"
	"testing"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// repeatUntil repeats an admin call, of which each attempt can be lost, until condition holds.
func (s *script) repeatUntil(description string, call func(), condition func() bool) {
	var nextCall time.Duration
	s.waitUntil(description, func() bool {
		if condition() {
			return true
		}
		if s.now >= nextCall {
			nextCall = s.now + statusInterval
			call()
		}
		return false
	})
}

func (s *script) createServingTable() *extraTable {
	state := getState[tableState](s.world)
	s.repeatUntil("the table is created", func() { createExtraTable(s.world) }, func() bool { return len(state.tables) > 0 })
	s.runFor(time.Second)
	return state.tables[0]
}

// The DROP commands reach one node, and the others keep a primary and its quorum.
func TestDropWaitsForTombstonesOnQuorum(t *testing.T) {
	runScript(t, 3, func(s *script) {
		created := s.createServingTable()
		s.dropMessages(func(from, to *machine, message any) bool {
			return to != s.nodes[0].machine && matchCommand(wire.CommandType_COMMAND_TYPE_DROP)(from, to, message)
		})
		s.repeatUntil("the drop begins", func() { dropExtraTables(s.world, false) }, func() bool { return created.isDropRequested })
		for range 10 {
			lookUpExtraTable(s.world)
			createExtraTable(s.world)
			s.runFor(500 * time.Millisecond)
		}
		s.dropMessages()
		s.repeatUntil("the drop ends", func() { lookUpExtraTable(s.world) }, func() bool { return created.endTime != 0 })
		s.runFor(2 * time.Second)
	})
}

// No DROP command of the first leader arrives, so only the committed record tells the next one of the drop.
func TestNextLeaderCompletesDrop(t *testing.T) {
	runScript(t, 3, func(s *script) {
		created := s.createServingTable()
		var drop capturedMessage
		s.dropMessages(drop.captureMatch(matchCommand(wire.CommandType_COMMAND_TYPE_DROP), true))
		s.repeatUntil("the drop begins", func() { dropExtraTables(s.world, false) }, drop.isCaptured)
		s.managers[0].stopProcess(false)
		s.runFor(5 * time.Second)
		s.dropMessages()
		s.managers[0].startMachine()
		s.repeatUntil("the drop ends", func() { lookUpExtraTable(s.world) }, func() bool { return created.endTime != 0 })
	})
}

// Another leader may have created the table by the time that one without a quorum answers.
func TestLeaderWithoutQuorumDeniesNoTable(t *testing.T) {
	runScriptWith(t, 4, func(p *parameters) { p.managerCount = 3 }, func(s *script) {
		deposed, follower := s.findLeader(), s.spares[0]
		side := []*machine{deposed.machine, follower.machine}
		s.dropMessages(func(from, to *machine, _ any) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
		var answers []wire.Code
		follower.process.runAction(func() {
			follower.agent.ResolveTable(follower.process.getTime(), extraTableName, func(response *wire.Response) { answers = append(answers, response.Code) })
		})
		s.waitUntil("the lookup is answered", func() bool { return len(answers) > 0 })
		if answers[0] == wire.Code_CODE_NOT_FOUND {
			s.reportViolation("table lost: a leader without a quorum answered that a table does not exist")
		}
	})
}

func TestDelayedAttemptOfDropTakesNoEffect(t *testing.T) {
	runScript(t, 3, func(s *script) {
		first, state := s.createServingTable(), getState[tableState](s.world)
		first.isDropRequested = true
		request := &wire.Request{
			Admin:   &wire.Invocation{Method: "DropTable", Body: mustMarshal(&keelsonv1.DropTableRequest{Table: extraTableName})},
			Session: &wire.Session{Id: 1, Sequence: 1},
		}
		sendAttempt := func() {
			isDone, entry := false, s.nodes[0]
			s.repeatUntil("the attempt succeeds", func() {
				entry.process.runAction(func() {
					entry.agent.ForwardAdmin(entry.process.getTime(), request, func(response *wire.Response) { isDone = response.Code == wire.Code_CODE_OK })
				})
			}, func() bool { return isDone })
		}
		sendAttempt()
		s.repeatUntil("the table is created again", func() { createExtraTable(s.world) }, func() bool { return len(state.tables) == 2 })
		s.managers[0].restartAfter(time.Second, false)
		s.runFor(2 * time.Second)
		sendAttempt()
	})
}
