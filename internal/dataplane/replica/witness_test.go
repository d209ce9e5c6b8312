package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// startWitnessCluster returns a cluster whose primary has last committed with all voters.
func startWitnessCluster(t *testing.T) (c *testCluster, primary *testNode) {
	c = newTestCluster(t)
	c.hasManualWitness, primary = true, c.nodes[0]
	primary.witnessRequestCount = 0
	return c, primary
}

func (n *testNode) collectMarks() map[Process]id.Position {
	marks := map[Process]id.Position{}
	for kind := range n.host.Witness {
		if queue := &n.host.Witness[kind]; queue.requestTime != 0 {
			queue.CollectMarks(marks)
		}
	}
	return marks
}

func (n *testNode) answerWitnessRequest(refused ...Process) {
	for kind := range n.host.Witness {
		if queue := &n.host.Witness[kind]; queue.requestTime != 0 {
			queue.HandleResponse(refused)
		}
	}
	n.cluster.runUntilIdle()
}

func (n *testNode) getProcess() Process {
	return Process{partition.GetAddress(n.member).Peer, n.host.admissionNumber}
}

func TestAllVotersNeedNoWitness(t *testing.T) {
	c, primary := startWitnessCluster(t)
	c.requireOutcome(c.putValue(0, "a", "1"), outcomeSucceeded)
	c.requireOutcome(c.confirmRead(0), outcomeSucceeded)
	c.advanceTime(time.Second)
	testutil.RequireValue(t, "the number of requests", primary.witnessRequestCount, 0)
}

func TestWitnessCoversOnlyWhatPrecedesItsRequest(t *testing.T) {
	c, primary := startWitnessCluster(t)
	c.nodes[2].isCutOff = true
	write, read := c.putValue(0, "a", "1"), c.confirmRead(0)
	testutil.RequireValue(t, "the number of requests before the delay", primary.witnessRequestCount, 0)
	c.advanceTime(MinWitnessDelay)
	marks := primary.collectMarks()
	for _, n := range c.nodes[:2] {
		testutil.RequireValue(t, "the mark", marks[n.getProcess()], id.Position(n.syncCount))
	}
	laterWrite, laterRead := c.putValue(0, "a", "2"), c.confirmRead(0)
	c.requireOutcome(write, outcomePending)
	c.requireOutcome(read, outcomePending)
	primary.answerWitnessRequest()
	c.requireOutcome(write, outcomeSucceeded)
	c.requireOutcome(read, outcomeSucceeded)
	c.requireOutcome(laterWrite, outcomePending)
	c.requireOutcome(laterRead, outcomePending)
	testutil.RequireValue(t, "the number of requests without a second delay", primary.witnessRequestCount, 2*int(WitnessKindCount))
}

func TestRefusedMarkCountsInNoQuorum(t *testing.T) {
	for refusedIndex := range 2 {
		c, primary := startWitnessCluster(t)
		c.nodes[2].isCutOff = true
		write, read := c.putValue(0, "a", "1"), c.confirmRead(0)
		c.advanceTime(MinWitnessDelay)
		primary.collectMarks()
		primary.answerWitnessRequest(c.nodes[refusedIndex].getProcess())
		c.requireOutcome(write, outcomePending)
		c.requireOutcome(read, outcomePending)
		testutil.RequireValue(t, "the number of requests before the retry", primary.witnessRequestCount, int(WitnessKindCount))
		c.advanceTime(witnessRetryDelay)
		primary.collectMarks()
		primary.answerWitnessRequest()
		c.requireOutcome(write, outcomeSucceeded)
		c.requireOutcome(read, outcomeSucceeded)
	}
}

// The position of one process says nothing about the directory of the next.
func TestMarkOfEarlierProcessIsNotAttributedToLaterOne(t *testing.T) {
	c, primary := startWitnessCluster(t)
	c.nodes[2].isCutOff = true
	write := c.putValue(0, "a", "1")
	c.nodes[1].host.SetAdmissionNumber(1)
	c.confirmRead(0)
	c.advanceTime(MinWitnessDelay)
	testutil.RequireValue(t, "the mark of the later process", primary.collectMarks()[c.nodes[1].getProcess()], 0)
	primary.answerWitnessRequest()
	c.requireOutcome(write, outcomePending)
}

func TestWaitBehindPreviousRequestIsNoStallOfPrimary(t *testing.T) {
	for _, test := range []struct{ isRead, isRefused bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		c, primary := startWitnessCluster(t)
		c.nodes[2].isCutOff = true
		startRequest := func() *outcome {
			if test.isRead {
				return c.confirmRead(0)
			}
			return c.putValue(0, "a", "1")
		}
		startRequest()
		c.advanceTime(MinWitnessDelay)
		primary.collectMarks()
		request := startRequest()
		c.advanceTime(stallTimeout * 4 / 5)
		if test.isRefused {
			primary.answerWitnessRequest(primary.getProcess())
		} else {
			primary.answerWitnessRequest()
		}
		for range 30 {
			c.advanceTime(stallTimeout / 60)
		}
		if test.isRead {
			// The end of the first round has restarted the timeout of the second.
			c.advanceTime(stallTimeout)
		}
		c.requireOutcome(request, outcomePending)
		testutil.RequireValue(t, fmt.Sprintf("the report of a stall with %+v", test), c.hasReportedStall(), test.isRefused)
	}
}

func TestReadWaitsForNoMarkOfWrite(t *testing.T) {
	c, primary := startWitnessCluster(t)
	c.nodes[2].isCutOff = true
	write, read := c.putValue(0, "a", "1"), c.confirmRead(0)
	c.advanceTime(MinWitnessDelay)
	marks, rounds := map[Process]id.Position{}, &primary.host.Witness[WitnessRounds]
	rounds.CollectMarks(marks)
	testutil.RequireValue(t, "the number of marks", len(marks), 2)
	for _, position := range marks {
		testutil.RequireValue(t, "the position of a round's mark", position, 0)
	}
	rounds.HandleResponse(nil)
	c.runUntilIdle()
	c.requireOutcome(read, outcomeSucceeded)
	c.requireOutcome(write, outcomePending)
}
