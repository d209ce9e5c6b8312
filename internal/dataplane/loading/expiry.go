package loading

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// SetHorizon must receive each horizon that the partition has applied. The cache and the pinned rows keep the items that
// it covers, and the Loader omits them, like those that are due at hiddenTime.
func (l *Loader) SetHorizon(horizon partition.Horizon, hiddenTime id.Time) {
	l.horizon, l.hiddenTime = horizon.CoverHiddenItems(hiddenTime), hiddenTime
}

func skipCoveredRows(horizon partition.Horizon, visit func(key, value []byte) bool) func(key, value []byte) bool {
	return func(key, value []byte) bool { return horizon.CoversRow(key, value) || visit(key, value) }
}
