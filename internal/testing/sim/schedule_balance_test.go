package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	balanceNodeCount, meanPrimaryCount = 6, 12
	// reactionTimeout is the time within which the load must have left a node.
	reactionTimeout = 30 * time.Second
)

func runBalanceScript(t *testing.T, utilization float64, steps func(s *script, model *loadModel)) {
	runScriptWith(t, balanceNodeCount, func(p *parameters) {
		p.partitionCount, p.balanceDelay = balanceNodeCount*meanPrimaryCount, 5*time.Second
	}, func(s *script) {
		model := getState[loadModel](s.world)
		model.utilization = utilization
		s.runFor(10 * time.Second)
		steps(s, model)
	})
}

func (s *script) requireNoMove(duration time.Duration) {
	count := len(s.history.Primaries)
	if s.runUntil(duration, func() bool { return len(s.history.Primaries) > count }) {
		s.reportViolation("balance: partition %v has moved without a cause", s.history.Primaries[count].Partition)
	}
}

func (s *script) requirePrimaryCount(n *node, minCount, maxCount int) {
	if count := len(n.primaries); count < minCount || count > maxCount {
		s.reportViolation("balance: %s has %d primaries, expected %d to %d", n.name, count, minCount, maxCount)
	}
}

func (s *script) requireNoOverload(model *loadModel) {
	for _, n := range s.nodes {
		if demand := model.getDemand(n); demand > 0.9 {
			s.reportViolation("balance: %s needs %.2f of its time for %d primaries", n.name, demand, len(n.primaries))
		}
	}
}

// requireOnlyReturns requires that no primary leaves n.
func (s *script) requireOnlyReturns(n *node, duration time.Duration) {
	previousCount := 0
	s.runUntil(duration, func() bool {
		s.requirePrimaryCount(n, previousCount, meanPrimaryCount)
		previousCount = len(n.primaries)
		return false
	})
}

func (s *script) requireRecovery(n *node) {
	s.requireOnlyReturns(n, 90*time.Second)
	s.requirePrimaryCount(n, meanPrimaryCount-1, meanPrimaryCount)
	s.requireNoMove(time.Minute)
}

func TestUniformLoadMovesNoPrimary(t *testing.T) {
	runBalanceScript(t, 0.01, func(s *script, model *loadModel) {
		for _, model.utilization = range []float64{0.01, 0.5, 0.8, 3} {
			s.requireNoMove(time.Minute)
			if outliers := s.operator.status.Outliers; len(outliers) > 0 {
				s.reportViolation("balance: the status names the outliers %v at the utilization %v", outliers, model.utilization)
			}
		}
	})
}

func TestSlowNodeWithSpareTimeKeepsItsPrimaries(t *testing.T) {
	runBalanceScript(t, 0.1, func(s *script, model *loadModel) {
		model.slowdowns[s.nodes[0]] = 3
		s.requireNoMove(time.Minute)
	})
}

func TestBriefSlowdownsMoveNoPrimary(t *testing.T) {
	runBalanceScript(t, 0.4, func(s *script, model *loadModel) {
		for range 10 {
			model.slowdowns[s.nodes[0]] = 10
			s.requireNoMove(4 * time.Second)
			model.slowdowns[s.nodes[0]] = 1
			s.requireNoMove(4 * time.Second)
		}
	})
}

func TestPrimariesLeaveSlowNodeAndReturn(t *testing.T) {
	for name, slowdown := range map[string]float64{"busy": 2, "saturated": 2.6, "overloaded": 3.4} {
		t.Run(name, func(t *testing.T) {
			runBalanceScript(t, 0.4, func(s *script, model *loadModel) {
				slow := s.nodes[0]
				model.slowdowns[slow], model.silentNode = slowdown, s.nodes[1]
				s.runFor(reactionTimeout)
				s.requireNoOverload(model)
				s.requireOnlyReturns(slow, time.Minute)
				s.requireNoOverload(model)
				s.requireNoMove(3 * time.Minute)
				model.slowdowns[slow] = 1
				s.requireRecovery(slow)
			})
		})
	}
}

