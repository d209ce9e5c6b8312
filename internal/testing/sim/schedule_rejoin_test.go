package sim

import (
	"slices"
	"testing"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Each of these schedules detects a mutant of mutate/rejoin.go.

// forkWithoutPrimary pauses the primary until a failover has rested on a replica in doubt.
func (s *script) forkWithoutPrimary(restartSecondary func(n *node)) {
	s.primary.process.isPaused = true
	restartSecondary(s.secondaries[0])
	s.waitUntil("another replica is the primary", func() bool { return s.findLatestPrimary() != s.primary })
	s.commitWrite()
	s.dropMessages()
	s.primary.process.resumeActions()
	s.runFor(5 * time.Second)
}

func TestPrimaryWithUnacknowledgedWriteRejoinsAfterTheWait(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.dropMessages(func(from, _ *machine, message any) bool {
			_, isPeerMessage := message.(*wire.PeerMessage)
			return isPeerMessage && from == s.primary.machine
		})
		s.sendPut(s.primary, 10, map[wire.Code]int{})
		s.runFor(10 * time.Millisecond)
		s.forkWithoutPrimary(func(n *node) { n.restartAfter(time.Millisecond, true) })
		if s.isQuarantined(s.primary) {
			s.reportViolation("%s is quarantined, although it knows that its last entry was not acknowledged", s.primary.name)
		}
	})
}

func TestDelayedAttemptOfMemberChangeTakesNoEffect(t *testing.T) {
	runScriptWith(t, 3, func(p *parameters) { p.managerCount = 3 }, func(s *script) {
		changed := s.managers[2]
		changed.stopProcess(false)
		changed.eraseDisk()
		address := changed.name + ":1"
		sendAttempt := func(method string, body []byte, sequence uint64) {
			request := &wire.Request{Admin: &wire.Invocation{Method: method, Body: body}, Session: &wire.Session{Id: 1, Sequence: sequence}}
			isDone, entry := false, s.nodes[0]
			s.repeatUntil("the attempt succeeds", func() {
				entry.process.runAction(func() {
					entry.agent.ForwardAdmin(entry.process.getTime(), request, func(response *wire.Response) { isDone = response.Code == wire.Code_CODE_OK })
				})
			}, func() bool { return isDone })
		}
		requireMember := func(isExpected bool) {
			var response keelsonv1.ListManagersResponse
			s.repeatUntil("the members are listed", func() {
				s.operator.callAdmin("ListManagers", &keelsonv1.ListManagersRequest{}, func(body []byte) { mustSucceed(response.UnmarshalVT(body)) })
			}, func() bool { return len(response.Managers) > 0 })
			if slices.ContainsFunc(response.Managers, func(info *keelsonv1.ManagerInfo) bool { return info.Address == address }) != isExpected {
				s.reportViolation("a delayed attempt has changed the manager's members to %v", response.Managers)
			}
		}
		addition, removal := mustMarshal(&keelsonv1.AddManagerRequest{Address: address}), mustMarshal(&keelsonv1.RemoveManagerRequest{Address: address})
		sendAttempt("AddManager", addition, 1)
		sendAttempt("RemoveManager", removal, 2)
		changed.restartAfter(0, false) // Only a running process can be added.
		s.findLeader().restartAfter(time.Second, false)
		s.runFor(2 * time.Second)
		sendAttempt("AddManager", addition, 1)
		requireMember(false)
		sendAttempt("AddManager", addition, 3)
		sendAttempt("RemoveManager", removal, 2)
		requireMember(true)
	})
}
