package agent

import (
	"math/rand/v2"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestEmptyNodeFollowsOnlyManagerThatItsAddressesLeadTo(t *testing.T) {
	h := &testHost{sent: map[any][]*wire.ControlMessage{}}
	h.Agent = New(0, Identity{Name: "self", Rack: "a", ManagerAddresses: []string{"m1"}, Store: storeID}, h, rand.New(rand.NewPCG(1, 1)), nil)
	h.Tick(0)
	announceLeader := func(address string, leaderGeneration uint64) {
		h.receiveFromLeader(address, leaderGeneration, 1, &wire.ControlMessage{
			Incarnation: h.incarnation + 1, Assignment: &wire.Assignment{ManagerAddresses: []string{address}, HeartbeatRequested: true},
		})
	}
	announceLeader("old", generation-1)
	h.runFor(leaderTimeout)
	testutil.RequireValue(t, "the number of messages to the old manager", len(h.sent["old"]), 0)
	h.receiveFromLeader("m1", generation, 0, &wire.ControlMessage{
		Incarnation: h.incarnation, Assignment: &wire.Assignment{ManagerAddresses: []string{"m1", "m2"}},
	})
	announceLeader("m2", generation)
	testutil.RequireValue(t, "the leader", h.managers.leader, "m2")
}