func TestPrimariesLeaveLossyNodeAndReturn(t *testing.T) {
	runBalanceScript(t, 0.2, func(s *script, model *loadModel) {
		lossy := s.nodes[0]
		model.lossyNode = lossy
		s.runFor(reactionTimeout)
		s.requirePrimaryCount(lossy, 0, 0)
		s.managers[0].restartAfter(time.Millisecond, false)
		s.requireNoMove(time.Minute)
		s.stopNodes(s.nodes[1])
		s.runFor(5 * time.Second)
		s.requirePrimaryCount(lossy, 0, 0)
		s.startNodes(s.nodes[1])
		s.runFor(reactionTimeout)
		model.lossyNode = nil
		s.requireRecovery(lossy)
	})
}

func TestPrimariesLeaveNodeWithSlowSyncs(t *testing.T) {
	runBalanceScript(t, 0, func(s *script, model *loadModel) {
		model.slowSyncNode, model.slowSyncDelay, model.slowSyncsUntil = s.nodes[0], 100*time.Millisecond, noDeadline
		for end := s.now + reactionTimeout; s.now < end; s.runFor(500 * time.Millisecond) {
			for _, n := range s.nodes[1:] {
				s.phases.probePartition(chooseValue(s.random, n.primaries...), new(bool), func() {})
			}
		}
		s.requirePrimaryCount(s.nodes[0], 0, 0)
	})
}

func TestHotPartitionsMoveApart(t *testing.T) {
	runBalanceScript(t, 0.2, func(s *script, model *loadModel) {
		hot := slices.Clone(s.nodes[0].primaries[:4])
		for _, partitionID := range hot {
			model.demandFactors[partitionID.GetIndex()] = 25
		}
		s.runFor(reactionTimeout)
		s.requireNoOverload(model)
		for _, partitionID := range hot {
			// The voters of a partition may leave no node without a hot one.
			var hotCounts []int
			primaryHotCount := 0
			for _, voter := range s.oracle.getPartition(partitionID).current.NewVoters {
				n := s.nodesByID[id.Node(voter.NodeId)]
				held := slices.DeleteFunc(slices.Clone(hot), func(p id.Partition) bool { return !slices.Contains(n.primaries, p) })
				if hotCounts = append(hotCounts, len(held)); slices.Contains(held, partitionID) {
					primaryHotCount = len(held)
				}
			}
			if primaryHotCount > slices.Min(hotCounts)+1 {
				s.reportViolation("balance: the voters of partition %v have %v hot primaries", partitionID, hotCounts)
			}
		}
		s.runFor(2 * time.Minute)
		s.requireNoMove(5 * time.Minute)
	})
}

// The node keeps up to a third of its primaries, which can include one hot partition by chance.
func TestSingleHotPartitionStays(t *testing.T) {
	for hotIndex := range meanPrimaryCount/3 + 1 {
		t.Run(fmt.Sprint(hotIndex), func(t *testing.T) {
			runBalanceScript(t, 0.2, func(s *script, model *loadModel) {
				busy := s.nodes[0]
				hot := busy.primaries[hotIndex]
				model.demandFactors[hot.GetIndex()] = 70
				if s.runUntil(3*time.Minute, func() bool { return !slices.Contains(busy.primaries, hot) }) {
					s.reportViolation("balance: the hot partition %v has moved", hot)
				}
				s.requirePrimaryCount(busy, 1, meanPrimaryCount/3)
				s.requireNoMove(time.Minute)
			})
		})
	}
}

// The node remains a CPU outlier, and the slow syncs last longer than the interval between two of its verdicts.
func TestBriefSlowSyncsMoveNoHotPartition(t *testing.T) {
	runBalanceScript(t, 0.2, func(s *script, model *loadModel) {
		busy := s.nodes[0]
		hot := busy.primaries[0]
		model.demandFactors[hot.GetIndex()] = 90
		s.runFor(time.Minute)
		model.slowSyncNode, model.slowSyncDelay, model.slowSyncsUntil = busy, 50*time.Millisecond, s.now+5*time.Second
		for end := s.now + 10*time.Second; s.now < end; s.requireNoMove(100 * time.Millisecond) {
			for _, n := range s.nodes {
				s.phases.probePartition(n.primaries[0], new(bool), func() {})
			}
		}
	})
}

