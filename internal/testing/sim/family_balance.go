package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The balance family makes the nodes unequal, so that primaries move by load during other faults. Slow syncs are real.
// The simulator has no processor and no TCP, so a node computes its LoadReport from the replicas that it holds.
var _ = registerFamily(family{name: "balance", setUp: setUpBalance, faults: []fault{{"slow syncs", 1, slowDownSyncs}}})

const (
	// secondaryCostShare is the cost of a secondary relative to that of its primary.
	secondaryCostShare = 0.25
	// The primaries must stop moving within primaryConvergenceTimeout of the last fault, for primaryStabilityDuration.
	primaryConvergenceTimeout, primaryStabilityDuration = 5 * time.Minute, 100 * time.Second
)

// loadModel describes the machines and the demand. The zero value has equal nodes that report no load, as in release 0.4.0.
type loadModel struct {
	// utilization is the busy share of a node if all nodes and all partitions are equal.
	utilization float64
	// demandFactors multiplies the cost of the partitions with these indexes.
	demandFactors map[uint32]float64
	// slowdowns multiplies the time that a node needs for its work.
	slowdowns      map[*node]float64
	lossyNode      *node
	silentNode     *node
	slowSyncNode   *node
	slowSyncDelay  time.Duration
	slowSyncsUntil time.Duration
}

func setUpBalance(w *world) {
	model := getState[loadModel](w)
	model.demandFactors, model.slowdowns = map[uint32]float64{}, map[*node]float64{}
	w.hooks.onHeal.subscribe(func(*world) { model.slowSyncsUntil = 0 })
	// The final check adds minutes to a run.
	if !slices.Contains(w.selection.Focus, "balance") && (!w.isSelected("balance") || !w.drawChance(0.03)) {
		return
	}
	w.partitionCount = w.nodeCount * (1 + w.random.IntN(3))
	model.utilization = chooseValue(w.random, 0.05, 0.3, 0.45, 2)
	for range w.random.IntN(3) {
		model.demandFactors[uint32(w.random.IntN(w.partitionCount))] = chooseValue(w.random, 3.0, 8)
	}
	w.hooks.onFaultsStart.subscribe(func(*world) {
		model.slowdowns[chooseValue(w.random, w.nodes...)] = chooseValue(w.random, 1.0, 2, 3, 10)
		if w.drawChance(0.3) {
			model.lossyNode = chooseValue(w.random, w.nodes...)
		} else if w.drawChance(0.3) {
			model.silentNode = chooseValue(w.random, w.nodes...)
		}
	})
	w.hooks.onFinalCheck.subscribe(checkFinalBalance)
}

func slowDownSyncs(i *injector) bool {
	w := i.world
	model := getState[loadModel](w)
	model.slowSyncNode, model.slowSyncDelay = chooseValue(w.random, w.nodes...), 200*time.Millisecond
	model.slowSyncsUntil = w.now + 2*time.Second + i.drawDuration()
	return true
}

// getSyncDelay returns the mean duration of a sync of the node's WAL.
func (n *node) getSyncDelay() time.Duration {
	if model := getState[loadModel](n.world); model.slowSyncNode == n && n.world.now < model.slowSyncsUntil {
		return model.slowSyncDelay
	}
	return n.world.syncDelay
}

func (m *loadModel) getCost(w *world, partitionID id.Partition) float64 {
	meanCost := m.utilization * float64(w.nodeCount) / float64(w.partitionCount) /
		(1 + secondaryCostShare*float64(w.replicaCount-1))
	return meanCost * cmp.Or(m.demandFactors[partitionID.GetIndex()], 1)
}

// getDemand returns the share of its time that the node needs, which exceeds 1 if it is overloaded.
func (m *loadModel) getDemand(n *node) (demand float64) {
	for _, record := range n.world.oracle.partitions {
		if slices.Contains(n.primaries, record.id) {
			demand += m.getCost(n.world, record.id)
		} else if listsStore(record.current.GetNewVoters(), n.storeID) {
			demand += secondaryCostShare * m.getCost(n.world, record.id)
		}
	}
	return demand * cmp.Or(m.slowdowns[n], 1)
}

func (d nodeDriver) GetLoad() *wire.LoadReport {
	const serviceTime, overloadDelay, maxReportedCount = 200 * time.Microsecond, 50 * time.Millisecond, 8
	w := d.world
	model := getState[loadModel](w)
	if model.utilization == 0 || model.silentNode == d.node {
		return nil
	}
	addNoise := func(value float64) float64 { return value * (0.95 + 0.1*w.random.Float64()) }
	busyShare := min(addNoise(model.getDemand(d.node)), 1)
	report := &wire.LoadReport{
		BusyShare: float32(busyShare), QueueDelay: int64(float64(serviceTime) * busyShare / (1.02 - busyShare)),
	}
	if model.getDemand(d.node) > 1.3 {
		report.QueueDelay = int64(overloadDelay)
	}
	if model.lossyNode == d.node {
		report.RetransmissionShare = float32(addNoise(0.05))
	}
	var costs []*wire.PartitionCost
	for _, partitionID := range d.primaries {
		cost := float32(addNoise(model.getCost(w, partitionID)))
		report.Cost += cost
		costs = append(costs, &wire.PartitionCost{Partition: uint64(partitionID), Cost: cost})
	}
	slices.SortStableFunc(costs, func(a, b *wire.PartitionCost) int { return cmp.Compare(b.Cost, a.Cost) })
	report.CostliestPartitions = costs[:min(len(costs), maxReportedCount)]
	return report
}

// checkFinalBalance requires that the primaries stop moving, and that a lossy node then has none.
func checkFinalBalance(w *world) {
	if w.phases.countUnrecoverablePartitions() > 0 {
		return
	}
	w.waitForStablePrimaries()
	w.counters["path: primaries converged under unequal load"]++
	lossy := getState[loadModel](w).lossyNode
	if lossy == nil {
		return
	}
	for _, partitionID := range lossy.primaries {
		// Without a quorum of other voters that are no outliers either, a move gains nothing.
		if hasMajority(w.oracle.getPartition(partitionID).current.NewVoters, func(m *wire.Member) bool {
			voter := w.nodesByID[id.Node(m.NodeId)]
			return voter != lossy && !slices.ContainsFunc(w.operator.status.Outliers,
				func(o *keelsonv1.Outlier) bool { return o.Node == voter.name && o.PrimaryWeight == 0 })
		}) {
			w.reportViolation("balance: %s loses packets, but is still the primary of partition %v", lossy.name, partitionID)
		}
	}
}

func (w *world) waitForStablePrimaries() {
	deadline := w.now + primaryConvergenceTimeout
	for {
		count := len(w.history.Primaries)
		if !w.runUntil(primaryStabilityDuration, func() bool { return len(w.history.Primaries) > count }) {
			return
		}
		if w.now > deadline {
			w.reportViolation("balance: partition %v has moved %v after the last fault",
				w.history.Primaries[count].Partition, w.now-deadline+primaryConvergenceTimeout)
		}
	}
}
