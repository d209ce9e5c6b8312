package leader

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// proposalQueue is an Output that drops the commands for replicas.
type proposalQueue [][]byte

func (q *proposalQueue) Propose(command []byte) { *q = append(*q, command) }

func (*proposalQueue) SendCommands(id.Node, *wire.ReplicaCommands) {}

// After an outage, the first node's response waits for the commit of its address, and a later command has the step.
func TestNodeLearnsOutageOnlyAfterItsCommit(t *testing.T) {
	const now = time.Second
	state := state.NewState(state.Identity{ClusterID: testClusterID, Generation: testGeneration})
	var leader *Leader
	var proposals proposalQueue
	applyProposals := func() {
		for leader.Flush(now); len(proposals) > 0; leader.Flush(now) {
			testutil.RequireNoError(t, state.Apply(proposals[0]))
			proposals = proposals[1:]
		}
	}
	startLeader := func() {
		leader = NewLeader(now, state, view.Options{BalanceDelay: time.Hour}, &proposals, rand.New(rand.NewPCG(state.Sequence, 1)))
		applyProposals()
	}
	var reportedStep int64
	sendHeartbeats := func(address string, outage time.Duration) {
		for index := range uint64(3) {
			leader.HandleHeartbeat(now, &wire.Heartbeat{
				NodeId: index + 1, StoreId: index + 1, Incarnation: 1, Active: true, Address: fmt.Sprint(address, index),
				Name: fmt.Sprint("node-", index), Rack: fmt.Sprint("rack-", index), MaxClusterVersion: 4,
				Clock: &wire.ClockSample{WallTime: 1e15 + outage.Microseconds()},
			}, func(response *wire.HeartbeatResponse) {
				reportedStep = response.ClusterTime.GetPendingStep()
				if committedStep := state.Time.Reading.GetPendingStep(); reportedStep > committedStep {
					t.Errorf("node %d has received a step of %d, but the committed step is %d", index, reportedStep, committedStep)
				}
			})
			leader.Flush(now)
		}
		applyProposals()
	}
	startLeader()
	sendHeartbeats("old:1", 0)
	leader.tables.CreateTable("default", 1, 3, nil)
	applyProposals()
	startLeader()
	sendHeartbeats("new:1", time.Hour)
	testutil.RequireValue(t, "the step in the last response", reportedStep, time.Hour.Microseconds())
}
