package clustertime

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestSynchronizedLeaderConfirmsClocksOfOldNodes(t *testing.T) {
	c := newTestCluster(t, 3)
	c.forbidWrongTime(0)
	for _, node := range c.nodes {
		node.hasOldRelease = true
	}
	c.manager.isUnsynchronized = true
	setWallErrors(5*time.Hour, c.listMachines()...)
	c.rebootAll(time.Hour)
	c.runFor(time.Minute)
	c.requireNoTime()
	c.manager.isUnsynchronized, c.manager.wallError = false, 0
	c.runFor(time.Minute)
	c.requireNoTime()
	setWallErrors(0, c.nodes...)
	c.runFor(3 * time.Second)
	c.requireOffset(0)
}

func TestSynchronizedNodeConfirmsOutageOfOldLeader(t *testing.T) {
	for name, test := range map[string]struct {
		outage, wallError         time.Duration
		isUnsynchronized, isKnown bool
	}{
		"confirmed":        {outage: time.Hour, isKnown: true},
		"not synchronized": {outage: time.Hour, isUnsynchronized: true},
		"other wall time":  {outage: time.Hour, wallError: -time.Minute},
		"above the limit":  {outage: MaxOutage + time.Minute},
		"negative":         {outage: -time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			c := newEmptyCluster(t, 1)
			node := c.nodes[0]
			node.isUnsynchronized, node.wallError = test.isUnsynchronized, test.wallError
			outage := ConvertDuration(test.outage)
			node.follower.HandleResponse(node.monotonicTime, node.getWallTime(), &wire.HeartbeatResponse{
				HeartbeatTime: int64(node.monotonicTime), LeaderClock: &wire.LeaderClock{LeaderId: 1},
				ClusterTime: &wire.ClusterTime{
					Time: int64(testEpoch - outage), PendingStep: int64(outage), HasGap: true, IsGapMeasured: true,
				},
			})
			if testutil.RequireValue(t, "IsKnown", node.readClock().IsKnown, test.isKnown); test.isKnown {
				c.requireOffset(0)
			}
		})
	}
}
