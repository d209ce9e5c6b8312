package split

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

const (
	// loadDuration is the time for which a partition exceeds its threshold of operations before it splits.
	loadDuration = 5 * time.Minute
	// Time below the threshold takes back reliefFactor times its duration, so that a pause does not restart the count.
	reliefFactor = 2
)

// loadTracker adds up how long each partition has exceeded its threshold of operations. A node cannot, because a failover or a move
// of the primary would restart its count.
type loadTracker struct {
	updateTime time.Duration
	loads      map[id.Partition]*partitionLoad
}

type partitionLoad struct {
	busyDuration time.Duration
	isBusy       bool
}

// markBusy applies to the next call of advanceTime.
func (lt *loadTracker) markBusy(partition id.Partition) {
	if lt.loads[partition] == nil {
		lt.loads[partition] = &partitionLoad{}
	}
	lt.loads[partition].isBusy = true
}

func (lt *loadTracker) advanceTime(now time.Duration) {
	elapsed := now - lt.updateTime
	lt.updateTime = now
	for partition, load := range lt.loads {
		if load.isBusy {
			load.busyDuration, load.isBusy = min(load.busyDuration+elapsed, loadDuration), false
		} else if load.busyDuration -= reliefFactor * elapsed; load.busyDuration <= 0 {
			delete(lt.loads, partition)
		}
	}
}

func (lt *loadTracker) hasLasted(partition id.Partition) bool {
	load := lt.loads[partition]
	return load != nil && load.busyDuration == loadDuration
}
