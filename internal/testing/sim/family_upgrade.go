package sim

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// The upgrade family creates some clusters at an earlier version. The operator may finalize the upgrade at any time.
var _ = registerFamily(family{name: "upgrade", setUp: setUpUpgrade, faults: []fault{{"upgrade finalized", 2, finalizeUpgrade}}})

func setUpUpgrade(w *world) {
	if w.isSelected("upgrade") && w.drawChance(0.25) {
		w.creationVersion = id.ClusterVersion4
	}
}

func finalizeUpgrade(i *injector) bool {
	if i.world.creationVersion == 0 {
		return false
	}
	i.world.operator.callAdmin("FinalizeUpgrade", &keelsonv1.FinalizeUpgradeRequest{}, nil)
	return true
}
