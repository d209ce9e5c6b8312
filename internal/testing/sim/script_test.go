package sim

import (
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

var (
	tracesScripts = flag.Bool("trace-script", false, "print the events of scripted tests")
	// Any change of the code changes the random delays, so a script must work with every seed.
	scriptSeed = flag.Uint64("script-seed", 0, "seed of the delays in scripted tests")
)

// script drives one partition with three replicas through a chosen schedule. The oracle and the final checks are
// those of a random run.
type script struct {
	*world
	// The initial primary, the other initial voters, and the nodes without a replica.
	primary             *node
	secondaries, spares []*node
}

func runScript(t *testing.T, nodeCount int, steps func(s *script)) {
	runScriptWith(t, nodeCount, func(*parameters) {}, steps)
}

// runScriptWith is runScript with parameters that configure has changed.
func runScriptWith(t *testing.T, nodeCount int, configure func(p *parameters), steps func(s *script)) {
	t.Parallel()
	playScript(t, nodeCount, configure, steps)
}

// playScript is runScriptWith without t.Parallel.
func playScript(t *testing.T, nodeCount int, configure func(p *parameters), steps func(s *script)) {
	playScriptAfter(t, nodeCount, configure, func(*script) {}, steps)
}

// playScriptAfter is playScript with a function that runs before the table exists.
func playScriptAfter(t *testing.T, nodeCount int, configure func(p *parameters), prepare, steps func(s *script)) {
	if violation := findScriptViolation(nodeCount, configure, prepare, steps); violation != nil {
		t.Fatal(violation)
	}
}

func findScriptViolation(nodeCount int, configure func(p *parameters), prepare, steps func(s *script)) error {
	s := &script{world: newWorld(*scriptSeed, nil)}
	s.isScripted = true
	if *tracesScripts {
		s.trace = os.Stdout
	}
	s.parameters = parameters{
		nodeCount: nodeCount, rackCount: nodeCount, managerCount: 1, clientCount: 1, partitionCount: 1, replicaCount: 3, shardCount: 1,
		chunkBytes: 1 << 20, checkpointBytes: 1 << 30, retentionBytes: 1 << 30, replaceDelay: time.Hour, balanceDelay: time.Hour,
		networkDelay: 100 * time.Microsecond, syncDelay: 100 * time.Microsecond,
	}
	configure(&s.parameters)
	s.workload.isStopped = true
	result := s.runScenario(func() {
		prepare(s)
		s.phases.waitForTable()
		s.commitWrite()
		s.runFor(time.Second)
		s.primary = s.findLatestPrimary()
		for _, other := range s.nodes {
			if !listsStore(s.getCurrentVoters(), other.storeID) {
				s.spares = append(s.spares, other)
			} else if other != s.primary {
				s.secondaries = append(s.secondaries, other)
			}
		}
		steps(s)
		s.network.filter = nil
		s.phases.checkFinalState()
	})
	if result.Violation != nil {
		return result.Violation
	}
	return nil
}

func (s *script) waitUntil(description string, condition func() bool) {
	if !s.runUntil(primaryTimeout, condition) {
		s.reportViolation("script step timed out: %s", description)
	}
}

func (s *script) getCurrentVoters() []*wire.Member { return s.oracle.partitions[0].current.NewVoters }

func (s *script) findLatestPrimary() *node {
	return s.nodesByID[s.history.Primaries[len(s.history.Primaries)-1].Node]
}

func (s *script) commitWrite() {
	isCommitted := false
	s.phases.probePartition(s.oracle.partitions[0].id, new(bool), func() { isCommitted = true })
	s.waitUntil("a write commits", func() bool { return isCommitted })
}

func (s *script) stopNodes(nodes ...*node) {
	for _, stopped := range nodes {
		stopped.stopProcess(false)
	}
}

func (s *script) startNodes(nodes ...*node) {
	for _, started := range nodes {
		started.startMachine()
	}
}

// dropMessages replaces the filter with one that drops each message that any of the predicates selects.
func (s *script) dropMessages(predicates ...messagePredicate) {
	s.network.filter = func(from, to *machine, message any) bool {
		return !slices.ContainsFunc(predicates, func(matches messagePredicate) bool { return matches(from, to, message) })
	}
}

type messagePredicate func(from, to *machine, message any) bool

func matchCommand(commandType wire.CommandType) messagePredicate {
	return func(_, _ *machine, message any) bool {
		control, _ := message.(*wire.ControlMessage)
		return slices.ContainsFunc(control.GetReplicaCommands().GetReplicaCommands(), func(command *wire.ReplicaCommand) bool { return command.Type == commandType })
	}
}

func matchResponse(responseType wire.ResponseType) messagePredicate {
	return func(_, _ *machine, message any) bool {
		control, _ := message.(*wire.ControlMessage)
		return slices.ContainsFunc(control.GetReplicaResponses().GetReplicaResponses(), func(response *wire.ReplicaResponse) bool { return response.Type == responseType })
	}
}

func matchEntry(kind wire.EntryKind) messagePredicate {
	return func(_, _ *machine, message any) bool {
		peer, _ := message.(*wire.PeerMessage)
		return slices.ContainsFunc(peer.GetEntries(), func(entry *wire.Entry) bool { return entry.Kind == kind })
	}
}

func matchPeerMessageTo(nodes ...*node) messagePredicate {
	return func(_, to *machine, message any) bool {
		_, isPeerMessage := message.(*wire.PeerMessage)
		return isPeerMessage && slices.ContainsFunc(nodes, func(receiver *node) bool { return receiver.machine == to })
	}
}

// capturedMessage is the first message that a predicate has selected.
type capturedMessage struct {
	from, to *machine
	message  any
}

// captureMatch returns a predicate that records the first match of matches, and selects the matches if isDropped is set.
func (c *capturedMessage) captureMatch(matches messagePredicate, isDropped bool) messagePredicate {
	return func(from, to *machine, message any) bool {
		isMatch := matches(from, to, message)
		if isMatch && c.message == nil {
			*c = capturedMessage{from, to, message}
		}
		return isMatch && isDropped
	}
}

func (c *capturedMessage) isCaptured() bool { return c.message != nil }

// deliverControl delivers a captured control message late.
func (c *capturedMessage) deliverControl() {
	message := c.message.(*wire.ControlMessage)
	c.to.process.runAction(func() {
		switch receiver := c.to.program.(type) {
		case *node:
			receiver.receiveControl(message)
		case *managerMachine:
			receiver.member.HandleControl(receiver.process.getTime(), message)
		}
	})
}

// drainUntil drains a node until condition holds.
func (s *script) drainUntil(drained *node, description string, condition func() bool) {
	var nextCall time.Duration
	s.waitUntil(description, func() bool {
		if s.now >= nextCall {
			nextCall = s.now + statusInterval
			s.operator.startDrain(drained, false)
		}
		return condition()
	})
}

func (s *script) replaceVoter(leaving *node) {
	s.drainUntil(leaving, "the voter is replaced", func() bool { return !listsStore(s.getCurrentVoters(), leaving.storeID) })
}

// rebuildManagerWith erases the manager, leaves only the given nodes up, and waits for the operator's rebuild,
// which names all others as missing.
func (s *script) rebuildManagerWith(nodes ...*node) {
	manager := s.managers[0]
	s.injector.hasLostManager = true
	manager.stopProcess(false)
	manager.eraseDisk()
	request := &keelsonv1.ContinueRebuildRequest{AllowMinority: true}
	getState[rebuildOperator](s.world).scripted = request
	for _, other := range s.nodes {
		if !slices.Contains(nodes, other) {
			other.stopProcess(false)
			request.MissingNodes = append(request.MissingNodes, other.name)
		}
	}
	s.runFor(10 * time.Millisecond)
	s.startNodes(nodes...)
	manager.startMachine()
	s.waitUntil("the manager is rebuilt", func() bool { return s.findLeader() != nil })
	// A restarted node becomes active up to 3.5 s into the term.
	s.runFor(6 * time.Second)
}

// requireNoNewPrimary runs steps, during which the partition lacks a quorum.
func (s *script) requireNoNewPrimary(steps func()) {
	count := len(s.history.Primaries)
	steps()
	if len(s.history.Primaries) != count {
		s.reportViolation("primary without a quorum: %s started under %v", s.findLatestPrimary().name, id.ConfigurationNumber(s.oracle.partitions[0].current.Number))
	}
}
