package sim

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// The upgrade family creates some clusters at version 1. The operator may finalize the upgrade at any time.
var _ = registerFamily(family{name: "upgrade", setUp: setUpUpgrade, faults: []fault{{"upgrade finalized", 2, finalizeUpgrade}}})

func setUpUpgrade(w *world) {
	if w.isSelected("upgrade") && w.drawChance(0.125) {
		w.creationVersion = id.ClusterVersion1
	}
}

func finalizeUpgrade(i *injector) bool {
	if i.world.creationVersion != id.ClusterVersion1 {
		return false
	}
	i.world.operator.callAdmin("FinalizeUpgrade", &keelsonv1.FinalizeUpgradeRequest{}, nil)
	return true
}
