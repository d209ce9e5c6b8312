package sim

import (
	"slices"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// The split family splits partitions of the default table, among the faults of all other families. oracle_split.go has its checks.
var _ = registerFamily(family{name: "split", setUp: setUpSplits, faults: []fault{{"split requested", 3, injectSplit}}})

// maxLeafCount bounds the cost of a run.
const maxLeafCount = 10

func setUpSplits(w *world) {
	setUpSplitOracle(w)
	if slices.Contains(w.selection.Focus, "split") {
		// A split takes many steps, and faults can be too rare to request enough.
		w.hooks.onFaultsStart.subscribe(func(*world) { repeatSplits(w, chooseValue(w.random, 200*time.Millisecond, time.Second)) })
	}
}

func repeatSplits(w *world, meanDelay time.Duration) {
	if w.injector.isEnabled {
		if w.injector.isActive() {
			injectSplit(&w.injector)
		}
		w.runAfter(w.drawDelay(meanDelay), func() { repeatSplits(w, meanDelay) })
	}
}

func injectSplit(i *injector) bool {
	w := i.world
	if !w.oracle.hasAllRoots() || len(w.oracle.partitions) >= max(maxLeafCount, w.partitionCount+2) {
		return false
	}
	repeatSplitRequest(w, chooseValue(w.random, w.oracle.partitions...), w.now+w.drawDelay(time.Second))
	return true
}

// repeatSplitRequest repeats the call as the command line does, until the partition is split, the faults end or deadline.
func repeatSplitRequest(w *world, leaf *partitionRecord, deadline time.Duration) {
	requestSplit(w, leaf)
	w.runAfter(w.drawDelay(100*time.Millisecond), func() {
		if w.injector.isEnabled && w.now < deadline && !leaf.isSplit() {
			repeatSplitRequest(w, leaf, deadline)
		}
	})
}

func requestSplit(w *world, leaf *partitionRecord) {
	w.operator.callAdmin("SplitPartition", &keelsonv1.SplitPartitionRequest{Partition: leaf.id.GetIndex()}, nil)
}
