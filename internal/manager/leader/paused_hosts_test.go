package leader

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// pausedHosts models hosts that pause their nodes for 20 to 220 ms at a time (journal/late-acknowledgements.md).
type pausedHosts struct {
	*fakeCluster
	random *rand.Rand
	// pausedShares holds the mean share of the time for which each node is paused.
	pausedShares map[id.Node]float64
	// lateCallShares has the share of the calls that were at least 40 ms late in each second.
	lateCallShares  []float64
	maxPrimaryCount int
}

func startPausedHosts(t *testing.T, nodeCount, rackCount, partitionCount int) *pausedHosts {
	return &pausedHosts{
		fakeCluster: startCluster(t, nodeCount, rackCount, partitionCount, view.Options{}),
		random:      rand.New(rand.NewPCG(3, 4)), pausedShares: map[id.Node]float64{},
	}
}

// drawPausedShare makes a tenth of the hosts slow, and lets the others pause a little.
func (h *pausedHosts) drawPausedShare() float64 {
	if h.random.Float64() < 0.1 {
		return 0.15 + 0.53*h.random.Float64()
	}
	return 0.01 * h.random.ExpFloat64()
}

// runSecond draws the pauses of one second, and reports them.
func (h *pausedHosts) runSecond() {
	const stepCount, meanPause, lateMargin, threadCount, decay = 100, 0.12, 0.04, 2, 0.7
	const usualDelay = 0.003
	lateShares, delays := map[id.Node]float64{}, map[id.Node]float64{}
	for _, n := range h.nodes {
		var pausedTime, squaredTime float64
		for range stepCount {
			if h.random.Float64() < h.pausedShares[n.getID()]/meanPause/stepCount {
				pause := 0.02 + 0.2*h.random.Float64()
				pausedTime, squaredTime = pausedTime+pause, squaredTime+pause*pause
				lateShares[n.getID()] = min(lateShares[n.getID()]+max(pause-lateMargin, 0), 1)
			}
		}
		delays[n.getID()] = squaredTime / 2
		previous := n.heartbeat.Load
		n.heartbeat.Load = &wire.LoadReport{
			BusyShare:  decay*previous.GetBusyShare() + (1-decay)*float32(0.1+min(pausedTime, 1)/threadCount),
			QueueDelay: int64(decay*float64(previous.GetQueueDelay()) + (1-decay)*(1e5+squaredTime/2/threadCount*1e9)),
			Cost:       0.001 * float32(h.leader.nodes.GetNode(n.getID()).PrimaryCount),
		}
	}
	var lateCount float64
	for _, n := range h.nodes {
		viewed := h.leader.nodes.GetNode(n.getID())
		h.maxPrimaryCount = max(h.maxPrimaryCount, viewed.PrimaryCount)
		n.heartbeat.FollowerDelays = nil
		for _, p := range viewed.Partitions {
			if p.Primary != viewed.ID {
				continue
			}
			quorumShare := 1.0
			for _, m := range p.Voters {
				if m.Node == viewed.ID {
					continue
				}
				quorumShare *= lateShares[m.Node]
				if !slices.ContainsFunc(n.heartbeat.FollowerDelays, func(s *wire.FollowerDelay) bool { return s.NodeId == uint64(m.Node) }) {
					n.heartbeat.FollowerDelays = append(n.heartbeat.FollowerDelays,
						&wire.FollowerDelay{NodeId: uint64(m.Node), Delay: int64(1e9 * (usualDelay + delays[m.Node] + delays[viewed.ID]/2))})
				}
			}
			lateCount += min(lateShares[viewed.ID]+quorumShare, 1)
		}
	}
	h.lateCallShares = append(h.lateCallShares, lateCount/float64(h.getStatus().PartitionCount))
	h.runFor(time.Second)
}

func (h *pausedHosts) runSeconds(count int) {
	for range count {
		h.runSecond()
	}
}

func TestPrimariesLeavePausedHostsAndStay(t *testing.T) {
	h := startPausedHosts(t, 24, 8, 240)
	slowNodes := h.listVoters(0)[:2]
	for _, n := range h.nodes {
		h.pausedShares[n.getID()] = 0.01
	}
	for _, n := range slowNodes {
		h.pausedShares[n.getID()] = 0.4
	}
	requireNoPrimary := func() {
		t.Helper()
		for _, n := range slowNodes {
			testutil.RequireValue(t, "the primaries of a paused node", h.leader.nodes.GetNode(n.getID()).PrimaryCount, 0)
		}
	}
	h.runSeconds(8)
	requireNoPrimary()
	h.runSeconds(2)
	total := h.getStatus().ReconfigurationsTotal
	h.runSeconds(120)
	h.replaceLeader()
	h.runFor(100 * time.Millisecond)
	testutil.RequireValue(t, "the outliers of a new leader", len(h.getStatus().Outliers), len(slowNodes))
	h.runSeconds(120)
	requireNoPrimary()
	testutil.RequireValue(t, "the reconfiguration count", h.getStatus().ReconfigurationsTotal, total)
}

// The states of the hosts last for 3 minutes on average. The healthy hosts alone make 0.6% of the calls late.
func TestFewCallsAreLateWhilePausesMoveBetweenHosts(t *testing.T) {
	const partitionCount, secondCount, meanStateSeconds = 960, 900, 180
	h := startPausedHosts(t, 96, 12, partitionCount)
	total := h.getStatus().ReconfigurationsTotal
	for second := range secondCount {
		for _, n := range h.nodes {
			if second == 0 || h.random.IntN(meanStateSeconds) == 0 {
				h.pausedShares[n.getID()] = h.drawPausedShare()
			}
		}
		h.runSecond()
	}
	var meanShare float64
	for _, share := range h.lateCallShares {
		meanShare += share / secondCount
	}
	// The about 58 slow periods would need 1,160 moves if each emptied its node.
	if moveCount := h.getStatus().ReconfigurationsTotal - total; meanShare > 0.012 || moveCount > 900 || h.maxPrimaryCount > 16 {
		t.Errorf("the share of late calls is %.4f after %d moves, with up to %d primaries on a node; expected at most 0.012, 900 and 16",
			meanShare, moveCount, h.maxPrimaryCount)
	}
}
