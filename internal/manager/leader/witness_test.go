package leader

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// startWitnessCluster returns a cluster whose nodes have reported their activation.
func startWitnessCluster(t *testing.T, nodeCount int) *fakeCluster {
	c := startCluster(t, nodeCount, 15, 1, view.Options{})
	for _, n := range c.nodes {
		n.heartbeat.ActivatedIncarnations = []uint64{n.heartbeat.Incarnation}
	}
	c.runFor(2 * time.Second)
	return c
}

func (n *fakeNode) makeWitnessMark(position uint64) *wire.WitnessMark {
	h := n.heartbeat
	return &wire.WitnessMark{NodeId: h.NodeId, StoreId: h.StoreId, AdmissionNumber: h.AdmissionNumber, Position: position}
}

// A deposed Leader has no quorum, and may not know the latest admissions.
func TestWitnessAnswersOnlyAfterQuorum(t *testing.T) {
	for _, position := range []uint64{0, 100} {
		c := startWitnessCluster(t, 3)
		n, superseded := c.nodes[0], c.nodes[1].makeWitnessMark(position)
		superseded.AdmissionNumber--
		var response *wire.WitnessResponse
		request := &wire.WitnessRequest{Marks: []*wire.WitnessMark{n.makeWitnessMark(position), superseded, {NodeId: 1}}}
		c.leader.HandleWitnessRequest(c.now, n.getID(), request, func(r *wire.WitnessResponse) { response = r })
		c.leader.Flush(c.now)
		testutil.RequireValue(t, "the response before the quorum", response, nil)
		c.runUntil(time.Second, "the request is answered", func() bool { return response != nil })
		testutil.RequireValue(t, "the number of refused marks", len(response.RefusedMarks), 2)
		testutil.RequireValue(t, "the committed mark", c.state.GetNodeRecord(n.getID()).HighWaterMark, position)
		testutil.RequireValue(t, "the mark of the refused process", c.state.GetNodeRecord(c.nodes[1].getID()).HighWaterMark, 0)
	}
}

func TestWitnessAwaitsCommitOnlyForUncommittedMark(t *testing.T) {
	c := startWitnessCluster(t, 3)
	restarted := c.nodes[1]
	// The admission of a restart is committed, but not its activation.
	c.killNodes(restarted)
	c.startNodes(restarted)
	c.runUntil(time.Minute, "the node is admitted", func() bool { return restarted.heartbeat.Active })
	c.holdsCommands = true
	restarted.heartbeat.ActivatedIncarnations = append(restarted.heartbeat.ActivatedIncarnations, restarted.heartbeat.Incarnation)
	c.sendHeartbeat(restarted)
	var responses [3]*wire.WitnessResponse
	for index, mark := range []*wire.WitnessMark{c.nodes[0].makeWitnessMark(0), restarted.makeWitnessMark(0), c.nodes[2].makeWitnessMark(100)} {
		request := &wire.WitnessRequest{Marks: []*wire.WitnessMark{mark}}
		c.leader.HandleWitnessRequest(c.now, c.nodes[index].getID(), request, func(r *wire.WitnessResponse) { responses[index] = r })
	}
	c.runFor(2 * time.Second)
	testutil.RequireValue(t, "the answer to a read", responses[0] != nil, true)
	testutil.RequireValue(t, "the response before the commit of the activation", responses[1], nil)
	testutil.RequireValue(t, "the response before the commit of the mark", responses[2], nil)
	c.holdsCommands = false
	c.runUntil(time.Second, "the requests are answered", func() bool { return responses[1] != nil && responses[2] != nil })
	testutil.RequireValue(t, "the number of refused marks", len(responses[1].RefusedMarks), 0)
}

// Every node asks as often as it may, with new marks of eight stores.
func TestWitnessWorkIsBoundedAtFullSize(t *testing.T) {
	const nodeCount, markCount, duration = 560, 8, 2 * time.Second
	c := startWitnessCluster(t, nodeCount)
	sendTimes := make([]time.Duration, nodeCount)
	var requestCount, byteCount int
	var longestRound time.Duration
	firstSequence := c.state.Sequence
	for end := c.now + duration; c.now < end; c.now += messageDuration {
		for index, n := range c.nodes {
			if start := c.now; sendTimes[index] <= start {
				sendTimes[index] = end
				requestCount++
				request := &wire.WitnessRequest{}
				for offset := range markCount {
					request.Marks = append(request.Marks, c.nodes[(index+offset)%nodeCount].makeWitnessMark(uint64(start)))
				}
				c.leader.HandleWitnessRequest(start, n.getID(), request, func(response *wire.WitnessResponse) {
					sendTimes[index] = c.now + time.Duration(response.Delay)
					longestRound = max(longestRound, sendTimes[index]-start)
				})
			}
		}
		for c.leader.Flush(c.now); len(c.proposals) > 0; c.proposals = c.proposals[1:] {
			byteCount += len(c.proposals[0])
			testutil.RequireNoError(t, c.state.Apply(c.proposals[0]))
		}
	}
	commitCount := int(c.state.Sequence - firstSequence)
	t.Logf("%v had %d requests and %d commits of %d bytes; a node's round took up to %v", duration, requestCount, commitCount, byteCount, longestRound)
	if requestCount > int(duration/nodes.WitnessRequestInterval)+2*nodeCount || commitCount > 500 || longestRound > 2*nodeCount*nodes.WitnessRequestInterval {
		t.Error("expected one request in each interval, at most 500 commits, and a round of at most two intervals for each node")
	}
}

// The clone may have become active and written a longer WAL, which would meet every later mark of the original's process.
func TestOriginalRestartsAfterAdmissionOfUnreportedClone(t *testing.T) {
	for name, isStoreReplaced := range map[string]bool{"current store": false, "former store": true} {
		t.Run(name, func(t *testing.T) {
			c := startWitnessCluster(t, 3)
			original := c.nodes[0]
			original.isMuted = true
			clone := c.cloneProcess(original)
			testutil.RequireValue(t, "the admission of the clone", c.awaitVerdict(clone, time.Minute), wire.Admission_ADMISSION_ADMITTED)
			clone.AdmissionNumber = c.state.GetNodeRecord(original.getID()).AdmissionNumber
			if isStoreReplaced {
				empty := c.cloneProcess(original)
				empty.StoreId, empty.ClusterId, empty.ActivatedIncarnations = clone.StoreId+1, 0, nil
				testutil.RequireValue(t, "the admission of the empty directory", c.awaitVerdict(empty, time.Minute), wire.Admission_ADMISSION_ADMITTED)
			}
			c.replaceLeader()
			testutil.RequireValue(t, "the admission of the active original",
				c.awaitVerdict(original.heartbeat, time.Minute), wire.Admission_ADMISSION_RESTART_REQUIRED)
			original.isMuted = false
			c.killNodes(original)
			c.startNodes(original)
			original.heartbeat.ActivatedIncarnations = append(original.heartbeat.ActivatedIncarnations, original.heartbeat.Incarnation)
			c.runUntil(time.Minute, "the original is admitted", func() bool { return original.heartbeat.Active })
			c.runFor(2 * time.Second)
			c.killNodes(original)
			clone.Active, clone.DurablePosition = true, 1<<40
			clone.ActivatedIncarnations = append(clone.ActivatedIncarnations, clone.Incarnation)
			testutil.RequireValue(t, "the admission of the active clone", c.awaitVerdict(clone, time.Hour), wire.Admission_ADMISSION_STORE_QUARANTINED)
		})
	}
}
