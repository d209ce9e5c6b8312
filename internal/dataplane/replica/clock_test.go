package replica

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const hour = id.Time(time.Hour / time.Microsecond)

func (n *testNode) GetClusterClock() *clustertime.Clock { return n.clusterClock }

// setClusterTime gives the node a running clock that has date now.
func (n *testNode) setClusterTime(date id.Time) { n.setTimeAfterOutage(date, 0) }

func (n *testNode) setTimeAfterOutage(date, unsettledOutage id.Time) {
	n.setTimeOfRevision(date, unsettledOutage, 0)
}

func (n *testNode) setTimeOfRevision(date, unsettledOutage id.Time, revision uint64) {
	now := n.cluster.now
	follower := clustertime.NewFollower(now, clustertime.Boot{}, nil)
	follower.HandleResponse(now, 0, &wire.HeartbeatResponse{
		HeartbeatTime: int64(now), LeaderClock: &wire.LeaderClock{},
		ClusterTime: &wire.ClusterTime{Time: int64(date), UnsettledOutage: int64(unsettledOutage), Revision: revision},
	})
	n.clusterClock = follower.GetClock()
	n.host.SetTime(now, 0)
}

func TestWallClocksMoveNeitherAgeNorTime(t *testing.T) {
	c := newTestCluster(t)
	primary := c.nodes[0].getPrimary()
	c.advanceTime(time.Second)
	c.nodes[0].setClusterTime(100 * hour)
	startAge, startTime := primary.GetAge(), primary.ReadClock().Time
	for index, clockError := range []id.Time{25 * hour, -25 * hour} {
		for _, node := range c.nodes {
			node.clockError = clockError
		}
		c.advanceTime(time.Second)
		c.putValue(0, "a", "1")
		elapsed := clustertime.ConvertDuration(time.Duration(index+1) * time.Second)
		testutil.RequireValue(t, "the age", primary.GetAge()-startAge, elapsed)
		testutil.RequireValue(t, "the time", primary.ReadClock().Time-startTime, elapsed)
	}
}

func TestTimeStepsBackOnlyWithLargeCorrection(t *testing.T) {
	c := newTestCluster(t)
	node, primary := c.nodes[0], c.nodes[0].getPrimary()
	startAge, startTime := primary.GetAge(), primary.ReadClock().Time
	for _, step := range []struct{ correction, expected id.Time }{{hour, hour}, {hour - 1000, hour}, {-hour, -hour}} {
		node.setClusterTime(startTime + step.correction)
		testutil.RequireValue(t, "the change of the time", primary.ReadClock().Time-startTime, step.expected)
		testutil.RequireValue(t, "the age", primary.GetAge(), startAge)
	}
}

// A restarted primary continues a lower age than its predecessor had, and stamps records with it. The predecessor's
// truncated entry must not restore the higher age.
func TestAgeContinuesOnlyLastEntry(t *testing.T) {
	c := newTestCluster(t)
	r := c.nodes[0].getPrimary().replica
	r.leaveTerm()
	age, next := r.log.GetAge(), uint64(r.log.GetLastIndex()+1)
	r.mergeEntries([]*wire.Entry{{Number: uint64(r.promised), Index: next, Time: int64(age + 25*hour)}})
	r.mergeEntries([]*wire.Entry{{Number: uint64(r.promised + 1), Index: next, Time: int64(age + 1)}})
	r.host.now += time.Hour
	testutil.RequireValue(t, "the age", r.host.getMonotonicTime()+r.makePrimaryClock().ageOffset, age+1+hour)
}
