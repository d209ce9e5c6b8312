package backlog

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestBacklogIsAgeOfOldestUnsentByte(t *testing.T) {
	var meter linkMeter
	var now time.Duration
	state := transport.OutputState{SentBytes: 1, AcknowledgedBytes: 1}
	runLink := func(sampleCount int, addedBytes, capacityBytes uint64) (delay Delay, isInUse bool) {
		for range sampleCount {
			now += sampleInterval
			sentBytes := min(state.UnsentBytes+addedBytes, capacityBytes)
			state.UnsentBytes += addedBytes - sentBytes
			state.SentBytes += sentBytes
			state.AcknowledgedBytes = state.SentBytes
			delay, isInUse = meter.addSample(now, state)
		}
		return delay, isInUse
	}
	for _, step := range []struct {
		name                      string
		addedBytes, capacityBytes uint64
		expectedBacklog           time.Duration
		isInUse                   bool
	}{
		{"half of the capacity", 500, 1000, 0, true},
		{"twice the capacity", 2000, 1000, 19 * sampleInterval, true},
		{"a drained queue", 0, 1000, 0, true},
		{"a cut link", 1000, 0, 39 * sampleInterval, false},
	} {
		delay, isInUse := runLink(40, step.addedBytes, step.capacityBytes)
		testutil.RequireValue(t, "the backlog of "+step.name, delay.Backlog, step.expectedBacklog)
		testutil.RequireValue(t, "the use of "+step.name, isInUse, step.isInUse)
	}
}

// A watcher adds three times the backlog to its timeout, and the manager to that of its probe.
func TestSilentPeerNeverHasBacklog(t *testing.T) {
	var meter linkMeter
	meter.addSample(0, transport.OutputState{SentBytes: 1, AcknowledgedBytes: 1})
	state := transport.OutputState{SentBytes: 2, AcknowledgedBytes: 2}
	for now := sampleInterval; now < time.Second; now += sampleInterval {
		delay, _ := meter.addSample(now, state)
		testutil.RequireValue(t, "the backlog at "+now.String(), delay.LiveBacklog, 0)
		state.UnsentBytes += 1000
	}
}

// The host stops the link for 220 ms at a time, and lets it run for 20 ms.
func TestPausesOfLinkLeaveNoLiveBacklog(t *testing.T) {
	var meter linkMeter
	var state transport.OutputState
	var maxBacklog time.Duration
	for index := range 120 {
		if state.UnsentBytes += 1000; index%12 == 0 {
			state.SentBytes += state.UnsentBytes
			state.UnsentBytes, state.AcknowledgedBytes = 0, state.SentBytes
		}
		delay, _ := meter.addSample(time.Duration(index)*sampleInterval, state)
		testutil.RequireValue(t, "the live backlog", delay.LiveBacklog, 0)
		maxBacklog = max(maxBacklog, delay.Backlog)
	}
	testutil.RequireValue(t, "the longest backlog", maxBacklog, 200*time.Millisecond)
}

func TestOnlyRepeatedLossesAreReported(t *testing.T) {
	for period, expectedPercent := range map[int]int{1: 99, 3: 36, 50: 0} {
		var meter linkMeter
		var delay Delay
		for index := range 151 {
			delay, _ = meter.addSample(time.Duration(index)*sampleInterval, transport.OutputState{IsWindowReduced: index%period == 0})
		}
		testutil.RequireValue(t, fmt.Sprintf("LossPercent with a loss in one of %d samples", period), delay.LossPercent, expectedPercent)
	}
}

// On a long path, a few lost segments keep TCP in its recovery for most of the time.
func TestRandomLossIsNoCongestion(t *testing.T) {
	for lossPercent, expectedIsReported := range map[int]bool{1: false, 3: false, 10: true, 40: true} {
		meter, state, isReported := linkMeter{}, transport.OutputState{IsRecovering: true}, false
		random := rand.New(rand.NewPCG(1, 1))
		for index := range 500 {
			for range 20 {
				if state.SegmentCount++; random.IntN(100) < lossPercent {
					state.LostCount++
				}
			}
			state.AcknowledgedBytes += 1000
			delay, _ := meter.addSample(time.Duration(index)*sampleInterval, state)
			isReported = isReported || index >= 100 && delay.LossPercent != 0
		}
		testutil.RequireValue(t, fmt.Sprintf("a report with a loss of %d%%", lossPercent), isReported, expectedIsReported)
	}
}

func TestOneSlowVoterDelaysNoQuorum(t *testing.T) {
	slow, slower := Delay{Backlog: time.Second}, Delay{Backlog: time.Minute}
	delays := Delays{2: slow, 3: slower, 4: {}}
	makeVoters := func(nodes ...uint64) (voters []*wire.Member) {
		for _, node := range nodes {
			voters = append(voters, &wire.Member{NodeId: node})
		}
		return voters
	}
	testutil.RequireValue(t, "the delay with one slow voter of 3", delays.ComputeQuorumDelay(makeVoters(1, 2, 4)), Delay{})
	testutil.RequireValue(t, "the delay with two of 3", delays.ComputeQuorumDelay(makeVoters(1, 2, 3)), slow)
	testutil.RequireValue(t, "the delay with two of 5", delays.ComputeQuorumDelay(makeVoters(1, 2, 3, 4, 5)), Delay{})
}

func TestOnlyDeliveringLinkIsCongested(t *testing.T) {
	var meter linkMeter
	var now time.Duration
	var state transport.OutputState
	measureCongestedTime := func(capacityBytes uint64) (congestedTime time.Duration) {
		for end := now + time.Minute; now < end; now += sampleInterval {
			state.UnsentBytes += 1000 - capacityBytes
			state.SentBytes += capacityBytes
			state.AcknowledgedBytes = state.SentBytes
			if delay, _ := meter.addSample(now, state); (Delays{2: delay}).ExplainsStall([]*wire.Member{{NodeId: 1}, {NodeId: 2}}) {
				congestedTime += sampleInterval
			}
		}
		return congestedTime
	}
	testutil.RequireValue(t, "the congested time at the capacity", measureCongestedTime(1000), 0)
	testutil.RequireValue(t, "the congested time at twice the capacity", measureCongestedTime(500).Round(time.Second), time.Minute)
	testutil.RequireValue(t, "the congested time after a cut", measureCongestedTime(0).Round(time.Second), congestionMemory)
}

func TestCongestedMinorityExplainsNoStall(t *testing.T) {
	for _, test := range []struct{ voterCount, quorumLinkCount int }{{3, 2}, {4, 2}, {5, 3}} {
		delays, voters := Delays{}, []*wire.Member{{NodeId: 1}}
		for index := range test.voterCount - 1 {
			voters = append(voters, &wire.Member{NodeId: uint64(index + 2)})
		}
		for index, voter := range voters[1:] {
			delays[id.Node(voter.NodeId)] = Delay{WasCongested: true}
			if isExplained := delays.ExplainsStall(voters); isExplained != (index+1 >= test.quorumLinkCount) {
				t.Errorf("with %d voters and %d congested links: got %v, expected true from %d links on", test.voterCount, index+1, isExplained, test.quorumLinkCount)
			}
		}
	}
}