func (s *script) assignZones() {
	for index, n := range s.nodes {
		n.zone = fmt.Sprint("zone-", index%3)
		n.restartAfter(time.Millisecond, false)
	}
	s.runFor(time.Minute)
}

func (s *script) setPrimaryZone(zone string) {
	s.operator.callAdmin("UpdateTable", &keelsonv1.UpdateTableRequest{Settings: &keelsonv1.TableSettings{PrimaryZone: zone}, Fields: []string{"primary_zone"}}, nil)
}

// With all primaries, the zone's two nodes are outliers. Without a few of them they are as busy as their peers.
func TestReturnToBusyPrimaryZoneCausesNoRelapse(t *testing.T) {
	runScriptWith(t, 5, func(p *parameters) { p.partitionCount, p.balanceDelay = 10, time.Second }, func(s *script) {
		getState[loadModel](s.world).utilization = 0.48
		s.assignZones()
		s.setPrimaryZone("zone-0")
		hasRisen, weights := map[string]bool{}, map[string]float64{}
		s.runUntil(10*time.Minute, func() bool {
			for _, n := range s.nodes {
				weight := 1.0
				for _, outlier := range s.operator.status.Outliers {
					if outlier.Node == n.name {
						weight = outlier.PrimaryWeight
					}
				}
				previous, isKnown := weights[n.name]
				if hasRisen[n.name] && weight < previous {
					s.reportViolation("balance: the weight of %s has relapsed from %v to %v", n.name, previous, weight)
				}
				weights[n.name], hasRisen[n.name] = weight, hasRisen[n.name] || isKnown && weight > previous
			}
			return false
		})
	})
}

// Each partition has one voter in the primary zone, whose weight decides whether the zone prefers it.
func TestHotPartitionReturnsToPrimaryZoneOnlyWithSpareTime(t *testing.T) {
	runBalanceScript(t, 0.25, func(s *script, model *loadModel) {
		s.assignZones()
		hot := s.nodes[1].primaries[0]
		isHotInZone := func() bool {
			return slices.ContainsFunc(s.nodes, func(n *node) bool { return n.zone == "zone-0" && slices.Contains(n.primaries, hot) })
		}
		model.demandFactors[hot.GetIndex()] = 60
		s.runFor(time.Minute)
		s.setPrimaryZone("zone-0")
		if s.runUntil(time.Minute, isHotInZone) {
			s.reportViolation("balance: the hot partition %v has moved to a node that it saturates", hot)
		}
		model.utilization = 0.05
		if !s.runUntil(3*time.Minute, isHotInZone) {
			s.reportViolation("balance: the hot partition %v stays outside its primary zone, which has spare time", hot)
		}
	})
}

func TestReplicasLeaveNodeThatIsOverloadedWithoutPrimaries(t *testing.T) {
	runBalanceScript(t, 0.4, func(s *script, model *loadModel) {
		slow := s.nodes[0]
		requireReplicaCount := func(minCount, maxCount int) {
			if count := slow.shards[0].GetStatistics().Replicas; count < minCount || count > maxCount {
				s.reportViolation("balance: %s has %d replicas, expected %d to %d", slow.name, count, minCount, maxCount)
			}
		}
		const meanCount = 3 * meanPrimaryCount
		model.slowdowns[slow] = 6
		s.runFor(2 * time.Minute)
		requireReplicaCount(meanCount, meanCount)
		s.runFor(5 * time.Minute)
		requireReplicaCount(meanCount/2, meanCount*2/3)
		s.requireNoOverload(model)
		s.requireNoMove(5 * time.Minute)
		model.slowdowns[slow] = 1
		s.runFor(8 * time.Minute)
		requireReplicaCount(meanCount-1, meanCount)
		s.requirePrimaryCount(slow, meanPrimaryCount-1, meanPrimaryCount)
	})
}
